//! Which failed attempts give a seed its verdict.

use syncsim_core::id::Seed;
use syncsim_farm::record::{AttemptRecord, TaskKind};
use syncsim_farm::verdict::Verdict;
use syncsim_runner::AttemptFailureCause::{
    self, CpuTimeout, HandlerTimeout, Killed, MemoryLimit, WorkerLost,
};

use crate::farm::{TestFarm, create_pass};
use crate::verdicts::{create_attempt, list_verdicts};

/// Returns the failed execution that follows `earlier_count` others.
pub fn create_failed_execution(
    seed: u64,
    earlier_count: u8,
    cause: AttemptFailureCause,
) -> AttemptRecord {
    let id = AttemptRecord::derive_id(Seed(seed), TaskKind::Execute, earlier_count);
    AttemptRecord {
        cause,
        ..create_attempt(seed, id.0, TaskKind::Execute)
    }
}

#[tokio::test]
async fn worker_faults_exhaust_a_seed_only_in_succession() {
    const KILL: Option<AttemptFailureCause> = Some(Killed);
    const TIMEOUT: Option<AttemptFailureCause> = Some(CpuTimeout);
    const RESULT: Option<AttemptFailureCause> = None;
    const EXHAUSTED: Verdict = Verdict::ATTEMPTS_EXHAUSTED;
    let rows: &[(&[_], _)] = &[
        // The executions of one seed, of which only the last decides it.
        (&[KILL, KILL, KILL], EXHAUSTED),
        (&[KILL, Some(WorkerLost), KILL], EXHAUSTED),
        (&[KILL, RESULT, KILL, KILL, KILL], EXHAUSTED),
        (&[KILL, KILL, RESULT, KILL, KILL, RESULT], Verdict::Pass),
        (&[TIMEOUT, KILL, KILL, RESULT, RESULT], Verdict::Pass),
        (&[KILL, TIMEOUT, TIMEOUT, RESULT, RESULT], Verdict::Pass),
        (&[TIMEOUT, KILL, TIMEOUT, RESULT, TIMEOUT], EXHAUSTED),
        (&[TIMEOUT, Some(MemoryLimit), KILL, TIMEOUT], EXHAUSTED),
        (
            &[Some(HandlerTimeout), KILL, KILL, Some(HandlerTimeout)],
            Verdict::HANDLER_TIMEOUT,
        ),
    ];
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, rows.len() as u64).await;
    for (seed, &(executions, expected)) in (0..).zip(rows) {
        let get_verdict = async || list_verdicts(&farm, campaign).await[seed as usize];
        let mut attempt_count = 0;
        for (id, &execution) in (0..).zip(executions) {
            assert_eq!(get_verdict().await, None, "{executions:?}, index {id}");
            farm.save_records(campaign, |batch| match execution {
                Some(cause) => {
                    (batch.attempts).push(create_failed_execution(seed, attempt_count, cause))
                }
                None => batch.results.push(create_pass(seed, id)),
            })
            .await;
            attempt_count += u8::from(execution.is_some());
        }
        assert_eq!(get_verdict().await, Some(expected), "{executions:?}");
        farm.save_results(campaign, [create_pass(seed, 100)]).await;
        assert_eq!(get_verdict().await, Some(expected), "after a late result");
    }
}
