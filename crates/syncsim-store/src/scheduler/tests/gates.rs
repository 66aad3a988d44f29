//! A gate's tasks go to the workers that have its builds and its version.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, ExecutionId, GateIndex};
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, Task, WorkerState};
use syncsim_farm::record::{AttemptRecord, RecordBatch, ShrinkRecord, ShrinkResult, TaskKind};
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{AttemptFailureCause, ContainmentLevel};

use super::fixture::{Fixture, MANY_SEEDS, TRIAGE_VERSION, create_worker};
use crate::scheduler::SchedulerEvent;

const GATE: GateIndex = GateIndex(0);
const JUDGEMENT: Task = Task::Judge {
    gate: GATE,
    is_thorough: false,
};

/// Adds a campaign whose seeds have all failed, and wait for the judgements of a gate with `builds`.
fn add_judged_campaign(fixture: &mut Fixture, seed_count: u64, builds: &[&str]) -> CampaignId {
    let campaign = fixture.add_seeds(seed_count);
    fixture.add_gate(campaign, GATE, builds);
    for seed in (0..seed_count).map(Seed) {
        fixture.decide_seed(campaign, seed);
        fixture.add_gate_task(campaign, TaskKind::Judge(GATE), seed);
    }
    campaign
}

fn take_tasks(fixture: &mut Fixture, worker: &mut WorkerState) -> Vec<Task> {
    let leases = fixture.take_leases(worker);
    leases.iter().map(|lease| lease.task).collect()
}

/// Returns a worker that has started the campaign's build and rejected the next that it was offered.
fn create_rejecting_worker(fixture: &mut Fixture, number: u64) -> WorkerState {
    let mut worker = create_worker(number);
    for state in [BuildState::Ready, BuildState::Rejected("no loader".into())] {
        let key = BuildKey::from(&fixture.send_request(&mut worker).build_offers[0]);
        worker.builds.push(HeldBuild { key, state });
    }
    assert!(fixture.send_request(&mut worker).is_empty());
    worker
}

fn list_blocked_gates(fixture: &Fixture, campaign: CampaignId) -> Vec<(GateIndex, String)> {
    let status = fixture.scheduler.get_scheduling_status(campaign);
    status.unwrap().blocked_gates
}

#[test]
fn judgement_waits_until_all_three_builds_are_ready() {
    let mut fixture = Fixture::new();
    add_judged_campaign(&mut fixture, 1, &["baseline", "fixed"]);
    let mut worker = create_worker(1);
    for ready_count in 0..3 {
        let response = fixture.send_request(&mut worker);
        assert_eq!(response.leases, []);
        let prepare = |offer| HeldBuild {
            key: BuildKey::from(offer),
            state: BuildState::Preparing,
        };
        worker
            .builds
            .extend(response.build_offers.iter().map(prepare));
        worker.builds[ready_count].state = BuildState::Ready;
    }
    assert_eq!(take_tasks(&mut fixture, &mut worker), [JUDGEMENT]);
}

#[test]
fn baseline_spreads_with_the_first_failure_and_not_in_a_green_campaign() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1_000_000);
    fixture.add_gate(campaign, GATE, &["baseline"]);
    fixture.add_gate_task(campaign, TaskKind::CheckFiles(GATE), Seed(0));
    let mut workers = Vec::from_iter((0..20).map(create_worker));
    let count_holders = |workers: &[WorkerState]| {
        let holders = workers.iter().filter(|worker| worker.builds.len() == 2);
        holders.count()
    };
    let mut leases = fixture.run_round(&mut workers);
    leases.extend(fixture.run_round(&mut workers));
    let is_check = |task| task == Task::CheckFiles { gate: GATE };
    assert!(leases.iter().any(|lease| is_check(lease.task)));
    assert_eq!(count_holders(&workers), 1);

    fixture.add_failure(campaign, 999_999, "kind");
    fixture.run_round(&mut workers);
    assert_eq!(count_holders(&workers), 20);
}

