//! The small record that every seed has.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use syncsim_core::trace::Checkpoints;
use syncsim_farm::encoding::{since_version_3, since_version_4};
use syncsim_farm::id::{ExecutionId, MachineId};
use syncsim_farm::verdict::{Fingerprint, Verdict};

/// The machine of a record that was saved before the store kept machines.
pub(super) const UNKNOWN_MACHINE: MachineId = MachineId(0);

/// All that is stored of a pass. Any other seed also has a [`super::seed::SeedDetail`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Slot {
    pub verdict: Option<Verdict>,
    pub first_result: Option<FirstResult>,
    /// Those of this campaign's results.
    pub execution_ids: SmallVec<[ExecutionId; 2]>,
    pub has_detail: bool,
    /// One for each of the last `execution_ids`. Results from before version 3 have none.
    #[serde(default, with = "since_version_3")]
    pub origins: SmallVec<[Origin; 2]>,
    /// How many results were left when a discard took the verdict. The next one needs two more.
    #[serde(default, with = "since_version_3")]
    pub rerun_start: Option<u8>,
    /// Bit `N` is set if the result at index `N` of `execution_ids` came without coverage.
    #[serde(default, with = "since_version_4")]
    pub missing_coverage_bits: u64,
}

/// Says that a machine gave one of a seed's distinct results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub machine: MachineId,
    pub record_index: u8,
}

impl Slot {
    /// Returns whether the campaign's coverage includes the result at `index` of `execution_ids`.
    pub fn has_coverage(&self, index: usize) -> bool {
        self.missing_coverage_bits.unbounded_shr(index as u32) & 1 == 0
    }

    /// Returns one origin for each of `execution_ids`.
    pub fn list_origins(&self) -> SmallVec<[Origin; 2]> {
        let unknown = Origin {
            machine: UNKNOWN_MACHINE,
            record_index: 0,
        };
        let unknown_count = self.execution_ids.len() - self.origins.len();
        (std::iter::repeat_n(unknown, unknown_count).chain(self.origins.iter().copied())).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FirstResult {
    pub fingerprint: Fingerprint,
    pub client_count: u32,
    pub edit_count: u32,
    pub event_count: u64,
    /// Dropped once a second result agrees.
    pub origin: Option<(MachineId, Checkpoints)>,
}
