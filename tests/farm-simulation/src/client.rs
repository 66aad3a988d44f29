//! A team that uploads builds and submits, reads, cancels and deletes campaigns.

use std::time::Duration;

use syncsim_blob::{Blob, BlobList};
use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{
    BuildKey, CampaignDuration, CampaignSpec, CampaignState, FarmError, GateSubmission, Request,
};
use syncsim_runner::{BuildDigest, ExecutionLimits};
use tokio::time::{Instant, sleep};

use crate::code_sharing::draw_sharing;
use crate::gate;
use crate::process::Process;
use crate::worker::create_environment;
use crate::world::World;

const MAX_RETAINED_CAMPAIGN_COUNT: usize = 4;

pub struct Team {
    world: World,
    name: String,
    pub client: FarmClient,
    /// The confirmed campaigns that were not deleted.
    pub campaigns: Vec<CampaignId>,
    pub deleted_campaigns: Vec<CampaignId>,
    /// Whether most submissions have a gate, and campaigns get further ones.
    pub uses_gates: bool,
    /// Whether most campaigns run for a duration.
    pub uses_durations: bool,
    pub shares_code: bool,
    submission_count: u64,
}

impl Team {
    pub fn new(world: &World, name: &str) -> Self {
        let identity = Identity::Client {
            team: name.parse().expect("the team name is valid"),
        };
        let client = world.create_client(Process::new(world.allocate_host()), identity);
        Self {
            world: world.clone(),
            name: name.to_owned(),
            client: client.with_retry_timeout(Duration::MAX),
            campaigns: Vec::new(),
            deleted_campaigns: Vec::new(),
            uses_gates: false,
            uses_durations: false,
            shares_code: false,
            submission_count: 0,
        }
    }

    /// Every call is retried until it is answered, so any error is a violation.
    pub async fn run_workload(&mut self, end: Instant) -> Result<(), ClientError> {
        let random = self.world.random.clone();
        self.submit_campaign().await?;
        while Instant::now() < end {
            sleep(random.draw_millis(0..=1000)).await;
            let campaign = random.choose(&self.campaigns);
            let status = self.client.get_campaign(campaign).await?;
            let is_full = self.campaigns.len() >= MAX_RETAINED_CAMPAIGN_COUNT;
            match random.draw_in(0..=19) {
                0..6 if !is_full => self.submit_campaign().await?,
                0..6 if status.overview.state.has_ended() => self.delete_campaign(campaign).await?,
                6 => {
                    let state = self.client.cancel_campaign(campaign).await?.overview.state;
                    self.world.history.add_to_count(
                        "canceled_campaign",
                        (state == CampaignState::Canceled).into(),
                    );
                }
                7..10 if self.uses_gates => {
                    self.allow_expiry(campaign, self.add_gate(campaign)).await?;
                }
                _ => {
                    let first = status.spec.seeds.first;
                    let max_count = 1000;
                    let request = Request::ListVerdicts {
                        campaign,
                        first,
                        max_count,
                    };
                    self.allow_expiry(campaign, self.client.call_leader(&request))
                        .await?;
                }
            }
        }
        Ok(())
    }

    async fn is_expired(&self, campaign: CampaignId) -> Result<bool, ClientError> {
        let status = self.client.get_campaign(campaign).await?;
        Ok(status.overview.is_expired())
    }

    pub async fn wait_for_expiry(
        &self,
        campaign: CampaignId,
        poll_interval: Duration,
    ) -> Result<(), ClientError> {
        while !self.is_expired(campaign).await? {
            sleep(poll_interval).await;
        }
        Ok(())
    }

