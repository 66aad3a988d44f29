//! How records become verdicts, counts, groups and shrink tasks.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, ExecutionId};
use syncsim_farm::message::{CampaignState, ShrinkState};
use syncsim_farm::record::{
    AttemptRecord, RecordBatch, ResultRecord, ShrinkRecord, ShrinkResult, TaskKind,
};
use syncsim_farm::verdict::Verdict;
use syncsim_runner::AttemptFailureCause;
use syncsim_runner::failure::FailureGroupKey;

use crate::discard::{FAIL, FAULTY, MISMATCH, PASS, save_result};
use crate::farm::{TestFarm, create_pass};

pub fn create_failure(seed: u64, execution_id: u64) -> ResultRecord {
    ResultRecord {
        outcome: Outcome::Fail(Violation::new(
            Oracle::Model,
            "kind",
            format!("seed {seed}"),
        )),
        ..create_pass(seed, execution_id)
    }
}

pub fn create_attempt(seed: u64, execution_id: u64, task: TaskKind) -> AttemptRecord {
    AttemptRecord {
        location: None,
        seed: Seed(seed),
        execution_id: ExecutionId(execution_id),
        task,
        cause: AttemptFailureCause::CpuTimeout,
        message: "message".into(),
    }
}

async fn save_shrink(farm: &TestFarm, campaign: CampaignId, seed: u64, result: ShrinkResult) {
    let record = ShrinkRecord {
        helper_machines: Vec::new(),
        seed: Seed(seed),
        execution_id: ExecutionId(100),
        result,
    };
    farm.save_records(campaign, |batch| batch.shrinks.push(record))
        .await;
}

pub fn create_shrunk_result(step_count: u32) -> ShrinkResult {
    ShrinkResult::Shrunk {
        group: FailureGroupKey {
            oracle: Oracle::Model,
            kind: "kind".into(),
            step_kinds: ["edit".to_owned()].into(),
        },
        step_count,
        shrunk_failure: Document::from_value(&step_count),
    }
}

pub async fn list_verdicts(farm: &TestFarm, campaign: CampaignId) -> Vec<Option<Verdict>> {
    let export = farm.client.export_campaign(campaign).await.unwrap();
    export.verdicts.iter().map(|entry| entry.verdict).collect()
}

#[tokio::test]
async fn a_resent_batch_counts_once() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let fill = |batch: &mut RecordBatch| {
        batch.results = vec![create_pass(0, 1), create_pass(7, 2)];
        batch.cpu_micros = 1_000_000;
        batch.coverage.required_edit_count = 5;
    };
    farm.save_records(campaign, fill).await;
    farm.save_records(campaign, fill).await;
    let status = farm.client.get_campaign(campaign).await.unwrap();
    let counts = status.overview.counts;
    assert_eq!((counts.result_count, counts.pending_count), (1, 1));
    assert_eq!(status.execution_cpu_seconds, 1.0);
    assert_eq!(status.coverage.required_edit_count, 5);
}

#[tokio::test]
async fn an_export_lists_each_seed_once_up_to_the_last_seed() {
    let farm = TestFarm::start(1);
    let first_seed = u64::MAX - 29_999;
    let campaign = farm.submit_campaign("key", first_seed, 30_000).await;
    farm.save_results(campaign, [1, 2].map(|id| create_pass(u64::MAX, id)))
        .await;
    farm.save_passes(campaign, first_seed..u64::MAX).await;
    let export = farm.client.export_campaign(campaign).await.unwrap();
    assert_eq!(export.status.overview.state, CampaignState::Complete);
    assert_eq!(export.status.overview.counts.verified_count, 30_000);
    let actual = export
        .verdicts
        .iter()
        .map(|entry| (entry.seed.0, entry.trace_hash));
    let expected =
        (first_seed..=u64::MAX).map(|seed| (seed, Some(create_pass(seed, 1).trace_hash)));
    assert!(actual.eq(expected));
}

#[tokio::test]
async fn a_conflicting_result_revises_every_retained_campaign() {
    let farm = TestFarm::start(1);
    let mut campaigns = Vec::new();
    let pass = Some(Verdict::Pass);
    for key in ["deleted", "earlier", "later", "last"] {
        campaigns.push(farm.submit_campaign(key, 0, 2).await);
    }
    let create_other_pass = |seed, execution_id| ResultRecord {
        trace_hash: TraceHash(1),
        ..create_pass(seed, execution_id)
    };
    farm.save_results(campaigns[0], [create_other_pass(0, 1)])
        .await;
    farm.client.cancel_campaign(campaigns[0]).await.unwrap();
    farm.client.delete_campaign(campaigns[0]).await.unwrap();
    farm.save_passes(campaigns[1], 0..2).await;
    farm.save_passes(campaigns[2], 0..2).await;
    assert_eq!(list_verdicts(&farm, campaigns[1]).await, [pass, pass]);

    farm.save_results(campaigns[2], [create_other_pass(1, 3)])
        .await;
    farm.save_passes(campaigns[3], 0..2).await;
    for (campaign, expected_revision) in campaigns[1..].iter().copied().zip([1, 1, 0]) {
        assert_eq!(
            list_verdicts(&farm, campaign).await,
            [pass, Some(Verdict::NONDETERMINISM)]
        );
        let export = farm.client.export_campaign(campaign).await.unwrap();
        let overview = export.status.overview;
        assert_eq!(overview.revision, expected_revision);
        assert_eq!(
            (
                overview.counts.pass_count,
                overview.counts.harness_error_count
            ),
            (1, 1)
        );
        assert_eq!(export.failures[0].results.len(), 2);
    }
}

