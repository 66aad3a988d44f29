//! Slow machines, learned costs and the time left, on workers whose executions take time.

use std::sync::Arc;
use std::time::Duration;

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Outcome;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, ExecutionId, LeaseId};
use syncsim_farm::message::{Task, WorkerState};
use syncsim_farm::record::{RecordBatch, ResultRecord};
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;
use tokio::time::Instant;

use super::fixture::{Fixture, create_worker};
use crate::scheduler::{PlanSizes, SchedulerEvent};

const STEP: Duration = Duration::from_millis(500);

struct Machine {
    state: WorkerState,
    slowdown: u32,
    job: Option<(LeaseId, Instant)>,
}

fn create_machines(fast_count: u64, slow_count: u64) -> Vec<Machine> {
    let create_machine = |number| Machine {
        state: WorkerState {
            wait_millis: 3_000,
            ..create_worker(number)
        },
        slowdown: if number < slow_count { 10 } else { 1 },
        job: None,
    };
    (0..fast_count + slow_count).map(create_machine).collect()
}

pub fn report_cpu_time(fixture: &mut Fixture, worker: &WorkerState, cpu_time: Duration) {
    report_result(fixture, worker, cpu_time, Outcome::Pass);
}

pub fn report_result(
    fixture: &mut Fixture,
    worker: &WorkerState,
    cpu_time: Duration,
    outcome: Outcome,
) {
    let lease = &worker.leases[0].lease;
    let mut batch = RecordBatch::new(lease.campaign, worker.machine);
    batch.cpu_micros = cpu_time.as_micros() as u64;
    batch.results.push(ResultRecord {
        outcome,
        ..create_pass(worker)
    });
    fixture.scheduler.observe_batch(&mut batch, fixture.now);
}

fn create_pass(worker: &WorkerState) -> ResultRecord {
    ResultRecord {
        seed: worker.leases[0].lease.seeds.first,
        execution_id: ExecutionId(0),
        outcome: Outcome::Pass,
        trace_hash: TraceHash(0),
        client_count: 1,
        edit_count: 1,
        event_count: 1,
        checkpoints: Default::default(),
    }
}

/// Returns the campaign's duration, and for each step the time left and the total work.
fn run_campaign(
    fixture: &mut Fixture,
    campaign: CampaignId,
    machines: &mut [Machine],
    compute_duration: impl Fn(Seed) -> Duration,
) -> (Duration, Vec<(Option<Duration>, Duration)>) {
    let start = fixture.now;
    let mut estimates = Vec::new();
    while fixture.count_pending_seeds() > 0 {
        for machine in &mut *machines {
            if let Some((_, started_at)) = machine.job {
                let seed = machine.state.leases[0].lease.seeds.first;
                let duration = compute_duration(seed) * machine.slowdown;
                if fixture.now >= started_at + duration {
                    fixture.execution_duration = fixture.now - started_at;
                    report_cpu_time(fixture, &machine.state, duration);
                    fixture.save_results(&mut machine.state, 1);
                    machine.job = None;
                }
            }
            fixture.take_leases(&mut machine.state);
            let id = machine.state.leases.first().map(|held| held.lease.id);
            if id != machine.job.map(|(id, _)| id) {
                machine.job = id.map(|id| (id, fixture.now));
            }
        }
        let scheduler = &fixture.scheduler;
        estimates.push((
            scheduler.estimate_time_left(campaign, fixture.now),
            scheduler.estimate_total_work(fixture.now),
        ));
        fixture.advance_time(STEP);
    }
    (fixture.now - start, estimates)
}

#[test]
fn slow_machines_make_a_campaign_no_slower_than_their_absence() {
    for seed_count in [40, 100, 130, 300] {
        let [alone, with_few, with_many] = [0, 2, 18].map(|slow_count| {
            let mut fixture = Fixture::new();
            let campaign = fixture.add_seeds(seed_count);
            let mut machines = create_machines(18, slow_count);
            run_campaign(&mut fixture, campaign, &mut machines, |_| 8 * STEP).0
        });
        assert!(
            with_few.max(with_many) <= alone + 2 * STEP,
            "{seed_count} seeds: {alone:?} {with_few:?} {with_many:?}"
        );
    }
}

