//! What a retention policy removes, what it leaves, and when it must not apply.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use syncsim_blob::Blob;
use syncsim_core::id::Seed;
use syncsim_farm::config::RetentionPolicy;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignOverview, FarmError};

use crate::builds::{create_build, has_file};
use crate::discard::{FAULTY, create_other_pass, save_result};
use crate::exchange::{create_task_request, send_task_request};
use crate::farm::{TIMEOUT, TestFarm, create_pass, create_spec, get_farm_error, wait_until};
use crate::history::{create_crash, create_shrunk_failure, save_failures, wait_for_summary};

/// With it, a campaign expires soon after its last use.
fn create_policy() -> RetentionPolicy {
    RetentionPolicy {
        min_idle_time: Duration::from_secs(2),
        ..RetentionPolicy::new(0, None)
    }
}

async fn restart_with_policy(farm: &mut TestFarm, id: u64, policy: Option<RetentionPolicy>) {
    farm.stop_node(id).await;
    farm.configs[id as usize - 1].retention = policy;
    farm.start_node(id);
    farm.wait_for_recovery(id).await;
}

/// Runs one seed of a build of its own, which fails on `failing_machine` or else passes.
async fn run_campaign(
    farm: &TestFarm,
    name: &str,
    failing_machine: Option<&str>,
) -> (CampaignId, Vec<Blob>) {
    let blobs = create_build(&[name, "runtime"]);
    let spec = create_spec(farm.client.upload_blobs(&blobs).await.unwrap(), 0, 1);
    let campaign = farm
        .client
        .submit_campaign(name, &spec)
        .await
        .unwrap()
        .overview
        .id;
    let failure = create_shrunk_failure("durability", "missing_edit", &[create_crash()]);
    match failing_machine {
        Some(machine) => save_failures(farm, campaign, machine, 0, &[failure]).await,
        None => farm.save_passes(campaign, 0..1).await,
    }
    (campaign, blobs)
}

async fn get_overview(farm: &TestFarm, campaign: CampaignId) -> CampaignOverview {
    farm.client.get_campaign(campaign).await.unwrap().overview
}

async fn wait_for_expiry(farm: &TestFarm, campaign: CampaignId) {
    wait_until(async || get_overview(farm, campaign).await.is_expired()).await;
}

/// Returns once a whole pass has seen every earlier campaign after its `min_idle_time`.
async fn wait_for_pass(farm: &TestFarm, name: &str) {
    for suffix in 1..=2 {
        let (campaign, _) = run_campaign(farm, &format!("{name}-{suffix}"), None).await;
        wait_for_expiry(farm, campaign).await;
    }
}

#[tokio::test]
async fn expiry_keeps_the_summary_and_only_the_builds_of_examples() {
    let mut farm = TestFarm::start(1);
    let (failing, failing_blobs) = run_campaign(&farm, "failing", Some("a")).await;
    let (passing, passing_blobs) = run_campaign(&farm, "passing", None).await;
    let summary = wait_for_summary(&farm.client, failing).await;
    let problem = summary.problems[0].id;
    let example = farm
        .client
        .get_problem_example(failing, problem)
        .await
        .unwrap();
    restart_with_policy(&mut farm, 1, Some(create_policy())).await;
    wait_for_expiry(&farm, failing).await;
    wait_until(async || {
        !has_file(&farm, 1, &passing_blobs[0]) && !has_file(&farm, 1, &passing_blobs[1])
    })
    .await;
    assert!(get_overview(&farm, passing).await.is_expired());

    // A late result, and a conflicting one of a campaign with the same input, leave it as it is.
    save_result(&farm, failing, "b", create_other_pass(0, 9)).await;
    let spec = create_spec(summary.build, 0, 1);
    let repetition = farm
        .client
        .submit_campaign("repetition", &spec)
        .await
        .unwrap()
        .overview
        .id;
    farm.save_passes(repetition, 0..1).await;
    let entry = farm.client.get_summary(failing).await.unwrap();
    assert_eq!(
        (entry.is_current, entry.summary),
        (true, Some(summary.clone()))
    );
    assert_eq!(
        farm.client
            .get_problem_example(failing, problem)
            .await
            .unwrap(),
        example
    );
    for error in [
        get_farm_error(farm.client.list_verdicts(failing, Seed(0)).await),
        get_farm_error(farm.client.list_failures(failing, Seed(0)).await),
        get_farm_error(farm.client.list_machines(failing, Seed(0)).await),
        get_farm_error(
            farm.client
                .accept_campaign(failing, summary.source, true)
                .await,
        ),
    ] {
        assert!(error.to_string().contains("has expired"), "{error}");
    }
    wait_for_expiry(&farm, repetition).await;
    farm.client.download_blobs(summary.build).await.unwrap();
    for campaign in [failing, passing] {
        farm.client.delete_campaign(campaign).await.unwrap();
    }
    wait_until(async || !failing_blobs.iter().any(|blob| has_file(&farm, 1, blob))).await;
}

