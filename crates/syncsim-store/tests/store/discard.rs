//! What the operator's discard of one machine's results changes, and what it leaves.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Oracle;
use syncsim_farm::id::{CampaignId, MachineId};
use syncsim_farm::message::{CampaignState, FarmError, ShrinkState};
use syncsim_farm::record::{RecordBatch, ResultRecord};
use syncsim_farm::verdict::Verdict;

use crate::farm::{TestFarm, create_pass, get_farm_error};
use crate::verdicts::{create_failure, list_verdicts};

pub const FAULTY: &str = "faulty/boot";
pub const PASS: Option<Verdict> = Some(Verdict::Pass);
pub const FAIL: Option<Verdict> = Some(Verdict::Fail(Oracle::Model));
pub const MISMATCH: Option<Verdict> = Some(Verdict::NONDETERMINISM);

type CreateResult = fn(u64, u64) -> ResultRecord;

pub fn create_other_pass(seed: u64, execution_id: u64) -> ResultRecord {
    ResultRecord {
        trace_hash: TraceHash(1),
        ..create_pass(seed, execution_id)
    }
}

pub async fn save_machine_records(
    farm: &TestFarm,
    campaign: CampaignId,
    machine: &str,
    fill: impl FnOnce(&mut RecordBatch),
) {
    farm.save_records(campaign, |batch| {
        batch.machine = MachineId::from_name(machine);
        batch.machine_name = Some(machine.into());
        fill(batch);
    })
    .await;
}

pub async fn save_result(
    farm: &TestFarm,
    campaign: CampaignId,
    machine: &str,
    result: ResultRecord,
) {
    save_machine_records(farm, campaign, machine, |batch| batch.results.push(result)).await;
}

#[tokio::test]
async fn verdict_after_a_discard_follows_from_the_results_of_other_machines() {
    type Row<'a> = (
        &'a [(&'a str, CreateResult)],
        Option<Verdict>,
        Option<Verdict>,
    );
    let [pass, other, fail]: [CreateResult; 3] = [create_pass, create_other_pass, create_failure];
    let rows: &[Row<'_>] = &[
        // The results of one seed, and its verdict before and after the discard.
        (&[("a", pass), ("b", pass)], PASS, PASS),
        (&[(FAULTY, pass), ("a", pass)], PASS, None),
        (&[(FAULTY, fail), (FAULTY, fail)], FAIL, None),
        (&[(FAULTY, fail), ("a", pass)], MISMATCH, None),
        (&[("a", pass), ("b", pass), (FAULTY, fail)], MISMATCH, PASS),
        (&[(FAULTY, pass), ("a", fail), ("b", fail)], MISMATCH, FAIL),
        (&[(FAULTY, fail), ("a", fail), ("b", fail)], FAIL, FAIL),
        (
            &[(FAULTY, fail), ("a", pass), ("b", other)],
            MISMATCH,
            MISMATCH,
        ),
        (
            &[(FAULTY, other), ("a", pass), ("b", other)],
            MISMATCH,
            MISMATCH,
        ),
    ];
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, rows.len() as u64).await;
    let save_rows = async || {
        for (seed, (results, ..)) in (0..).zip(rows) {
            for (id, (machine, create_result)) in (1..).zip(*results) {
                save_result(&farm, campaign, machine, create_result(seed, id)).await;
            }
        }
    };
    save_rows().await;
    let before = Vec::from_iter(rows.iter().map(|row| row.1));
    assert_eq!(list_verdicts(&farm, campaign).await, before);

    let operator = farm.create_operator_client();
    let discards = operator.discard_results("key", "faulty").await.unwrap();
    assert_eq!((discards[0].result_count, discards[0].seed_count), (9, 8));
    assert_eq!(
        operator.discard_results("key", FAULTY).await.unwrap(),
        discards
    );
    // A resent result must not return.
    save_rows().await;
    let after = Vec::from_iter(rows.iter().map(|row| row.2));
    assert_eq!(list_verdicts(&farm, campaign).await, after);

    let page = farm.client.list_revisions(campaign, Seed(0)).await.unwrap();
    assert_eq!(page.entries.len(), 8);
    for (entry, (results, before, after)) in page.entries.iter().zip(&rows[1..]) {
        let revision = entry.revisions.last().unwrap();
        assert_eq!(
            (revision.previous_verdict, entry.verdict),
            (*before, *after)
        );
        let expected = (1..).zip(*results).filter(|(_, result)| result.0 == FAULTY);
        let expected = Vec::from_iter(expected.map(|(id, result)| result.1(entry.seed.0, id)));
        let discarded = revision.discarded.as_ref().unwrap();
        assert_eq!(
            (&*discarded.machine, &discarded.results),
            (FAULTY, &expected)
        );
    }
}

