//! The results of precomputations, in the leader's memory.
//!
//! A judgement that gets none executes the plan itself. So they are not replicated, and the oldest are
//! dropped to bound the memory.

use std::collections::VecDeque;

use syncsim_farm::id::MachineId;
use syncsim_farm::limits::{MAX_NAME_BYTES, MAX_PRECOMPUTED_RESULT_BYTES};
use syncsim_farm::message::{Lease, PrecomputedResult, Task, WorkerState};

/// They take at most 128 MiB, and a search through them is shorter than the read of a judgement's input.
const MAX_RESULT_COUNT: usize = 2048;

/// The oldest is the first.
#[derive(Default)]
pub(crate) struct PrecomputedResults(VecDeque<(MachineId, PrecomputedResult)>);

impl PrecomputedResults {
    /// A result replaces an earlier one of its seed and build, which may be a discarded machine's.
    pub(super) fn record_request(&mut self, worker: &WorkerState) {
        let is_usable = |new: &&PrecomputedResult| {
            let size_bytes = new.result.as_ref().map(|result| result.count_bytes());
            size_bytes.is_some_and(|size_bytes| size_bytes <= MAX_PRECOMPUTED_RESULT_BYTES)
                && new.build.environment.platform.len() <= MAX_NAME_BYTES
        };
        for new in worker.precomputed_results.iter().filter(is_usable) {
            self.0.retain(|(_, old)| {
                (old.campaign, old.seed, &old.build) != (new.campaign, new.seed, &new.build)
            });
            if self.0.len() == MAX_RESULT_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((worker.machine, new.clone()));
        }
    }

    /// Returns the results of the seed of `lease`, if that is a judgement's.
    pub(super) fn list_results(&self, lease: &Lease) -> Vec<(MachineId, PrecomputedResult)> {
        if !matches!(lease.task, Task::Judge { .. }) {
            return Vec::new();
        }
        let results = self.0.iter().filter(|(_, result)| {
            (result.campaign, result.seed) == (lease.campaign, lease.seeds.first)
        });
        results.cloned().collect()
    }
}
