//! The failure file format.

use serde_json::Value;
use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_runner::failure::Failure;
use syncsim_runner::protocol::RunnerError;
use syncsim_runner::{Attempt, AttemptFailureCause, FailedAttempt};

/// Has a step of every kind. Users commit such files, so this one must never be edited.
const VERSION_1: &str = include_str!("fixtures/failure_v1.json");

/// Asserts that `actual` has every key of `expected`, with an equal value. Descriptions may change.
fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(entries) => {
            for (key, value) in entries.iter().filter(|(key, _)| *key != "description") {
                assert_contains(&actual[key], value, &format!("{path}.{key}"));
            }
        }
        Value::Array(values) => {
            assert_eq!(
                actual.as_array().map(Vec::len),
                Some(values.len()),
                "{path}"
            );
            for (index, value) in values.iter().enumerate() {
                assert_contains(&actual[index], value, &format!("{path}.{index}"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

fn parse_changed_file(change_file: impl FnOnce(&mut Value)) -> Result<Failure, String> {
    let mut file = serde_json::from_str(VERSION_1).unwrap();
    change_file(&mut file);
    Failure::from_json(&file.to_string()).map_err(|error| error.to_string())
}

#[test]
fn version_1_is_read_without_loss() {
    let failure = Failure::from_json(VERSION_1).unwrap();
    assert!(failure.seed > Seed(1 << 63));
    let written = failure.to_json();
    assert_contains(&written.parse().unwrap(), &VERSION_1.parse().unwrap(), "");
    assert_eq!(Failure::from_json(&written).as_ref(), Ok(&failure));
    assert_eq!(
        Failure::from_json(&format!("\u{feff}{}", written.replace('\n', "\r\n"))),
        Ok(failure)
    );
}

#[test]
fn file_has_the_documented_keys() {
    let file: Value = Failure::from_json(VERSION_1)
        .unwrap()
        .to_json()
        .parse()
        .unwrap();
    let shrunk = &file["shrunk_failure"];
    let strings = ["seed", "build", "oracle", "message", "trace_hash"].map(|key| &file[key]);
    let shrunk_strings = ["status", "oracle", "trace_hash"].map(|key| &shrunk[key]);
    assert!(
        strings
            .iter()
            .chain(&shrunk_strings)
            .all(|value| value.is_string())
    );
    assert!(file["scenario"].is_object() && shrunk["steps"].is_array());
}

#[test]
fn every_step_has_its_own_one_line_description() {
    let failure = Failure::from_json(VERSION_1).unwrap();
    let steps = &failure.shrunk_failure.as_ref().unwrap().plan.steps;
    let descriptions: std::collections::BTreeSet<_> = steps
        .iter()
        .map(|step| step.describe_action(None))
        .collect();
    assert_eq!(
        (descriptions.len(), failure.get_group_key().step_kinds.len()),
        (28, 28)
    );
    assert!(
        descriptions.iter().all(|text| !text.contains(['\n', '{'])),
        "{descriptions:#?}"
    );
}

#[test]
fn failure_without_a_shrunk_plan_round_trips() {
    let failure = parse_changed_file(|file| file["shrunk_failure"] = Value::Null).unwrap();
    assert!(failure.get_group_key().step_kinds.is_empty());
    assert_eq!(Failure::from_json(&failure.to_json()), Ok(failure));
}

#[test]
fn invalid_files_get_a_specific_error() {
    let cases: [(&str, Value, &str); 7] = [
        ("/version", 2.into(), "use a newer syncsim"),
        (
            "/seed",
            "18446744073709551616".into(),
            "18446744073709551616",
        ),
        ("/oracle", "not a name".into(), "`not a name`"),
        (
            "/scenario/client_count",
            0.into(),
            "in `scenario`: invalid `client_count`",
        ),
        (
            "/shrunk_failure/plan_version",
            9.into(),
            "version 9 is not supported",
        ),
        ("/shrunk_failure/barrier", "900y".into(), "is above 3650d"),
        (
            "/shrunk_failure/clients",
            Value::Array(Vec::new()),
            "there is no client",
        ),
    ];
    for (pointer, value, expected) in cases {
        let error =
            parse_changed_file(|file| *file.pointer_mut(pointer).unwrap() = value).unwrap_err();
        assert!(error.contains(expected), "{pointer}: {error}");
    }
}

#[test]
fn oracle_of_a_later_release_keeps_its_name() {
    let failure = parse_changed_file(|file| file["oracle"] = "luck".into()).unwrap();
    assert!(matches!(failure.violation.oracle, Oracle::Unknown(_)));
    let written: Value = failure.to_json().parse().unwrap();
    assert_eq!(written["oracle"], "luck");
}

#[test]
fn every_truncation_is_named_as_such() {
    for length in 0..VERSION_1.trim_end().len() {
        let error = Failure::from_json(&VERSION_1[..length]).unwrap_err();
        assert!(error.to_string().contains("truncated"), "{length}: {error}");
    }
}

#[test]
fn killed_variant_is_no_evidence_of_a_fix() {
    let saved = Failure::from_json(VERSION_1).unwrap().shrunk_failure;
    let mut saved = saved.unwrap();
    saved.plan.steps.clear();
    let result = saved.find_failing_variant(&Contract::default(), 100, |_| {
        Ok(Attempt::Failed(FailedAttempt {
            cause: AttemptFailureCause::Killed,
            message: "killed".into(),
            cpu_micros: 0,
            hang: None,
        }))
    });
    assert!(matches!(result, Err(RunnerError::Host(_))), "{result:?}");
}
