//! Summaries, labels and the accepted baseline, with a worker whose records the test chooses.

use serde_json::{Value, json};
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::client::FarmClient;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId};
use syncsim_farm::message::{CampaignSummary, FarmError, Labels, ProblemStatus};
use syncsim_farm::record::{ResultRecord, ShrinkRecord, ShrinkResult};
use syncsim_history::ProblemExample;
use syncsim_runner::failure::ShrunkFailure;

use crate::discard::{FAULTY, save_machine_records};
use crate::farm::{TestFarm, create_client, create_pass, get_farm_error, wait_until};
use crate::verdicts::create_failure;

pub fn create_crash() -> Value {
    json!({"crash": {"node": {"client": 0}, "trigger": null, "unsynced_writes": "lose", "downtime": "0s"}})
}

fn create_offline_period() -> Value {
    json!({"offline": {"client": 0, "duration": "1s", "silent": false}})
}

pub fn create_shrunk_failure(oracle: &str, kind: &str, faults: &[Value]) -> ShrunkFailure {
    let steps = (1..)
        .zip(faults)
        .map(|(id, action)| json!({"id": id, "at": "0s", "action": action}));
    let plan = json!({
        "version": 2, "seed": "0", "steps": Vec::from_iter(steps), "barrier": "1s",
        "clients": [{"id": 0, "notebooks": [0]}], "event_limit": 1000,
        "settlement": {"timeout": "0s", "quiescence_period": "2m"},
    });
    let violation = json!({
        "oracle": oracle, "kind": kind, "details": [], "message": format!("The state has a {kind}."),
        "witness": {"edit": null, "notebook": 0, "item": 1, "clients": [0]},
    });
    ShrunkFailure {
        status: syncsim_runner::failure::ShrinkStatus::Complete,
        plan: serde_json::from_value(plan).unwrap(),
        violation: serde_json::from_value(violation).unwrap(),
        trace_hash: Default::default(),
        execution_count: 0,
        event_count: 0,
    }
}

/// The seeds from `first_seed` on fail with `failures`, on `machine`.
pub async fn save_failures(
    farm: &TestFarm,
    campaign: CampaignId,
    machine: &str,
    first_seed: u64,
    failures: &[ShrunkFailure],
) {
    save_machine_records(farm, campaign, machine, |batch| {
        for (seed, failure) in (first_seed..).zip(failures) {
            batch.results.extend([1, 2].map(|id| ResultRecord {
                outcome: Outcome::Fail(Box::new(failure.violation.clone())),
                ..create_pass(seed, id)
            }));
            batch.shrinks.push(ShrinkRecord {
                seed: Seed(seed),
                execution_id: ExecutionId(3),
                result: ShrinkResult::Shrunk {
                    group: failure.get_group_key(),
                    step_count: failure.plan.steps.len() as u32,
                    shrunk_failure: Document::from_value(failure),
                },
                helper_machines: Vec::new(),
            });
        }
    })
    .await;
}

pub async fn wait_for_summary(client: &FarmClient, campaign: CampaignId) -> CampaignSummary {
    wait_until(async || client.get_summary(campaign).await.unwrap().is_current).await;
    client.get_summary(campaign).await.unwrap().summary.unwrap()
}

/// Runs a campaign with `failures` and one passing seed.
async fn run_night(farm: &TestFarm, night: u64, failures: &[ShrunkFailure]) -> CampaignId {
    let first_seed = night * 10_000;
    let key = night.to_string();
    let seed_count = failures.len() as u64 + 1;
    let campaign = farm.submit_campaign(&key, first_seed, seed_count).await;
    farm.save_passes(campaign, first_seed..first_seed + 1).await;
    save_failures(farm, campaign, "a", first_seed + 1, failures).await;
    campaign
}

fn create_labels(text: &str) -> Labels {
    let pairs = text
        .split_whitespace()
        .map(|it| it.split_once('=').unwrap());
    Labels::from_pairs(pairs.map(|(key, value)| (key.into(), value.into()))).unwrap()
}

