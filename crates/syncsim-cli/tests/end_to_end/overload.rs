//! Fifty teams on one small farm, while one of them floods the queue.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::config::{AdmissionConfig, ClientConfig, ConfigFile, FarmDirectory};
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::message::{CampaignSpec, CampaignState, FarmError};
use tokio::task::JoinSet;

use crate::farm::FarmGuard;
use crate::workspace::Workspace;

const TEAM_COUNT: u64 = 50;
const FLOOD_COUNT: u64 = 2000;
const SEED_COUNT: u64 = 3;

fn add_team(workspace: &Workspace, name: &str) -> FarmClient {
    let path = FarmDirectory::new(workspace.get_path("farm")).add_team(&name.parse().unwrap());
    let client = FarmClient::from_config(&ClientConfig::load(&path.unwrap()).unwrap()).unwrap();
    client.with_retry_timeout(Duration::from_secs(300))
}

/// Submits the seeds that belong to `index`, and returns `None` if the farm refuses them.
async fn submit_campaign(
    client: FarmClient,
    mut spec: CampaignSpec,
    index: u64,
) -> Option<CampaignId> {
    spec.seeds = SeedRange {
        first: Seed(index * SEED_COUNT),
        count: SEED_COUNT,
    };
    match client.submit_campaign(&index.to_string(), &spec).await {
        Ok(status) => Some(status.overview.id),
        Err(ClientError::Farm(FarmError::Refused(_))) => None,
        Err(error) => panic!("{error}"),
    }
}

async fn assert_all_seeds_pass(client: &FarmClient, campaign: CampaignId) {
    for _ in 0..10 {
        let status = client
            .wait_for_campaign(campaign, Duration::MAX)
            .await
            .unwrap()
            .overview;
        if status.state == CampaignState::Complete {
            return assert_eq!(status.counts.pass_count, SEED_COUNT);
        }
    }
    panic!("campaign {campaign} is starved");
}

#[tokio::test]
async fn flood_is_refused_while_every_accepted_campaign_runs_all_its_seeds() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    workspace.run_command("farm init farm --store-count 3", 0);
    workspace.run_command("farm up farm --no-workers", 0);
    // This campaign outlasts the test, so the other teams must get their turns beside it.
    let submit = "campaign submit --farm farm --scenario small.toml --seed-count 10000000";
    let endless = workspace
        .run_command(submit, 0)
        .stdout
        .trim()
        .parse()
        .unwrap();
    let owner = add_team(&workspace, "default");
    let spec = owner.get_campaign(endless).await.unwrap().spec;
    let blobs = owner.download_blobs(spec.build).await.unwrap();

    let flooder = add_team(&workspace, "flood");
    flooder.upload_blobs(&blobs).await.unwrap();
    let submit_flood = |index| submit_campaign(flooder.clone(), spec.clone(), index);
    let flood: JoinSet<_> = (0..FLOOD_COUNT).map(submit_flood).collect();
    let mut accepted = Vec::new();
    for index in FLOOD_COUNT + 2..FLOOD_COUNT + TEAM_COUNT {
        let client = add_team(&workspace, &format!("team-{index}"));
        client.upload_blobs(&blobs).await.unwrap();
        let campaign = submit_campaign(client.clone(), spec.clone(), index).await;
        accepted.push((client, campaign.expect("only the flooding team is refused")));
    }
    let flood_campaigns: Vec<_> = flood.join_all().await.into_iter().flatten().collect();
    assert_eq!(
        flood_campaigns.len() as u64,
        AdmissionConfig::default().max_campaign_count_per_team
    );
    assert_eq!(
        flooder.list_campaigns().await.unwrap().len(),
        flood_campaigns.len()
    );
    accepted.extend(
        flood_campaigns
            .into_iter()
            .map(|campaign| (flooder.clone(), campaign)),
    );

    workspace.run_command("farm up farm --jobs 2", 0);
    for (client, campaign) in &accepted {
        assert_all_seeds_pass(client, *campaign).await;
    }
    assert_eq!(
        owner.get_campaign(endless).await.unwrap().overview.state,
        CampaignState::Running
    );
}
