//! A night in which a third of the seeds fail, on workers whose tasks take time.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_farm::id::{CampaignId, GateIndex, LeaseId};
use syncsim_farm::message::{Lease, WorkerState};
use syncsim_farm::record::TaskKind;
use tokio::time::Instant;

use super::fixture::{Fixture, create_worker};
use super::tail::{add_release_campaign, compute_durations, report_result};
use crate::scheduler::SchedulerEvent;

const STEP: Duration = Duration::from_millis(500);
const GATE: GateIndex = GateIndex(0);
const THOROUGH: TaskKind = TaskKind::JudgeThoroughly(GATE);
const SAMPLE_KEY_COUNT: u64 = 4;

/// Each time is a multiple of the limit, which is the total work divided by the job slots.
#[derive(Debug)]
struct NightReport {
    verdict_time: f64,
    total_time: f64,
    /// The parts of the failures that have a verdict, are shrunk and are judged, after a quarter of `total_time`.
    early_shares: [f64; 3],
    /// The predicted time left after a quarter of `total_time`, divided by the true one.
    time_left_ratio: f64,
    /// The part of the steps after the first tenth in which that ratio is within a factor of 2.
    close_estimate_share: f64,
    /// The time of the thorough judgements of seeds that lower ones have displaced from the sample.
    wasted_time: f64,
}

struct Night {
    fixture: Fixture,
    campaign: CampaignId,
    durations: Vec<Duration>,
    /// In the order of `early_shares`.
    failure_counts: [u64; 3],
    sample_count: usize,
    triage_noise: f64,
    /// The lowest judged seeds of each key, each with whether its thorough judgement has ended.
    samples: [BTreeMap<Seed, bool>; SAMPLE_KEY_COUNT as usize],
}

fn is_failing(seed: Seed) -> bool {
    seed.0.is_multiple_of(3)
}

/// Returns a factor between the inverse of `max_factor` and `max_factor`.
fn draw_factor(max_factor: f64, random_seed: u64) -> f64 {
    max_factor.powf(2.0 * fastrand::Rng::with_seed(random_seed).f64() - 1.0)
}

impl Night {
    fn compute_duration(&self, kind: TaskKind, seed: Seed) -> Duration {
        let factor = match kind {
            TaskKind::Judge(_) => 5,
            THOROUGH => 20,
            _ => 1,
        };
        let noise = match kind {
            TaskKind::Execute => 1.0,
            _ => draw_factor(self.triage_noise, seed.0 << 8 | u64::from(factor)),
        };
        self.durations[seed.0 as usize].mul_f64(noise) * factor
    }

    /// Ends the first task of the worker's lease, and sends the events that the store would.
    fn end_task(&mut self, worker: &mut WorkerState, duration: Duration) {
        let Lease { task, seeds, .. } = worker.leases[0].lease;
        let (campaign, seed, kind) = (self.campaign, seeds.first, task.get_kind());
        let fixture = &mut self.fixture;
        if kind == TaskKind::Execute {
            fixture.execution_duration = duration;
            let outcome = if is_failing(seed) {
                Outcome::Fail(Violation::new(Oracle::Model, "kind", ""))
            } else {
                Outcome::Pass
            };
            report_result(fixture, worker, duration, outcome);
            fixture.save_results(worker, 1);
            if is_failing(seed) && fixture.results[&(campaign, seed)].len() == 2 {
                fixture.add_failure(campaign, seed.0, "kind");
                self.failure_counts[0] += 1;
            }
            return;
        }
        worker.leases.clear();
        if kind == TaskKind::Shrink {
            fixture.apply_event(SchedulerEvent::ShrinkEnded { campaign, seed });
            fixture.add_gate_task(campaign, TaskKind::Judge(GATE), seed);
            self.failure_counts[1] += 1;
        } else {
            fixture.apply_event(SchedulerEvent::GateTaskEnded {
                campaign,
                kind,
                seed,
            });
            self.update_sample(kind, seed);
        }
    }

    fn update_sample(&mut self, kind: TaskKind, seed: Seed) {
        let campaign = self.campaign;
        let sample = &mut self.samples[(seed.0 % SAMPLE_KEY_COUNT) as usize];
        if kind == THOROUGH {
            sample.entry(seed).and_modify(|has_ended| *has_ended = true);
            return;
        }
        self.failure_counts[2] += 1;
        sample.insert(seed, false);
        self.fixture.add_gate_task(campaign, THOROUGH, seed);
        if sample.len() > self.sample_count {
            self.fixture.apply_event(SchedulerEvent::GateTaskEnded {
                campaign,
                kind: THOROUGH,
                seed: sample.pop_last().unwrap().0,
            });
        }
    }

    fn list_samples(&self) -> impl Iterator<Item = (&Seed, &bool)> {
        self.samples.iter().flatten()
    }
}

fn run_night(worker_count: u64, seed_count: u64, sample_count: usize) -> NightReport {
    run_noisy_night(
        worker_count,
        compute_durations(seed_count),
        sample_count,
        1.0,
    )
}

