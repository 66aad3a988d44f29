//! `--known-failures` and `--baseline`: loads the gate's inputs, and judges a campaign's failures with `syncsim_gate`.

mod baseline;
mod executors;
mod known_failures;
mod progress_file;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_executor::CargoOptions;
use syncsim_farm::id::Digest;
use syncsim_gate::{
    Conclusion, FailingSeed, GATE_VERSION, GateError, KnownFailure, check_saved_failure,
    is_thorough_index, judge_seed,
};
use syncsim_report::problem::{KnownFailureFile, KnownFailures};
use syncsim_report::text::{escape_control_characters, format_count, format_quantity};

use self::baseline::Baseline;
use self::executors::{ExecutorThreads, LocalExecutor};
use self::known_failures::{SavedFailure, load_known_failures};
use self::progress_file::ProgressFile;
use crate::arguments::GateArguments;
use crate::campaign::{CampaignInput, ProgressLine};
use crate::error::{CliError, CliResult};
use crate::input::load_failure;
use crate::local_farm::count_cores;

/// The errors of later seeds are only counted.
const MAX_PRINTED_ERROR_COUNT: usize = 5;

pub struct Gate {
    /// Equal for equal files, baselines and rules.
    pub digest: String,
    saved_failures: Vec<SavedFailure>,
    baseline: Option<Baseline>,
    job_count: u32,
}

pub struct GateResult {
    /// Its files have no `problem` yet.
    pub known_failures: KnownFailures,
    /// By index in the `files` of `known_failures`.
    pub failing_files: BTreeMap<usize, KnownFailure>,
    /// For each failing seed. It is `None` if the deadline or an error came first.
    pub conclusions: BTreeMap<Seed, Option<Conclusion>>,
}

impl From<GateError> for CliError {
    fn from(error: GateError) -> Self {
        Self::Incomplete(error.to_string())
    }
}

impl Gate {
    /// Returns `None` without `--known-failures`.
    pub fn load(
        arguments: &GateArguments,
        input: &CampaignInput,
        cargo_options: &CargoOptions,
        job_count: Option<u32>,
    ) -> CliResult<Option<Self>> {
        let Some(directory) = &arguments.known_failures else {
            return Ok(None);
        };
        let saved_failures = load_known_failures(directory)?;
        let baseline = (arguments.baseline.as_deref())
            .map(|path| Baseline::load(path, input, cargo_options))
            .transpose()?;
        let baseline_digest = baseline
            .as_ref()
            .map(|baseline| baseline.build.get_digest());
        Ok(Some(Self {
            digest: compute_digest(&(GATE_VERSION, &saved_failures, baseline_digest)).to_string(),
            saved_failures,
            baseline,
            job_count: job_count.unwrap_or_else(count_cores),
        }))
    }

    /// `failures` are the failure files by ascending seed. It resumes from the conclusions in `progress_path`.
    pub fn judge_failures(
        &self,
        input: &CampaignInput,
        failures: &[(Seed, PathBuf)],
        progress_path: &Path,
        deadline: Option<Instant>,
    ) -> CliResult<GateResult> {
        let threads = ExecutorThreads::new(
            input,
            self.baseline.as_ref(),
            self.job_count as usize,
            deadline,
        );
        let mut result = GateResult {
            known_failures: KnownFailures {
                digest: self.digest.clone(),
                files: Vec::new(),
                baseline: (self.baseline.as_ref())
                    .map(|baseline| baseline.build.get_digest().to_string()),
                tally: Default::default(),
            },
            failing_files: BTreeMap::new(),
            conclusions: failures.iter().map(|(seed, _)| (*seed, None)).collect(),
        };
        self.check_saved_failures(&threads, &mut result)?;
        if result.known_failures.tally.pending_file_count == 0 && !failures.is_empty() {
            self.judge_seeds(&threads, failures, progress_path, &mut result)?;
        }
        for conclusion in result.conclusions.values() {
            result.known_failures.tally.add_seed(conclusion.as_ref());
        }
        Ok(result)
    }

