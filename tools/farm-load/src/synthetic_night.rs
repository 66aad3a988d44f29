//! Completes a campaign by sending its records without leases, which fills a store at the rate of its log.

use anyhow::Result;
use serde_json::json;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::client::FarmClient;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, ExecutionId, MachineId, SeedRange};
use syncsim_farm::message::{ExchangeRequest, Request, WorkerState};
use syncsim_farm::record::{RecordBatch, ResultRecord, ShrinkRecord, ShrinkResult};
use syncsim_runner::failure::{ShrinkStatus, ShrunkFailure};

use crate::campaign::compute_trace_hash;
use crate::synthetic_backend::create_coverage;

const BATCH_SEED_COUNT: u64 = 128;
const REQUEST_BATCH_COUNT: usize = 16;
const MACHINE_COUNT: u64 = 2000;
const PROBLEM_COUNT: u64 = 20;

/// The first `failure_count` of `seeds` fail, and are shrunk.
pub async fn save_night(
    worker: &FarmClient,
    campaign: CampaignId,
    seeds: SeedRange,
    failure_count: u64,
) -> Result<()> {
    let mut batches = Vec::new();
    for start in (0..seeds.count).step_by(BATCH_SEED_COUNT as usize) {
        let end = seeds.count.min(start + BATCH_SEED_COUNT);
        for is_first in [true, false] {
            let name = format!("host-{}/boot", fastrand::u64(..MACHINE_COUNT));
            let mut batch = RecordBatch::new(campaign, MachineId::from_name(&name));
            batch.machine_name = Some(name);
            if is_first {
                batch.coverage = create_coverage(end - start);
            }
            for index in start..end {
                let failure =
                    (index < failure_count).then(|| create_failure(index % PROBLEM_COUNT));
                add_records(&mut batch, Seed(seeds.first.0 + index), failure, !is_first);
            }
            batches.push(batch);
        }
        if batches.len() >= REQUEST_BATCH_COUNT || end == seeds.count {
            let request = ExchangeRequest {
                batches: std::mem::take(&mut batches),
                worker: WorkerState {
                    job_count: 1,
                    ..WorkerState::default()
                },
            };
            worker
                .call_leader(&Request::Exchange(Box::new(request)))
                .await?;
        }
    }
    Ok(())
}

fn add_records(
    batch: &mut RecordBatch,
    seed: Seed,
    failure: Option<ShrunkFailure>,
    has_shrink: bool,
) {
    let violation = failure
        .as_ref()
        .map(|failure| Box::new(failure.violation.clone()));
    batch.results.push(ResultRecord {
        seed,
        execution_id: ExecutionId(fastrand::u64(..)),
        outcome: violation.map_or(Outcome::Pass, Outcome::Fail),
        trace_hash: compute_trace_hash(seed),
        client_count: 200,
        edit_count: 5000,
        event_count: 1_000_000,
        checkpoints: Default::default(),
    });
    if let Some(failure) = failure.filter(|_| has_shrink) {
        batch.shrinks.push(ShrinkRecord {
            seed,
            execution_id: ExecutionId(fastrand::u64(..)),
            result: ShrinkResult::Shrunk {
                group: failure.get_group_key(),
                step_count: failure.plan.steps.len() as u32,
                shrunk_failure: Document::from_value(&failure),
            },
            helper_machines: Vec::new(),
        });
    }
}

fn create_failure(problem_index: u64) -> ShrunkFailure {
    let action = json!({"offline": {"client": 0, "duration": "1s", "silent": false}});
    let steps = (1..=8).map(|id| json!({"id": id, "at": "0s", "action": action}));
    let plan = json!({
        "version": 2, "seed": "0", "steps": Vec::from_iter(steps), "barrier": "1s",
        "clients": [{"id": 0, "notebooks": [0]}], "event_limit": 1000,
        "settlement": {"timeout": "0s", "quiescence_period": "2m"},
    });
    let kind = format!("panic at src/module_{problem_index}.rs:10");
    let violation = json!({
        "oracle": "engine_error", "message": format!("The client has a {kind}."), "kind": kind, "details": [],
        "witness": {"edit": null, "notebook": 0, "item": 1, "clients": [0]},
    });
    ShrunkFailure {
        status: ShrinkStatus::Complete,
        plan: serde_json::from_value(plan).expect("the plan is valid"),
        violation: serde_json::from_value(violation).expect("the violation is valid"),
        trace_hash: Default::default(),
        execution_count: 0,
        event_count: 0,
    }
}
