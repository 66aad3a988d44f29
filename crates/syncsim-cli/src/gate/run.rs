//! One run of the gate. It may start during the campaign, and ends with the campaign's failure files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_farm::id::Digest;
use syncsim_gate::{Conclusion, Finding, GateError, KnownFailure, SavedFailure, apply_samples};
use syncsim_report::problem::{KnownFailureFile, KnownFailures};
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};
use syncsim_runner::failure::Failure;
use syncsim_task::Dispatcher;
use syncsim_triage::QueueExecutor;

use super::farm_conclusions::FarmConclusions;
use super::progress_file::compute_digest;
use super::threads::{GateEvent, GateThreads, SeedJob};
use crate::campaign::{InterruptiblePhase, ProgressLine};
use crate::error::CliResult;
use crate::input::visit_failure_files;

pub const THOROUGH_PREFIX_LENGTH: usize = 32;
/// The errors of later seeds are only counted.
const MAX_PRINTED_ERROR_COUNT: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub type FileCheck = Result<syncsim_gate::FileCheck, GateError>;

pub struct GateResult {
    /// It lists no undecided failure or harness error yet, and its files have no `problem`.
    pub known_failures: KnownFailures,
    /// By index in the `files` of `known_failures`.
    pub failing_files: BTreeMap<usize, KnownFailure>,
    /// For each failing seed. It is `None` if the deadline or an error came first.
    pub conclusions: BTreeMap<Seed, Option<Conclusion>>,
}

/// Dropping it ends its tasks.
pub struct GateRun {
    /// Without files or a tally.
    known_failures: KnownFailures,
    saved_failures: Arc<[SavedFailure]>,
    threads: GateThreads,
    pub dispatcher: Dispatcher,
    file_checks: Option<Vec<FileCheck>>,
    /// The campaign's revision before the latest checks of the files started.
    checked_revision: u64,
    pending_check_count: usize,
    conclusions: BTreeMap<Digest, Conclusion>,
    saved_conclusion_count: usize,
    deadline: Option<Instant>,
    _phase: InterruptiblePhase,
}

impl GateRun {
    pub(super) fn start(
        known_failures: KnownFailures,
        saved_failures: Arc<[SavedFailure]>,
        dispatcher: Dispatcher,
        executor: QueueExecutor,
        progress_path: &Path,
        farm: Option<FarmConclusions>,
        deadline: Option<Instant>,
    ) -> CliResult<Self> {
        let started = GateThreads::start(executor, saved_failures.clone(), progress_path, farm)?;
        Ok(Self::new(
            known_failures,
            saved_failures,
            dispatcher,
            started,
            deadline,
        ))
    }

    fn new(
        known_failures: KnownFailures,
        saved_failures: Arc<[SavedFailure]>,
        dispatcher: Dispatcher,
        (threads, conclusions): (GateThreads, BTreeMap<Digest, Conclusion>),
        deadline: Option<Instant>,
    ) -> Self {
        Self {
            known_failures,
            saved_failures,
            threads,
            dispatcher,
            file_checks: None,
            checked_revision: 0,
            pending_check_count: 1,
            saved_conclusion_count: conclusions.len(),
            conclusions,
            deadline,
            _phase: InterruptiblePhase::start(),
        }
    }

    /// Returns the key of the conclusion. A discard raises `revision`, so no conclusion outlasts one.
    pub fn submit_failure(&mut self, failure: Failure, is_thorough: bool, revision: u64) -> Digest {
        self.update_revision(revision);
        let key = compute_digest(&(
            &self.known_failures.digest,
            revision,
            failure.build,
            failure.seed,
            failure.trace_hash,
            &failure.shrunk_failure,
            is_thorough,
        ));
        match failure.shrunk_failure {
            None => drop(self.conclusions.insert(key, Finding::Unshrunk.into())),
            Some(_) => self.threads.submit_seed(SeedJob {
                key,
                failure,
                is_thorough,
            }),
        }
        key
    }

    /// The checks of the files may rest on a machine that a new revision has discarded.
    fn update_revision(&mut self, revision: u64) {
        let has_failed = (self.file_checks.iter().flatten()).any(Result::is_err);
        if std::mem::replace(&mut self.checked_revision, revision) != revision && !has_failed {
            self.file_checks = None;
            self.pending_check_count += 1;
            self.threads.repeat_file_checks();
        }
    }

    /// Returns how many conclusions there are by now. A seed whose judgement has failed starts again at the end.
    pub fn count_conclusions(&mut self) -> usize {
        while let Ok(event) = self.threads.events.try_recv() {
            self.handle_event(event);
        }
        self.conclusions.len()
    }

