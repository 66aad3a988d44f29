//! Measures the line coverage of a campaign's first seeds in one job slot, while the campaign runs.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_executor::{ExecutedLines, ExecutorError, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_report::line_coverage::{FileCoverage, LineCoverage};
use syncsim_runner::ExecutionLimits;
use syncsim_runner::source_path::SourceFrame;
use syncsim_task::{TaskOperation, TaskQueue};

/// One execution of every 50th seed is 1% of a campaign.
const SAMPLING_INTERVAL: u64 = 50;
const MIN_SEED_COUNT: u64 = 50;
const MAX_SEED_COUNT: u64 = 1_000;
/// How long `finish` waits for the rest of the sample, and for its first seed.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_SEED_TIMEOUT: Duration = Duration::from_secs(60);

/// After it is dropped, no further seed starts.
pub struct CoverageSampler {
    queue: TaskQueue,
    /// For each seed, the lines that no earlier one executed.
    results: Receiver<ExecutedLines>,
}

impl CoverageSampler {
    /// `seeds` are all `seed_count` seeds of the campaign.
    pub fn start(
        queue: TaskQueue,
        scenario: Scenario,
        seeds: impl Iterator<Item = Seed> + Send + 'static,
        seed_count: u64,
        limits: ExecutionLimits,
    ) -> Self {
        let sample_size = (seed_count / SAMPLING_INTERVAL).clamp(MIN_SEED_COUNT, MAX_SEED_COUNT);
        let (sender, results) = channel();
        let sampler = Self {
            queue: queue.clone(),
            results,
        };
        // Without the thread or a runner, the sample is empty.
        let _ = std::thread::Builder::new().spawn(move || {
            let seeds = seeds.take(sample_size as usize);
            sample_seeds(&queue, &scenario, seeds, limits, &sender)
        });
        sampler
    }

    /// Returns `None` if the build has no line coverage, or no seed has ended by `deadline`.
    pub fn finish(self, deadline: Option<Instant>) -> Option<LineCoverage> {
        let remaining_time = deadline.map(|time| time.saturating_duration_since(Instant::now()));
        let timeout =
            remaining_time.map_or(FIRST_SEED_TIMEOUT, |time| time.min(FIRST_SEED_TIMEOUT));
        let mut executed_lines = self.results.recv_timeout(timeout).ok()?;
        let mut seed_count = 1;
        let deadline = Instant::now() + SAMPLE_TIMEOUT;
        let get_timeout = || deadline.saturating_duration_since(Instant::now());
        while let Ok(lines) = self.results.recv_timeout(get_timeout()) {
            executed_lines.extend(lines);
            seed_count += 1;
        }
        let files = summarize_files(
            self.queue.get_coverage_map().ok()?.list_lines(),
            &executed_lines,
        );
        // A host that forbids breakpoints reports no line at all.
        (!executed_lines.is_empty() && !files.is_empty())
            .then_some(LineCoverage { seed_count, files })
    }
}

fn sample_seeds(
    queue: &TaskQueue,
    scenario: &Scenario,
    seeds: impl Iterator<Item = Seed>,
    limits: ExecutionLimits,
    sender: &Sender<ExecutedLines>,
) -> Result<(), ExecutorError> {
    if queue.get_coverage_map()?.list_lines().is_empty() {
        return Ok(());
    }
    let mut excluded_lines = Vec::new();
    for seed in seeds {
        let operation = TaskOperation::MeasureCoverage {
            excluded_lines: excluded_lines.clone(),
        };
        let task = queue.start_operation(PlanSource::Seed(scenario, seed), limits, operation);
        let (_, lines) = task.wait_for_coverage()?;
        excluded_lines.extend(lines.keys());
        if sender.send(lines).is_err() {
            break;
        }
    }
    Ok(())
}

fn summarize_files(lines: &[SourceFrame], executed_lines: &ExecutedLines) -> Vec<FileCoverage> {
    let mut files = BTreeMap::<&str, (FileCoverage, BTreeMap<&str, bool>)>::new();
    for (index, frame) in lines
        .iter()
        .enumerate()
        .filter(|(_, frame)| frame.is_engine_code)
    {
        let (Some(path), Some(line)) = (frame.get_file(), frame.get_line()) else {
            continue;
        };
        let (file, functions) = files.entry(path).or_default();
        let has_run = executed_lines.contains_key(&index);
        *functions.entry(&frame.function).or_default() |= has_run;
        match has_run {
            true => file.executed_lines.push(line),
            false => file.unexecuted_lines.push(line),
        }
    }
    let finish_file =
        |(path, (mut file, functions)): (&str, (FileCoverage, BTreeMap<&str, bool>))| {
            file.path = path.to_owned();
            file.executed_lines.sort_unstable();
            file.unexecuted_lines.sort_unstable();
            let unexecuted = functions.into_iter().filter(|(_, has_run)| !has_run);
            file.unexecuted_functions = unexecuted.map(|(name, _)| name.to_owned()).collect();
            file
        };
    files.into_iter().map(finish_file).collect()
}
