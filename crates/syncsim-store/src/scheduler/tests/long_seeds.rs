//! Idle job slots start what the failure of a long seed would need, and delay no other task.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, GateIndex, WorkerId};
use syncsim_farm::message::{
    BuildKey, BuildManifest, BuildState, CodeSharing, ExchangeResponse, HeldBuild, HeldLease,
    Lease, PrecomputedResult, Task, WorkerState,
};
use syncsim_farm::record::TaskKind;

use super::fixture::{Fixture, create_worker};
use crate::scheduler::{SchedulerEvent, TICK_INTERVAL};

const GATE: GateIndex = GateIndex(0);
const LONG_SEED: Seed = Seed(1);
const OTHER_SEED: Seed = Seed(0);
const JUDGEMENT: Task = Task::Judge {
    gate: GATE,
    is_thorough: false,
};

const fn create_precomputation(build_index: u8) -> Task {
    Task::Precompute {
        gate: GATE,
        build_index,
    }
}

/// A campaign whose only pending seed runs on two workers and never ends by itself.
struct Tail {
    fixture: Fixture,
    campaign: CampaignId,
    builds: Vec<HeldBuild>,
    workers: Vec<WorkerState>,
}

impl Tail {
    fn start(gate_builds: &[&str], has_failure: bool) -> Self {
        let mut fixture = Fixture::new();
        let campaign = fixture.add_seeds(2);
        fixture.add_gate(campaign, GATE, gate_builds);
        if has_failure {
            fixture.add_failure(campaign, OTHER_SEED.0, "kind");
            fixture.apply_event(SchedulerEvent::ShrinkEnded {
                campaign,
                seed: OTHER_SEED,
            });
        }
        fixture.decide_seed(campaign, OTHER_SEED);
        // The decided seed makes the campaign a resumed one, whose workers get time to re-announce.
        fixture.advance_time(Duration::from_secs(3));
        let create_build = |name: &&str| HeldBuild {
            key: BuildKey {
                digest: BuildManifest::from_content(name.as_bytes()).digest,
                environment: fixture.definitions[&campaign].spec.environment.clone(),
            },
            state: BuildState::Ready,
        };
        let builds = ["build"].iter().chain(gate_builds).map(create_build);
        let mut tail = Self {
            builds: builds.collect(),
            fixture,
            campaign,
            workers: Vec::new(),
        };
        tail.add_workers(2);
        tail
    }

    fn add_workers(&mut self, count: u64) {
        let first = self.fixture.scheduler.grant_count * 100 + self.workers.len() as u64;
        self.workers
            .extend((first..first + count).map(|number| WorkerState {
                builds: self.builds.clone(),
                ..create_worker(number)
            }));
    }

    fn apply_response(&mut self, id: WorkerId, response: ExchangeResponse) {
        let worker = self.workers.iter_mut().find(|worker| worker.id == id);
        let leases = &mut worker.unwrap().leases;
        leases.retain(|held| !response.revoked_leases.contains(&held.lease.id));
        leases.extend(response.leases.into_iter().map(|lease| HeldLease {
            lease,
            is_started: true,
        }));
    }

    /// Before each tick, every worker sends a request. That of an idle one is held.
    fn run_for_seconds(&mut self, seconds: f64) {
        let end = self.fixture.now + Duration::from_secs_f64(seconds);
        while self.fixture.now < end {
            for index in 0..self.workers.len() {
                let worker = &mut self.workers[index];
                worker.wait_millis = 3_000 * u32::from(worker.leases.is_empty());
                let (id, response) = (worker.id, self.fixture.send_request(worker));
                worker.precomputed_results.clear();
                self.apply_response(id, response);
            }
            self.fixture.advance_time(TICK_INTERVAL);
            let Fixture { scheduler, now, .. } = &mut self.fixture;
            scheduler.serve_remaining_tasks(*now);
            scheduler.overlap_long_seeds(*now);
            for (id, response) in std::mem::take(&mut scheduler.replies) {
                self.apply_response(id, response);
            }
        }
    }

