//! Judges failing seeds on background threads, as they arrive. A thread executes nothing: it waits for tasks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::Digest;
use syncsim_gate::{Conclusion, GateError, KnownFailure, SavedFailure};
use syncsim_runner::failure::Failure;
use syncsim_triage::{QueueExecutor, check_saved_failures, judge_failure};

use super::farm_conclusions::FarmConclusions;
use super::progress_file::ProgressFile;
use super::run::FileCheck;
use crate::error::CliResult;

/// A judgement has one task at a time, mostly. With two for each job slot, no slot waits for a round trip.
const THREAD_COUNT_PER_JOB: usize = 2;
const MAX_THREAD_COUNT: usize = 2_048;
/// How often the number of job slots is read again.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct SeedJob {
    /// The digest of everything that the conclusion depends on.
    pub key: Digest,
    pub failure: Failure,
    pub is_thorough: bool,
}

/// What the threads have found, for the command's thread.
pub enum GateEvent {
    /// One for each committed file. After an error among them, no seed is judged.
    FilesChecked(Vec<FileCheck>),
    SeedJudged(Digest, Result<Conclusion, GateError>),
}

enum Message {
    CheckFiles,
    AddSeed(Box<SeedJob>),
    EndSeed(Seed, Digest, Result<Conclusion, GateError>),
    Stop,
}

/// After it is dropped, no further seed starts.
pub struct GateThreads {
    sender: mpsc::Sender<Message>,
    pub events: mpsc::Receiver<GateEvent>,
    submitted_keys: BTreeSet<Digest>,
}

impl GateThreads {
    /// Also returns the conclusions that `progress_path` and `farm` have, by key. The threads add theirs to both.
    pub fn start(
        executor: QueueExecutor,
        saved_failures: Arc<[SavedFailure]>,
        progress_path: &Path,
        mut farm: Option<FarmConclusions>,
    ) -> CliResult<(Self, BTreeMap<Digest, Conclusion>)> {
        let (progress_file, mut saved_conclusions) = ProgressFile::open(progress_path)?;
        if let Some(farm) = &mut farm {
            // The file may be from a history that a restore has ended. The farm's entries never are.
            if farm.is_revised {
                saved_conclusions.clear();
            }
            saved_conclusions.append(&mut farm.saved_conclusions);
        }
        let (sender, messages) = mpsc::channel();
        let (event_sender, events) = mpsc::channel();
        let coordinator = Coordinator {
            executor,
            sender: sender.clone(),
            messages,
            event_sender,
            progress_file,
            farm,
        };
        std::thread::spawn(move || coordinator.run_judgements(&saved_failures));
        let threads = Self {
            sender,
            events,
            submitted_keys: saved_conclusions.keys().copied().collect(),
        };
        Ok((threads, saved_conclusions))
    }

    /// Checks the committed files again, before any seed that is submitted later.
    pub fn repeat_file_checks(&self) {
        _ = self.sender.send(Message::CheckFiles);
    }

    /// Ignores a key that was submitted or saved before.
    pub fn submit_seed(&mut self, job: SeedJob) {
        if self.submitted_keys.insert(job.key) {
            _ = self.sender.send(Message::AddSeed(Box::new(job)));
        }
    }

    /// Lets a seed whose judgement has failed be submitted again.
    pub fn forget_seed(&mut self, key: &Digest) {
        self.submitted_keys.remove(key);
    }
}

impl Drop for GateThreads {
    fn drop(&mut self) {
        _ = self.sender.send(Message::Stop);
    }
}

struct Coordinator {
    executor: QueueExecutor,
    sender: mpsc::Sender<Message>,
    messages: mpsc::Receiver<Message>,
    event_sender: mpsc::Sender<GateEvent>,
    progress_file: ProgressFile,
    farm: Option<FarmConclusions>,
}