#[tokio::test]
async fn discard_restores_other_campaigns_and_reopens_a_complete_one() {
    let farm = TestFarm::start(1);
    let earlier = farm.submit_campaign("earlier", 0, 1).await;
    let later = farm.submit_campaign("later", 0, 1).await;
    farm.save_passes(earlier, 0..1).await;
    save_result(&farm, later, "a", create_pass(0, 1)).await;
    save_result(&farm, later, FAULTY, create_failure(0, 2)).await;
    let export = farm.client.export_campaign(earlier).await.unwrap();
    assert_eq!(export.failures[0].machines.results[1], [FAULTY]);

    let operator = farm.create_operator_client();
    operator.discard_results("key", FAULTY).await.unwrap();
    let get_overview = async |campaign| farm.client.get_campaign(campaign).await.unwrap().overview;
    assert_eq!(list_verdicts(&farm, earlier).await, [PASS]);
    assert_eq!(get_overview(earlier).await.revision, 2);
    for (id, machine) in [(3, "a"), (4, "b")] {
        assert_eq!(get_overview(later).await.state, CampaignState::Running);
        save_result(&farm, later, machine, create_pass(0, id)).await;
    }
    assert_eq!(get_overview(later).await.state, CampaignState::Complete);
    assert_eq!(list_verdicts(&farm, later).await, [PASS]);
    let page = farm.client.list_machines(later, Seed(0)).await.unwrap();
    assert_eq!(page.entries[0].machines, ["a", "a", "b"]);

    // A repaired machine may work on a new campaign.
    let newest = farm.submit_campaign("newest", 0, 1).await;
    save_result(&farm, newest, FAULTY, create_pass(0, 1)).await;
    assert_eq!(get_overview(newest).await.counts.result_count, 1);
}

#[tokio::test]
async fn shrink_task_of_a_discarded_failure_goes_to_another_failure() {
    let farm = TestFarm::start(1);
    let mut spec = farm.create_spec(0, 2).await;
    spec.max_shrink_count = Some(1);
    let status = farm.client.submit_campaign("key", &spec).await.unwrap();
    let campaign = status.overview.id;
    for (seed, machine) in [(0, FAULTY), (1, "a")] {
        for id in [1, 2] {
            save_result(&farm, campaign, machine, create_failure(seed, id)).await;
        }
    }
    let list_shrink_states = async || {
        let export = farm.client.export_campaign(campaign).await.unwrap();
        Vec::from_iter(export.failures.into_iter().map(|entry| entry.shrink))
    };
    assert_eq!(
        list_shrink_states().await,
        [ShrinkState::Pending, ShrinkState::NotRequested]
    );

    let operator = farm.create_operator_client();
    operator.discard_results("key", FAULTY).await.unwrap();
    for id in [3, 4] {
        save_result(&farm, campaign, "a", create_pass(0, id)).await;
    }
    assert_eq!(list_verdicts(&farm, campaign).await, [PASS, FAIL]);
    assert_eq!(list_shrink_states().await, [ShrinkState::Pending]);
}

#[tokio::test]
async fn only_the_operator_discards_and_only_a_known_machine() {
    let farm = TestFarm::start(1);
    for client in [&farm.client, &farm.worker] {
        let error = get_farm_error(client.discard_results("key", FAULTY).await);
        assert!(matches!(error, FarmError::PermissionDenied(_)), "{error}");
    }
    let operator = farm.create_operator_client();
    let error = get_farm_error(operator.discard_results("key", FAULTY).await);
    assert!(matches!(error, FarmError::NotFound(_)), "{error}");
}