#[tokio::test]
async fn accepted_running_and_read_campaigns_and_used_builds_stay() {
    let mut farm = TestFarm::start(1);
    let (accepted, _) = run_campaign(&farm, "accepted", Some("a")).await;
    let source = wait_for_summary(&farm.client, accepted).await.source;
    farm.client
        .accept_campaign(accepted, source, true)
        .await
        .unwrap();
    let (read, _) = run_campaign(&farm, "read", None).await;
    let (replayed, blobs) = run_campaign(&farm, "replayed", None).await;
    let running = farm.submit_campaign("running", 0, 1).await;
    let mut policy = RetentionPolicy::new(0, Some(0));
    // It outlasts a stall of this test between two reads.
    policy.min_idle_time = Duration::from_secs(4);
    restart_with_policy(&mut farm, 1, Some(policy)).await;
    let build = blobs[0].get_id().digest;
    let is_deleted = async |campaign| {
        let result = farm.client.get_campaign(campaign).await;
        result.is_err() && matches!(get_farm_error(result), FarmError::NotFound(_))
    };
    let (later, _) = run_campaign(&farm, "later", None).await;
    wait_until(async || {
        farm.client.list_verdicts(read, Seed(0)).await.unwrap();
        send_task_request(
            &farm,
            create_task_request(&create_spec(build, 0, 1), Vec::new()),
        )
        .await;
        is_deleted(replayed).await && is_deleted(later).await
    })
    .await;
    farm.client.download_blobs(build).await.unwrap();
    wait_until(async || is_deleted(read).await).await;
    for campaign in [accepted, running] {
        farm.client.list_verdicts(campaign, Seed(0)).await.unwrap();
    }
}

#[tokio::test]
async fn nothing_expires_until_every_node_answers_with_one_policy() {
    let mut farm = TestFarm::create(3);
    let longer_policy = RetentionPolicy {
        full_night_count: 5,
        ..create_policy()
    };
    // Node 1 stands for election first.
    let policies = [create_policy(), create_policy(), longer_policy];
    for (id, policy) in (1..).zip(policies) {
        farm.configs[id as usize - 1].retention = Some(policy);
        farm.start_node(id);
    }
    let (campaign, _) = run_campaign(&farm, "night", None).await;
    wait_for_summary(&farm.client, campaign).await;
    let assert_blocked = async |farm: &TestFarm, reason: &str| {
        let get_error = async || farm.client.get_farm_status().await.unwrap().retention_error;
        wait_until(async || {
            get_error()
                .await
                .is_some_and(|error| error.contains(reason))
        })
        .await;
        // A pass that ignored the error would have ended by then.
        tokio::time::sleep(2 * create_policy().min_idle_time).await;
        assert!(!get_overview(farm, campaign).await.is_expired());
    };
    assert_blocked(&farm, "different [retention] tables").await;
    farm.stop_node(3).await;
    assert_blocked(&farm, "store node 3 does not answer").await;
    farm.configs[2].retention = None;
    farm.start_node(3);
    assert_blocked(&farm, "different [retention] tables").await;
    restart_with_policy(&mut farm, 3, Some(create_policy())).await;
    wait_for_expiry(&farm, campaign).await;
    assert_eq!(
        farm.client.get_farm_status().await.unwrap().retention_error,
        None
    );
}

#[tokio::test]
async fn discard_revises_exactly_the_expired_campaigns_of_its_machine() {
    let mut farm = TestFarm::start(1);
    // The faulty machine has only a second execution, which has no coverage, and only on a later page.
    let affected = farm.submit_campaign("affected", 0, 3000).await;
    farm.save_passes(affected, 0..2999).await;
    save_result(&farm, affected, "a", create_pass(2999, 1)).await;
    save_result(&farm, affected, FAULTY, create_pass(2999, 2)).await;
    let (other, _) = run_campaign(&farm, "other", Some("a")).await;
    restart_with_policy(&mut farm, 1, Some(create_policy())).await;
    wait_for_pass(&farm, "marker").await;
    let operator = farm.create_operator_client();
    for key in ["first", "second"] {
        operator.discard_results(key, "faulty").await.unwrap();
        let entry = farm.client.get_summary(affected).await.unwrap();
        assert!(entry.overview.is_revised_after_expiry() && !entry.is_current && !entry.is_pending);
        assert_eq!(entry.overview.revision, 1);
        let overview = get_overview(&farm, other).await;
        assert!(overview.is_expired() && !overview.is_revised_after_expiry());
    }
}

#[tokio::test]
async fn read_that_coincides_with_an_expiry_fails_or_postpones_it() {
    let mut farm = TestFarm::start(3);
    let mut campaigns = Vec::new();
    for index in 0..100 {
        let campaign = farm.submit_campaign(&index.to_string(), index, 1).await;
        farm.save_passes(campaign, index..index + 1).await;
        wait_for_summary(&farm.client, campaign).await;
        campaigns.push(campaign);
    }
    for id in 1..=3 {
        restart_with_policy(&mut farm, id, Some(create_policy())).await;
    }
    // A pass expires the newest first, so each read follows the expiry that precedes its own campaign's.
    let race_read = async |(index, pair): (usize, &[CampaignId])| {
        while !get_overview(&farm, pair[1]).await.is_expired() {}
        tokio::time::sleep(Duration::from_micros(100) * index as u32).await;
        let start = Instant::now();
        if farm.client.list_verdicts(pair[0], Seed(0)).await.is_ok() {
            wait_for_expiry(&farm, pair[0]).await;
            assert!(start.elapsed() >= create_policy().min_idle_time);
        }
    };
    let reads = join_all(campaigns.chunks(2).enumerate().map(race_read));
    tokio::time::timeout(TIMEOUT, reads).await.unwrap();
}