/// Adds a campaign of the preset `release`, with its plan sizes.
pub fn add_release_campaign(fixture: &mut Fixture, seed_count: u64) -> CampaignId {
    let campaign = fixture.add_seeds(seed_count);
    let mut spec = fixture.definitions[&campaign].spec.clone();
    spec.scenario = Document::from_value(&Scenario::get_preset("release").unwrap());
    let sizes = Arc::new(PlanSizes::estimate(&spec).unwrap());
    fixture.scheduler.set_plan_sizes(campaign, sizes);
    campaign
}

/// Like those of Yjs, they follow the deliveries, which the default model presumes to matter little.
pub fn compute_durations(seed_count: u64) -> Vec<Duration> {
    let scenario = Scenario::get_preset("release").unwrap();
    let count_deliveries = |seed| estimate_plan_size(&scenario, Seed(seed)).delivery_count;
    (0..seed_count)
        .map(|seed| Duration::from_secs(2) + Duration::from_micros(100 * count_deliveries(seed)))
        .collect()
}

#[test]
fn time_left_is_within_a_factor_of_two_after_a_tenth_of_the_work() {
    let mut fixture = Fixture::new();
    let campaign = add_release_campaign(&mut fixture, 600);
    let durations = compute_durations(600);
    let mut machines = create_machines(20, 0);
    let (duration, estimates) = run_campaign(&mut fixture, campaign, &mut machines, |seed| {
        durations[seed.0 as usize]
    });
    // In the last steps, the error of a step dominates.
    let steps = estimates.iter().enumerate().take(estimates.len() - 4);
    for (index, (time_left, _)) in steps.skip(estimates.len() / 10) {
        let expected = duration - STEP * (index as u32 + 1);
        let ratio = time_left.unwrap().div_duration_f64(expected);
        assert!((0.5..=2.0).contains(&ratio), "step {index}: {ratio}");
    }
    assert!(estimates.last().unwrap().1 < Duration::from_secs(30));
}

#[test]
fn engines_next_campaign_has_its_work_predicted_before_any_result() {
    let mut fixture = Fixture::new();
    let durations = compute_durations(1_000);
    let campaign = add_release_campaign(&mut fixture, 100);
    run_campaign(
        &mut fixture,
        campaign,
        &mut create_machines(20, 0),
        |seed| durations[seed.0 as usize],
    );
    fixture.apply_event(SchedulerEvent::CampaignRemoved { campaign });
    assert_eq!(
        fixture.scheduler.estimate_total_work(fixture.now),
        Duration::ZERO
    );

    add_release_campaign(&mut fixture, 1_000);
    let work = fixture.scheduler.estimate_total_work(fixture.now);
    let ratio = work.div_duration_f64(2 * durations.iter().sum::<Duration>());
    assert!((0.75..1.33).contains(&ratio), "{ratio}");
}

#[test]
fn long_seed_runs_concurrently_after_a_leader_change_and_counts_its_coverage_once() {
    let mut fixture = Fixture::new();
    let campaign = fixture.add_seeds(1);
    fixture.change_leader();
    let mut workers = [1, 2].map(create_worker);
    for (second_count, expected_count) in [(4, 1), (3, 2)] {
        for _ in 0..second_count {
            for worker in &mut workers {
                fixture.take_leases(worker);
            }
            fixture.advance_time(Duration::from_secs(1));
        }
        let tasks = workers.iter().flat_map(|worker| &worker.leases);
        let tasks = Vec::from_iter(tasks.map(|held| held.lease.task));
        assert_eq!(
            tasks,
            vec![Task::Execute { is_first: true }; expected_count]
        );
    }
    for (worker, expected_edit_count) in std::iter::zip(&mut workers, [1, 0]) {
        let mut batch = RecordBatch::new(campaign, worker.machine);
        batch.results.push(create_pass(worker));
        batch.coverage.checked_edit_count = 1;
        fixture.scheduler.observe_batch(&mut batch, fixture.now);
        assert_eq!(batch.coverage.checked_edit_count, expected_edit_count);
        fixture.save_results(worker, 1);
    }
    assert_eq!(fixture.count_pending_seeds(), 0);
}
