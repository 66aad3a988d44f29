//! Conversions to and from runners that have fewer or more fields and variants than this release.

use syncsim_core::contract::{Contract, FaultKind};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{
    ExecutionResult, HarnessError, HarnessErrorReason, Oracle, Outcome, Violation,
};
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::layout::{
    Codec, ConversionError, Definition, Field, Layout, Shape, UnknownMembers, Variant,
};
use syncsim_runner::protocol::encode_value;
use syncsim_runner::termination::TerminationCause;

pub fn create_field(name: &str, shape: Shape) -> Field {
    Field {
        name: name.into(),
        shape,
        default: None,
    }
}

pub fn get_fields<'a>(layout: &'a mut Layout, type_name: &str) -> &'a mut Vec<Field> {
    match layout.definitions.get_mut(type_name) {
        Some(Definition::Struct(fields)) => fields,
        _ => panic!("{type_name} is not a struct"),
    }
}

pub fn get_variants<'a>(layout: &'a mut Layout, type_name: &str) -> &'a mut Vec<Variant> {
    match layout.definitions.get_mut(type_name) {
        Some(Definition::Enum(variants)) => variants,
        _ => panic!("{type_name} is not an enum"),
    }
}

fn create_codec(change_layout: impl FnOnce(&mut Layout)) -> Codec {
    let mut layout = Layout::get_current().clone();
    change_layout(&mut layout);
    Codec::new(layout)
}

fn generate_plan_with_crash() -> Plan {
    let scenario = Scenario::parse("crashes.client_crash_count = 1").unwrap();
    generate_plan(&scenario, &Contract::default(), Seed(1)).unwrap()
}

#[test]
fn scenario_key_that_a_runner_lacks_is_reported_unless_it_has_its_default() {
    let codec = create_codec(|layout| {
        get_fields(layout, "Crashes").retain(|field| field.name != "downtime")
    });
    let mut scenario = Scenario::default();
    let default_encoding = codec.encode_message(&scenario).unwrap();
    assert_eq!(default_encoding.omissions, []);

    scenario.crashes.downtime = Distribution::default();
    let encoding = codec.encode_message(&scenario).unwrap();
    assert_eq!(encoding.value, default_encoding.value);
    assert_eq!(encoding.omissions.len(), 1);
    assert_eq!(encoding.omissions[0].path, "crashes.downtime");

    let decoded = codec.decode_message::<Scenario>(&encoding.value, &mut Vec::new());
    assert_eq!(decoded.unwrap().value, Scenario::default());
}

#[test]
fn plan_with_a_step_kind_that_a_runner_lacks_has_no_encoding() {
    let codec = create_codec(|layout| {
        get_variants(layout, "Action").retain(|variant| variant.name != "crash")
    });
    let mut plan = generate_plan_with_crash();
    assert_eq!(
        codec.encode_message(&plan).unwrap_err(),
        ConversionError::UnknownMember("steps.action.crash".into())
    );
    (plan.steps).retain(|step| !matches!(step.action, Action::Crash(_)));
    assert_eq!(codec.encode_message(&plan).unwrap().omissions, []);
}

#[test]
fn plan_field_that_a_runner_lacks_must_be_zero() {
    let codec = create_codec(|layout| {
        get_fields(layout, "Plan").retain(|field| field.name != "event_limit")
    });
    let mut plan = generate_plan_with_crash();
    assert_eq!(
        codec.encode_message(&plan).unwrap().require_complete(),
        Err(ConversionError::UnknownMember("event_limit".into()))
    );
    plan.event_limit = 0;
    assert_eq!(codec.encode_message(&plan).unwrap().omissions, []);
}

#[test]
fn set_omits_a_variant_that_a_runner_lacks() {
    let codec = create_codec(|layout| {
        get_variants(layout, "FaultKind").retain(|variant| variant.name != "wipe")
    });
    let mut contract = Contract::default();
    let encoding = codec.encode_message(&contract).unwrap();
    assert_eq!(encoding.omissions[0].path, "survived_faults.wipe");
    contract.survived_faults.remove(&FaultKind::Wipe);
    let decoded = codec.decode_message::<Contract>(&encoding.value, &mut Vec::new());
    assert_eq!(decoded.unwrap().value, contract);
}

