//! A saved build contains its runner, so a protocol version's encoding must never change.

mod tracer;

use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_core::plan::Plan;
use syncsim_core::runner::progress::Progress;
use syncsim_core::runner::protocol::{
    EngineConfiguration, MARKER_SECTION_NAME, PROTOCOL_VERSION, Request, Response, TaskMessage,
    encode_value,
};

use self::tracer::Layout;

/// What was appended to enums since the fixture of this version was released.
///
/// Only an enum that no executor sends may grow, as a saved runner cannot decode a new variant.
const APPENDED_LINES: &[&str] = &[
    "HarnessErrorReason::06_internal_error: ()",
    "HarnessErrorReason::07_unsupported: ()",
    "HarnessErrorReason::08_handler_timeout: ()",
    "Oracle::07_view: ()",
    "TerminationCause::11_HarnessCrash: string",
];

fn trace_protocol(mut layout: Layout) -> Layout {
    layout.add_message::<Request>();
    layout.add_message::<Response>();
    layout.add_message::<TaskMessage>();
    // Messages carry these two as encoded bytes.
    layout.add_message::<EngineConfiguration>();
    layout.add_message::<Plan>();
    layout
}

fn describe_released_protocol() -> String {
    let layout = trace_protocol(Layout::omit_variants(APPENDED_LINES));
    // The executor reads this image from the memory of a wasm build. Word `i` has the value `i + 1`.
    let image = std::array::from_fn(|index| {
        if index % 8 == 0 {
            (index / 8 + 1) as u8
        } else {
            0
        }
    });
    let snapshot = Progress::from_image(&image).take_snapshot();
    format!(
        "marker section: {MARKER_SECTION_NAME}\nprogress image: {} bytes, {:?}\n{layout}",
        image.len(),
        encode_value(&snapshot)
    )
}

#[test]
fn encoding_matches_the_fixture_of_the_protocol_version() {
    let file_name = format!("runner_protocol_v{PROTOCOL_VERSION}.txt");
    let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(&file_name);
    let actual = describe_released_protocol();
    if std::fs::read_to_string(&fixture_path).is_ok_and(|expected| expected == actual) {
        return;
    }
    let actual_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(file_name);
    std::fs::write(&actual_path, actual).unwrap();
    panic!(
        "the layout in {actual_path:?} differs from {fixture_path:?}. If the encoding changed, \
         increment PROTOCOL_VERSION and add the new version's fixture. Edit an existing fixture \
         only for a renamed type, field or variant. List an appended variant in APPENDED_LINES."
    );
}

#[test]
fn appended_variants_keep_their_layout_and_reach_no_runner() {
    let mut expected = trace_protocol(Layout::omit_variants(APPENDED_LINES)).get_lines();
    expected.extend(APPENDED_LINES.iter().map(|&line| line.to_owned()));
    assert_eq!(trace_protocol(Layout::default()).get_lines(), expected);

    let mut runner_input = Layout::default();
    runner_input.add_message::<Request>();
    runner_input.add_message::<EngineConfiguration>();
    runner_input.add_message::<Plan>();
    for line in runner_input.get_lines() {
        assert!(
            !APPENDED_LINES.contains(&line.as_str()),
            "a saved runner cannot decode {line}; increment PROTOCOL_VERSION"
        );
    }
}

/// Evaluates to the layout of an enum with the given variants.
macro_rules! describe_enum {
    ($($variants:tt)+) => {{
        #[derive(Serialize, Deserialize)]
        enum Message { $($variants)+ }
        let mut layout = Layout::default();
        layout.add_message::<Message>();
        layout.to_string()
    }};
}

#[test]
fn layout_differs_after_each_kind_of_encoding_change() {
    let original = describe_enum!(
        Cancel,
        Run {
            first: u32,
            last: u32
        }
    );
    assert_eq!(
        describe_enum!(
            Cancel,
            Run {
                first: u32,
                last: u32
            }
        ),
        original
    );
    for changed in [
        describe_enum!(
            Run {
                first: u32,
                last: u32
            },
            Cancel
        ),
        describe_enum!(
            Cancel,
            Run {
                last: u32,
                first: u32
            }
        ),
        describe_enum!(
            Cancel,
            Run {
                first: u32,
                last: u64
            }
        ),
        describe_enum!(Cancel, Run { first: u32, last: Option<u32> }),
        describe_enum!(
            Cancel,
            Run {
                first: u32,
                last: u32,
                step: u32
            }
        ),
        describe_enum!(
            Cancel,
            Run {
                first: u32,
                last: u32
            },
            Pause
        ),
    ] {
        assert_ne!(changed, original);
    }
}
