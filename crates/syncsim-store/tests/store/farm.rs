//! A farm in this process, and a worker whose records the test chooses.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Outcome;
use syncsim_farm::authority::Authority;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::config::{
    ClientConfig, ConfigFile, FarmAccess, FarmDirectory, FarmOptions, StoreConfig, WorkerConfig,
};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::http::{HttpTransport, TlsContext};
use syncsim_farm::id::{CampaignId, ExecutionId, MachineId, SeedRange, StoreId};
use syncsim_farm::message::{
    CampaignSpec, Environment, ExchangeRequest, FarmError, NodeRole, Request, WorkerState,
};
use syncsim_farm::record::{RecordBatch, ResultRecord};
use syncsim_runner::{BuildDigest, ContainmentLevel};
use syncsim_store::{Settings, StoreError, initialize_store, run_store_with_settings};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Only keeps a broken build from hanging.
pub const TIMEOUT: Duration = Duration::from_secs(120);

type RunningNode = (oneshot::Sender<()>, JoinHandle<Result<(), StoreError>>);

pub struct TestFarm {
    pub configs: Vec<StoreConfig>,
    /// Applies to the nodes that start later.
    pub settings: Settings,
    pub client: FarmClient,
    pub worker: FarmClient,
    /// They stay open, so that no other test takes a stopped node's port.
    listeners: Vec<TcpListener>,
    nodes: Vec<Option<RunningNode>>,
    directory: FarmDirectory,
    _temporary_directory: tempfile::TempDir,
}

pub fn create_client(access: &FarmAccess) -> FarmClient {
    let transport = HttpTransport::new(access, &TlsContext::load(access).unwrap());
    let store_count = access.store_addresses.len() as u64;
    FarmClient::new(transport, access.cluster_id, store_count).with_retry_timeout(TIMEOUT)
}

fn load_team_access(directory: &FarmDirectory, team: &str) -> FarmAccess {
    let path = directory.get_client_config_path(&team.parse().unwrap());
    ClientConfig::load(&path).unwrap().farm
}

impl TestFarm {
    pub fn create(store_count: u64) -> Self {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = FarmDirectory::new(temporary_directory.path());
        let bind = |_| TcpListener::bind("127.0.0.1:0").unwrap();
        let listeners: Vec<_> = (0..store_count).map(bind).collect();
        let options = FarmOptions {
            store_addresses: listeners
                .iter()
                .map(|listener| listener.local_addr().unwrap().to_string())
                .collect(),
            teams: ["first", "second"].map(|name| name.parse().unwrap()).into(),
            worker_port: 0,
        };
        directory.generate(&options).unwrap();
        let load = |id| StoreConfig::load(&directory.get_store_config_path(id)).unwrap();
        let configs: Vec<_> = (1..=store_count).map(load).collect();
        configs
            .iter()
            .for_each(|config| initialize_store(config).unwrap());
        let worker_config = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
        Self {
            configs,
            settings: Settings {
                checkpoint_interval: Duration::ZERO,
                retained_log_bytes: 0,
                ..Settings::default()
            },
            client: create_client(&load_team_access(&directory, "first")),
            worker: create_client(&worker_config.farm),
            nodes: listeners.iter().map(|_| None).collect(),
            listeners,
            directory,
            _temporary_directory: temporary_directory,
        }
    }

    pub fn start(store_count: u64) -> Self {
        let mut farm = Self::create(store_count);
        (1..=store_count).for_each(|id| farm.start_node(id));
        farm
    }

    pub fn get_team_access(&self, team: &str) -> FarmAccess {
        load_team_access(&self.directory, team)
    }

    pub fn create_operator_client(&self) -> FarmClient {
        let client = Authority::open(&self.directory)
            .unwrap()
            .create_operator_client();
        client.unwrap().with_retry_timeout(TIMEOUT)
    }

    pub fn get_worker_access(&self) -> FarmAccess {
        WorkerConfig::load(&self.directory.get_worker_config_path())
            .unwrap()
            .farm
    }

    pub fn get_data_directory(&self, id: StoreId) -> PathBuf {
        self.configs[id as usize - 1].data_directory.clone()
    }