#[tokio::test]
async fn problem_keeps_its_id_when_its_failures_and_the_leader_change() {
    let mut farm = TestFarm::start(3);
    let create_loss =
        |faults: &[Value]| create_shrunk_failure("durability", "missing_edit", faults);
    let create_panic = |line: u32| {
        let kind = format!("panic at src/log.rs:{line}");
        create_shrunk_failure("engine_error", &kind, &[create_offline_period()])
    };
    // The failures fill several pages, and the shortest plan and the rare problem are on the last one.
    let mut failures = vec![create_loss(&[create_crash(), create_crash()]); 2500];
    failures.extend([create_loss(&[create_crash()]), create_panic(12)]);
    let campaign = run_night(&farm, 1, &failures).await;
    let summary = wait_for_summary(&farm.client, campaign).await;
    assert_eq!(
        (summary.exit_status, summary.unclassified_count),
        (Some(1), 0)
    );
    let [loss, panic] = &summary.problems[..] else {
        panic!("{:?}", summary.problems)
    };
    assert_eq!((loss.failure_count, panic.failure_count), (2501, 1));
    assert_eq!(
        (loss.status, loss.example_seed),
        (ProblemStatus::New, Seed(12_501))
    );
    let example = farm.client.get_problem_example(campaign, loss.id).await;
    let example: ProblemExample = example.unwrap().parse().unwrap();
    assert_eq!(example.shrunk_failure.as_ref(), Some(&failures[2500]));
    assert_eq!(
        example.problem_members,
        [failures[0].get_signature()].into()
    );

    for id in 1..=3 {
        farm.stop_node(id).await;
        farm.start_node(id);
        farm.wait_for_recovery(id).await;
    }
    // On its own, this loss has other kinds of step, and so another ID.
    let variant = create_loss(&[create_crash(), create_offline_period()]);
    let campaign = run_night(&farm, 2, &[create_panic(40), create_panic(40), variant]).await;
    let problems = wait_for_summary(&farm.client, campaign).await.problems;
    let identities = Vec::from_iter(problems.iter().map(|it| (it.id, &it.title)));
    assert_eq!(
        identities,
        [(panic.id, &panic.title), (loss.id, &loss.title)]
    );
}

#[tokio::test]
async fn engine_error_keeps_its_symptom_digest_when_its_function_is_renamed() {
    let farm = TestFarm::start(1);
    let mut symptoms = Vec::new();
    for (night, oracle, kind) in [
        (1, "engine_error", "exception in checkEdit"),
        (2, "engine_error", "exception in validateEdit"),
        (3, "model", "missing_edit"),
        (4, "model", "duplicated_value"),
    ] {
        let failure = create_shrunk_failure(oracle, kind, &[create_crash()]);
        let campaign = run_night(&farm, night, &[failure]).await;
        let mut summary = wait_for_summary(&farm.client, campaign).await;
        symptoms.push(summary.problems.remove(0).symptoms);
    }
    assert_eq!(symptoms[0], symptoms[1]);
    assert_ne!(symptoms[2], symptoms[3]);
}

#[tokio::test]
async fn discard_replaces_the_summary_and_its_examples() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let failure = create_shrunk_failure("durability", "missing_edit", &[create_crash()]);
    save_failures(&farm, campaign, FAULTY, 0, &[failure]).await;
    let before = wait_for_summary(&farm.client, campaign).await;
    let operator = farm.create_operator_client();
    operator.discard_results("key", FAULTY).await.unwrap();
    let entry = farm.client.get_summary(campaign).await.unwrap();
    assert_eq!((entry.is_current, entry.is_pending), (false, false));
    let acceptance = farm.client.accept_campaign(campaign, before.source, true);
    assert!(
        get_farm_error(acceptance.await)
            .to_string()
            .contains("revised")
    );

    farm.save_results(campaign, [4, 5].map(|id| create_pass(0, id)))
        .await;
    let after = wait_for_summary(&farm.client, campaign).await;
    assert_eq!((after.exit_status, after.problems), (Some(0), vec![]));
    let example = farm
        .client
        .get_problem_example(campaign, before.problems[0].id);
    assert!(matches!(
        get_farm_error(example.await),
        FarmError::NotFound(_)
    ));
}