    fn list_leases(&self) -> impl Iterator<Item = &Lease> {
        let leases = self.workers.iter().flat_map(|worker| &worker.leases);
        leases.map(|held| &held.lease)
    }

    fn list_triage_tasks(&self) -> Vec<Task> {
        let tasks = self.list_leases().map(|lease| lease.task);
        Vec::from_iter(tasks.filter(|task| task.get_kind() != TaskKind::Execute))
    }

    fn find_precomputing_worker(&self) -> usize {
        let is_precomputation = |held: &HeldLease| held.lease.task.get_kind().is_precomputation();
        let mut workers = self.workers.iter();
        workers
            .position(|worker| worker.leases.iter().any(is_precomputation))
            .unwrap()
    }

    fn report_precomputed_result(&mut self) {
        let index = self.find_precomputing_worker();
        self.workers[index].leases.clear();
        self.workers[index]
            .precomputed_results
            .push(PrecomputedResult {
                campaign: self.campaign,
                seed: LONG_SEED,
                build: self.builds[1].key.clone(),
                result: None,
            });
    }

    fn fail_and_shrink_long_seed(&mut self) {
        let (campaign, seed) = (self.campaign, LONG_SEED);
        self.fixture.add_failure(campaign, seed.0, "kind");
        self.run_for_seconds(0.2);
        self.fixture
            .apply_event(SchedulerEvent::ShrinkEnded { campaign, seed });
        self.fixture
            .add_gate_task(campaign, TaskKind::Judge(GATE), seed);
        self.run_for_seconds(0.2);
    }
}

/// Returns a tail whose precomputation has started after the long seed had run for `delay_seconds`.
fn start_precomputing_tail(delay_seconds: f64) -> Tail {
    let mut tail = Tail::start(&["baseline"], true);
    tail.run_for_seconds(delay_seconds);
    tail.add_workers(1);
    tail.run_for_seconds(0.1);
    assert_eq!(tail.list_triage_tasks(), [create_precomputation(0)]);
    tail
}

#[test]
fn long_seed_runs_on_each_other_build_until_it_passes() {
    let mut tail = Tail::start(&["baseline", "fixed"], true);
    tail.add_workers(4);
    tail.run_for_seconds(1.5);
    assert_eq!(tail.list_triage_tasks(), []);
    tail.run_for_seconds(1.0);
    assert_eq!(tail.list_triage_tasks(), [0, 1].map(create_precomputation));
    assert!(
        tail.list_leases()
            .all(|lease| lease.seeds.first == LONG_SEED)
    );
    tail.fixture.decide_seed(tail.campaign, LONG_SEED);
    tail.run_for_seconds(0.1);
    assert_eq!(tail.list_leases().count(), 0);
}

#[test]
fn precomputations_take_half_of_the_idle_slots_and_none_in_a_green_campaign() {
    for (has_failure, expected_count) in [(true, 1), (false, 0)] {
        let mut tail = Tail::start(&["baseline", "fixed"], has_failure);
        tail.add_workers(2);
        tail.run_for_seconds(5.0);
        assert_eq!(tail.list_triage_tasks().len(), expected_count);
    }
}

#[test]
fn precomputation_needs_a_worker_that_may_run_the_gate() {
    let mut tail = Tail::start(&["baseline"], true);
    tail.run_for_seconds(3.0);
    tail.add_workers(4);
    tail.workers[2].builds.pop();
    tail.workers[3].triage_version += 1;
    tail.workers[4].rejected_campaigns = vec![(tail.campaign, "no memory".to_owned())];
    tail.fixture.apply_event(SchedulerEvent::MachineDiscarded {
        machine: tail.workers[5].machine,
        last_campaign: tail.campaign,
    });
    tail.run_for_seconds(1.0);
    assert_eq!(tail.list_triage_tasks(), []);
}

#[test]
fn judgement_waits_only_for_a_precomputation_that_has_run_half_as_long_as_its_seed() {
    let mut late = start_precomputing_tail(8.0);
    late.run_for_seconds(2.0);
    late.fail_and_shrink_long_seed();
    assert_eq!(late.list_triage_tasks(), [JUDGEMENT]);

    let mut early = start_precomputing_tail(3.0);
    early.run_for_seconds(7.0);
    early.fail_and_shrink_long_seed();
    assert_eq!(early.list_triage_tasks(), [create_precomputation(0)]);
    early.report_precomputed_result();
    early.run_for_seconds(0.1);
    assert_eq!(early.list_triage_tasks(), [JUDGEMENT]);
}

