//! The workload of `syncsim-farm-load pull-requests` in virtual time, on a model of its workers.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, LeaseId, SeedRange};
use syncsim_farm::message::{BuildKey, BuildState, HeldBuild, HeldLease, Lease, WorkerState};
use syncsim_generator::estimate_plan_size;
use syncsim_generator::scenario::Scenario;
use tokio::time::Instant;

use super::fixture::{Fixture, MANY_SEEDS, create_worker};
use crate::scheduler::{SchedulerEvent, TICK_INTERVAL};

/// As in the benchmark, it divides the workload's durations and not the farm's intervals.
const TIME_SCALE: u32 = 5;
const TEAM_JOB_COUNT: u64 = 40;
const BUILD_TIME: Duration = Duration::from_secs(15);
const NIGHT_START_TIME: Duration = Duration::from_secs(120);
const ELECTION_TIME: Duration = Duration::from_millis(1300);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const LONG_JOB_DURATION: Duration = Duration::from_secs(1);
/// The target for the 99th percentile.
const BURST_TIMEOUT: Duration = Duration::from_secs(600);
const GATE_ROUND_COUNT: u64 = 2;
const GATE_TASK_COUNT: u64 = 4;

struct Job {
    lease: LeaseId,
    started_at: Instant,
    remaining_cpu_time: Duration,
}

/// A worker of one core, which its jobs share equally.
struct Machine {
    state: WorkerState,
    jobs: Vec<Job>,
    preparations: Vec<(BuildKey, Instant)>,
    next_exchange_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct PullRequest {
    team_index: u64,
    seed_count: u64,
    execution_time: Duration,
}

impl PullRequest {
    /// The distributions are those of the benchmark.
    fn draw_random(random: &mut fastrand::Rng, team_count: u64) -> Self {
        let cpu_seconds = 600.0 * 6f64.powf(random.f64() + random.f64() - 1.0);
        let execution_seconds = 15f64.powf(random.f64());
        Self {
            team_index: (team_count as f64 + 1.0).powf(random.f64()) as u64 - 1,
            seed_count: (cpu_seconds / execution_seconds / 2.0).ceil() as u64,
            execution_time: Duration::from_secs_f64(execution_seconds),
        }
    }
}

/// The times since the submission, multiplied by [`TIME_SCALE`].
#[derive(Debug)]
struct Progress {
    request: PullRequest,
    first_result_time: Option<Duration>,
    total_time: Option<Duration>,
    result_count: u64,
}

struct Farm {
    fixture: Fixture,
    machines: Vec<Machine>,
    is_memory_full: bool,
    night_durations: Vec<Duration>,
    submitted_at: Instant,
    pull_requests: Vec<Progress>,
    /// The index in `pull_requests` of each campaign and task queue.
    request_indexes: BTreeMap<CampaignId, usize>,
}

/// The durations of `Cost::Yjs` in the benchmark.
fn compute_yjs_durations() -> Vec<Duration> {
    let scenario = Scenario::get_preset("release").unwrap();
    let compute_duration = |seed| {
        let delivery_count = estimate_plan_size(&scenario, Seed(seed)).delivery_count;
        let exponent = 2.0 * fastrand::Rng::with_seed(seed).f64() - 1.0;
        Duration::from_secs_f64((5.5 + 0.0004 * delivery_count as f64) * 2f64.powf(exponent))
    };
    (0..2_000).map(compute_duration).collect()
}

impl Farm {
    /// Returns once a night of each team has filled the fleet.
    fn start_nights(team_count: u64, night_durations: Vec<Duration>, is_memory_full: bool) -> Self {
        let mut fixture = Fixture::new();
        for index in 0..team_count {
            fixture.add_campaign(&format!("team-{index}"), &format!("{index}"), MANY_SEEDS);
        }
        let now = fixture.now;
        let create_machine = |number| Machine {
            state: create_worker(number),
            jobs: Vec::new(),
            preparations: Vec::new(),
            next_exchange_at: now + TICK_INTERVAL * (number % 20) as u32,
        };
        let mut farm = Self {
            fixture,
            machines: Vec::from_iter((0..team_count * TEAM_JOB_COUNT).map(create_machine)),
            is_memory_full,
            night_durations,
            submitted_at: now,
            pull_requests: Vec::new(),
            request_indexes: BTreeMap::new(),
        };
        while farm.fixture.now < now + NIGHT_START_TIME / TIME_SCALE {
            farm.run_tick(true);
        }
        farm
    }

