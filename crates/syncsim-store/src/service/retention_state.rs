//! What only the leader knows about retention: which campaigns are in use, and why none can expire.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use tokio::time::Instant;

pub(super) struct RetentionState {
    /// `None` without a policy.
    min_idle_time: Option<Duration>,
    /// The uses under earlier leaders are unknown, so all campaigns count as used at this time.
    started_at: Instant,
    last_uses: Mutex<BTreeMap<CampaignId, Instant>>,
    error: Mutex<Option<String>>,
}

impl RetentionState {
    pub fn new(min_idle_time: Option<Duration>) -> Self {
        Self {
            min_idle_time,
            started_at: Instant::now(),
            last_uses: Mutex::default(),
            error: Mutex::default(),
        }
    }

    /// Follows the end of a campaign or its gate, and each read of its results.
    pub fn record_use(&self, campaign: CampaignId) {
        if self.min_idle_time.is_some() {
            let mut last_uses = self.last_uses.lock().unwrap();
            last_uses.insert(campaign, Instant::now());
        }
    }

    pub fn is_idle(&self, campaign: CampaignId) -> bool {
        let last_use = self.last_uses.lock().unwrap().get(&campaign).copied();
        !self.is_recent(last_use.unwrap_or(self.started_at))
    }

    pub fn remove_old_uses(&self) {
        let mut last_uses = self.last_uses.lock().unwrap();
        last_uses.retain(|_, &mut time| self.is_recent(time));
    }

    fn is_recent(&self, time: Instant) -> bool {
        self.min_idle_time
            .is_none_or(|duration| time.elapsed() < duration)
    }

    pub fn get_error(&self) -> Option<String> {
        self.error.lock().unwrap().clone()
    }

    pub fn set_error(&self, error: Option<String>) {
        let mut saved_error = self.error.lock().unwrap();
        if let Some(message) = error.as_ref().filter(|_| error != *saved_error) {
            tracing::warn!("no campaign expires, because {message}");
        }
        *saved_error = error;
    }
}