/// Each task of triage deviates from its seed's duration by a factor of up to `triage_noise`.
fn run_noisy_night(
    worker_count: u64,
    durations: Vec<Duration>,
    sample_count: usize,
    triage_noise: f64,
) -> NightReport {
    let seed_count = durations.len() as u64;
    let mut fixture = Fixture::new();
    let campaign = add_release_campaign(&mut fixture, seed_count);
    fixture.add_gate(campaign, GATE, &["baseline"]);
    let start = fixture.now;
    let mut night = Night {
        fixture,
        campaign,
        durations,
        triage_noise,
        failure_counts: [0; 3],
        sample_count,
        samples: Default::default(),
    };
    let create_slot = |number| (create_worker(number), None::<(LeaseId, Instant)>);
    let mut slots = Vec::from_iter((0..worker_count).map(create_slot));
    let failure_count = seed_count.div_ceil(3);
    let mut steps = Vec::new();
    let mut verdict_time = Duration::ZERO;
    let mut thorough_time = Duration::ZERO;
    while night.failure_counts[2] < failure_count
        || night.list_samples().any(|(_, has_ended)| !has_ended)
    {
        let now = night.fixture.now;
        for (worker, job) in &mut slots {
            if let Some((_, started_at)) = *job {
                let Lease { task, seeds, .. } = worker.leases[0].lease;
                thorough_time += STEP * u32::from(task.get_kind() == THOROUGH);
                let duration = night.compute_duration(task.get_kind(), seeds.first);
                if now + STEP / 2 >= started_at + duration {
                    night.end_task(worker, duration);
                    *job = None;
                }
            }
            night.fixture.take_leases(worker);
            let id = worker.leases.first().map(|held| held.lease.id);
            if id != job.map(|(id, _)| id) {
                *job = id.map(|id| (id, now));
            }
        }
        if night.fixture.count_pending_seeds() > 0 {
            verdict_time = now + STEP - start;
        }
        let time_left = night.fixture.scheduler.estimate_time_left(campaign, now);
        steps.push((night.failure_counts, time_left));
        night.fixture.advance_time(STEP);
    }
    let compute_work =
        |seed: Seed| night.durations[seed.0 as usize] * if is_failing(seed) { 8 } else { 2 };
    let work: Duration = (0..seed_count).map(Seed).map(compute_work).sum();
    let sample_seeds = night.list_samples().map(|(&seed, _)| seed);
    let sample_work: Duration = sample_seeds
        .map(|seed| night.compute_duration(THOROUGH, seed))
        .sum();
    let limit = (work + sample_work) / worker_count as u32;
    let total_time = night.fixture.now - start;
    let (counts, time_left) = steps[steps.len() / 4];
    let indexes = steps.len() / 10..steps.len();
    let is_close = |&index: &usize| {
        let expected = total_time - STEP * index as u32;
        let time_left = steps[index].1.unwrap_or_default();
        (0.5..=2.0).contains(&time_left.div_duration_f64(expected))
    };
    NightReport {
        close_estimate_share: indexes.clone().filter(is_close).count() as f64
            / indexes.len() as f64,
        verdict_time: verdict_time.div_duration_f64(limit),
        total_time: total_time.div_duration_f64(limit),
        early_shares: counts.map(|count| count as f64 / failure_count as f64),
        wasted_time: thorough_time
            .saturating_sub(sample_work)
            .div_duration_f64(work + sample_work),
        time_left_ratio: time_left.unwrap().div_duration_f64(total_time * 3 / 4),
    }
}

#[test]
fn red_night_shrinks_failures_from_its_start_and_has_no_long_tail() {
    let report = run_night(100, 5_000, 0);
    // That is four failures of a bug in 1 seed of 1,000, if the night has 50,000.
    let [_, shrunk_share, _] = report.early_shares;
    assert!(shrunk_share >= 0.08, "{report:?}");
    assert!(report.verdict_time <= 0.75, "{report:?}");
    assert!(report.total_time <= 1.1, "{report:?}");
    assert!((0.5..=2.0).contains(&report.time_left_ratio), "{report:?}");
}

#[test]
fn short_night_ends_with_the_triage_of_its_longest_seed() {
    // Its execution, shrink and judgement take 1.90 times the limit.
    let report = run_night(100, 1_000, 0);
    assert!(report.total_time <= 2.0, "{report:?}");
}

#[test]
fn thorough_judgements_go_to_the_final_samples_and_end_with_the_night() {
    let report = run_night(8, 2_000, 8);
    assert!(report.wasted_time <= 0.02, "{report:?}");
    assert!(report.total_time <= 1.1, "{report:?}");
}

#[test]
fn triage_that_is_left_after_the_last_seed_starts_with_the_longest_seeds() {
    let mut fixture = Fixture::new();
    let campaign = add_release_campaign(&mut fixture, 200);
    (0..200).for_each(|seed| fixture.add_failure(campaign, seed, "kind"));
    fixture.advance_time(Duration::from_secs(2));
    let mut worker = WorkerState {
        job_count: 200,
        ..create_worker(1)
    };
    let leases = fixture.take_leases(&mut worker);
    assert_eq!(leases.len(), 200);
    let costs = fixture.scheduler.campaigns[&campaign]
        .costs
        .as_ref()
        .unwrap();
    let predict_cost = |lease: &Lease| costs.predict_cost(lease.seeds.first.0).unwrap();
    // The first three failures of the symptom are urgent.
    assert!(leases[3..].iter().rev().map(predict_cost).is_sorted());
}

#[test]
fn time_left_follows_the_chains_of_long_seeds_in_the_tail() {
    // The plans' sizes explain the durations only within a factor of 2.
    let add_noise = |(index, duration): (u64, Duration)| duration.mul_f64(draw_factor(2.0, !index));
    let durations = Vec::from_iter((0..).zip(compute_durations(1_000)).map(add_noise));
    for (triage_noise, min_share) in [(1.0, 0.9), (2.0, 0.6)] {
        let report = run_noisy_night(100, durations.clone(), 0, triage_noise);
        assert!(
            report.total_time >= 2.0,
            "the night has no tail: {report:?}"
        );
        assert!(report.close_estimate_share >= min_share, "{report:?}");
    }
}
