//! What all parts of one run share.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_farm::client::FarmClient;
use syncsim_farm::config::{DEFAULT_ELECTION_TIMEOUT, RetentionPolicy};
use syncsim_farm::id::ClusterId;
use syncsim_farm::identity::Identity;
use tokio::time::Instant;

use crate::Defect;
use crate::history::History;
use crate::network::{ClientEndpoint, Network};
use crate::process::{Host, Process};
use crate::random::Random;

pub const CLUSTER_ID: ClusterId = ClusterId(1);

#[derive(Clone)]
pub struct World {
    pub store_count: u64,
    pub defect: Option<Defect>,
    pub election_timeout: Duration,
    pub start: Instant,
    pub random: Random,
    pub network: Network,
    pub history: History,
    /// That of the store nodes that start from now on.
    retention_policy: Arc<Mutex<Option<RetentionPolicy>>>,
    host_count: Arc<AtomicU64>,
    /// Whether some seeds take seconds on the workers that start from now on.
    pub has_long_seeds: Arc<AtomicBool>,
}

impl World {
    pub fn new(seed: u64, store_count: u64, defect: Option<Defect>) -> Self {
        let random = Random::new(seed);
        let network = Network::new(random.clone());
        network.lock_state().registry.is_enforced =
            random.draw_bool(50) && defect != Some(Defect::SkipGenerationCheck);
        Self {
            store_count,
            defect,
            election_timeout: DEFAULT_ELECTION_TIMEOUT,
            start: Instant::now(),
            network,
            random,
            history: History::new(),
            retention_policy: Arc::default(),
            host_count: Arc::default(),
            has_long_seeds: Arc::default(),
        }
    }

    /// Replaces `min_idle_time` by its minimum, so that expiry competes with the workload.
    pub fn set_retention_policy(&self, mut policy: RetentionPolicy) {
        policy.min_idle_time = Duration::from_secs(1);
        *self.retention_policy.lock().unwrap() = Some(policy);
        self.history.allow_expiry();
    }

    pub fn get_retention_policy(&self) -> Option<RetentionPolicy> {
        self.retention_policy.lock().unwrap().clone()
    }

    pub fn allocate_host(&self) -> Host {
        self.host_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn list_hosts(&self) -> Vec<Host> {
        (0..self.host_count.load(Ordering::Relaxed)).collect()
    }

    pub fn create_client(&self, process: Process, identity: Identity) -> FarmClient {
        let endpoint = ClientEndpoint {
            network: self.network.clone(),
            process,
            identity,
            store_count: self.store_count,
            history: self.history.clone(),
        };
        FarmClient::new(Arc::new(endpoint), CLUSTER_ID, self.store_count)
    }
}
