//! Each protocol version keeps its layout while the core's types grow.

use serde_json::json;
use syncsim_core::id::{EditId, Seed, TraceHash};
use syncsim_core::result::{Coverage, HarnessErrorReason, Oracle, Outcome, Violation};
use syncsim_core::trace::Checkpoints;
use syncsim_farm::encoding::core_value::{CoreValue, Embedded};
use syncsim_farm::encoding::{EncodingError, ProtocolVersion, encode_canonically};
use syncsim_farm::id::ExecutionId;
use syncsim_farm::message::WorkerState;
use syncsim_farm::record::ResultRecord;
use syncsim_farm::verdict::Verdict;
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{AttemptFailureCause, ContainmentLevel, ExecutionLimits};

const FIRST: ProtocolVersion = ProtocolVersion::FIRST;
const CURRENT: ProtocolVersion = ProtocolVersion::CURRENT;

fn create_result(outcome: Outcome) -> ResultRecord {
    ResultRecord {
        seed: Seed(1),
        execution_id: ExecutionId(2),
        outcome,
        trace_hash: TraceHash(3),
        client_count: 4,
        edit_count: 5,
        event_count: 6,
        checkpoints: Checkpoints::default(),
    }
}

#[test]
fn version_1_keeps_the_released_variant_indexes() {
    for (verdict, expected) in [
        (Verdict::Pass, &[0][..]),
        (Verdict::Fail(Oracle::EngineError), &[1, 0]),
        (Verdict::Fail(Oracle::Recovery), &[1, 6]),
        (Verdict::NONDETERMINISM, &[2, 0]),
        (
            Verdict::HarnessError(HarnessErrorReason::InternalError),
            &[2, 6],
        ),
    ] {
        assert_eq!(FIRST.encode(&verdict).unwrap(), expected);
        assert_eq!(FIRST.decode::<Verdict>(expected).unwrap(), verdict);
    }
}

#[test]
fn newer_verdicts_need_a_newer_version() {
    for verdict in [
        Verdict::Fail(Oracle::View),
        Verdict::HarnessError(HarnessErrorReason::Unsupported),
        Verdict::HarnessError(HarnessErrorReason::HandlerTimeout),
    ] {
        let error = FIRST.encode(&verdict).unwrap_err();
        assert!(matches!(error, EncodingError::NewerValue { .. }));
        let bytes = CURRENT.encode(&verdict).unwrap();
        assert_eq!(CURRENT.decode::<Verdict>(&bytes).unwrap(), verdict);
    }
}

#[test]
fn failure_survives_each_version() {
    let record = create_result(Outcome::Fail(Violation::new(Oracle::Model, "kind", "text")));
    for version in ProtocolVersion::list_known() {
        let bytes = version.encode(&record).unwrap();
        assert_eq!(version.decode::<ResultRecord>(&bytes).unwrap(), record);
    }
}

#[test]
fn pass_record_has_the_same_bytes_in_each_version() {
    let record = create_result(Outcome::Pass);
    assert_eq!(
        CURRENT.encode(&record).unwrap(),
        FIRST.encode(&record).unwrap()
    );
}

#[test]
fn version_1_omits_newer_fields() {
    let worker = WorkerState {
        protocol_version: CURRENT,
        ..WorkerState::default()
    };
    for version in ProtocolVersion::list_known() {
        let decoded: WorkerState = version.decode(&version.encode(&worker).unwrap()).unwrap();
        let expected = if version == FIRST { FIRST } else { CURRENT };
        assert_eq!(decoded.protocol_version, expected);
    }
}

#[test]
fn core_value_is_read_with_a_field_more_or_less() {
    let json = json!({ "cpu_timeout_millis": 7, "memory_limit_bytes": 8, "later_limit": 9 });
    let bytes = CURRENT.encode(&json.to_string()).unwrap();
    let Embedded::<ExecutionLimits>(limits) = CURRENT.decode(&bytes).unwrap();
    assert_eq!(limits.cpu_timeout_millis, 7);
    assert_eq!(limits.memory_limit_bytes, 8);
}

#[test]
fn canonical_bytes_are_those_of_version_1_or_json_without_empty_fields() {
    let encode_key = |oracle: &str| {
        let json = json!({ "oracle": oracle, "kind": "k", "step_kinds": [] });
        let key: FailureGroupKey = serde_json::from_value(json).unwrap();
        encode_canonically(&Embedded(key))
    };
    assert_eq!(encode_key("model"), [4, 1, b'k', 0]);
    assert_eq!(encode_key("view"), br#"{"kind":"k","oracle":"view"}"#);
}

/// The byte after the value shows that decoding takes exactly the value's bytes.
#[track_caller]
fn assert_version_1_bytes<T: CoreValue + std::fmt::Debug>(value: T, expected_bytes: &[u8]) {
    let row = (Embedded(value), 0xff_u8);
    let bytes = [expected_bytes, &[0xff]].concat();
    assert_eq!(FIRST.encode(&row).unwrap(), bytes);
    let decode_row = |bytes| FIRST.decode::<(Embedded<T>, u8)>(bytes);
    assert_eq!(decode_row(&bytes).unwrap(), row);
    assert!((0..bytes.len()).all(|length| decode_row(&bytes[..length]).is_err()));
}

#[test]
fn version_1_keeps_the_released_bytes_of_core_values() {
    let mut violation = Violation::new(Oracle::Model, "k", "m");
    violation.witness.edit = Some(EditId(300));
    violation.details = vec!["d".into()];
    assert_version_1_bytes(
        Outcome::Fail(violation),
        &[1, 4, 1, b'k', 1, b'm', 1, 172, 2, 0, 0, 0, 1, 1, b'd'],
    );
    let coverage = Coverage {
        timer_counts: [("t".into(), 2)].into(),
        entropy_call_count: 3,
        ..Coverage::default()
    };
    assert_version_1_bytes(coverage, &[0, 0, 1, 1, b't', 2, 0, 0, 0, 3]);
    let limits = ExecutionLimits {
        cpu_timeout_millis: 7,
        memory_limit_bytes: 8,
        ..ExecutionLimits::default()
    };
    assert_version_1_bytes(limits, &[7, 8]);
    assert_version_1_bytes(AttemptFailureCause::WorkerLost, &[2]);
    assert_version_1_bytes(ContainmentLevel::Wasm, &[4]);
}
