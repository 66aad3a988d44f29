//! Executes a seed with the functions and classes of a JavaScript build shared between its nodes.
//!
//! The host falls back by failing the execution as `unsupported`. The store decides which results
//! also need an execution in separate contexts.

use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_runner::protocol::TaskSettings;
use syncsim_runner::session::{PlanSource, Session};
use syncsim_runner::{Attempt, SHARES_CODE_KEY};

use crate::{Build, ExecutorError};

/// A shorter execution may end before optimized code repays its compilation. The number of clients
/// hardly matters, because their restarts need contexts too.
const MIN_EDIT_COUNT: usize = 1000;
/// After this many fallbacks in a row, the engine is taken to need them for every seed.
const MAX_FALLBACK_COUNT: u32 = 3;

/// Returns whether any part of `build` accepts `shares_code`.
pub fn can_share_code(build: &Build) -> bool {
    build.has_part_with_key(SHARES_CODE_KEY)
}

/// Returns whether an execution of `plan` is expected to be cheaper with shared code.
pub fn gains_from_shared_code(plan: &Plan) -> bool {
    let steps = plan.steps.iter();
    let edits = steps.filter(|step| step.action.get_edit().is_some());
    let edit_count: usize = edits.map(|step| step.count_ids() as usize).sum();
    edit_count >= MIN_EDIT_COUNT
}

#[derive(Clone, Debug)]
pub struct SharingAttempt {
    /// Its CPU time includes that of an execution that fell back.
    pub attempt: Attempt,
    /// If true, `attempt` is a pass or a failure.
    pub has_shared_code: bool,
}

/// What one executor has observed.
pub(crate) struct SharingPolicy {
    is_supported: bool,
    consecutive_fallback_count: u32,
}

impl SharingPolicy {
    pub(crate) fn new(build: &Build) -> Self {
        Self {
            is_supported: can_share_code(build),
            consecutive_fallback_count: 0,
        }
    }

    /// Executes `source` with shared code, and in separate contexts if that gives neither a pass nor a failure.
    pub(crate) fn execute_with_fallback(
        &mut self,
        session: &mut Session,
        source: PlanSource<'_>,
        settings: TaskSettings,
    ) -> Result<SharingAttempt, ExecutorError> {
        let mut shared_cpu_micros = 0;
        if self.is_supported && self.consecutive_fallback_count < MAX_FALLBACK_COUNT {
            let shared_settings = TaskSettings {
                shares_code: true,
                ..settings
            };
            let attempt = session.execute_to_end(source, shared_settings, |_| {})?;
            shared_cpu_micros = match &attempt {
                Attempt::Failed(attempt) => attempt.cpu_micros,
                Attempt::Completed(report)
                    if matches!(report.result.outcome, Outcome::HarnessError(_)) =>
                {
                    report.cpu_micros
                }
                Attempt::Completed(_) => {
                    self.consecutive_fallback_count = 0;
                    return Ok(SharingAttempt {
                        attempt,
                        has_shared_code: true,
                    });
                }
            };
            self.consecutive_fallback_count += 1;
        }
        let mut attempt = session.execute_to_end(source, settings, |_| {})?;
        match &mut attempt {
            Attempt::Completed(report) => report.cpu_micros += shared_cpu_micros,
            Attempt::Failed(attempt) => attempt.cpu_micros += shared_cpu_micros,
        }
        Ok(SharingAttempt {
            attempt,
            has_shared_code: false,
        })
    }
}
