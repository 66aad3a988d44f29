//! The CPU time and memory of each seed.

use std::collections::BTreeMap;

use serde::Serialize;
use syncsim_core::id::Seed;

use crate::event::ExecutionCost;

/// Seeds are stored in blocks, so that a campaign which has barely started takes little memory.
const BLOCK_SEED_COUNT: u64 = 1024;

/// A line of `costs.jsonl`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SeedCost {
    pub seed: Seed,
    /// The mean of its executions that gave a result. `None` if none did.
    pub cpu_seconds: Option<f64>,
    /// The maximum of those executions, rounded up to a multiple of 1,024.
    pub peak_memory_bytes: Option<u64>,
    pub execution_count: u32,
    /// The CPU time of its shrink, and of all else that follows a failure.
    pub triage_cpu_seconds: f64,
    /// The CPU time of its failed attempts, and of its tasks on lost workers.
    pub lost_cpu_seconds: f64,
}

/// It has 12 bytes, because a campaign may have 10 million seeds.
#[derive(Clone, Copy, Default)]
struct Executions {
    total_cpu_seconds: f32,
    peak_memory_kibibytes: u32,
    count: u32,
}

/// What few seeds have.
#[derive(Clone, Copy, Default)]
struct ExtraCosts {
    triage_cpu_seconds: f64,
    lost_cpu_seconds: f64,
}

#[derive(Default)]
pub(crate) struct SeedCosts {
    blocks: BTreeMap<u64, Vec<Executions>>,
    extras: BTreeMap<Seed, ExtraCosts>,
}

impl SeedCosts {
    /// Returns how many executions of `seed` have given a result, with this one.
    pub fn add_execution(&mut self, seed: Seed, cost: ExecutionCost) -> u32 {
        debug_assert!(cost.has_result);
        let executions = self.get_executions_mut(seed);
        let kibibytes = u32::try_from(cost.peak_memory_bytes.div_ceil(1024)).unwrap_or(u32::MAX);
        executions.total_cpu_seconds += cost.cpu_micros as f32 / 1e6;
        executions.peak_memory_kibibytes = executions.peak_memory_kibibytes.max(kibibytes);
        executions.count = executions.count.saturating_add(1);
        executions.count
    }

    pub fn add_triage(&mut self, seed: Seed, cpu_seconds: f64) {
        self.get_extras_mut(seed).triage_cpu_seconds += cpu_seconds;
    }

    pub fn add_loss(&mut self, seed: Seed, cpu_seconds: f64) {
        self.get_extras_mut(seed).lost_cpu_seconds += cpu_seconds;
    }

    /// Returns the mean CPU time of the executions of `seed` other than one that took `cpu_seconds`.
    pub fn find_other_cpu_seconds(&self, seed: Seed, cpu_seconds: f64) -> Option<f64> {
        let block = self.blocks.get(&(seed.0 / BLOCK_SEED_COUNT))?;
        let executions = block[(seed.0 % BLOCK_SEED_COUNT) as usize];
        let other_seconds = f64::from(executions.total_cpu_seconds) - cpu_seconds;
        (executions.count > 1).then(|| other_seconds / f64::from(executions.count - 1))
    }

    /// Lists the seeds that have any cost, in ascending order.
    pub fn list_costs(&self) -> impl Iterator<Item = SeedCost> {
        self.blocks.iter().flat_map(move |(&block_index, block)| {
            let seeds =
                (0..BLOCK_SEED_COUNT).map(move |index| block_index * BLOCK_SEED_COUNT + index);
            seeds
                .zip(block)
                .filter_map(|(seed, executions)| self.describe_seed(Seed(seed), *executions))
        })
    }

    fn describe_seed(&self, seed: Seed, executions: Executions) -> Option<SeedCost> {
        let extras = self.extras.get(&seed).copied();
        let has_result = executions.count > 0;
        if !has_result && extras.is_none() {
            return None;
        }
        let extras = extras.unwrap_or_default();
        let round_to_micros = |seconds: f64| (seconds * 1e6).round() / 1e6;
        let mean_seconds = f64::from(executions.total_cpu_seconds) / f64::from(executions.count);
        Some(SeedCost {
            seed,
            cpu_seconds: has_result.then(|| round_to_micros(mean_seconds)),
            peak_memory_bytes: has_result
                .then(|| u64::from(executions.peak_memory_kibibytes) * 1024),
            execution_count: executions.count,
            triage_cpu_seconds: round_to_micros(extras.triage_cpu_seconds),
            lost_cpu_seconds: round_to_micros(extras.lost_cpu_seconds),
        })
    }

    fn get_executions_mut(&mut self, seed: Seed) -> &mut Executions {
        let block = self
            .blocks
            .entry(seed.0 / BLOCK_SEED_COUNT)
            .or_insert_with(|| vec![Executions::default(); BLOCK_SEED_COUNT as usize]);
        &mut block[(seed.0 % BLOCK_SEED_COUNT) as usize]
    }

    fn get_extras_mut(&mut self, seed: Seed) -> &mut ExtraCosts {
        // `list_costs` visits only the seeds of existing blocks.
        self.get_executions_mut(seed);
        self.extras.entry(seed).or_default()
    }
}
