//! Distributes mutants and seeds over threads.
//!
//! A thread builds a mutant and runs `quick` on it alone, because most mutants fail one of the first
//! seeds. All threads then share the `release` seeds of the few that remain.

use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use syncsim_executor::Build;

use crate::execution::{Preset, Subject};
use crate::mutant::Mutant;
use crate::project::Project;
use crate::record::{Detection, Status};

pub struct Settings {
    pub thread_count: usize,
    pub first_seed: u64,
    pub quick_seed_count: u64,
    pub release_seed_count: u64,
}

/// Receives the final status of each mutant, from any thread.
pub type Reporter<'a> = &'a (dyn Fn(&Mutant, Status) -> Result<()> + Sync);

/// A mutant that has passed `quick`.
struct Candidate<'a> {
    mutant: &'a Mutant,
    build: Build,
    detection: Mutex<Option<Detection>>,
}

/// Tests `mutants`, which must be those of the engine in `project`.
pub fn test_mutants(
    project: &Project,
    mutants: &[Mutant],
    settings: &Settings,
    report: Reporter<'_>,
) -> Result<()> {
    let original = project.build_engine()?;
    let candidates = run_quick_seeds(project, &original, mutants, settings, report)?;
    run_release_seeds(&original, &candidates, settings)?;
    for candidate in candidates {
        let detection = candidate.detection.into_inner()?;
        let status = detection.map_or(Status::Survived, Status::Caught);
        report(candidate.mutant, status)?;
    }
    Ok(())
}

fn run_quick_seeds<'a>(
    project: &Project,
    original: &Build,
    mutants: &'a [Mutant],
    settings: &Settings,
    report: Reporter<'_>,
) -> Result<Vec<Candidate<'a>>> {
    let preset = Preset::load("quick")?;
    let find_detection = |build: &Build| {
        let mut subject = Subject::start(build, original)?;
        (0..settings.quick_seed_count)
            .map(|index| subject.test_seed(&preset, settings.first_seed + index))
            .find_map(Result::transpose)
            .transpose()
    };
    let next_index = AtomicUsize::new(0);
    let candidates = run_threads(settings.thread_count.min(mutants.len()), || {
        let project = project.copy()?;
        let mut candidates = Vec::new();
        while let Some(mutant) = mutants.get(next_index.fetch_add(1, Relaxed)) {
            let Some(build) = project.build_mutant(mutant)? else {
                report(mutant, Status::Unviable)?;
                continue;
            };
            match find_detection(&build).with_context(|| mutant.key.clone())? {
                Some(detection) => report(mutant, Status::Caught(detection))?,
                None => candidates.push(Candidate {
                    mutant,
                    build,
                    detection: Mutex::default(),
                }),
            }
        }
        Ok(candidates)
    })?;
    Ok(candidates.into_iter().flatten().collect())
}

/// Seeds start in ascending order, so the lowest failing seed of a candidate is always executed.
fn run_release_seeds(
    original: &Build,
    candidates: &[Candidate<'_>],
    settings: &Settings,
) -> Result<()> {
    let preset = Preset::load("release")?;
    let next_indexes: Vec<_> = candidates.iter().map(|_| AtomicUsize::new(0)).collect();
    run_threads(settings.thread_count, || {
        for (candidate, next_index) in candidates.iter().zip(&next_indexes) {
            let lock_detection = || candidate.detection.lock().expect("no holder panics");
            let mut subject = Subject::start(&candidate.build, original)?;
            while lock_detection().is_none()
                && let index = next_index.fetch_add(1, Relaxed) as u64
                && index < settings.release_seed_count
            {
                let result = subject.test_seed(&preset, settings.first_seed + index);
                let found = result.with_context(|| candidate.mutant.key.clone())?;
                let mut detection = lock_detection();
                let detections = detection.take().into_iter().chain(found);
                *detection = detections.min_by_key(|detection| detection.seed);
            }
        }
        Ok(())
    })?;
    Ok(())
}

fn run_threads<T: Send>(thread_count: usize, run: impl Fn() -> Result<T> + Sync) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(&run)).collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("no thread panics"))
            .collect()
    })
}
