//! Decides when the nodes of a JavaScript build share their functions and classes, and checks the result.
//!
//! Only a pass is ever taken from such an execution. Any other outcome is replaced by that of separate
//! contexts, so the host falls back by failing the execution as `unsupported`.

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, HarnessError, HarnessErrorReason, Outcome};
use syncsim_runner::composition::Composition;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::session::{PlanSource, Session};
use syncsim_runner::{Attempt, SHARES_CODE_KEY};

use crate::{Build, ExecutorError};

/// Its value selects the [`CodeSharing`] of each new executor.
const VARIABLE_NAME: &str = "SYNCSIM_CODE_SHARING";
/// A shorter execution ends before optimized code repays its compilation.
const MIN_EDIT_COUNT: usize = 1000;
/// With fewer, each context gets hot by itself.
const MIN_CLIENT_COUNT: usize = 4;
/// One in this many passing seeds is also executed in separate contexts.
const AUDIT_INTERVAL: u64 = 32;
/// After this many fallbacks in a row, the engine is taken to need them for every seed.
const MAX_FALLBACK_COUNT: u32 = 3;

/// When the nodes of a seed's execution share code. A saved plan, and so `replay`, never does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CodeSharing {
    /// Sharing makes `release` seeds of the adapters up to 1.3 times cheaper. It is off because a farm cannot
    /// yet execute a campaign's passes again after a failed audit, and no independent test has searched it
    /// for leaks. See journal/shared-code.md.
    #[default]
    Never,
    /// For plans that are large enough to gain.
    ByPlan,
    /// For every plan, with fallbacks and audits.
    Always,
    /// For tests of the host: also in a trace, and without fallbacks or audits.
    Unchecked,
}

impl CodeSharing {
    fn from_environment() -> Result<Self, ExecutorError> {
        let value = std::env::var_os(VARIABLE_NAME).unwrap_or_default();
        match value.to_str() {
            Some("" | "never") => Ok(Self::Never),
            Some("by_plan") => Ok(Self::ByPlan),
            Some("always") => Ok(Self::Always),
            Some("unchecked") => Ok(Self::Unchecked),
            _ => Err(ExecutorError::InvalidInput(format!(
                "{VARIABLE_NAME} is {value:?}; expected never, by_plan, always or unchecked"
            ))),
        }
    }
}

/// The counts of an executor's executions with shared code.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SharingCounts {
    pub execution_count: u64,
    /// Those that were repeated in separate contexts, for any reason.
    pub repetition_count: u64,
    /// The most recent ones that had no result to compare.
    consecutive_fallback_count: u32,
}

fn can_share_code(build: &Build) -> bool {
    let composition = Composition::from_metadata(build.get_metadata()).and_then(Result::ok);
    let parts = composition.unwrap_or_default().parts;
    let part_metadata = parts.iter().map(|part| &part.metadata);
    part_metadata
        .chain([build.get_metadata()])
        .any(|metadata| metadata.contains_key(SHARES_CODE_KEY))
}

fn is_large_plan(plan: &Plan) -> bool {
    let steps = plan.steps.iter();
    let edits = steps.filter(|step| matches!(step.action, Action::Edit(_)));
    plan.clients.len() >= MIN_CLIENT_COUNT && edits.count() >= MIN_EDIT_COUNT
}

fn is_audited(seed: Seed) -> bool {
    // Consecutive seeds have unrelated plans, and every long enough range gets its share.
    seed.0.is_multiple_of(AUDIT_INTERVAL)
}

/// Returns the result of `attempt` unless a fallback or a limit has ended it.
fn find_comparable_result(attempt: &Attempt) -> Option<&ExecutionResult> {
    match attempt {
        Attempt::Completed(report)
            if !matches!(report.result.outcome, Outcome::HarnessError(_)) =>
        {
            Some(&report.result)
        }
        _ => None,
    }
}

/// Returns the attempt of a seed that was executed with shared code, and then in separate contexts.
fn combine_attempts(shared: &Attempt, mut separate: Attempt) -> Attempt {
    let shared_cpu_micros = match shared {
        Attempt::Completed(report) => report.cpu_micros,
        Attempt::Failed(attempt) => attempt.cpu_micros,
    };
    match &mut separate {
        Attempt::Completed(report) => {
            report.cpu_micros += shared_cpu_micros;
            if let Some(result) = find_comparable_result(shared)
                && *result != report.result
            {
                // The campaign's other passes are in doubt too, so it must not succeed.
                report.result.outcome = Outcome::HarnessError(HarnessError {
                    reason: HarnessErrorReason::Nondeterminism,
                    message: format!(
                        "the result with shared code (trace hash {}) differs from that in separate \
                         contexts ({}); run the campaign again without {VARIABLE_NAME}",
                        result.trace_hash, report.result.trace_hash
                    ),
                });
            }
        }
        Attempt::Failed(attempt) => attempt.cpu_micros += shared_cpu_micros,
    }
    separate
}

/// The mode of one executor, and what it has observed.
pub(crate) struct SharingPolicy {
    pub(crate) mode: CodeSharing,
    pub(crate) counts: SharingCounts,
    is_supported: bool,
}

impl SharingPolicy {
    pub(crate) fn new(build: &Build) -> Result<Self, ExecutorError> {
        Ok(Self {
            mode: CodeSharing::from_environment()?,
            counts: SharingCounts::default(),
            is_supported: can_share_code(build),
        })
    }

    /// Returns the seed of `source` if its execution is to share code first.
    fn select_shared_seed(
        &mut self,
        session: &mut Session,
        source: PlanSource<'_>,
    ) -> Result<Option<Seed>, ExecutorError> {
        let PlanSource::Seed(scenario, seed) = source else {
            return Ok(None);
        };
        let is_selected = matches!(self.mode, CodeSharing::ByPlan | CodeSharing::Always)
            && self.counts.consecutive_fallback_count < MAX_FALLBACK_COUNT
            && self.is_supported
            && (self.mode == CodeSharing::Always
                || is_large_plan(&session.generate_plan(scenario, seed)?));
        Ok(is_selected.then_some(seed))
    }

    /// Executes `source` with shared code where [`CodeSharing`] selects that.
    pub(crate) fn execute_with_fallback(
        &mut self,
        session: &mut Session,
        source: PlanSource<'_>,
        settings: TaskSettings,
    ) -> Result<Attempt, ExecutorError> {
        let Some(seed) = self.select_shared_seed(session, source)? else {
            return session.execute_to_end(source, settings, |_| {});
        };
        let shared_settings = TaskSettings {
            shares_code: true,
            ..settings
        };
        let shared = session.execute_to_end(source, shared_settings, |_| {})?;
        let shared_result = find_comparable_result(&shared);
        let counts = &mut self.counts;
        counts.execution_count += 1;
        counts.consecutive_fallback_count = match shared_result {
            Some(_) => 0,
            None => counts.consecutive_fallback_count + 1,
        };
        if shared_result.is_some_and(|result| result.outcome == Outcome::Pass) && !is_audited(seed)
        {
            return Ok(shared);
        }
        counts.repetition_count += 1;
        let separate = session.execute_to_end(source, settings, |_| {})?;
        Ok(combine_attempts(&shared, separate))
    }
}
