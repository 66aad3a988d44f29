//! Judges the failure files of an output directory on this machine's cores.
//!
//! It is for a campaign that no worker can reach: a local farm's data is deleted with its campaign's end, and a nightly
//! fleet may be gone. The judgements and the choice of samples are those of a farm, so the results are equal.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, mpsc};
use std::time::Instant;

use syncsim_core::id::Seed;
use syncsim_farm::id::Digest;
use syncsim_gate::{Judgement, KnownFailure};
use syncsim_report::text::{format_count, format_quantity};
use syncsim_task::{DispatchOptions, Dispatcher};
use syncsim_triage::{QueueExecutor, check_saved_failures, judge_failure};

use super::inputs::Gate;
use super::progress_file::{ProgressFile, compute_digest};
use super::result::GateResult;
use crate::campaign::{CampaignInput, InterruptiblePhase, ProgressLine, describe_comparison};
use crate::error::CliResult;
use crate::input::load_failure;

/// A judgement has one task at a time, mostly. With two for each job slot, no slot waits while a plan is derived.
const THREAD_COUNT_PER_JOB: usize = 2;

pub struct LocalGateOptions<'a> {
    pub dispatch: DispatchOptions,
    pub progress_path: &'a Path,
    /// The end of `--timeout`.
    pub deadline: Option<Instant>,
}

type Judgements = BTreeMap<Seed, Result<Judgement, String>>;

struct LocalGate<'a> {
    gate: &'a Gate,
    executor: &'a QueueExecutor,
    known_failures: Vec<KnownFailure>,
    saved_judgements: BTreeMap<Digest, Judgement>,
    progress_file: Mutex<ProgressFile>,
    thread_count: usize,
    deadline: Option<Instant>,
}

/// Returns when each of `failure_paths` is judged, or after the deadline or a signal.
pub fn judge_failures_locally(
    gate: &Gate,
    input: &CampaignInput,
    failure_paths: &BTreeMap<Seed, PathBuf>,
    options: LocalGateOptions<'_>,
) -> CliResult<GateResult> {
    let _phase = InterruptiblePhase::start();
    let deadline = options.deadline;
    let thread_count = options.dispatch.job_count * THREAD_COUNT_PER_JOB;
    let dispatcher = Dispatcher::new(options.dispatch);
    let executor = gate.create_executor(input, &dispatcher, deadline);
    let (progress_file, saved_judgements) = ProgressFile::open(options.progress_path)?;
    let mut progress = ProgressLine::new();
    if !failure_paths.is_empty() {
        let seed_count = failure_paths.len() as u64;
        progress.print_message(&describe_comparison(
            seed_count,
            saved_judgements.len() as u64,
        ));
    }
    let file_checks = match check_saved_failures(&executor, &gate.inputs.saved_failures) {
        // The errors of canceled tasks say nothing about the files.
        _ if is_stopped(deadline) => None,
        result => Some(result.map_err(|error| error.to_string())),
    };
    let mut judgements = Judgements::new();
    if let Some(Ok(checks)) = &file_checks
        && let Some(known_failures) = checks.list_known_failures()
    {
        let local_gate = LocalGate {
            gate,
            executor: &executor,
            known_failures,
            saved_judgements,
            progress_file: Mutex::new(progress_file),
            thread_count,
            deadline,
        };
        judgements =
            local_gate.judge_seeds(failure_paths.iter().collect(), false, &mut progress)?;
        let samples = select_samples(&judgements, gate.spec.sample_count as usize);
        // A sample's first judgement is not final, so it stays pending without the second.
        judgements.retain(|seed, _| !samples.contains(seed));
        let paths = failure_paths.iter().filter(|it| samples.contains(it.0));
        judgements.extend(local_gate.judge_seeds(paths.collect(), true, &mut progress)?);
    }
    let conclusions = judgements
        .into_iter()
        .map(|(seed, result)| (seed, result.map(|judgement| judgement.conclusion)));
    Ok(GateResult::new(
        &gate.spec,
        &gate.inputs,
        file_checks,
        conclusions,
    ))
}

/// Returns the lowest `sample_count` seeds of each sample key.
fn select_samples(judgements: &Judgements, sample_count: usize) -> BTreeSet<Seed> {
    let mut seeds_by_key = BTreeMap::<_, BTreeSet<Seed>>::new();
    for (&seed, judgement) in judgements {
        for &key in judgement.iter().flat_map(|it| &it.sample_keys) {
            seeds_by_key.entry(key).or_default().insert(seed);
        }
    }
    seeds_by_key
        .into_values()
        .flat_map(|seeds| seeds.into_iter().take(sample_count))
        .collect()
}

fn is_stopped(deadline: Option<Instant>) -> bool {
    InterruptiblePhase::get_interruption_time().is_some()
        || deadline.is_some_and(|deadline| Instant::now() >= deadline)
}

impl LocalGate<'_> {
    /// The result lacks the seeds that are not shrunk, and those that the deadline or a signal has cut.
    fn judge_seeds(
        &self,
        failures: Vec<(&Seed, &PathBuf)>,
        is_thorough: bool,
        progress: &mut ProgressLine,
    ) -> CliResult<Judgements> {
        let total_count = failures.len() as u64;
        let noun = if is_thorough {
            "sample"
        } else {
            "failing seed"
        };
        let remaining_failures = Mutex::new(failures.into_iter());
        let take_failure = || {
            let mut failures = remaining_failures.lock().expect("no holder panics");
            failures.next().filter(|_| !is_stopped(self.deadline))
        };
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, self.thread_count) {
                scope.spawn(move || {
                    while let Some((&seed, path)) = take_failure()
                        && let Ok(()) = sender.send((seed, self.judge_file(path, is_thorough)))
                    {
                    }
                });
            }
            let mut judgements = Judgements::new();
            for ((seed, result), count) in receiver.into_iter().zip(1..) {
                judgements.extend(result?.map(|judgement| (seed, judgement)));
                let total = format_quantity(total_count, noun);
                let line = format!("Judged {} of {total}", format_count(count));
                progress.update_line(count, total_count, line);
            }
            Ok(judgements)
        })
    }

    fn judge_file(
        &self,
        path: &Path,
        is_thorough: bool,
    ) -> CliResult<Option<Result<Judgement, String>>> {
        let failure = load_failure(path)?;
        if failure.shrunk_failure.is_none() {
            return Ok(None);
        }
        let key = compute_digest(&(
            &self.gate.spec,
            failure.seed,
            failure.trace_hash,
            &failure.shrunk_failure,
            is_thorough,
        ));
        if let Some(judgement) = self.saved_judgements.get(&key) {
            return Ok(Some(Ok(judgement.clone())));
        }
        let mut executor = self.executor.create_sibling();
        Ok(
            match judge_failure(
                &mut executor,
                &failure,
                None,
                is_thorough,
                &self.known_failures,
            ) {
                Ok(judgement) => {
                    let mut file = self.progress_file.lock().expect("no holder panics");
                    file.save_judgement(key, &judgement);
                    Some(Ok(judgement))
                }
                Err(_) if is_stopped(self.deadline) => None,
                Err(error) => Some(Err(error.to_string())),
            },
        )
    }
}
