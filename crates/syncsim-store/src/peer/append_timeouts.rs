//! Adapts the timeout of appends to a peer's disk.
//!
//! A resent append has the entries that were proposed meanwhile, and waits for their fsync too. So
//! with a fixed timeout, a peer whose fsyncs are slower would acknowledge nothing under load.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use syncsim_farm::id::StoreId;

/// An append waits for at most two fsyncs, and a disk has stalled if one takes over 10 s.
const MAX_EXTENSION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct AppendTimeouts(Mutex<BTreeMap<StoreId, Duration>>);

impl AppendTimeouts {
    pub fn get_extension(&self, peer: StoreId) -> Duration {
        self.0
            .lock()
            .unwrap()
            .get(&peer)
            .copied()
            .unwrap_or_default()
    }

    /// `duration` is the time until an append's answer or timeout. One fast answer only halves the extension.
    pub fn record_duration(&self, peer: StoreId, duration: Duration) {
        let mut extensions = self.0.lock().unwrap();
        let extension = extensions.entry(peer).or_default();
        *extension = (*extension / 2).max(2 * duration).min(MAX_EXTENSION);
    }
}