    pub fn start_node(&mut self, id: StoreId) {
        let index = id as usize - 1;
        let (sender, receiver) = oneshot::channel();
        let listener = self.listeners[index].try_clone().unwrap();
        let shutdown = async { _ = receiver.await };
        let node = run_store_with_settings(
            self.configs[index].clone(),
            self.settings,
            Some(listener),
            shutdown,
        );
        self.nodes[index] = Some((sender, tokio::spawn(node)));
    }

    pub async fn stop_node(&mut self, id: StoreId) {
        let (sender, node) = self.nodes[id as usize - 1].take().unwrap();
        drop(sender);
        node.await.unwrap().unwrap();
    }

    pub async fn wait_for_error(&mut self, id: StoreId) -> StoreError {
        let (_sender, node) = self.nodes[id as usize - 1].take().unwrap();
        let result = tokio::time::timeout(TIMEOUT, node).await;
        result.expect("the node stops").unwrap().unwrap_err()
    }

    pub async fn wait_for_recovery(&self, id: StoreId) {
        wait_until(async || {
            let status = self.client.get_node_status(id).await;
            status.is_ok_and(|status| status.role != NodeRole::Recovering)
        })
        .await;
    }

    pub async fn create_spec(&self, first_seed: u64, seed_count: u64) -> CampaignSpec {
        let build = self.client.upload_build(b"build").await.unwrap();
        create_spec(build, first_seed, seed_count)
    }

    pub async fn submit_campaign(&self, key: &str, first_seed: u64, seed_count: u64) -> CampaignId {
        let spec = self.create_spec(first_seed, seed_count).await;
        self.client
            .submit_campaign(key, &spec)
            .await
            .unwrap()
            .overview
            .id
    }

    pub async fn save_records(&self, campaign: CampaignId, fill: impl FnOnce(&mut RecordBatch)) {
        let mut batch = RecordBatch::new(campaign, MachineId(1));
        fill(&mut batch);
        self.worker
            .call_leader(&create_exchange(vec![batch]))
            .await
            .unwrap();
    }

    pub async fn save_results(
        &self,
        campaign: CampaignId,
        results: impl IntoIterator<Item = ResultRecord>,
    ) {
        self.save_records(campaign, |batch| batch.results.extend(results))
            .await;
    }

    /// Saves two passes for each seed.
    pub async fn save_passes(&self, campaign: CampaignId, seeds: std::ops::Range<u64>) {
        let results = seeds.flat_map(|seed| [1, 2].map(|id| create_pass(seed, id)));
        self.save_results(campaign, results).await;
    }
}

pub fn create_spec(build: BuildDigest, first_seed: u64, seed_count: u64) -> CampaignSpec {
    CampaignSpec {
        name: "name".into(),
        build,
        engine: Document::from_value(&()),
        scenario: Document::from_value(&()),
        seeds: SeedRange {
            first: Seed(first_seed),
            count: seed_count,
        },
        execution_count: 2,
        max_shrink_count: None,
        duration: None,
        shrink_timeout_millis: None,
        code_sharing: Default::default(),
        priority: 0,
        labels: Default::default(),
        environment: Environment {
            platform: "platform".into(),
            containment_level: ContainmentLevel::Full,
        },
        limits: Default::default(),
        protocol_version: ProtocolVersion::CURRENT,
    }
}

pub fn create_exchange(batches: Vec<RecordBatch>) -> Request {
    let worker = WorkerState {
        job_count: 1,
        ..WorkerState::default()
    };
    Request::Exchange(Box::new(ExchangeRequest { batches, worker }))
}

pub fn create_pass(seed: u64, execution_id: u64) -> ResultRecord {
    ResultRecord {
        seed: Seed(seed),
        execution_id: ExecutionId(execution_id),
        outcome: Outcome::Pass,
        trace_hash: TraceHash(u128::MAX - u128::from(seed)),
        client_count: 2,
        edit_count: 10,
        event_count: 100,
        checkpoints: Default::default(),
    }
}

pub fn get_farm_error<T>(result: Result<T, ClientError>) -> FarmError {
    match result.map(drop) {
        Err(ClientError::Farm(error)) => error,
        result => panic!("expected an error of the farm, but got {result:?}"),
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .expect("the condition holds");
}
