//! A saved build contains its runner, so every release must convert to the layouts of earlier ones.

mod evolution;

use proptest::prelude::*;
use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::trace::progress::Progress;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::layout::{Codec, Definition, Layout, Shape};
use syncsim_runner::protocol::{MARKER_SECTION_NAME, TaskMessage, encode_value};

fn list_members(definition: &Definition) -> Vec<(&str, &Shape)> {
    match definition {
        Definition::Struct(fields) => (fields.iter())
            .map(|field| (&*field.name, &field.shape))
            .collect(),
        Definition::Enum(variants) => (variants.iter())
            .map(|variant| (&*variant.name, &variant.content))
            .collect(),
    }
}

#[test]
fn released_fields_and_variants_keep_their_names_and_types() {
    let current_definitions = &Layout::get_current().definitions;
    for (type_name, released_definition) in &Layout::get_version_1().definitions {
        let released = list_members(released_definition);
        let current = list_members(&current_definitions[type_name]);
        match released_definition {
            // Trace hashes and the progress image contain the indexes of variants.
            Definition::Enum(_) => assert!(
                current.starts_with(&released),
                "{type_name} must begin with the variants {released:?}"
            ),
            Definition::Struct(_) => assert!(
                released.iter().all(|field| current.contains(field)),
                "{type_name} must have the fields {released:?}"
            ),
        }
    }
}

#[test]
fn marker_and_progress_image_are_unchanged() {
    assert_eq!(MARKER_SECTION_NAME, ".syncsim");
    // The executor reads this image from the memory of a wasm build. Word `i` has the value `i + 1`.
    let image: [u8; 224] = std::array::from_fn(|index| match index % 8 {
        0 => (index / 8 + 1) as u8,
        _ => 0,
    });
    assert_eq!(
        encode_value(&Progress::from_image(&image).take_snapshot()),
        [
            1, 0, 2, 0, 3, 4, 5, 134, 128, 128, 128, 128, 128, 128, 128, 128, 14, 8, 10, 11, 12,
            13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28
        ]
    );
}

#[test]
fn runner_of_this_release_needs_no_conversion() {
    let reply = encode_value(&Layout::trace_protocol());
    let codec = Codec::negotiate_layout(2, || Ok(reply)).unwrap();
    assert!(codec.is_identity());
}

/// Returns a codec that converts every message, to a layout with reversed fields and variants.
fn create_reversing_codec() -> Codec {
    let mut layout = Layout::get_current().clone();
    for definition in layout.definitions.values_mut() {
        match definition {
            Definition::Struct(fields) => fields.reverse(),
            Definition::Enum(variants) => variants.reverse(),
        }
    }
    Codec::new(layout)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn plans_survive_a_conversion_to_another_layout_and_back(seed: u64) {
        let scenario = Scenario::get_preset("quick").unwrap();
        let plan = generate_plan(&scenario, &Contract::default(), Seed(seed)).unwrap();
        let codec = create_reversing_codec();
        let bytes = codec.encode_message(&plan).unwrap().require_complete().unwrap();
        prop_assert_ne!(&bytes, &encode_value(&plan));
        let decoded = codec.decode_message::<Plan>(&bytes, &mut Vec::new()).unwrap();
        prop_assert_eq!(decoded.require_complete().unwrap(), plan);
    }

    #[test]
    fn truncated_message_is_an_error(fraction in 0.0..1.0_f64) {
        let codec = create_reversing_codec();
        let bytes = codec.encode_message(&Scenario::default()).unwrap().value;
        let prefix = &bytes[..(bytes.len() as f64 * fraction) as usize];
        prop_assert!(codec.decode_message::<Scenario>(prefix, &mut Vec::new()).is_err());
    }
}

#[test]
fn recursive_or_unbounded_layout_is_an_error() {
    let endless_units = Shape::Sequence(Shape::Fixed(0).into());
    for shape in [Shape::Named("Loop".into()), endless_units] {
        let mut layout = Layout::get_current().clone();
        let field = evolution::create_field("extra", shape);
        let definition = Definition::Struct(vec![field.clone()]);
        layout.definitions.insert("Loop".into(), definition);
        evolution::get_fields(&mut layout, "HandlerFrame").insert(0, field);
        let bytes = encode_value(&(0_u8, u64::MAX));
        let mut buffer = Vec::new();
        let result = Codec::new(layout).decode_message::<TaskMessage>(&bytes, &mut buffer);
        assert!(result.is_err());
    }
}

#[test]
fn deeply_nested_layout_is_an_error_and_no_stack_overflow() {
    let negotiate_layout = |depth: usize| {
        // One enum with one variant, both without a name, whose content is `depth` options around an unsigned integer.
        let bytes = [&[1, 0, 1, 1, 0][..], &vec![4; depth], &[1]].concat();
        Codec::negotiate_layout(2, || Ok(bytes))
    };
    assert!(negotiate_layout(1_000_000).is_err());
    assert!(negotiate_layout(8).is_ok());
}
