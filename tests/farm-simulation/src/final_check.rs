//! What must hold once the faults have stopped.

use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::client::{CampaignExport, ClientError};
use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{
    CampaignState, CampaignStatus, CampaignSummary, FarmError, HistoryEntry, NodeRole, Request,
    ShrinkState,
};
use syncsim_farm::verdict::Verdict;
use syncsim_runner::BuildDigest;
use tokio::time::sleep;

use crate::client::Team;
use crate::cluster::Machine;
use crate::code_sharing;
use crate::gate::check_gate;
use crate::world::World;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub type CheckResult = Result<(), Box<dyn std::error::Error>>;

/// Waits for the team's campaigns and checks their exports. The history checks each verdict.
pub async fn check_team(world: &World, team: &Team, machines: &[Arc<Machine>]) -> CheckResult {
    for &campaign in &team.campaigns {
        while !has_all_work_ended(&team.client.get_campaign(campaign).await?) {
            sleep(POLL_INTERVAL).await;
        }
    }
    for &campaign in &team.campaigns {
        let export = team.client.export_campaign(campaign);
        let Some(export) = team.allow_expiry(campaign, export).await? else {
            continue;
        };
        check_export(campaign, &export)?;
        code_sharing::check_export(&export)
            .map_err(|message| format!("campaign {campaign}: {message}"))?;
        for gate in &export.status.gates {
            let gate_export = team.client.export_gate(campaign, gate.index);
            let Some(gate_export) = team.allow_expiry(campaign, gate_export).await? else {
                continue;
            };
            check_gate(&world.history, &export, &gate_export).map_err(|message| {
                format!("campaign {campaign}, gate {}: {message}", gate.index)
            })?;
        }
        let overview = &export.status.overview;
        world.history.add_to_count(
            "verdict",
            overview.counts.seed_count - overview.counts.pending_count,
        );
        world.history.add_to_count("revision", overview.revision);
        let spec = &export.status.spec;
        let appended_count = spec.seeds.count - spec.get_min_seeds().count;
        world.history.add_to_count("appended_seed", appended_count);
        let sharing = export.status.code_sharing;
        for (name, count) in [
            ("shared_pass", sharing.shared_pass_count),
            ("audited_seed", sharing.audited_count),
            ("failed_audit", sharing.mismatch_seed.is_some().into()),
        ] {
            world.history.add_to_count(name, count);
        }
        if world.get_retention_policy().is_some() {
            // `check_expiry` reads the builds that must stay.
            continue;
        }
        wait_for_build(team, machines, export.status.spec.build).await?;
    }
    for &campaign in &team.deleted_campaigns {
        let result = team.client.get_campaign(campaign).await;
        if !matches!(result, Err(ClientError::Farm(FarmError::NotFound(_)))) {
            return Err(format!("deleted campaign {campaign} still exists").into());
        }
    }
    Ok(())
}

/// Waits until each of the team's campaigns has expired, and reads what must be left of it.
pub async fn check_expiry(world: &World, team: &Team, machines: &[Arc<Machine>]) -> CheckResult {
    for &campaign in &team.campaigns {
        team.wait_for_expiry(campaign, POLL_INTERVAL).await?;
        let entry = check_expired_campaign(team, campaign).await?;
        if let Some(summary) = entry.summary.as_ref().filter(|it| !it.problems.is_empty()) {
            wait_for_build(team, machines, summary.build).await?;
        }
        let is_revised = entry.overview.is_revised_after_expiry();
        world.history.count_event(if is_revised {
            "revised_expiry"
        } else {
            "expiry"
        });
    }
    Ok(())
}

/// Checks that an expired campaign has its summary, and the example and build of each problem.
pub async fn check_expired_campaign(
    team: &Team,
    campaign: CampaignId,
) -> Result<HistoryEntry, Box<dyn std::error::Error>> {
    let entry = team.client.get_summary(campaign).await?;
    let is_valid = |summary: &&CampaignSummary| {
        summary.counts == entry.overview.counts
            && entry.is_current != entry.overview.is_revised_after_expiry()
    };
    let Some(summary) = entry.summary.as_ref().filter(is_valid) else {
        return Err(format!("an expired campaign lacks its summary: {entry:?}").into());
    };
    for problem in &summary.problems {
        team.client
            .get_problem_example(campaign, problem.id)
            .await?;
        team.client.download_blobs(summary.build).await?;
    }
    Ok(entry)
}

