//! The small record that every seed has.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use syncsim_core::trace::Checkpoints;
use syncsim_farm::encoding::{since_version_3, since_version_4, since_version_5};
use syncsim_farm::id::{ExecutionId, MachineId};
use syncsim_farm::verdict::{Fingerprint, Verdict};

/// The machine of a record that was saved before the store kept machines.
pub(super) const UNKNOWN_MACHINE: MachineId = MachineId(0);

/// A seed has fewer results than this.
const ATTRIBUTED_BIT_OFFSET: usize = 32;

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
    /// For the result at index `N` of `execution_ids`, bit `N` means [`ResultCoverage::Missing`], and
    /// bit `ATTRIBUTED_BIT_OFFSET + N` means [`ResultCoverage::Attributed`].
    #[serde(default, with = "since_version_4")]
    pub coverage_bits: u64,
    /// Bit `N` means that the result at index `N` of `execution_ids` is from [`ExecutionPath::Shared`].
    #[serde(default, with = "since_version_5")]
    pub shared_bits: u32,
    /// Whether even a pass needs a result from separate contexts, because an audit has failed.
    #[serde(default, with = "since_version_5")]
    pub distrusts_shared_results: bool,
}

/// Whether the nodes of an execution shared code, or had separate contexts as every other engine has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExecutionPath {
    Separate,
    Shared,
}

/// Whether and where the campaign's coverage includes that of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ResultCoverage {
    Missing,
    /// In the part that names no machine, if the result is from before version 4.
    Unattributed,
    /// In the part of the result's machine.
    Attributed,
}

/// Says that a machine gave one of a seed's distinct results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    pub machine: MachineId,
    pub record_index: u8,
}

impl Slot {
    /// Returns the path of the result at `index` of `execution_ids`.
    pub fn get_path(&self, index: usize) -> ExecutionPath {
        match self.shared_bits.unbounded_shr(index as u32) & 1 {
            0 => ExecutionPath::Separate,
            _ => ExecutionPath::Shared,
        }
    }

    /// Returns false for a seed without results.
    pub fn has_only_shared_results(&self) -> bool {
        self.shared_bits != 0 && self.shared_bits.count_ones() as usize == self.execution_ids.len()
    }

    /// Returns the coverage of the result at `index` of `execution_ids`.
    pub fn get_coverage(&self, index: usize) -> ResultCoverage {
        let is_set = |bit: usize| self.coverage_bits.unbounded_shr(bit as u32) & 1 == 1;
        match (is_set(index), is_set(ATTRIBUTED_BIT_OFFSET + index)) {
            (true, _) => ResultCoverage::Missing,
            (false, false) => ResultCoverage::Unattributed,
            (false, true) => ResultCoverage::Attributed,
        }
    }

    /// The result at `index` of `execution_ids` must be new or `Unattributed`.
    pub fn set_coverage(&mut self, index: usize, coverage: ResultCoverage) {
        let bit = match coverage {
            ResultCoverage::Missing => index,
            ResultCoverage::Unattributed => return,
            ResultCoverage::Attributed => ATTRIBUTED_BIT_OFFSET + index,
        };
        self.coverage_bits |= 1_u64.unbounded_shl(bit as u32);
    }

    /// Returns whether the campaign's coverage includes that of any result.
    pub fn has_coverage(&self) -> bool {
        (0..self.execution_ids.len())
            .any(|index| self.get_coverage(index) != ResultCoverage::Missing)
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