#[test]
fn judgement_starts_once_the_worker_of_its_precomputation_is_lost() {
    let mut tail = start_precomputing_tail(3.0);
    tail.run_for_seconds(7.0);
    tail.fail_and_shrink_long_seed();
    tail.workers.remove(tail.find_precomputing_worker());
    tail.run_for_seconds(7.0);
    assert_eq!(tail.list_triage_tasks(), [JUDGEMENT]);
    assert_eq!(tail.fixture.attempts, []);
}

#[test]
fn precomputation_starts_once_more_only_if_it_has_reported_nothing() {
    let mut tail = start_precomputing_tail(3.0);
    tail.report_precomputed_result();
    tail.run_for_seconds(1.0);
    assert_eq!(tail.list_triage_tasks(), []);

    let mut tail = start_precomputing_tail(3.0);
    for expected_count in [1, 0] {
        let index = tail.find_precomputing_worker();
        tail.workers[index].leases.clear();
        tail.run_for_seconds(1.0);
        assert_eq!(tail.list_triage_tasks().len(), expected_count);
    }
}

#[test]
fn any_waiting_task_replaces_a_precomputation() {
    let add_tasks: [fn(&mut Fixture, CampaignId); 3] = [
        |fixture, _| _ = fixture.add_seeds(1),
        |fixture, campaign| fixture.add_gate_task(campaign, TaskKind::Judge(GATE), OTHER_SEED),
        |fixture, campaign| {
            let queue = fixture.add_queue(campaign);
            fixture.add_queue_task(queue, 0);
        },
    ];
    for add_task in add_tasks {
        let mut tail = start_precomputing_tail(3.0);
        let index = tail.find_precomputing_worker();
        add_task(&mut tail.fixture, tail.campaign);
        tail.run_for_seconds(0.5);
        let leases = tail.workers[index].leases.iter();
        let seeds = Vec::from_iter(leases.map(|held| held.lease.seeds.first));
        assert_eq!(seeds, [OTHER_SEED]);
    }
}

#[test]
fn new_leader_revokes_a_precomputation() {
    let mut tail = start_precomputing_tail(3.0);
    tail.fixture.change_leader();
    tail.fixture.decide_seed(tail.campaign, OTHER_SEED);
    tail.fixture.add_gate(tail.campaign, GATE, &["baseline"]);
    tail.run_for_seconds(0.1);
    assert_eq!(tail.list_triage_tasks(), []);
}

#[test]
fn long_seed_with_shared_code_gets_one_execution_in_separate_contexts_on_an_idle_worker() {
    let mut tail = Tail::start(&[], true);
    let campaign = tail.fixture.scheduler.campaigns.get_mut(&tail.campaign);
    campaign.unwrap().definition.spec.code_sharing = CodeSharing::ByPlan;
    let list_modes =
        |tail: &Tail| Vec::from_iter(tail.list_leases().map(|it| it.allows_shared_code));
    tail.run_for_seconds(3.0);
    assert_eq!(list_modes(&tail), [true, true]);
    tail.add_workers(3);
    tail.run_for_seconds(3.0);
    assert_eq!(list_modes(&tail), [true, true, false]);
}

#[test]
fn long_seed_restarts_as_soon_as_its_worker_has_returned_it_or_is_lost() {
    for (has_notice, seconds) in [(true, 0.1), (false, 6.1)] {
        let mut tail = Tail::start(&[], true);
        tail.add_workers(1);
        tail.run_for_seconds(10.0);
        if has_notice {
            tail.workers[0].drain_millis = Some(0);
            tail.workers[0].leases.clear();
        } else {
            tail.workers.remove(0);
        }
        tail.run_for_seconds(seconds);
        assert_eq!(tail.list_leases().count(), 2);
    }
}