fn has_all_work_ended(status: &CampaignStatus) -> bool {
    status.overview.state.has_ended() && status.gates.iter().all(|gate| gate.state.has_ended())
}

/// Waits until every node serves each blob of `build`.
async fn wait_for_build(team: &Team, machines: &[Arc<Machine>], build: BuildDigest) -> CheckResult {
    let blobs = team.client.download_blobs(build).await?;
    for (machine, blob) in machines
        .iter()
        .flat_map(|machine| repeat(machine).zip(&blobs))
    {
        let build = blob.get_id().digest;
        wait_until_served(machine, Request::GetBuildChunk { build, index: 0 }).await;
    }
    Ok(())
}

async fn wait_until_served(machine: &Machine, request: Request) {
    loop {
        if let Some(node) = machine.get_node()
            && node
                .handle_request(Identity::Worker, request.clone())
                .await
                .result
                .is_ok()
        {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn check_export(campaign: CampaignId, export: &CampaignExport) -> Result<(), String> {
    let status = &export.status;
    let counts = export.status.overview.counts;
    let count_verdicts = |name| {
        let verdicts = export.verdicts.iter().filter_map(|entry| entry.verdict);
        verdicts
            .filter(|verdict| verdict.get_name() == name)
            .count() as u64
    };
    let listed_counts = ["pass", "fail", "harness_error"].map(count_verdicts);
    let non_passes = (export.verdicts.iter()).filter_map(|entry| {
        Some((
            entry.seed,
            entry.verdict.filter(|&verdict| verdict != Verdict::Pass)?,
        ))
    });
    let grouped_count: u64 = status
        .failure_groups
        .iter()
        .map(|group| group.failure_count)
        .sum();
    let failures = || {
        export
            .failures
            .iter()
            .filter(|record| matches!(record.verdict, Verdict::Fail(_)))
    };
    let shrunk_count = failures()
        .filter(|record| matches!(record.shrink, ShrinkState::Ended(_)))
        .count() as u64;
    let expected_shrunk_count = counts
        .fail_count
        .min(status.spec.max_shrink_count.unwrap_or(u64::MAX));
    let message = if !export
        .verdicts
        .iter()
        .map(|entry| entry.seed)
        .eq(status.spec.seeds.iter())
    {
        "the export does not list each seed once"
    } else if listed_counts
        != [
            counts.pass_count,
            counts.fail_count,
            counts.harness_error_count,
        ]
    {
        "the counts differ from the verdicts"
    } else if !non_passes.eq(export
        .failures
        .iter()
        .map(|entry| (entry.seed, entry.verdict)))
    {
        "the failures differ from the verdicts"
    } else if failures().any(|failure| failure.results.is_empty()) {
        "a failure has no evidence"
    } else if grouped_count != counts.fail_count || shrunk_count != counts.shrunk_count {
        "the groups or shrunk plans differ from the counts"
    } else if status.overview.state == CampaignState::Complete
        && shrunk_count != expected_shrunk_count
    {
        "it is complete, but a failure is not shrunk"
    } else {
        return Ok(());
    };
    Err(format!("campaign {campaign}: {message}: {counts:?}"))
}

/// Waits until all nodes have recovered and applied the same entries, and compares their states.
pub async fn check_replicas(machines: &[Arc<Machine>]) -> CheckResult {
    loop {
        let mut states = Vec::new();
        for machine in machines
            .iter()
            .filter(|node| node.get_role() != NodeRole::Recovering)
        {
            if let Some(node) = machine.get_node() {
                states.extend(node.compute_state_digest().await.ok());
            }
        }
        if states.len() == machines.len() && states.iter().all(|state| state.0 == states[0].0) {
            return match states.iter().all(|state| *state == states[0]) {
                true => Ok(()),
                false => Err(format!("the replicas have diverged: {states:?}").into()),
            };
        }
        sleep(POLL_INTERVAL).await;
    }
}