#[test]
fn gate_without_a_worker_says_why_and_blocks_no_other() {
    let mut fixture = Fixture::new();
    let campaign = add_judged_campaign(&mut fixture, 2, &["baseline"]);
    let mut old_worker = WorkerState {
        triage_version: TRIAGE_VERSION - 1,
        ..create_worker(1)
    };
    assert_eq!(take_tasks(&mut fixture, &mut old_worker), []);
    assert_eq!(old_worker.builds.len(), 1);
    assert!(
        list_blocked_gates(&fixture, campaign)[0]
            .1
            .contains("triage version")
    );

    let mut worker = create_rejecting_worker(&mut fixture, 2);
    assert!(
        list_blocked_gates(&fixture, campaign)[0]
            .1
            .ends_with("no loader")
    );
    let gate = GateIndex(1);
    fixture.add_gate(campaign, gate, &["other baseline"]);
    fixture.add_gate_task(campaign, TaskKind::CheckFiles(gate), Seed(0));
    assert_eq!(
        take_tasks(&mut fixture, &mut worker),
        [Task::CheckFiles { gate }]
    );
    assert_eq!(list_blocked_gates(&fixture, campaign).len(), 1);

    assert_eq!(take_tasks(&mut fixture, &mut create_worker(3)), [JUDGEMENT]);
    assert_eq!(list_blocked_gates(&fixture, campaign), []);
    fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign });
    assert!(fixture.scheduler.gate_build_counts.is_empty());
    assert!(fixture.scheduler.fleet.rejections.is_empty());
}

#[test]
fn native_baseline_of_a_wasm_campaign_needs_a_worker_that_confines_it() {
    let mut fixture = Fixture::new();
    let campaign = add_judged_campaign(&mut fixture, 1, &["native baseline"]);
    fixture.scheduler.update_campaign(campaign, |campaign| {
        campaign.definition.spec.environment.containment_level = ContainmentLevel::Wasm;
    });
    let mut worker = WorkerState {
        confinement_problem: Some("no Landlock".into()),
        ..create_worker(1)
    };
    assert_eq!(take_tasks(&mut fixture, &mut worker), []);
    assert_eq!(worker.builds.len(), 1);
    assert!(
        list_blocked_gates(&fixture, campaign)[0]
            .1
            .contains("no Landlock")
    );
    fixture.scheduler.certified_team_count = Some(1);
    assert_eq!(take_tasks(&mut fixture, &mut worker), [JUDGEMENT]);
}

#[test]
fn last_attempt_does_not_wait_for_a_machine_that_cannot_run_the_baseline() {
    let mut fixture = Fixture::new();
    let campaign = add_judged_campaign(&mut fixture, 1, &["baseline"]);
    create_rejecting_worker(&mut fixture, 1);
    let mut worker = create_worker(2);
    fixture.take_leases(&mut worker);
    let mut batch = RecordBatch::new(campaign, worker.machine);
    batch.attempts.extend((0..3).map(|index| AttemptRecord {
        seed: Seed(0),
        execution_id: ExecutionId(index),
        task: TaskKind::Judge(GATE),
        cause: AttemptFailureCause::Killed,
        message: String::new(),
        location: None,
    }));
    fixture.scheduler.observe_batch(&mut batch, fixture.now);
    assert_eq!(batch.attempts.len(), 3);
}

#[test]
fn first_failure_of_a_group_is_judged_before_the_other_triage() {
    let mut fixture = Fixture::new();
    let campaign = add_judged_campaign(&mut fixture, 200, &[]);
    let mut worker = create_worker(1);
    let mut batch = RecordBatch::new(campaign, worker.machine);
    for seed in (100..110).map(Seed) {
        let step_kind = if seed == Seed(105) {
            "rare"
        } else {
            "frequent"
        };
        let group = FailureGroupKey {
            oracle: Oracle::Model,
            kind: "kind".into(),
            step_kinds: [step_kind.into()].into(),
        };
        batch.shrinks = vec![ShrinkRecord {
            seed,
            execution_id: ExecutionId(0),
            result: ShrinkResult::Shrunk {
                group,
                step_count: 1,
                shrunk_failure: Document::from_value(&()),
            },
            helper_machines: Vec::new(),
        }];
        fixture.scheduler.observe_batch(&mut batch, fixture.now);
        let kind = TaskKind::Judge(GATE);
        fixture.apply_event(SchedulerEvent::GateTaskEnded {
            campaign,
            kind,
            seed,
        });
        fixture.add_gate_task(campaign, kind, seed);
    }
    assert_eq!(fixture.take_leases(&mut worker)[0].seeds.first, Seed(105));
}

