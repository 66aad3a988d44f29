//! The failure files that the analysis reads.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_runner::failure::Failure;

use super::paths::get_relative_failure_path;
use crate::error::CliResult;
use crate::input::load_failure;

/// A step takes about 200 bytes, so the cache holds about 250 MiB.
const MAX_CACHED_STEP_COUNT: usize = 1_250_000;
/// What the rest of a failure takes, in steps.
const FIXED_STEP_COUNT: usize = 20;
/// How many other files are in memory at once.
const BATCH_FILE_COUNT: usize = 1_024;

/// The content of some of the files that this process has written. Parsing all of them again would delay the results.
#[derive(Default)]
pub struct FailureCache {
    failures: BTreeMap<Seed, Failure>,
    step_count: usize,
}

impl FailureCache {
    /// Ascending by seed.
    pub fn list_failures(&self) -> impl ExactSizeIterator<Item = &Failure> {
        self.failures.values()
    }

    /// Replaces the earlier failure of the same seed, also if the cache is full.
    pub fn add_failure(&mut self, failure: Failure) {
        self.failures.remove(&failure.seed);
        let shrunk_failure = failure.shrunk_failure.as_ref();
        self.step_count += FIXED_STEP_COUNT + shrunk_failure.map_or(0, |it| it.plan.steps.len());
        if self.step_count <= MAX_CACHED_STEP_COUNT {
            self.failures.insert(failure.seed, failure);
        }
    }
}

/// The seeds whose verdict is `fail`. Each has its file in `directory`.
pub struct ExportedFailures<'a> {
    pub directory: &'a Path,
    /// Ascending.
    pub seeds: Vec<Seed>,
    pub cache: FailureCache,
}

impl ExportedFailures<'_> {
    pub fn get_path(&self, seed: Seed) -> PathBuf {
        self.directory.join(get_relative_failure_path(seed))
    }

    /// Calls `visit` with each failure, by ascending seed.
    pub fn visit_failures(mut self, mut visit: impl FnMut(Failure)) -> CliResult<()> {
        for seeds in self.seeds.chunks(BATCH_FILE_COUNT) {
            let cache = &mut self.cache.failures;
            let entries = Vec::from_iter(seeds.iter().map(|&seed| (seed, cache.remove(&seed))));
            let load_entry = |(seed, cached): (Seed, Option<Failure>)| {
                cached.map_or_else(|| load_failure(&self.get_path(seed)), Ok)
            };
            for failure in entries.into_par_iter().map(load_entry).collect::<Vec<_>>() {
                visit(failure?);
            }
        }
        Ok(())
    }
}