impl Coordinator {
    fn run_judgements(mut self, saved_failures: &[SavedFailure]) {
        let Some(mut known_failures) = self.check_files(saved_failures) else {
            return;
        };
        let mut waiting_jobs = VecDeque::new();
        let mut thread_count = 0;
        loop {
            match self.messages.recv_timeout(POLL_INTERVAL) {
                Ok(Message::CheckFiles) => match self.check_files(saved_failures) {
                    Some(checked_failures) => known_failures = checked_failures,
                    None => return,
                },
                Ok(Message::AddSeed(job)) => waiting_jobs.push_back(job),
                Ok(Message::EndSeed(seed, key, result)) => {
                    thread_count -= 1;
                    if let Ok(conclusion) = &result {
                        self.progress_file.save_conclusion(key, conclusion);
                        (self.farm.as_ref())
                            .inspect(|farm| farm.save_conclusion(seed, key, conclusion));
                    }
                    _ = self.event_sender.send(GateEvent::SeedJudged(key, result));
                }
                Ok(Message::Stop) => return,
                Err(_) => {}
            }
            let job_count = self.executor.count_jobs().total_count;
            while thread_count < (job_count * THREAD_COUNT_PER_JOB).clamp(1, MAX_THREAD_COUNT)
                && let Some(job) = waiting_jobs.pop_front()
            {
                self.start_judgement(job, known_failures.clone());
                thread_count += 1;
            }
        }
    }

    fn check_files(&self, saved_failures: &[SavedFailure]) -> Option<Arc<[KnownFailure]>> {
        let checks: Vec<FileCheck> = match check_saved_failures(&self.executor, saved_failures) {
            Ok(checks) => (checks.checks.into_iter())
                .map(|check| check.map_err(|message| create_host_error(&message)))
                .collect(),
            Err(error) => vec![Err(error)],
        };
        let known_failures = (checks.iter())
            .filter_map(|check| check.clone().map(|it| it.known_failure).transpose())
            .collect::<Result<_, _>>();
        _ = self.event_sender.send(GateEvent::FilesChecked(checks));
        known_failures.ok()
    }

    fn start_judgement(&self, job: Box<SeedJob>, known_failures: Arc<[KnownFailure]>) {
        let mut executor = self.executor.create_sibling();
        let sender = self.sender.clone();
        let seed = job.failure.seed;
        let key = job.key;
        let judge_job = move || {
            let mut judge = |is_thorough| {
                judge_failure(&mut executor, &job.failure, is_thorough, &known_failures)
            };
            // Until the store selects the samples, every seed that differs from the baseline is one.
            let conclusion = judge(job.is_thorough)?.conclusion;
            if conclusion.is_thorough || conclusion.list_undecided_failures().is_empty() {
                return Ok(conclusion);
            }
            Ok(judge(true)?.conclusion)
        };
        let thread = std::thread::Builder::new().spawn(move || {
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(judge_job));
            let result =
                result.unwrap_or_else(|_| Err(create_host_error("the judgement panicked")));
            _ = sender.send(Message::EndSeed(seed, key, result));
        });
        if let Err(error) = thread {
            let error = create_host_error(&format!("cannot start a thread: {error}"));
            _ = self.sender.send(Message::EndSeed(seed, key, Err(error)));
        }
    }
}

fn create_host_error(message: &str) -> GateError {
    syncsim_executor::ExecutorError::Host(message.to_owned()).into()
}

#[cfg(test)]
impl GateThreads {
    /// Starts no thread. Also returns the sender of the events, and a function that counts the
    /// checks of the files that were requested since its last call.
    pub fn create_detached() -> (Self, mpsc::Sender<GateEvent>, impl Fn() -> usize) {
        let (sender, messages) = mpsc::channel();
        let (event_sender, events) = mpsc::channel();
        let threads = Self {
            sender,
            events,
            submitted_keys: BTreeSet::new(),
        };
        let is_check = |message: &Message| matches!(message, Message::CheckFiles);
        let count_checks = move || messages.try_iter().filter(is_check).count();
        (threads, event_sender, count_checks)
    }
}
