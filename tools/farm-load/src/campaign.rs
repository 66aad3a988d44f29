//! Synthetic campaigns: their specification, and the check of their verdicts.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::limits::MAX_WAIT;
use syncsim_farm::message::{CampaignCounts, CampaignSpec, Environment, VerdictEntry};
use syncsim_farm::verdict::Verdict;
use syncsim_runner::ContainmentLevel;
use xxhash_rust::xxh3::xxh3_128;

use crate::cost::{Cost, RELEASE_SCENARIO};

pub fn compute_trace_hash(seed: Seed) -> TraceHash {
    TraceHash(xxh3_128(&seed.0.to_le_bytes()))
}

/// Uploads a small build and returns a specification with new seeds.
pub async fn create_spec(
    client: &FarmClient,
    build_name: &str,
    seed_count: u64,
) -> Result<CampaignSpec, ClientError> {
    Ok(CampaignSpec {
        name: "load".into(),
        build: client.upload_build(build_name.as_bytes()).await?,
        engine: Document::from_value(&()),
        scenario: Document::from_value(&()),
        seeds: SeedRange {
            first: Seed(fastrand::u64(..1 << 48)),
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
            platform: "synthetic".into(),
            containment_level: ContainmentLevel::Full,
        },
        limits: Default::default(),
        protocol_version: ProtocolVersion::CURRENT,
    })
}

/// Like [`create_spec`], with a scenario whose plan sizes the store estimates.
pub async fn create_release_spec(
    client: &FarmClient,
    build_name: &str,
    seed_count: u64,
    cost: Cost,
) -> Result<CampaignSpec, ClientError> {
    Ok(CampaignSpec {
        name: cost.to_string(),
        scenario: Document::from_value(&*RELEASE_SCENARIO),
        ..create_spec(client, build_name, seed_count).await?
    })
}

pub async fn submit_spec(
    client: &FarmClient,
    spec: &CampaignSpec,
) -> Result<CampaignId, ClientError> {
    let idempotency_key = fastrand::u128(..).to_string();
    Ok(client
        .submit_campaign(&idempotency_key, spec)
        .await?
        .overview
        .id)
}

pub async fn submit_campaign(
    client: &FarmClient,
    seed_count: u64,
) -> Result<CampaignId, ClientError> {
    submit_spec(client, &create_spec(client, "build", seed_count).await?).await
}

/// Checks that a seed is pending or has the right verdict and hash.
pub fn check_entry(entry: &VerdictEntry) -> Result<()> {
    let is_pass = entry.verdict == Some(Verdict::Pass)
        && entry.trace_hash == Some(compute_trace_hash(entry.seed))
        && entry.execution_count == 2;
    ensure!(
        is_pass || entry.verdict.is_none(),
        "wrong verdict: {entry:?}"
    );
    Ok(())
}

/// Cancels the campaign if it still runs, and checks each of its verdicts.
pub async fn check_campaign(client: &FarmClient, campaign: CampaignId) -> Result<CampaignCounts> {
    let counts = client.cancel_campaign(campaign).await?.overview.counts;
    let mut next = Some(Seed(0));
    let mut pass_count = 0;
    while let Some(first) = next {
        let page = client.list_verdicts(campaign, first).await?;
        page.entries.iter().try_for_each(check_entry)?;
        pass_count += page
            .entries
            .iter()
            .filter(|entry| entry.verdict.is_some())
            .count() as u64;
        next = page.next;
    }
    ensure!(
        pass_count == counts.pass_count && pass_count + counts.pending_count == counts.seed_count,
        "campaign {campaign} lists {pass_count} passes, but has {counts:?}"
    );
    Ok(counts)
}

/// Waits until the campaign has ended, and checks that every seed has passed.
pub async fn wait_for_all_seeds(client: &FarmClient, campaign: CampaignId) -> Result<()> {
    while !client
        .wait_for_campaign(campaign, MAX_WAIT)
        .await?
        .overview
        .state
        .has_ended()
    {}
    let counts = check_campaign(client, campaign).await?;
    ensure!(
        counts.pending_count == 0,
        "campaign {campaign} has pending seeds"
    );
    Ok(())
}

/// Checks all campaigns of the client's team, and that they have every confirmed result.
pub async fn check_team(client: &FarmClient, confirmed_count: u64) -> Result<()> {
    check_teams(std::slice::from_ref(client), confirmed_count).await
}

pub async fn check_teams(clients: &[FarmClient], confirmed_count: u64) -> Result<()> {
    let check_campaigns = async |client: &FarmClient| {
        let mut counts = Vec::new();
        for campaign in client.list_campaigns().await? {
            counts.push(check_campaign(client, campaign.id).await?);
        }
        anyhow::Ok(counts)
    };
    let counts = try_join_all(clients.iter().map(check_campaigns))
        .await?
        .concat();
    let saved_count: u64 = counts.iter().map(|counts| counts.result_count).sum();
    let verdict_count: u64 = counts.iter().map(|counts| counts.pass_count).sum();
    ensure!(
        saved_count >= confirmed_count,
        "{confirmed_count} results were confirmed, but {saved_count} are saved"
    );
    println!("checked {verdict_count} verdicts; {confirmed_count} confirmed results are saved");
    Ok(())
}
