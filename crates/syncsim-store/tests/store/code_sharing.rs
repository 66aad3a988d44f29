//! Which results from shared code count, and what a failed audit changes.

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignState, CodeSharingStatus};
use syncsim_farm::record::ResultRecord;
use syncsim_farm::verdict::Verdict;

use crate::discard::{FAIL, MISMATCH, PASS, create_other_pass};
use crate::farm::{TestFarm, create_pass, wait_until};
use crate::verdicts::{create_failure, list_verdicts};

const SHARED: bool = true;
const SEPARATE: bool = false;

async fn save_results(
    farm: &TestFarm,
    campaign: CampaignId,
    has_shared_code: bool,
    results: impl IntoIterator<Item = ResultRecord>,
) {
    farm.save_records(campaign, |batch| {
        batch.has_shared_code = has_shared_code;
        batch.results.extend(results);
    })
    .await;
}

#[tokio::test]
async fn verdict_follows_from_the_results_and_their_paths() {
    type CreateResult = fn(u64, u64) -> ResultRecord;
    type Row<'a> = (bool, &'a [(bool, CreateResult)], Option<Verdict>, bool);
    let [pass, other, fail]: [CreateResult; 3] = [create_pass, create_other_pass, create_failure];
    let rows: &[Row<'_>] = &[
        // Whether the seed is audited, its results, its verdict, and whether the audit fails.
        (false, &[(SHARED, pass), (SHARED, pass)], PASS, false),
        (true, &[(SHARED, pass), (SHARED, pass)], None, false),
        (true, &[(SHARED, pass), (SEPARATE, pass)], PASS, false),
        (false, &[(SHARED, fail), (SHARED, fail)], None, false),
        (false, &[(SHARED, fail), (SEPARATE, fail)], FAIL, false),
        (false, &[(SEPARATE, fail), (SHARED, fail)], FAIL, false),
        (false, &[(SHARED, pass), (SHARED, other)], MISMATCH, false),
        (false, &[(SHARED, fail), (SEPARATE, pass)], None, true),
        (true, &[(SEPARATE, fail), (SHARED, pass)], None, true),
        (
            false,
            &[(SHARED, fail), (SEPARATE, pass), (SEPARATE, pass)],
            PASS,
            true,
        ),
        (
            false,
            &[(SHARED, pass), (SHARED, pass), (SEPARATE, fail)],
            None,
            true,
        ),
        (
            false,
            &[(SHARED, fail), (SEPARATE, pass), (SEPARATE, other)],
            MISMATCH,
            true,
        ),
    ];
    let farm = TestFarm::start(1);
    for (index, &(is_audited, results, expected, fails_audit)) in (0..).zip(rows) {
        let seed = index * 32 + u64::from(!is_audited);
        let campaign = farm.submit_campaign(&seed.to_string(), seed, 1).await;
        // The second round is a resend.
        for _ in 0..2 {
            for (id, &(has_shared_code, create_result)) in (1..).zip(results) {
                save_results(&farm, campaign, has_shared_code, [create_result(seed, id)]).await;
            }
            assert_eq!(
                list_verdicts(&farm, campaign).await,
                [expected],
                "row {index}"
            );
        }
        let status = farm.client.get_campaign(campaign).await.unwrap();
        assert_eq!(
            status.code_sharing.mismatch_seed.is_some(),
            fails_audit,
            "row {index}"
        );
    }
}

#[tokio::test]
async fn mismatch_in_a_later_campaign_repeats_every_pass_of_a_complete_one() {
    // One command scans 16 blocks of 64 seeds.
    const SEED_COUNT: u64 = 2560;
    const AUDITED_COUNT: u64 = SEED_COUNT / 32;
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("first", 0, SEED_COUNT).await;
    let get_status = async || farm.client.get_campaign(campaign).await.unwrap();
    let create_passes = |id, step| {
        (0..SEED_COUNT)
            .step_by(step)
            .map(move |seed| create_pass(seed, id))
    };
    save_results(&farm, campaign, SHARED, create_passes(1, 1)).await;
    save_results(&farm, campaign, SHARED, create_passes(2, 1)).await;
    assert_eq!(
        get_status().await.overview.counts.pending_count,
        AUDITED_COUNT
    );
    save_results(&farm, campaign, SEPARATE, create_passes(3, 32)).await;
    let status = get_status().await;
    assert_eq!(status.overview.state, CampaignState::Complete);
    assert_eq!(
        status.code_sharing.shared_pass_count,
        SEED_COUNT - AUDITED_COUNT
    );

    let later = farm.submit_campaign("second", 1, 1).await;
    save_results(
        &farm,
        later,
        SEPARATE,
        [1, 2].map(|id| create_other_pass(1, id)),
    )
    .await;
    assert_eq!(list_verdicts(&farm, later).await, [PASS]);
    assert_eq!(get_status().await.overview.state, CampaignState::Running);
    wait_until(async || get_status().await.overview.counts.pass_count == AUDITED_COUNT).await;

    let repetitions = create_passes(4, 1).filter(|result| result.seed != Seed(1));
    save_results(&farm, campaign, SEPARATE, repetitions).await;
    save_results(
        &farm,
        campaign,
        SEPARATE,
        [4, 5].map(|id| create_other_pass(1, id)),
    )
    .await;
    let status = get_status().await;
    assert_eq!(status.overview.state, CampaignState::Complete);
    assert_eq!(status.overview.counts.pass_count, SEED_COUNT);
    let expected = CodeSharingStatus {
        shared_pass_count: 0,
        audited_count: SEED_COUNT - 1,
        mismatch_seed: Some(Seed(1)),
    };
    assert_eq!(status.code_sharing, expected);
}
