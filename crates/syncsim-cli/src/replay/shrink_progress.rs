//! Shows and saves the progress of `syncsim shrink`, so that the same command continues after an interruption.

use std::path::Path;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_executor::Build;
use syncsim_report::text::format_quantity;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::ShrinkState;
use syncsim_task::ShrinkStateFile;

use crate::terminal::{print_diagnostic, print_warning};

const SAVE_INTERVAL: Duration = Duration::from_secs(2);

pub struct ShrinkProgress {
    file: ShrinkStateFile,
    save_time: Instant,
}

impl ShrinkProgress {
    /// The state of shrinking `plan` on `build` under `limits` is kept beside `failure_path`.
    pub fn new(failure_path: &Path, build: &Build, plan: &Plan, limits: ExecutionLimits) -> Self {
        let directory = failure_path.parent().unwrap_or(Path::new(""));
        Self {
            file: ShrinkStateFile::new(directory, build.get_digest(), plan, limits),
            save_time: Instant::now(),
        }
    }

    pub fn load_state(&self) -> Option<ShrinkState> {
        let state = self.file.load_state()?;
        print_diagnostic(format_args!(
            "Continuing after {}",
            format_executions(&state)
        ));
        Some(state)
    }

    pub fn remove_state(self) {
        self.file.remove_state();
    }

    pub fn save_progress(&mut self, state: &ShrinkState, best_plan: &Plan) {
        if self.save_time.elapsed() < SAVE_INTERVAL {
            return;
        }
        if let Err(error) = self.file.save_state(&state.to_bytes()) {
            print_warning(format_args!("cannot save the state of the search: {error}"));
        }
        let steps = format_quantity(best_plan.steps.len() as u64, "step");
        print_diagnostic(format_args!(
            "Shrinking: {steps} after {}",
            format_executions(state)
        ));
        self.save_time = Instant::now();
    }
}

fn format_executions(state: &ShrinkState) -> String {
    format_quantity(state.get_execution_count() as u64, "execution")
}
