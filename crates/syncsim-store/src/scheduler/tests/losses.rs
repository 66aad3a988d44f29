//! Which lost machines count against a seed.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::WorkerState;

use super::fixture::{Fixture, create_worker};

/// Workers of one job slot. A lost one is followed at once by a new machine.
struct Farm {
    fixture: Fixture,
    campaign: CampaignId,
    /// Each with the seconds for which its lease has run.
    workers: Vec<(WorkerState, u32)>,
    machine_count: u64,
}

impl Farm {
    fn new(worker_count: u64, seed_count: u64, execution_seconds: u32) -> Self {
        let mut fixture = Fixture::new();
        fixture.execution_duration = Duration::from_secs(execution_seconds.into());
        Self {
            campaign: fixture.add_seeds(seed_count),
            fixture,
            workers: Vec::from_iter((0..worker_count).map(|number| (create_worker(number), 0))),
            machine_count: worker_count,
        }
    }

    /// `is_lost` gets each worker's seed, if it has one, and the seconds for which that has run.
    fn run_second(&mut self, mut is_lost: impl FnMut(Option<Seed>, u32) -> bool) {
        for (worker, age) in &mut self.workers {
            let seed = worker.leases.first().map(|held| held.lease.seeds.first);
            *age = if seed.is_some() { *age + 1 } else { 0 };
            if is_lost(seed, *age) {
                *worker = create_worker(self.machine_count);
                self.machine_count += 1;
                *age = 0;
            } else if u64::from(*age) >= self.fixture.execution_duration.as_secs() {
                self.fixture.save_results(worker, 1);
                *age = 0;
            }
            self.fixture.take_leases(worker);
        }
        self.fixture.advance_time(Duration::from_secs(1));
        // The store gives a seed its verdict with the last attempt, and ignores later ones.
        let attempts = std::mem::take(&mut self.fixture.attempts);
        self.fixture.save_attempts(self.campaign, attempts);
        for seed in self.list_exhausted_seeds() {
            self.fixture.decide_seed(self.campaign, seed);
        }
    }

    fn list_exhausted_seeds(&self) -> Vec<Seed> {
        let attempts = self.fixture.saved_attempts.iter();
        attempts
            .filter(|(_, ids)| ids.len() >= MAX_ATTEMPT_COUNT)
            .map(|(&(_, seed), _)| seed)
            .collect()
    }
}

#[test]
fn replacements_of_the_whole_fleet_count_against_no_seed_and_its_reruns_use_every_machine() {
    for (worker_count, replacement_count) in [(2, 10), (12, 3), (12, 10), (100, 20)] {
        let case = format!("{worker_count} workers, {replacement_count} replacements");
        let mut farm = Farm::new(worker_count, worker_count, 10);
        for _ in 0..replacement_count {
            (0..9).for_each(|_| farm.run_second(|_, _| false));
            farm.run_second(|_, _| true);
        }
        // The expiry, and two executions on each machine.
        (0..6 + 2 * 10 + 2).for_each(|_| farm.run_second(|_, _| false));
        assert_eq!(farm.fixture.count_pending_seeds(), 0, "{case}");
        assert!(farm.fixture.saved_attempts.is_empty(), "{case}");
    }
}

#[test]
fn machines_that_live_half_as_long_as_an_execution_exhaust_no_seed() {
    for random_seed in 0..5 {
        let mut random = fastrand::Rng::with_seed(random_seed);
        let mut farm = Farm::new(12, 24, 20);
        for _ in 0..3_000 {
            farm.run_second(|_, _| random.u32(..10) == 0);
        }
        assert_eq!(farm.list_exhausted_seeds(), [], "{random_seed}");
        assert_eq!(farm.fixture.count_pending_seeds(), 0, "{random_seed}");
    }
}

#[test]
fn seed_that_takes_down_its_machines_is_exhausted_among_preemptions_and_no_other_is() {
    let mut random = fastrand::Rng::with_seed(0);
    let mut farm = Farm::new(50, 500, 10);
    for _ in 0..600 {
        farm.run_second(|seed, age| {
            (seed == Some(Seed(7)) && age >= 3) || random.u32(..2_000) == 0
        });
    }
    assert_eq!(farm.list_exhausted_seeds(), [Seed(7)]);
    assert_eq!(farm.fixture.count_pending_seeds(), 1);
}

#[test]
fn campaign_whose_seeds_all_take_down_their_machines_ends() {
    for worker_count in [1, 3, 12] {
        let mut farm = Farm::new(worker_count, 6, 10);
        for _ in 0..900 {
            farm.run_second(|seed, age| seed.is_some() && age >= 3);
        }
        assert_eq!(farm.list_exhausted_seeds().len(), 6, "{worker_count}");
    }
}

#[test]
fn worker_that_goes_silent_while_it_drains_counts_against_no_seed() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    for number in 0..10 {
        let mut worker = create_worker(number);
        assert!(!fixture.take_leases(&mut worker)[0].is_isolated);
        worker.drain_millis = Some(25_000);
        fixture.send_request(&mut worker);
        fixture.advance_time(Duration::from_secs(6));
    }
    assert_eq!(fixture.attempts, []);
}

#[test]
fn drained_worker_gets_no_lease_and_leaves_the_fleet_at_once() {
    let mut fixture = Fixture::new();
    fixture.add_seeds(1);
    let mut worker = create_worker(1);
    assert_eq!(fixture.take_leases(&mut worker).len(), 1);
    worker.drain_millis = Some(25_000);
    worker.job_count = 2;
    assert_eq!(fixture.take_leases(&mut worker), []);
    worker.leases.clear();
    assert_eq!(fixture.take_leases(&mut worker), []);
    let status = fixture.scheduler.get_fleet_status();
    assert_eq!((status.worker_count, status.job_count), (0, 0));
    assert_eq!(fixture.take_leases(&mut create_worker(2)).len(), 1);
}