    /// Returns `None` if `call` is refused and `campaign` has expired.
    pub async fn allow_expiry<T>(
        &self,
        campaign: CampaignId,
        call: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<Option<T>, ClientError> {
        let result = call.await;
        if matches!(result, Err(ClientError::Farm(FarmError::InvalidRequest(_))))
            && self.is_expired(campaign).await?
        {
            self.world.history.count_event("expired_read");
            return Ok(None);
        }
        result.map(Some)
    }

    pub async fn submit_campaign(&mut self) -> Result<(), ClientError> {
        self.submission_count += 1;
        let name = format!("{}-{}", self.name, self.submission_count);
        let blobs = self.draw_build();
        let mut spec = self.draw_spec(&name, self.client.upload_blobs(&blobs).await?);
        if self.shares_code {
            draw_sharing(&self.world.random, &mut spec);
        }
        let status = if self.uses_gates && self.world.random.draw_bool(75) {
            let (gate, mut builds) = self.draw_gate();
            builds.push(blobs);
            let builds = Vec::from_iter(builds.iter().map(Vec::as_slice));
            self.client
                .upload_and_submit_with_gate(&name, &spec, &gate, &builds)
                .await?
        } else {
            let upload_term = self.client.get_confirmed_log_id().term;
            match self.client.submit_campaign(&name, &spec).await {
                // A new leader knows no claim, and may expire the build's last campaign. The commands upload it again.
                Err(ClientError::Farm(FarmError::NotFound(_)))
                    if self.world.get_retention_policy().is_some()
                        && self.client.get_confirmed_log_id().term != upload_term =>
                {
                    self.client.upload_and_submit(&name, &spec, &blobs).await?
                }
                result => result?,
            }
        };
        self.campaigns.push(status.overview.id);
        Ok(())
    }

    async fn add_gate(&self, campaign: CampaignId) -> Result<(), ClientError> {
        let (gate, builds) = self.draw_gate();
        let builds = Vec::from_iter(builds.iter().map(Vec::as_slice));
        self.client
            .upload_and_add_gate(campaign, &gate, &builds)
            .await?;
        self.world.history.count_event("later_gate");
        Ok(())
    }

    /// Returns a gate and the blobs of its builds.
    fn draw_gate(&self) -> (GateSubmission, Vec<Vec<Blob>>) {
        let build_count = self.world.random.draw_in(0..=2);
        let builds = Vec::from_iter((0..build_count).map(|_| self.draw_build()));
        let keys = builds.iter().map(|blobs| BuildKey {
            digest: blobs[0].get_id().digest,
            environment: create_environment(),
        });
        (gate::draw_gate(&self.world.random, keys), builds)
    }

    /// Teams draw from a few builds and scenarios, so that campaigns have equal inputs. The builds
    /// have blobs in common, and one of them is a build by itself.
    fn draw_build(&self) -> Vec<Blob> {
        let create_blob = |byte: u8| Blob::from_content(vec![byte; 100]);
        let mut blobs = match self.world.random.draw_in(0..=2) as u8 {
            0 => return vec![create_blob(0)],
            byte => vec![create_blob(0), create_blob(byte), create_blob(3)],
        };
        let list = BlobList(blobs.iter().map(Blob::get_id).collect());
        blobs.insert(0, Blob::from_content(list.encode()));
        blobs
    }

    pub fn draw_spec(&self, name: &str, build: BuildDigest) -> CampaignSpec {
        let random = &self.world.random;
        let count = random.draw_in(1..=random.choose(&[10, 40, 100]));
        let first = Seed(random.choose(&[0, 0, 50, u64::MAX - (count - 1)]));
        let duration = (self.uses_durations && random.draw_bool(75)).then(|| {
            let total_millis = random.draw_in(1..=random.choose(&[100, 2000, 6000]));
            CampaignDuration {
                total_millis,
                remaining_millis: total_millis,
                min_seed_count: count,
            }
        });
        // Such a range reaches the last seed while it grows.
        let first = match duration {
            Some(_) if first.0 > 50 => Seed(first.0 - random.draw_in(0..=20)),
            _ => first,
        };
        CampaignSpec {
            name: name.to_owned(),
            build,
            engine: Document::from_value(&()),
            scenario: Document::from_value(&random.draw_in(0..=1)),
            seeds: SeedRange { first, count },
            execution_count: random.choose(&[1, 2, 2]),
            max_shrink_count: random.choose(&[None, None, Some(2)]),
            duration,
            shrink_timeout_millis: None,
            code_sharing: Default::default(),
            priority: 0,
            labels: Default::default(),
            environment: create_environment(),
            limits: ExecutionLimits::default(),
            protocol_version: ProtocolVersion::CURRENT,
        }
    }

    async fn delete_campaign(&mut self, campaign: CampaignId) -> Result<(), ClientError> {
        self.client.delete_campaign(campaign).await?;
        self.campaigns.retain(|&id| id != campaign);
        self.deleted_campaigns.push(campaign);
        self.world.history.count_event("deleted_campaign");
        Ok(())
    }
}
