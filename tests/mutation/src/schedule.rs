//! Distributes mutants and seeds over threads.
//!
//! A thread runs the first seeds of a mutant alone, because most mutants fail one of them.
//! All threads then share the other seeds of the few that remain.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use anyhow::{Context, Result};
use syncsim_executor::Build;

use crate::combined_build::CombinedBuild;
use crate::engine::Engine;
use crate::execution::{Preset, Subject};
use crate::mutant::Mutant;
use crate::project::Project;
use crate::record::{Detection, Status};

/// The number of `quick` seeds that the thread which built a mutant executes.
const INITIAL_SEED_COUNT: u64 = 20;

pub struct Settings {
    pub thread_count: usize,
    pub first_seed: u64,
    pub quick_seed_count: u64,
    pub release_seed_count: u64,
}

/// Receives the final status of each mutant, from any thread.
pub type Reporter<'a> = &'a (dyn Fn(&Mutant, Status) -> Result<()> + Sync);

/// A mutant that has passed its initial seeds.
struct Candidate<'a> {
    mutant: &'a Mutant,
    build: Build,
    detection: Mutex<Option<Detection>>,
}

/// Tests `mutants`, which must be those of `engine`, whose source is in `project`.
pub fn test_mutants(
    engine: Engine,
    project: &Project,
    mutants: &[Mutant],
    settings: &Settings,
    report: Reporter<'_>,
) -> Result<()> {
    let original = project.build_engine()?;
    let quick = Preset::load("quick")?;
    let initial_count = settings.quick_seed_count.min(INITIAL_SEED_COUNT);
    let create_stage = |preset, start, end| Stage {
        preset,
        seeds: settings.first_seed + start..settings.first_seed + end,
        original: &original,
        thread_count: settings.thread_count,
    };
    let release = Preset::load("release")?;
    let fault_options = engine.list_fault_options();
    let optional_faults = Preset::load_with_optional_faults(fault_options)?;
    let candidates =
        create_stage(&quick, 0, initial_count).build_mutants(project, mutants, report)?;
    create_stage(&quick, initial_count, settings.quick_seed_count).share_seeds(&candidates)?;
    if !fault_options.is_empty() {
        create_stage(&optional_faults, 0, settings.quick_seed_count).share_seeds(&candidates)?;
    }
    if engine.supports_release_preset() {
        create_stage(&release, 0, settings.release_seed_count).share_seeds(&candidates)?;
    }
    for candidate in candidates {
        let detection = candidate.detection.into_inner()?;
        let status = detection.map_or(Status::Survived, Status::Caught);
        report(candidate.mutant, status)?;
    }
    Ok(())
}

/// A range of seeds of one preset.
struct Stage<'a> {
    preset: &'a Preset,
    seeds: Range<u64>,
    original: &'a Build,
    thread_count: usize,
}

impl Stage<'_> {
    /// Returns the mutants that compile and pass, and reports the others.
    fn build_mutants<'a>(
        &self,
        project: &Project,
        mutants: &'a [Mutant],
        report: Reporter<'_>,
    ) -> Result<Vec<Candidate<'a>>> {
        let is_rust = (mutants.iter()).all(|mutant| mutant.engine != Engine::Typescript);
        let combined = is_rust.then(|| CombinedBuild::create(project, mutants));
        let combined = combined.transpose()?;
        let project = Mutex::new(project);
        let next_index = AtomicUsize::new(0);
        let candidates = run_threads(0..self.thread_count.min(mutants.len()), |_| {
            let mut candidates = Vec::new();
            while let index = next_index.fetch_add(1, Relaxed)
                && let Some(mutant) = mutants.get(index)
            {
                let mut build =
                    (combined.as_ref()).map_or(Ok(None), |build| build.select_mutant(index))?;
                if build.is_none() {
                    build = (project.lock().expect("no holder panics")).build_mutant(mutant)?;
                }
                let Some(build) = build else {
                    report(mutant, Status::Unviable)?;
                    continue;
                };
                let mut candidate = Candidate {
                    mutant,
                    build,
                    detection: Mutex::default(),
                };
                self.test_candidate(&candidate, &AtomicU64::new(self.seeds.start))?;
                match candidate
                    .detection
                    .get_mut()
                    .expect("no holder panics")
                    .take()
                {
                    Some(detection) => report(mutant, Status::Caught(detection))?,
                    None => candidates.push(candidate),
                }
            }
            Ok(candidates)
        })?;
        Ok(candidates.into_iter().flatten().collect())
    }

    fn share_seeds(&self, candidates: &[Candidate<'_>]) -> Result<()> {
        let next_seeds: Vec<_> = (candidates.iter())
            .map(|_| AtomicU64::new(self.seeds.start))
            .collect();
        let next_index = AtomicUsize::new(0);
        run_threads(0..self.thread_count, |_| {
            // Starting a mutant costs as much as many seeds, so threads share only the last ones.
            let unstarted = std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed));
            (unstarted.take_while(|&index| index < candidates.len()))
                .chain(0..candidates.len())
                .try_for_each(|index| self.test_candidate(&candidates[index], &next_seeds[index]))
        })?;
        Ok(())
    }

    /// Seeds start in ascending order, so the lowest failing one is always executed.
    fn test_candidate(&self, candidate: &Candidate<'_>, next_seed: &AtomicU64) -> Result<()> {
        let lock_detection = || candidate.detection.lock().expect("no holder panics");
        if lock_detection().is_some() || next_seed.load(Relaxed) >= self.seeds.end {
            return Ok(());
        }
        let mut subject = Subject::start(&candidate.build, self.original, self.preset)?;
        while lock_detection().is_none()
            && let seed = next_seed.fetch_add(1, Relaxed)
            && seed < self.seeds.end
        {
            let result = subject.test_seed(seed);
            let found = result.with_context(|| candidate.mutant.key.clone())?;
            let mut detection = lock_detection();
            let detections = detection.take().into_iter().chain(found);
            *detection = detections.min_by_key(|detection| detection.seed);
        }
        Ok(())
    }
}

/// Calls `run` with each of `inputs`, in one thread each.
pub fn run_threads<I: Send, T: Send>(
    inputs: impl IntoIterator<Item = I>,
    run: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (inputs.into_iter())
            .map(|input| scope.spawn(|| run(input)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("no thread panics"))
            .collect()
    })
}