#[test]
fn thorough_judgements_precede_shrinks_on_one_slot_in_sixteen() {
    for (job_count, expected_count) in [(8, 0), (64, 4)] {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(MANY_SEEDS.count);
        fixture.add_gate(campaign, GATE, &[]);
        let kind = TaskKind::JudgeThoroughly(GATE);
        for seed in 1_000..1_100 {
            fixture.add_failure(campaign, seed, "kind");
            fixture.add_gate_task(campaign, kind, Seed(seed + 100));
        }
        fixture.advance_time(Duration::from_secs(2));
        let mut worker = WorkerState {
            job_count,
            ..create_worker(1)
        };
        let mut tasks = take_tasks(&mut fixture, &mut worker);
        tasks.retain(|task| task.get_kind() == kind);
        assert_eq!(tasks.len(), expected_count);
    }
}

#[test]
fn removed_gate_loses_its_leases() {
    let mut fixture = Fixture::new();
    let campaign = add_judged_campaign(&mut fixture, 2, &[]);
    let mut worker = create_worker(1);
    assert_eq!(take_tasks(&mut fixture, &mut worker), [JUDGEMENT]);
    fixture.apply_event(SchedulerEvent::GateRemoved {
        campaign,
        gate: GATE,
    });
    for _ in 0..2 {
        assert_eq!(take_tasks(&mut fixture, &mut worker), []);
        assert_eq!(worker.leases, []);
    }
}

#[test]
fn judgement_keeps_its_work_and_a_short_campaign_runs_beside_it() {
    let mut fixture = Fixture::new();
    add_judged_campaign(&mut fixture, 100, &[]);
    let mut worker = create_worker(1);
    fixture.take_leases(&mut worker);
    fixture.advance_time(Duration::from_secs(2));
    let later = fixture.add_seeds(10);
    assert!(fixture.send_request(&mut worker).is_empty());
    worker.shared_job_count = 1;
    assert_eq!(fixture.take_leases(&mut worker)[0].campaign, later);
    assert_eq!(worker.leases.len(), 2);
}

#[test]
fn triage_of_a_short_campaign_gets_half_of_the_slots_beside_a_nights_triage() {
    let mut fixture = Fixture::new();
    add_judged_campaign(&mut fixture, 1_000, &[]);
    let short = add_judged_campaign(&mut fixture, 20, &[]);
    let mut worker = WorkerState {
        job_count: 8,
        ..create_worker(1)
    };
    // Until a task has ended, a campaign is presumed short for one slot in eight.
    fixture.scheduler.update_campaign(short, |campaign| {
        campaign.timing.execution_count = 1;
        campaign.timing.wall_micros = 20_000;
    });
    let leases = fixture.take_leases(&mut worker);
    assert_eq!(
        leases
            .iter()
            .filter(|lease| lease.campaign == short)
            .count(),
        4
    );
}

#[test]
fn short_campaign_preempts_the_share_of_triage_and_another_night_does_not() {
    for (seed_count, keeps_shrinks) in [(MANY_SEEDS.count, true), (100, false)] {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(MANY_SEEDS.count);
        (0..10).for_each(|seed| fixture.add_failure(campaign, seed, "kind"));
        fixture.advance_time(Duration::from_secs(2));
        let mut worker = WorkerState {
            job_count: 8,
            ..create_worker(1)
        };
        fixture.take_leases(&mut worker);
        fixture.add_seeds(seed_count);
        assert_eq!(fixture.send_request(&mut worker).is_empty(), keeps_shrinks);
    }
}
