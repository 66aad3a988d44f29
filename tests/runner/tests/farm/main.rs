//! Misbehaving engines on a real worker: each gets its verdict while the other seeds proceed.

mod fixture;

use syncsim_core::result::{HarnessErrorReason, Oracle};
use syncsim_farm::client::CampaignExport;
use syncsim_farm::document::Document;
use syncsim_farm::message::{CampaignState, ShrinkState};
use syncsim_farm::record::ShrinkResult;
use syncsim_farm::verdict::Verdict;
use syncsim_runner::AttemptFailureCause;

use crate::fixture::TestFarm;

/// Client 3 starts only in seeds with more than two clients.
async fn run_action(action: &str, cpu_timeout_millis: u64, expected: Verdict) -> CampaignExport {
    let farm = TestFarm::start().await;
    let mut spec = farm
        .create_spec(&[("action", action), ("client", "3")])
        .await;
    spec.limits.cpu_timeout_millis = cpu_timeout_millis;
    spec.limits.memory_limit_bytes = 128 << 20;
    let export = farm.run_campaign(&spec).await;
    let has_verdict = |verdict| {
        export
            .verdicts
            .iter()
            .filter(|entry| entry.verdict == Some(verdict))
            .count()
    };
    let counts = [has_verdict(Verdict::Pass), has_verdict(expected)];
    assert!(!counts.contains(&0), "{:#?}", export.verdicts);
    assert_eq!(
        counts[0] + counts[1],
        spec.seeds.count as usize,
        "{:#?}",
        export.failures
    );
    export
}

#[tokio::test(flavor = "multi_thread")]
async fn crash_is_a_shrunk_engine_error() {
    for action in ["abort", "exit_0", "segfault"] {
        for failure in run_action(action, 60_000, Verdict::Fail(Oracle::EngineError))
            .await
            .failures
        {
            let ShrinkState::Ended(ShrinkResult::Shrunk { group, .. }) = &failure.shrink else {
                panic!("{action}: {failure:#?}");
            };
            assert_eq!(group.oracle, Oracle::EngineError);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unbounded_allocation_is_a_memory_limit() {
    run_action(
        "allocate",
        60_000,
        Verdict::HarnessError(HarnessErrorReason::MemoryLimit),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_loop_exhausts_three_attempts_with_doubled_limits() {
    for failure in run_action("spin", 100, Verdict::ATTEMPTS_EXHAUSTED)
        .await
        .failures
    {
        assert_eq!(failure.attempts.len(), 3);
        for attempt in &failure.attempts {
            assert_eq!(attempt.cause, AttemptFailureCause::CpuTimeout);
            assert!(attempt.message.contains("client 3"), "{}", attempt.message);
        }
        assert!(
            failure
                .attempts
                .iter()
                .any(|attempt| attempt.message.contains("400")),
            "{failure:#?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scenario_that_the_build_cannot_read_is_an_invalid_plan() {
    let farm = TestFarm::start().await;
    let mut spec = farm.create_spec(&[]).await;
    spec.scenario = Document::from_value(&"not a scenario");
    let expected = Some(Verdict::HarnessError(HarnessErrorReason::InvalidPlan));
    assert!(
        farm.run_campaign(&spec)
            .await
            .verdicts
            .iter()
            .all(|entry| entry.verdict == expected)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn build_that_does_not_start_stays_pending_and_blocks_no_other_campaign() {
    let farm = TestFarm::start().await;
    let spec = farm.create_spec(&[]).await;
    let mut not_a_build = spec.clone();
    let mut other_platform = spec.clone();
    not_a_build.build = farm.client.upload_build(b"not a build").await.unwrap();
    other_platform.environment.platform = "riscv64-plan9".to_owned();
    for rejected_spec in [not_a_build, other_platform] {
        let campaign = farm.submit_campaign(&rejected_spec).await;
        let status = farm
            .wait_until(campaign, |status| status.rejection_reason.is_some())
            .await;
        assert_eq!(status.overview.state, CampaignState::Queued);
    }
    assert_eq!(
        farm.run_campaign(&spec)
            .await
            .status
            .overview
            .counts
            .pass_count,
        spec.seeds.count
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn canceling_a_campaign_aborts_its_executions() {
    let farm = TestFarm::start().await;
    let mut spec = farm.create_spec(&[("action", "spin")]).await;
    spec.limits.cpu_timeout_millis = u64::MAX;
    let campaign = farm.submit_campaign(&spec).await;
    farm.wait_until(campaign, |scheduling| scheduling.lease_count == 2)
        .await;
    farm.client.cancel_campaign(campaign).await.unwrap();
    let spec = farm.create_spec(&[]).await;
    assert_eq!(
        farm.run_campaign(&spec)
            .await
            .status
            .overview
            .counts
            .pass_count,
        spec.seeds.count
    );
}