    fn check_saved_failures(
        &self,
        threads: &ExecutorThreads<'_>,
        result: &mut GateResult,
    ) -> CliResult<()> {
        let files = Vec::from_iter(self.saved_failures.iter().enumerate());
        let mut progress = ProgressLine::new();
        let mut checks = BTreeMap::new();
        threads.run_tasks(
            &files,
            |executor, (_, saved)| {
                check_saved_failure(executor, &saved.failure, &saved.problem_members)
            },
            |message| {
                match message {
                    Some((&(index, _), Ok(check))) => drop(checks.insert(index, check)),
                    Some(((_, saved), Err(error))) => {
                        progress.print_message(&escape_control_characters(&format!(
                            "The known failure {} has no result: {error}",
                            saved.name
                        )))
                    }
                    None => {}
                }
                show_progress(
                    &mut progress,
                    "Executed",
                    checks.len(),
                    files.len(),
                    "known failure",
                );
                Ok(())
            },
        )?;
        result.known_failures.tally.pending_file_count = (files.len() - checks.len()) as u64;
        for (index, (status, known)) in checks {
            let files = &mut result.known_failures.files;
            result
                .failing_files
                .extend(known.map(|known| (files.len(), known)));
            files.push(KnownFailureFile {
                name: self.saved_failures[index].name.clone(),
                status,
                problem: None,
            });
        }
        Ok(())
    }

    fn judge_seeds(
        &self,
        threads: &ExecutorThreads<'_>,
        failures: &[(Seed, PathBuf)],
        progress_path: &Path,
        result: &mut GateResult,
    ) -> CliResult<()> {
        let known_failures = Vec::from_iter(result.failing_files.values().cloned());
        let (mut progress_file, saved_conclusions) = ProgressFile::open(progress_path)?;
        let judge_file =
            |executor: &mut LocalExecutor<'_>, &(index, (_, path)): &(usize, &(Seed, PathBuf))| {
                let failure = load_failure(path)?;
                let is_thorough = is_thorough_index(index);
                let key = compute_digest(&(
                    &self.digest,
                    failure.build,
                    failure.seed,
                    failure.trace_hash,
                    &failure.shrunk_failure,
                    is_thorough,
                ));
                if let Some(conclusion) = saved_conclusions.get(&key) {
                    return CliResult::Ok((key, conclusion.clone()));
                }
                let seed = FailingSeed {
                    plan: &executor.generate_plan(failure.seed)?,
                    violation: &failure.violation,
                    shrunk_failure: failure.shrunk_failure.as_ref(),
                    is_thorough,
                };
                Ok((key, judge_seed(executor, &seed, &known_failures)?))
            };
        let mut progress = ProgressLine::new();
        progress.print_message(&format!(
            "Comparing {} with the known failures{}",
            format_quantity(failures.len() as u64, "failing seed"),
            match saved_conclusions.len() {
                0 => String::new(),
                count => format!(
                    ", with {}",
                    format_quantity(count as u64, "saved conclusion")
                ),
            }
        ));
        let (mut judged_count, mut error_count) = (0, 0);
        threads.run_tasks(
            &Vec::from_iter(failures.iter().enumerate()),
            judge_file,
            |message| {
                match message {
                    Some(((_, (seed, _)), Ok((key, conclusion)))) => {
                        if !saved_conclusions.contains_key(&key) {
                            progress_file.save_conclusion(key, &conclusion)?;
                        }
                        result.conclusions.insert(*seed, Some(conclusion));
                        judged_count += 1;
                    }
                    Some(((_, (seed, _)), Err(error))) if error_count < MAX_PRINTED_ERROR_COUNT => {
                        error_count += 1;
                        progress.print_message(&escape_control_characters(&format!(
                            "Seed {seed} is not judged: {error}"
                        )));
                    }
                    _ => {}
                }
                show_progress(
                    &mut progress,
                    "Judged",
                    judged_count,
                    failures.len(),
                    "failing seed",
                );
                Ok(())
            },
        )
    }
}

fn show_progress(
    progress: &mut ProgressLine,
    verb: &str,
    done_count: usize,
    total_count: usize,
    noun: &str,
) {
    let [done_count, total_count] = [done_count as u64, total_count as u64];
    let line = format!(
        "{verb} {} of {}",
        format_count(done_count),
        format_quantity(total_count, noun)
    );
    progress.update_line(done_count, total_count, line);
}

fn compute_digest(value: &impl Serialize) -> Digest {
    Digest::from_content(
        &serde_json::to_vec(value).expect("the gate's inputs have a JSON encoding"),
    )
}