    /// Waits for the conclusions of the failure files `paths`, whose seeds ascend, or until the deadline.
    pub fn judge_failures(mut self, paths: &[PathBuf], revision: u64) -> CliResult<GateResult> {
        self.dispatcher.reserve_local_jobs(0);
        self.count_conclusions();
        self.update_revision(revision);
        let mut seeds = Vec::new();
        visit_failure_files(paths, |failure| {
            let (seed, is_thorough) = (failure.seed, seeds.len() < THOROUGH_PREFIX_LENGTH);
            seeds.push((self.submit_failure(failure, is_thorough, revision), seed));
        })?;
        self.wait_for_conclusions(&seeds);
        let mut result = GateResult {
            conclusions: BTreeMap::new(),
            failing_files: BTreeMap::new(),
            known_failures: self.known_failures,
        };
        let KnownFailures { files, tally, .. } = &mut result.known_failures;
        let checks = std::iter::zip(&*self.saved_failures, self.file_checks.unwrap_or_default());
        for (
            saved,
            syncsim_gate::FileCheck {
                status,
                known_failure: known,
                ..
            },
        ) in checks.filter_map(|(saved, check)| Some((saved, check.ok()?)))
        {
            (result.failing_files).extend(known.map(|known| (files.len(), known)));
            files.push(KnownFailureFile {
                name: saved.name.clone(),
                status,
                problem: None,
            });
        }
        tally.pending_file_count = (self.saved_failures.len() - files.len()) as u64;
        for (key, seed) in seeds {
            result
                .conclusions
                .insert(seed, self.conclusions.remove(&key));
        }
        apply_samples(result.conclusions.values_mut().flatten());
        for conclusion in result.conclusions.values() {
            tally.add_seed(conclusion.as_ref());
        }
        Ok(result)
    }

    fn wait_for_conclusions(&mut self, seeds: &[(Digest, Seed)]) {
        let mut progress = ProgressLine::new();
        let total = format_quantity(seeds.len() as u64, "failing seed");
        if !seeds.is_empty() {
            let saved = match self.saved_conclusion_count as u64 {
                0 => String::new(),
                count => format!(", with {}", format_quantity(count, "saved conclusion")),
            };
            progress.print_message(&format!("Comparing {total} with the known failures{saved}"));
        }
        let mut pending_seeds = BTreeMap::from_iter(seeds.iter().copied());
        pending_seeds.retain(|key, _| !self.conclusions.contains_key(key));
        let mut errors = Vec::new();
        while (self.file_checks.is_none() || !pending_seeds.is_empty()) && !self.is_past_deadline()
        {
            match self.threads.events.recv_timeout(POLL_INTERVAL) {
                Ok(event) => {
                    if let GateEvent::SeedJudged(key, result) = &event
                        && let (Some(seed), Err(error)) = (pending_seeds.remove(key), result)
                    {
                        errors.push(format!("Seed {seed} is not judged: {error}"));
                    }
                    self.handle_event(event);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            let judged_count = (seeds.len() - pending_seeds.len()) as u64;
            let line = match self.file_checks {
                None => "Executing the known failures".to_owned(),
                Some(_) => format!("Judged {} of {total}", format_count(judged_count)),
            };
            progress.update_line(judged_count, seeds.len() as u64, line);
        }
        errors.truncate(MAX_PRINTED_ERROR_COUNT);
        let checks = std::iter::zip(&*self.saved_failures, self.file_checks.iter().flatten());
        errors.extend(checks.filter_map(|(saved, check)| {
            let (name, error) = (&saved.name, check.as_ref().err()?);
            Some(format!("The known failure {name} has no result: {error}"))
        }));
        for error in errors.iter().filter(|_| !self.is_past_deadline()) {
            progress.print_message(&escape_control_characters(error));
        }
    }

    fn is_past_deadline(&self) -> bool {
        InterruptiblePhase::get_interruption_time().is_some()
            || (self.deadline).is_some_and(|deadline| Instant::now() >= deadline)
    }

    fn handle_event(&mut self, event: GateEvent) {
        match event {
            GateEvent::FilesChecked(checks) => {
                self.pending_check_count -= 1;
                // No further check follows an error.
                let is_last = self.pending_check_count == 0 || checks.iter().any(Result::is_err);
                self.file_checks = is_last.then_some(checks);
            }
            GateEvent::SeedJudged(key, Ok(conclusion)) => {
                self.conclusions.insert(key, conclusion);
            }
            GateEvent::SeedJudged(key, Err(_)) => self.threads.forget_seed(&key),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::task::create_dispatch_options;

    #[test]
    fn only_a_check_of_the_files_that_follows_the_latest_revision_counts() {
        let known_failures = KnownFailures {
            digest: String::new(),
            files: Vec::new(),
            baseline: None,
            tally: Default::default(),
            undecided_failures: Vec::new(),
            masked_harness_errors: Vec::new(),
        };
        let dispatcher = Dispatcher::new(create_dispatch_options(None, Some(1)));
        let (threads, event_sender, count_checks) = GateThreads::create_detached();
        let started = (threads, BTreeMap::new());
        let mut run = GateRun::new(known_failures, Arc::new([]), dispatcher, started, None);
        let finish_check = |run: &mut GateRun| {
            (event_sender.send(GateEvent::FilesChecked(Vec::new()))).unwrap();
            run.count_conclusions();
            run.file_checks.is_some()
        };
        assert!(finish_check(&mut run));
        run.update_revision(0);
        assert_eq!((count_checks(), run.file_checks.is_some()), (0, true));
        // The second discard comes while the check for the first one runs.
        for revision in [1, 1, 2] {
            run.update_revision(revision);
        }
        assert_eq!((count_checks(), run.file_checks.is_some()), (2, false));
        assert!(!finish_check(&mut run));
        assert!(finish_check(&mut run));
    }
}