#[tokio::test]
async fn a_shrunk_plan_that_fails_another_oracle_is_a_mismatch() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let failures = [1, 2].map(|id| ResultRecord {
        outcome: Outcome::Fail(Violation::new(Oracle::Durability, "kind", "message")),
        ..create_pass(0, id)
    });
    farm.save_results(campaign, failures).await;
    save_shrink(&farm, campaign, 0, create_shrunk_result(1)).await;
    assert_eq!(
        list_verdicts(&farm, campaign).await,
        [Some(Verdict::NONDETERMINISM)]
    );
}

#[tokio::test]
async fn attempts_count_only_while_a_seed_is_pending() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 3).await;
    farm.save_passes(campaign, 0..1).await;
    let attempts = [
        (0, 11),
        (0, 12),
        (0, 13),
        (1, 11),
        (1, 12),
        (1, 13),
        (2, 11),
        (2, 12),
        (2, 12),
    ];
    let attempts = attempts.map(|(seed, id)| create_attempt(seed, id, TaskKind::Execute));
    farm.save_records(campaign, |batch| batch.attempts.extend(attempts))
        .await;
    farm.save_passes(campaign, 1..3).await;
    let expected = [Verdict::Pass, Verdict::ATTEMPTS_EXHAUSTED, Verdict::Pass];
    assert_eq!(list_verdicts(&farm, campaign).await, expected.map(Some));
}

#[tokio::test]
async fn a_campaign_is_complete_only_after_its_shrink_tasks() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 4).await;
    let failures = (0..4).flat_map(|seed| [1, 2].map(|id| create_failure(seed, id)));
    farm.save_results(campaign, failures).await;
    for (seed, step_count) in [(0, 9), (0, 1), (1, 3), (2, 5)] {
        save_shrink(&farm, campaign, seed, create_shrunk_result(step_count)).await;
    }
    let status = farm.client.get_campaign(campaign).await.unwrap();
    assert_eq!(status.overview.state, CampaignState::Running);
    assert_eq!(status.failure_groups[0].example_seed, Seed(1));

    let message = "message".into();
    save_shrink(&farm, campaign, 1, ShrinkResult::Nondeterminism { message }).await;
    let attempts = [11, 12, 13].map(|id| create_attempt(3, id, TaskKind::Shrink));
    farm.save_records(campaign, |batch| batch.attempts.extend(attempts))
        .await;
    let export = farm.client.export_campaign(campaign).await.unwrap();
    let overview = &export.status.overview;
    let group = &export.status.failure_groups[0];
    assert_eq!(
        (overview.state, overview.revision),
        (CampaignState::Complete, 1)
    );
    assert_eq!(
        (overview.counts.fail_count, overview.counts.shrunk_count),
        (3, 2)
    );
    assert_eq!(
        (group.failure_count, group.example_message.as_str()),
        (2, "seed 2")
    );
    assert_eq!(export.failures[1].verdict, Verdict::NONDETERMINISM);
    assert_eq!(export.failures[3].shrink, ShrinkState::AttemptsExhausted);
}

#[tokio::test]
async fn records_of_a_lost_campaign_do_not_count_for_the_one_with_its_sequence_number() {
    let lost_campaign = TestFarm::start(1).submit_campaign("key", 0, 1).await;
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    farm.save_passes(lost_campaign, 0..1).await;
    assert_eq!(list_verdicts(&farm, campaign).await, [None]);
    farm.save_passes(campaign, 0..1).await;
    assert_eq!(list_verdicts(&farm, campaign).await, [Some(Verdict::Pass)]);
}

#[tokio::test]
async fn oracle_of_a_later_release_is_saved_and_grouped_by_its_name() {
    let oracle: Oracle = serde_json::from_str(r#""later_oracle""#).unwrap();
    let mut farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let results = [1, 2].map(|execution_id| ResultRecord {
        outcome: Outcome::Fail(Violation::new(oracle, "kind", "message")),
        ..create_pass(0, execution_id)
    });
    farm.save_records(campaign, |batch| batch.results.extend(results))
        .await;
    farm.stop_node(1).await;
    farm.start_node(1);
    assert_eq!(
        list_verdicts(&farm, campaign).await,
        [Some(Verdict::Fail(oracle))]
    );
    let status = farm.client.get_campaign(campaign).await.unwrap();
    assert_eq!(status.failure_groups[0].key.oracle, oracle);
}

#[tokio::test]
async fn a_campaign_of_version_1_is_compared_only_with_others_of_that_version() {
    let farm = TestFarm::start(1);
    let mut campaigns = Vec::new();
    for (key, version) in [("a", 3), ("b", 1), ("c", 4), ("d", 1)] {
        let mut spec = farm.create_spec(0, 2).await;
        spec.protocol_version = ProtocolVersion(version);
        let status = farm.client.submit_campaign(key, &spec).await.unwrap();
        let campaign = status.overview.id;
        // A worker reports a newer failure as another outcome. Only seed 1 of "d" really differs.
        let create_result = match version {
            1 => create_pass,
            _ => create_failure,
        };
        (farm.save_results(campaign, [1, 2].map(|id| create_result(0, id)))).await;
        let create_result = if key == "b" {
            create_pass
        } else {
            create_failure
        };
        (farm.save_results(campaign, [1, 2].map(|id| create_result(1, id)))).await;
        campaigns.push((campaign, version));
    }
    save_result(&farm, campaigns[0].0, FAULTY, create_pass(0, 3)).await;
    let operator = farm.create_operator_client();
    operator.discard_results("key", FAULTY).await.unwrap();
    for (campaign, version) in campaigns {
        let expected = match version {
            1 => [PASS, MISMATCH],
            _ => [FAIL, FAIL],
        };
        assert_eq!(list_verdicts(&farm, campaign).await, expected);
    }
}