    /// Submits all `requests` at once, replaces the leader, and returns when they have ended.
    fn run_burst(mut self, requests: Vec<PullRequest>) -> Vec<Progress> {
        self.submitted_at = self.fixture.now;
        for (index, request) in requests.into_iter().enumerate() {
            let seeds = SeedRange {
                first: Seed(0),
                count: request.seed_count,
            };
            let team = format!("team-{}", request.team_index);
            let id = self
                .fixture
                .add_campaign(&team, &format!("pull {index}"), seeds);
            self.request_indexes.insert(id, index);
            self.pull_requests.push(Progress {
                request,
                first_result_time: None,
                total_time: None,
                result_count: 0,
            });
        }
        let killed_at = self.submitted_at + BUILD_TIME / TIME_SCALE / 10;
        while self.fixture.now < killed_at + ELECTION_TIME {
            self.run_tick(self.fixture.now < killed_at);
        }
        self.fixture.change_leader();
        let is_running = |progress: &Progress| progress.total_time.is_none();
        while self.pull_requests.iter().any(is_running) && self.get_elapsed_time() < BURST_TIMEOUT {
            self.run_tick(true);
        }
        self.pull_requests
    }

    fn get_elapsed_time(&self) -> Duration {
        (self.fixture.now - self.submitted_at) * TIME_SCALE
    }

    fn run_tick(&mut self, has_leader: bool) {
        let mut machines = std::mem::take(&mut self.machines);
        for machine in &mut machines {
            let now = self.fixture.now;
            let job_count = machine.jobs.len() as u32;
            for job in &mut machine.jobs {
                job.remaining_cpu_time = job
                    .remaining_cpu_time
                    .saturating_sub(TICK_INTERVAL / job_count);
            }
            if !has_leader {
                continue;
            }
            let ended_jobs = machine
                .jobs
                .extract_if(.., |job| job.remaining_cpu_time.is_zero());
            for job in Vec::from_iter(ended_jobs) {
                self.end_job(machine, job);
            }
            for (key, _) in machine.preparations.extract_if(.., |(_, end)| *end <= now) {
                let mut builds = machine.state.builds.iter_mut();
                builds.find(|build| build.key == key).unwrap().state = BuildState::Ready;
                machine.next_exchange_at = now;
            }
            if now >= machine.next_exchange_at {
                self.run_exchange(machine);
            }
            self.start_jobs(machine);
        }
        self.machines = machines;
        self.fixture.advance_time(TICK_INTERVAL);
    }

    fn run_exchange(&mut self, machine: &mut Machine) {
        let now = self.fixture.now;
        let state = &mut machine.state;
        let is_long = |job: &Job| now >= job.started_at + LONG_JOB_DURATION;
        let has_long_job = machine.jobs.iter().any(is_long);
        state.displaceable_job_count = u32::from(has_long_job && self.is_memory_full);
        state.shared_job_count =
            u32::from(has_long_job && !self.is_memory_full && state.leases.len() == 1);
        let response = self.fixture.send_request(state);
        let is_kept = |id: &LeaseId| !response.revoked_leases.contains(id);
        state.leases.retain(|held| is_kept(&held.lease.id));
        machine.jobs.retain(|job| is_kept(&job.lease));
        let hold_lease = |lease| HeldLease {
            lease,
            is_started: true,
        };
        state
            .leases
            .extend(response.leases.into_iter().map(hold_lease));
        for key in response.build_offers.iter().map(BuildKey::from) {
            let ready_at = now + BUILD_TIME / TIME_SCALE;
            machine.preparations.push((key.clone(), ready_at));
            state.builds.push(HeldBuild {
                key,
                state: BuildState::Preparing,
            });
        }
        machine.next_exchange_at = now + HEARTBEAT_INTERVAL;
    }

    fn start_jobs(&self, machine: &mut Machine) {
        for HeldLease { lease, .. } in &machine.state.leases {
            if machine.jobs.iter().all(|job| job.lease != lease.id) {
                machine.jobs.push(Job {
                    lease: lease.id,
                    started_at: self.fixture.now,
                    remaining_cpu_time: self.get_execution_time(lease) / TIME_SCALE,
                });
            }
        }
    }