#[test]
fn contract_json_has_the_layout_order_and_omits_empty_client_kinds() {
    let text = serde_json::to_string_pretty(&Contract::default()).unwrap();
    let keys = text
        .lines()
        .filter_map(|line| line.strip_prefix("  \"")?.split('"').next());
    let mut expected = Layout::get_current().list_members("Contract");
    assert_eq!(expected.pop(), Some("client_kinds"));
    assert_eq!(Vec::from_iter(keys), expected);
}

#[test]
fn field_of_a_newer_runner_gets_its_default_and_is_skipped() {
    let codec = create_codec(|layout| {
        let mut field = create_field("name", Shape::Bytes);
        field.default = Some(encode_value(&"default"));
        get_fields(layout, "Contract").insert(0, field);
    });
    let contract = Contract::default();
    assert_eq!(
        codec.encode_message(&contract).unwrap().value,
        encode_value(&("default", &contract))
    );
    let bytes = encode_value(&("other", &contract));
    let decoded = (codec.decode_message::<Contract>(&bytes, &mut Vec::new())).unwrap();
    assert_eq!(decoded.value, contract);
    assert_eq!(decoded.omissions[0].path, "name");
}

#[test]
fn oracle_and_reason_of_a_newer_runner_are_kept_by_name() {
    let codec = create_codec(|layout| {
        get_variants(layout, "Oracle")[0].name = "future_oracle".into();
        get_variants(layout, "HarnessErrorReason")[0].name = "future_reason".into();
    });
    let harness_error = HarnessError {
        reason: HarnessErrorReason::Nondeterminism,
        message: "text".into(),
    };
    let violation = Violation::new(Oracle::EngineError, "kind", "text");
    for (outcome, expected_name) in [
        (Outcome::Fail(violation), "future_oracle"),
        (Outcome::HarnessError(harness_error), "future_reason"),
    ] {
        let bytes = encode_value(&ExecutionResult {
            outcome,
            trace_hash: TraceHash(1),
            client_count: 1,
            edit_count: 1,
            event_count: 1,
            coverage: Default::default(),
        });
        let result = codec.decode_message::<ExecutionResult>(&bytes, &mut Vec::new());
        let outcome = result.unwrap().value.outcome;
        let name = match &outcome {
            Outcome::Fail(violation) => violation.oracle.to_string(),
            Outcome::HarnessError(error) => error.reason.to_string(),
            Outcome::Pass => panic!("{expected_name} became a pass"),
        };
        assert_eq!(name, expected_name);
        let json = serde_json::to_string(&outcome).unwrap();
        assert!(json.contains(&format!(":\"{expected_name}\"")), "{json}");
        assert_eq!(serde_json::from_str::<Outcome>(&json).unwrap(), outcome);
    }
    assert!(serde_json::from_str::<Oracle>("\"<b>\"").is_err());
}

#[test]
fn termination_cause_of_a_newer_runner_is_kept_by_name() {
    let codec =
        create_codec(|layout| get_variants(layout, "TerminationCause")[2].name = "Future".into());
    let bytes = encode_value(&TerminationCause::Crash("text".into()));
    let cause = codec.decode_message::<TerminationCause>(&bytes, &mut Vec::new());
    assert_eq!(
        cause.unwrap().value,
        TerminationCause::Unknown("Future".into())
    );
}

#[test]
fn checks_and_scenario_keys_that_a_runner_lacks_are_listed() {
    assert!(UnknownMembers::from_layout(Layout::get_current()).is_empty());
    let released_members = UnknownMembers::from_layout(Layout::get_version_1());
    assert!(released_members.list_missing_checks().contains(&"view"));

    let mut layout = Layout::get_current().clone();
    get_fields(&mut layout, "Crashes")
        .retain(|field| !["downtime", "client_crash_count"].contains(&&*field.name));
    let members = UnknownMembers::from_layout(&layout);
    let both_keys = ["crashes.client_crash_count", "crashes.downtime"];
    for (text, expected_keys) in [
        ("version = 1", &both_keys[1..]),
        ("crashes.downtime = \"0s\"", &both_keys[1..]),
        ("crashes.client_crash_count = 2", &both_keys[..]),
    ] {
        let keys = members.list_ignored_scenario_keys(&Scenario::parse(text).unwrap());
        assert_eq!(Vec::from_iter(keys), expected_keys, "{text}");
    }
}
