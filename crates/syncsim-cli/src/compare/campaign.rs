//! A complete campaign, read from its output directory.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use syncsim_executor::{Build, ExecutorError};
use syncsim_problems::{FailureSet, Origin};
use syncsim_report::summary::Summary;
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::failure::{Failure, ShrunkFailure};
use syncsim_task::{OwnedQueue, TaskQueue};

use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::{load_failure, rewrite_kinds, visit_failure_files};
use crate::output::{
    BUILDS_DIRECTORY_NAME, CampaignRecord, IntegrityError, ProblemAnalyzer, SavedResults,
};
use crate::task::create_dispatch_options;

pub struct SavedCampaign {
    /// Absolute, so that the commands of the page work in any directory.
    pub directory: PathBuf,
    pub record: CampaignRecord,
    pub summary: Summary,
    failure_paths: Vec<PathBuf>,
    queue: OnceLock<Result<OwnedQueue, ExecutorError>>,
    /// Applied to each failure file that is read.
    checkout_paths: CheckoutPaths,
}

impl SavedCampaign {
    /// Checks the integrity of every file.
    pub fn load(path: &Path) -> CliResult<Self> {
        let record = CampaignRecord::load(path)?.ok_or_else(|| {
            CliError::InvalidInput(format!(
                "{} is not an output directory: it has no campaign.json",
                path.display()
            ))
        })?;
        let directory = path
            .canonicalize()
            .map_err(CliError::from_io("open", path))?;
        let convert_error = |error: IntegrityError| {
            let message = format!("cannot compare {}: {error}", path.display());
            match error.get_exit_status() {
                ExitStatus::Incomplete => CliError::Incomplete(message),
                _ => CliError::Harness(message),
            }
        };
        let results = SavedResults::load(&directory, &record).map_err(convert_error)?;
        results.check_other_files().map_err(convert_error)?;
        if !results.summary.is_finished() {
            return Err(convert_error(IntegrityError::Incomplete));
        }
        Ok(Self {
            failure_paths: results.list_failure_paths(),
            summary: results.summary,
            directory,
            record,
            queue: OnceLock::new(),
            checkout_paths: CheckoutPaths::default(),
        })
    }

    /// Finds the problems of a summary that an earlier release wrote without them.
    pub fn add_missing_problems(&mut self) -> CliResult<()> {
        if self.summary.problems.is_empty() && self.summary.fail_count > 0 {
            let mut failures = FailureSet::default();
            self.add_shrunk_failures(&mut failures, |_| true)?;
            let analyzer = ProblemAnalyzer {
                evidence_cache: Default::default(),
                queue: self.find_queue()?,
                limits: self.record.limits,
                seed_count: self.summary.seed_count,
                directory: &self.directory,
                groups: &self.summary.failure_groups,
            };
            self.summary.problems = analyzer.analyze_failures(failures)?.problems;
        }
        Ok(())
    }

    /// Makes its kinds comparable with those of `new`. An earlier release has left the name of the checkout in them.
    pub fn adopt_checkout_paths(&mut self, new: &Self) -> CliResult<()> {
        if !self.failure_paths.is_empty()
            && let Some(queue) = new.find_queue()?
        {
            self.checkout_paths = queue.get_build().load_checkout_paths()?;
        }
        Ok(())
    }

    /// `file` is relative to the output directory.
    pub fn load_shrunk_failure(&self, file: &str) -> CliResult<Option<ShrunkFailure>> {
        let mut failure = load_failure(&self.directory.join(file))?;
        rewrite_kinds(&self.checkout_paths, &mut failure);
        Ok(failure.shrunk_failure)
    }

    pub fn visit_failures(&self, mut visit_failure: impl FnMut(Failure)) -> CliResult<()> {
        visit_failure_files(&self.failure_paths, |mut failure| {
            rewrite_kinds(&self.checkout_paths, &mut failure);
            visit_failure(failure);
        })
    }

    /// Adds the shrunk failures whose origin `is_selected` accepts, by ascending seed.
    pub fn add_shrunk_failures(
        &self,
        failures: &mut FailureSet,
        is_selected: impl Fn(Origin) -> bool,
    ) -> CliResult<()> {
        self.visit_failures(|failure| {
            let origin = Origin::Seed(failure.seed);
            if let Some(shrunk) = failure.shrunk_failure.filter(|_| is_selected(origin)) {
                failures.add_failure(origin, &shrunk);
            }
        })
    }

    /// Returns `None` if this machine cannot run the build at all, and an error after a fault such as a full disk.
    pub fn find_queue(&self) -> CliResult<Option<&TaskQueue>> {
        match self.get_queue() {
            Err(ExecutorError::Host(message)) => Err(self.report_host_fault(&message)),
            result => Ok(result.ok()),
        }
    }

    pub fn report_host_fault(&self, message: &str) -> CliError {
        let path = self.directory.display();
        CliError::Incomplete(format!("cannot run the build of {path}: {message}"))
    }

    /// Returns the campaign's build as it runs on this machine, which may be unable to start it.
    pub fn get_queue(&self) -> Result<&TaskQueue, ExecutorError> {
        let start_queue = || {
            let builds = self.directory.join(BUILDS_DIRECTORY_NAME);
            let build = Build::open(&builds.join(self.record.get_build_name()))?;
            let level = self.record.environment.containment_level;
            let queue = OwnedQueue::new(create_dispatch_options(None, None), &build, level, None);
            queue.describe_engine().map(|_| queue)
        };
        (self.queue.get_or_init(start_queue).as_deref()).map_err(Clone::clone)
    }
}