    fn get_execution_time(&self, lease: &Lease) -> Duration {
        let night_index = (lease.campaign.0.wrapping_mul(97)).wrapping_add(lease.seeds.first.0);
        match self.request_indexes.get(&lease.campaign) {
            Some(&index) => self.pull_requests[index].request.execution_time,
            None => self.night_durations[night_index as usize % self.night_durations.len()],
        }
    }

    fn end_job(&mut self, machine: &mut Machine, job: Job) {
        let leases = &mut machine.state.leases;
        let index = leases.iter().position(|held| held.lease.id == job.lease);
        let held = leases.remove(index.unwrap());
        let (campaign, seed) = (held.lease.campaign, held.lease.seeds.first);
        let is_pending = self.fixture.scheduler.campaigns.get(&campaign).is_some();
        if held.lease.seeds.count == 1 {
            machine.next_exchange_at = self.fixture.now;
        }
        if !is_pending {
            return;
        }
        if campaign.is_queue() {
            self.fixture.decide_seed(campaign, seed);
            return self.add_gate_result(campaign);
        }
        let other_leases = std::mem::replace(leases, vec![held]);
        self.fixture.execution_duration = self.fixture.now - job.started_at;
        self.fixture.save_results(&mut machine.state, 1);
        machine.state.leases.extend(other_leases);
        if self.fixture.results[&(campaign, seed)].len() <= 2 {
            self.add_execution_result(campaign);
        }
    }

    fn add_execution_result(&mut self, campaign: CampaignId) {
        let Some(&index) = self.request_indexes.get(&campaign) else {
            return;
        };
        let time = self.get_elapsed_time();
        let progress = &mut self.pull_requests[index];
        progress.first_result_time.get_or_insert(time);
        progress.result_count += 1;
        if progress.result_count == 2 * progress.request.seed_count {
            progress.result_count = 0;
            self.fixture
                .apply_event(SchedulerEvent::CampaignRemoved { campaign });
            let queue = self.fixture.add_queue(campaign);
            self.request_indexes.insert(queue, index);
            (0..GATE_TASK_COUNT).for_each(|index| self.fixture.add_queue_task(queue, index));
        }
    }

    fn add_gate_result(&mut self, queue: CampaignId) {
        let time = self.get_elapsed_time();
        let progress = &mut self.pull_requests[self.request_indexes[&queue]];
        progress.result_count += 1;
        let count = progress.result_count;
        if count == GATE_ROUND_COUNT * GATE_TASK_COUNT {
            progress.total_time = Some(time);
            self.fixture
                .apply_event(SchedulerEvent::CampaignRemoved { campaign: queue });
        } else if count.is_multiple_of(GATE_TASK_COUNT) {
            (count..count + GATE_TASK_COUNT)
                .for_each(|index| self.fixture.add_queue_task(queue, index));
        }
    }
}

fn draw_burst(random_seed: u64, team_count: u64, request_count: usize) -> Vec<PullRequest> {
    let mut random = fastrand::Rng::with_seed(random_seed);
    let draw_request = |_| PullRequest::draw_random(&mut random, team_count);
    (0..request_count).map(draw_request).collect()
}

#[test]
fn burst_ends_within_five_minutes_although_one_team_has_two_core_hours_in_it() {
    // Of the random seeds 0 to 11, it gives one team the second most work, 2.2 core-hours.
    let requests = draw_burst(11, 50, 30);
    let farm = Farm::start_nights(50, compute_yjs_durations(), false);
    for progress in farm.run_burst(requests) {
        let total_time = progress.total_time.unwrap_or(Duration::MAX);
        assert!(total_time <= Duration::from_secs(300), "{progress:?}");
    }
}

#[test]
fn burst_starts_within_seconds_although_long_executions_fill_all_slots_and_memory() {
    let farm = Farm::start_nights(10, vec![Duration::from_secs(1200)], true);
    for progress in farm.run_burst(draw_burst(11, 10, 6)) {
        // The election, the wait for its leases and the heartbeats are in the farm's time.
        let farm_delay = Duration::from_secs(6) * TIME_SCALE;
        let max_time = BUILD_TIME + progress.request.execution_time + farm_delay;
        let first_result_time = progress.first_result_time.unwrap_or(Duration::MAX);
        assert!(first_result_time <= max_time, "{progress:?}");
        let total_time = progress.total_time.unwrap_or(Duration::MAX);
        assert!(total_time <= Duration::from_secs(300), "{progress:?}");
    }
}