#[tokio::test]
async fn acceptance_depends_on_the_exit_status_and_keeps_its_campaign() {
    let farm = TestFarm::start(1);
    let client = &farm.client;
    let failure = create_shrunk_failure("durability", "missing_edit", &[create_crash()]);
    let passing = run_night(&farm, 1, &[]).await;
    let failing = run_night(&farm, 2, &[failure]).await;
    let canceled = farm.submit_campaign("canceled", 100, 1).await;
    client.cancel_campaign(canceled).await.unwrap();
    let nondeterministic = farm.submit_campaign("nondeterministic", 200, 1).await;
    let results = [create_pass(200, 1), create_failure(200, 2)];
    farm.save_results(nondeterministic, results).await;
    assert_eq!(client.find_acceptance().await.unwrap(), None);
    for (campaign, exit_status, is_forced, expected) in [
        (passing, 0, false, passing),
        (canceled, 4, true, passing),
        (nondeterministic, 3, true, passing),
        (failing, 1, false, passing),
        (failing, 1, true, failing),
    ] {
        let summary = wait_for_summary(client, campaign).await;
        assert_eq!(summary.exit_status, Some(exit_status));
        let result = client.accept_campaign(campaign, summary.source, is_forced);
        assert_eq!(result.await.is_ok(), campaign == expected);
        let acceptance = client.find_acceptance().await.unwrap().unwrap();
        assert_eq!(
            (acceptance.campaign, acceptance.build),
            (expected, summary.build)
        );
    }
    let error = get_farm_error(client.delete_campaign(failing).await);
    assert!(error.to_string().contains("accepted baseline"), "{error}");
    client.delete_campaign(passing).await.unwrap();

    let other_team = create_client(&farm.get_team_access("second"));
    let summary = wait_for_summary(client, failing).await;
    assert_eq!(other_team.find_acceptance().await.unwrap(), None);
    let history = other_team.list_history(&Labels::default(), 10, true).await;
    assert_eq!(history.unwrap(), []);
    for error in [
        get_farm_error(other_team.get_summary(failing).await),
        get_farm_error(
            other_team
                .get_problem_example(failing, summary.problems[0].id)
                .await,
        ),
        get_farm_error(
            other_team
                .accept_campaign(failing, summary.source, true)
                .await,
        ),
        get_farm_error(farm.worker.get_summary(failing).await),
        get_farm_error(
            farm.worker
                .accept_campaign(failing, Digest([0; 32]), true)
                .await,
        ),
    ] {
        assert!(matches!(error, FarmError::PermissionDenied(_)), "{error}");
    }
}

#[tokio::test]
async fn history_lists_the_newest_campaigns_that_have_every_label() {
    let farm = TestFarm::start(1);
    let mut spec = farm.create_spec(0, 1).await;
    let mut campaigns = Vec::new();
    for index in 0..60 {
        spec.labels = create_labels(&format!("a={} b={} c={}", index % 2, index % 3, index % 5));
        let status = farm.client.submit_campaign(&index.to_string(), &spec).await;
        let id = status.unwrap().overview.id;
        farm.client.cancel_campaign(id).await.unwrap();
        campaigns.insert(0, (id, spec.labels.clone()));
    }
    farm.client
        .delete_campaign(campaigns.remove(0).0)
        .await
        .unwrap();
    for query in ["", "a=1", "a=1 b=2", "a=1 b=2 c=4", "a=0 c=9", "b=1 d=1"] {
        let labels = create_labels(query);
        for max_count in [1, 7, 100] {
            let entries = farm.client.list_history(&labels, max_count, false).await;
            let overviews = entries.unwrap().into_iter().map(|entry| entry.overview);
            let matches = campaigns.iter().filter(|it| it.1.contains_all(&labels));
            assert_eq!(
                Vec::from_iter(overviews.map(|it| (it.id, it.labels))),
                Vec::from_iter(matches.take(max_count as usize).cloned()),
                "{query}"
            );
        }
    }
    let other_team = create_client(&farm.get_team_access("second"));
    other_team.upload_build(b"build").await.unwrap();
    let status = other_team.submit_campaign("0", &spec).await.unwrap();
    other_team
        .cancel_campaign(status.overview.id)
        .await
        .unwrap();
    wait_for_summary(&other_team, status.overview.id).await;
    let history = other_team
        .list_history(&spec.labels, 100, true)
        .await
        .unwrap();
    assert_eq!(
        Vec::from_iter(history.iter().map(|it| it.overview.id)),
        [status.overview.id]
    );
    for (id, _) in campaigns {
        wait_for_summary(&farm.client, id).await;
    }
}
