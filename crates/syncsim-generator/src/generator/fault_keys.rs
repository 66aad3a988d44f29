//! The random keys of the faults that a plan is still to get.

use syncsim_core::random::RandomKey;

/// One key for each counted fault that has no step yet.
pub(super) struct FaultKeys {
    pub backend_crashes: Vec<RandomKey>,
    pub client_crashes: Vec<RandomKey>,
    pub outages: Vec<RandomKey>,
    pub wipes: Vec<RandomKey>,
    pub restores: Vec<RandomKey>,
}
