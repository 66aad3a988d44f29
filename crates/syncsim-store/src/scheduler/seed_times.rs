//! The measured times of a campaign's long executions and of its triage.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use syncsim_farm::record::TaskKind;

use super::duration_fit::DurationFit;

#[derive(Clone, Copy)]
pub(super) struct MeasuredExecution {
    pub cpu_time: Duration,
    pub has_failed: bool,
}

#[derive(Default)]
pub(super) struct SeedTimes {
    /// By index, the latest long execution of each seed that is pending or has failed.
    pub executions: BTreeMap<u64, MeasuredExecution>,
    pub triage_fits: BTreeMap<TaskKind, DurationFit>,
}

impl SeedTimes {
    /// Returns `None` unless a long execution of the seed at `index` has ended.
    pub fn has_failed(&self, index: u64) -> Option<bool> {
        Some(self.executions.get(&index)?.has_failed)
    }

    pub fn remove_passes(&mut self, indexes: Range<u64>) {
        self.executions
            .extract_if(indexes, |_, execution| !execution.has_failed)
            .for_each(drop);
    }
}
