//! Shows and saves the progress of `syncsim shrink`, so that an interruption leaves a failure file
//! and the same command continues.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_report::text::{format_plan_size, format_quantity};
use syncsim_shrink::ShrinkState;
use syncsim_task::ShrinkStateFile;

use super::subject::ReplaySubject;
use crate::terminal::{print_diagnostic, print_warning};

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// Writing an intermediate plan costs two executions of it, so the interval doubles up to this.
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(64);
/// A larger intermediate plan is not worth those executions.
const MAX_PUBLISHED_STEP_COUNT: usize = 128;

/// Why the search has returned before its end.
pub enum Pause {
    /// Its smallest plan is to be written. It then continues from this state.
    Publication(ShrinkState),
    Timeout,
}

pub struct ShrinkProgress {
    file: ShrinkStateFile,
    save_time: Instant,
    deadline: Option<Instant>,
    /// Only a plan with fewer steps is written before the end.
    published_step_count: usize,
    publication_interval: Duration,
    publication_time: Instant,
    pause: Option<Pause>,
}

/// The state of shrinking `plan` on the subject's build is kept beside `failure_path`.
pub fn open_state_file(
    failure_path: &Path,
    subject: &ReplaySubject,
    plan: &Plan,
) -> ShrinkStateFile {
    let directory = failure_path.parent().unwrap_or(Path::new(""));
    ShrinkStateFile::new(
        directory,
        subject.engine.build.get_digest(),
        plan,
        subject.limits,
    )
}

impl ShrinkProgress {
    /// `timeout` starts now.
    pub fn new(file: ShrinkStateFile, timeout: Option<Duration>, publishes_plans: bool) -> Self {
        let now = Instant::now();
        Self {
            file,
            save_time: now,
            deadline: timeout.map(|timeout| now + timeout),
            published_step_count: if publishes_plans {
                MAX_PUBLISHED_STEP_COUNT + 1
            } else {
                0
            },
            publication_interval: SAVE_INTERVAL,
            publication_time: now,
            pause: None,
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

    pub fn remove_state(&self) {
        self.file.remove_state();
    }

    /// Returns `None` if the search has reached its end.
    pub fn take_pause(&mut self) -> Option<Pause> {
        self.publication_time = Instant::now();
        self.pause.take()
    }

    pub fn observe_progress(
        &mut self,
        state: &ShrinkState,
        smallest_plan: &Plan,
    ) -> ControlFlow<()> {
        let step_count = smallest_plan.steps.len();
        if self.deadline.is_some_and(|time| Instant::now() >= time) {
            self.pause = Some(Pause::Timeout);
        } else if step_count < self.published_step_count
            && self.publication_time.elapsed() >= self.publication_interval
        {
            self.published_step_count = step_count;
            self.publication_interval = MAX_PUBLICATION_INTERVAL.min(2 * self.publication_interval);
            self.pause = Some(Pause::Publication(state.clone()));
        } else if self.save_time.elapsed() < SAVE_INTERVAL {
            return ControlFlow::Continue(());
        }
        if let Err(error) = self.file.save_state(&state.to_bytes()) {
            print_warning(format_args!("cannot save the state of the search: {error}"));
        }
        let steps = format_plan_size(smallest_plan);
        print_diagnostic(format_args!(
            "Shrinking: {steps} after {}",
            format_executions(state)
        ));
        self.save_time = Instant::now();
        match self.pause {
            Some(_) => ControlFlow::Break(()),
            None => ControlFlow::Continue(()),
        }
    }
}

fn format_executions(state: &ShrinkState) -> String {
    format_quantity(state.get_execution_count() as u64, "execution")
}
