//! What no configuration file sets, such as the sizes and intervals that tests and the simulation scale down.

use std::time::{Duration, SystemTime};

use syncsim_farm::config::DEFAULT_ELECTION_TIMEOUT;

/// A request on a new connection takes this many round trips, with one to spare.
const REQUEST_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The state is written to disk after this time, or after `checkpoint_bytes` of changed rows.
    pub checkpoint_interval: Duration,
    pub checkpoint_bytes: u64,
    /// The most log that is kept behind a checkpoint, so that a short outage needs no snapshot.
    pub retained_log_bytes: u64,
    /// The end of the log that is also kept in memory.
    pub log_cache_bytes: u64,
    pub state_cache_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    /// The most rows that one command removes, so that a deletion does not delay other entries. It decides
    /// what the rows are after that command, so all nodes must have the same value.
    pub max_removal_count: usize,
    /// The state file is rewritten only if that frees at least this much.
    pub min_reclaimed_bytes: u64,
    /// Whether the node's previous run was stopped on purpose. Its workers may have been too, so
    /// its first leadership counts none of them as lost.
    pub follows_orderly_stop: bool,
    /// The least that Raft draws, and so the longest round trip to a peer.
    pub election_timeout: Duration,
    pub wall_clock: fn() -> SystemTime,
    #[cfg(feature = "defects")]
    pub defect: Option<Defect>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            checkpoint_interval: Duration::from_secs(2),
            checkpoint_bytes: 8 << 20,
            retained_log_bytes: 1 << 30,
            log_cache_bytes: 32 << 20,
            state_cache_bytes: 256 << 20,
            snapshot_chunk_bytes: 2 << 20,
            max_removal_count: 2048,
            min_reclaimed_bytes: 256 << 10,
            follows_orderly_stop: false,
            election_timeout: DEFAULT_ELECTION_TIMEOUT,
            wall_clock: SystemTime::now,
            #[cfg(feature = "defects")]
            defect: None,
        }
    }
}

impl Settings {
    /// Returns the time to add to the timeout of a request to a peer, which suits the default.
    pub(crate) fn get_timeout_extension(&self) -> Duration {
        self.election_timeout
            .saturating_sub(DEFAULT_ELECTION_TIMEOUT)
            * REQUEST_ROUND_TRIP_COUNT
    }

    #[cfg(feature = "defects")]
    pub(crate) fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    #[cfg(not(feature = "defects"))]
    pub(crate) fn has_defect(&self, _: Defect) -> bool {
        false
    }
}

/// Removes one safeguard, to show that the simulation notices. Without the feature `defects`, as in
/// the `syncsim` program, nothing can select one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Raft starts from whatever the disk holds.
    UncheckedDisk,
    /// A resent result counts again.
    DoubleCounting,
    /// Recovery asks all peers once instead of twice.
    SingleRecoveryRound,
    /// A leader answers a read without asking a majority.
    LocalRead,
}
