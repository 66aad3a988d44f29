//! Runs a campaign of an older version with the limits and verdicts that its submitter knows.

use serde_json::Value;
use syncsim_core::result::{HarnessError, HarnessErrorReason, Outcome};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::encoding::core_value::is_known_in;
use syncsim_farm::message::CampaignSpec;
use syncsim_farm::record::ShrinkResult;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits};

use crate::backend::TaskOutcome;

/// Version 1 has no handler timeout, so one handler may use the execution's whole CPU time.
pub(super) fn get_campaign_limits(spec: &CampaignSpec) -> ExecutionLimits {
    let mut limits = spec.limits;
    if spec.protocol_version == ProtocolVersion::FIRST {
        limits.handler_timeout_millis = limits.cpu_timeout_millis;
    }
    limits
}

/// A newer result becomes a harness error that names it, and never a pass.
pub(super) fn downgrade_outcome(outcome: &mut TaskOutcome, version: ProtocolVersion) {
    match outcome {
        TaskOutcome::Attempt(Attempt::Completed(report)) => {
            let outcome = &mut report.result.outcome;
            let description = match &*outcome {
                known if is_known_in(known, version) => return,
                Outcome::Pass => return,
                Outcome::Fail(violation) => format!("{}: {}", violation.oracle, violation.message),
                Outcome::HarnessError(error) => format!("{}: {}", error.reason, error.message),
            };
            *outcome = Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::InternalError,
                message: format!(
                    "the version of syncsim that submitted the campaign lacks the verdict \
                     {description}"
                ),
            });
        }
        TaskOutcome::Attempt(Attempt::Failed(attempt)) if !is_known_in(&attempt.cause, version) => {
            attempt.cause = match attempt.cause.is_timeout() {
                true => AttemptFailureCause::CpuTimeout,
                false => AttemptFailureCause::Killed,
            };
        }
        // A shrunk failure has the oracle of a result that the campaign has saved.
        TaskOutcome::Shrink(ShrinkResult::Shrunk { shrunk_failure, .. })
            if version == ProtocolVersion::FIRST =>
        {
            if let Ok(mut document) = shrunk_failure.parse::<Value>()
                && let Some(plan) = document.get_mut("plan")
            {
                remove_null_members(plan);
                *shrunk_failure = Document::from_value(&document);
            }
        }
        _ => {}
    }
}

/// A client of version 1 rejects a plan with a later field, even if its build has left that `None`.
fn remove_null_members(value: &mut Value) {
    match value {
        Value::Object(members) => {
            members.retain(|_, member| !member.is_null());
            members.values_mut().for_each(remove_null_members);
        }
        Value::Array(elements) => elements.iter_mut().for_each(remove_null_members),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::{ExecutionResult, Oracle, Violation};
    use syncsim_runner::ExecutionReport;
    use syncsim_runner::failure::Failure;

    use super::*;

    fn downgrade_result(outcome: &Outcome, version: ProtocolVersion) -> Outcome {
        let result = ExecutionResult {
            outcome: outcome.clone(),
            trace_hash: Default::default(),
            client_count: 1,
            edit_count: 1,
            event_count: 1,
            coverage: Default::default(),
        };
        let report = ExecutionReport {
            result,
            checkpoints: Default::default(),
            cpu_micros: 1,
            peak_memory_bytes: 1,
        };
        let mut outcome = TaskOutcome::Attempt(Attempt::Completed(Box::new(report)));
        downgrade_outcome(&mut outcome, version);
        match outcome {
            TaskOutcome::Attempt(Attempt::Completed(report)) => report.result.outcome,
            other => panic!("{other:?}"),
        }
    }

    /// Asserts that `expected` has every member of `actual`, at any depth.
    fn assert_no_other_member(actual: &Value, expected: &Value, path: &str) {
        for (key, member) in actual.as_object().into_iter().flatten() {
            let path = format!("{path}.{key}");
            let expected = expected.get(key).unwrap_or_else(|| panic!("{path} is new"));
            assert_no_other_member(member, expected, &path);
        }
        for (index, element) in actual.as_array().into_iter().flatten().enumerate() {
            assert_no_other_member(element, &expected[index], &format!("{path}.{index}"));
        }
    }

    #[test]
    fn shrunk_plan_of_a_version_1_campaign_has_only_the_fields_of_that_version() {
        let file = include_str!("../../../syncsim-runner/tests/fixtures/failure_v1.json");
        let shrunk = Failure::from_json(file).unwrap().shrunk_failure.unwrap();
        let mut outcome = TaskOutcome::Shrink(ShrinkResult::Shrunk {
            group: shrunk.get_group_key(),
            step_count: 1,
            shrunk_failure: Document::from_value(&shrunk),
        });
        downgrade_outcome(&mut outcome, ProtocolVersion::FIRST);
        let TaskOutcome::Shrink(ShrinkResult::Shrunk { shrunk_failure, .. }) = outcome else {
            panic!("{outcome:?}");
        };
        assert_eq!(shrunk_failure.parse().ok(), Some(shrunk));
        let plan = &shrunk_failure.parse::<Value>().unwrap()["plan"];
        let mut expected = file.parse::<Value>().unwrap()["shrunk_failure"].take();
        // A failure file has these two at its top level.
        for key in ["version", "seed"] {
            expected[key] = plan[key].clone();
        }
        assert_no_other_member(plan, &expected, "plan");
    }

    #[test]
    fn only_a_newer_result_of_an_older_campaign_becomes_a_harness_error() {
        let released = Outcome::Fail(Violation::new(Oracle::Model, "kind", "text"));
        let newer = Outcome::Fail(Violation::new(Oracle::View, "kind", "text"));
        assert_eq!(
            downgrade_result(&released, ProtocolVersion::FIRST),
            released
        );
        assert_eq!(downgrade_result(&newer, ProtocolVersion::CURRENT), newer);
        let Outcome::HarnessError(error) = downgrade_result(&newer, ProtocolVersion::FIRST) else {
            panic!("the result is not a harness error");
        };
        assert_eq!(error.reason, HarnessErrorReason::InternalError);
        assert!(error.message.ends_with("view: text"));
    }
}
