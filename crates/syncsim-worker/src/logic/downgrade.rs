//! Runs a campaign of an older version with the limits and verdicts that its submitter knows.

use syncsim_core::result::{HarnessError, HarnessErrorReason, Outcome};
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::encoding::core_value::is_known_in;
use syncsim_farm::message::CampaignSpec;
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
            attempt.cause = AttemptFailureCause::CpuTimeout;
        }
        // A shrunk failure has the oracle of a result that the campaign has saved.
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::{ExecutionResult, Oracle, Violation};
    use syncsim_runner::ExecutionReport;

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
