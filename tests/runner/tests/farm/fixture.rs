//! One store node and one worker with two job slots, in this process, on loopback.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_executor::{Build, Executor};
use syncsim_farm::client::{CampaignExport, FarmClient};
use syncsim_farm::config::*;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, SeedRange, generate_random_u64};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignSpec, CampaignStatus, SchedulingStatus};
use syncsim_generator::scenario::Scenario;
use tempfile::TempDir;
use tokio::task::JoinSet;

/// Only a hang reaches this timeout.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct TestFarm {
    pub client: FarmClient,
    _nodes: JoinSet<()>,
    _root: TempDir,
}

impl TestFarm {
    pub async fn start() -> Self {
        let root = tempfile::tempdir().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let store_addresses = vec![listener.local_addr().unwrap().to_string()];
        let team = TeamName::default();
        let directory = FarmDirectory::new(root.path());
        let options = FarmOptions {
            store_addresses,
            teams: vec![team.clone()],
            worker_port: 0,
        };
        directory.generate(&options).unwrap();

        let store = StoreConfig::load(&directory.get_store_config_path(1)).unwrap();
        syncsim_store::initialize_store(&store).unwrap();
        let worker = WorkerConfig::load(&directory.get_worker_config_path()).unwrap();
        let worker = WorkerConfig {
            job_count: Some(2),
            ..worker
        };
        let mut nodes = JoinSet::new();
        let store_node = syncsim_store::run_store(store, Some(listener), std::future::pending());
        nodes.spawn(async { store_node.await.unwrap() });
        let worker_node = syncsim_worker::run_worker(worker, Default::default(), None);
        nodes.spawn(async { worker_node.await.unwrap() });

        let config = ClientConfig::load(&directory.get_client_config_path(&team)).unwrap();
        let client = FarmClient::from_config(&config)
            .unwrap()
            .with_retry_timeout(HANG_TIMEOUT);
        Self {
            client,
            _nodes: nodes,
            _root: root,
        }
    }

    /// Uploads the misbehaving runner with these engine options.
    pub async fn create_spec(&self, options: &[(&str, &str)]) -> CampaignSpec {
        let options = options
            .iter()
            .map(|&(key, value)| (key.into(), value.into()))
            .collect();
        let build = Build::open(env!("CARGO_BIN_EXE_misbehaving-runner").as_ref()).unwrap();
        let build = build.replace_options(&options).unwrap();
        let description = Executor::start(&build, None)
            .unwrap()
            .get_description()
            .clone();
        let scenario = Scenario::parse(include_str!("../../../../scenarios/small.toml")).unwrap();
        CampaignSpec {
            name: String::new(),
            build: self.client.upload_blobs(build.list_blobs()).await.unwrap(),
            engine: Document::from_value(&description),
            scenario: Document::from_value(&scenario),
            seeds: SeedRange {
                first: Seed(0),
                count: 8,
            },
            execution_count: 2,
            max_shrink_count: None,
            duration: None,
            shrink_timeout_millis: None,
            code_sharing: Default::default(),
            priority: 0,
            labels: Default::default(),
            environment: (&description).into(),
            limits: Default::default(),
            protocol_version: ProtocolVersion::CURRENT,
        }
    }

    pub async fn submit_campaign(&self, spec: &CampaignSpec) -> CampaignId {
        let idempotency_key = generate_random_u64().to_string();
        self.client
            .submit_campaign(&idempotency_key, spec)
            .await
            .unwrap()
            .overview
            .id
    }

    pub async fn run_campaign(&self, spec: &CampaignSpec) -> CampaignExport {
        let campaign = self.submit_campaign(spec).await;
        self.poll_status(campaign, |status| status.overview.state.has_ended())
            .await;
        self.client.export_campaign(campaign).await.unwrap()
    }

    pub async fn wait_until(
        &self,
        campaign: CampaignId,
        predicate: impl Fn(&SchedulingStatus) -> bool,
    ) -> CampaignStatus {
        self.poll_status(campaign, |status| {
            status.scheduling.as_ref().is_some_and(&predicate)
        })
        .await
    }

    async fn poll_status(
        &self,
        campaign: CampaignId,
        predicate: impl Fn(&CampaignStatus) -> bool,
    ) -> CampaignStatus {
        let start = tokio::time::Instant::now();
        loop {
            let status = self
                .client
                .wait_for_campaign(campaign, POLL_INTERVAL)
                .await
                .unwrap();
            if predicate(&status) {
                return status;
            }
            assert!(
                start.elapsed() < HANG_TIMEOUT,
                "{:#?}",
                (status.overview, status.scheduling)
            );
        }
    }
}
