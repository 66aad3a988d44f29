//! A scheduler with a clock, a minimal committed state and scripted workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{
    CampaignId, Digest, ExecutionId, GateIndex, MachineId, SeedRange, WorkerId,
};
use syncsim_farm::message::*;
use syncsim_farm::record::{AttemptRecord, TaskKind};
use syncsim_runner::{ContainmentLevel, ExecutionLimits};
use tokio::time::Instant;

use crate::scheduler::state::Scheduler;
use crate::scheduler::*;

pub const MANY_SEEDS: SeedRange = SeedRange {
    first: Seed(0),
    count: 1_000_000,
};

pub const TRIAGE_VERSION: u32 = 7;

pub struct Fixture {
    pub scheduler: Scheduler,
    pub now: Instant,
    pub definitions: BTreeMap<CampaignId, CampaignDefinition>,
    /// The machine of each saved result.
    pub results: BTreeMap<(CampaignId, Seed), Vec<MachineId>>,
    /// How many of a seed's saved results have coverage, if any has.
    pub coverage_counts: BTreeMap<(CampaignId, Seed), u32>,
    /// The attempts that the scheduler has proposed for lost workers.
    pub attempts: Vec<AttemptRecord>,
    pub saved_attempts: BTreeMap<(CampaignId, Seed), BTreeSet<ExecutionId>>,
    pub saved_leases: BTreeMap<CampaignId, SavedLease>,
    pub execution_duration: Duration,
}

pub fn create_worker(number: u64) -> WorkerState {
    WorkerState {
        id: WorkerId(number),
        machine: MachineId(number),
        job_count: 1,
        peer_address: Some(format!("worker-{number}:1")),
        protocol_version: ProtocolVersion::CURRENT,
        triage_version: TRIAGE_VERSION,
        ..WorkerState::default()
    }
}

impl Fixture {
    pub fn new() -> Self {
        let now = Instant::now();
        let mut scheduler = Scheduler::new(SchedulerConfig::default(), 1, now);
        // A campaign from before the first tick would count as that of an earlier leader.
        scheduler.advance_time(now);
        Self {
            scheduler,
            now,
            definitions: BTreeMap::new(),
            results: BTreeMap::new(),
            coverage_counts: BTreeMap::new(),
            attempts: Vec::new(),
            saved_attempts: BTreeMap::new(),
            saved_leases: BTreeMap::new(),
            execution_duration: Duration::from_millis(100),
        }
    }

    pub fn add_campaign(&mut self, team: &str, build: &str, seeds: SeedRange) -> CampaignId {
        let manifest = BuildManifest::from_content(build.as_bytes());
        let spec = CampaignSpec {
            name: String::new(),
            build: manifest.digest,
            engine: Document::from_value(&()),
            scenario: Document::from_value(&()),
            seeds,
            execution_count: 2,
            max_shrink_count: None,
            duration: None,
            shrink_timeout_millis: None,
            code_sharing: Default::default(),
            priority: 0,
            labels: Default::default(),
            environment: Environment {
                platform: "test".to_owned(),
                containment_level: ContainmentLevel::Full,
            },
            limits: ExecutionLimits::default(),
            protocol_version: ProtocolVersion::CURRENT,
        };
        let campaign = CampaignId(self.definitions.len() as u64);
        let definition = CampaignDefinition {
            last_team_campaign: None,
            team: team.parse().unwrap(),
            spec,
            manifest,
        };
        self.definitions.insert(campaign, definition.clone());
        self.apply_event(SchedulerEvent::CampaignAdded {
            campaign,
            definition: definition.into(),
        });
        campaign
    }

    pub fn add_seeds(&mut self, count: u64) -> CampaignId {
        self.add_campaign(
            "notes",
            "build",
            SeedRange {
                first: Seed(0),
                count,
            },
        )
    }

    /// Adds a task queue with the team and the build of `campaign`.
    pub fn add_queue(&mut self, campaign: CampaignId) -> CampaignId {
        let mut definition = self.definitions[&campaign].clone();
        definition.spec = CampaignSpec::for_queue(BuildKey::from(&definition.spec));
        let queue = CampaignId::from_queue_digest(Digest([campaign.0 as u8; 32]));
        self.apply_event(SchedulerEvent::CampaignAdded {
            campaign: queue,
            definition: definition.into(),
        });
        queue
    }

    pub fn add_queue_task(&mut self, queue: CampaignId, index: u64) {
        self.apply_event(SchedulerEvent::SeedProgressed {
            campaign: queue,
            seed: Seed(index),
            progress: SeedProgress {
                missing_result_count: 1,
                needs_separate_contexts: false,
                result_machine: None,
                has_coverage: false,
                attempts: AttemptCounts::default(),
            },
        });
    }

    pub fn add_failure(&mut self, campaign: CampaignId, seed: u64, kind: &str) {
        let seed = Seed(seed);
        let task = PendingShrink {
            is_hang: false,
            oracle: Oracle::Model,
            kind: kind.to_owned(),
            attempts: AttemptCounts::default(),
        };
        self.decide_seed(campaign, seed);
        self.apply_event(SchedulerEvent::ShrinkPending {
            campaign,
            seed,
            task,
        });
    }

    pub fn add_gate(&mut self, campaign: CampaignId, gate: GateIndex, builds: &[&str]) {
        let environment = &self.definitions[&campaign].spec.environment;
        let describe_build = |build: &&str| {
            (
                BuildManifest::from_content(build.as_bytes()),
                environment.clone(),
            )
        };
        let definition = Box::new(GateDefinition {
            triage_version: TRIAGE_VERSION,
            builds: builds.iter().map(describe_build).collect(),
        });
        self.apply_event(SchedulerEvent::GateAdded {
            campaign,
            gate,
            definition,
        });
    }

    pub fn add_gate_task(&mut self, campaign: CampaignId, kind: TaskKind, seed: Seed) {
        self.apply_event(SchedulerEvent::GateTaskPending {
            campaign,
            kind,
            seed,
            attempts: AttemptCounts::default(),
        });
    }

    pub fn apply_event(&mut self, event: SchedulerEvent) {
        self.scheduler.apply_event(event, self.now);
    }

    /// Replaces the scheduler with one that knows only the committed state.
    pub fn change_leader(&mut self) {
        let random_seed = self.scheduler.first_lease_id.wrapping_add(1);
        self.scheduler = Scheduler::new(SchedulerConfig::default(), random_seed, self.now);
        for (campaign, definition) in self.definitions.clone() {
            self.apply_event(SchedulerEvent::CampaignAdded {
                campaign,
                definition: definition.into(),
            });
        }
        let saved_seeds = self.results.keys().chain(self.saved_attempts.keys());
        for (campaign, seed) in saved_seeds.copied().collect::<BTreeSet<_>>() {
            self.publish_seed(campaign, seed);
        }
        for saved in self.saved_leases.clone().into_values() {
            self.apply_event(SchedulerEvent::LeaseInherited(saved));
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += TICK_INTERVAL;
            let batches = self.scheduler.advance_time(self.now);
            self.attempts
                .extend(batches.into_iter().flat_map(|batch| batch.attempts));
        }
    }

    /// Sends the worker's state without applying the answer, as if the reply were lost.
    pub fn send_request(&mut self, worker: &mut WorkerState) -> ExchangeResponse {
        worker.sequence += 1;
        worker.idle_job_count = worker.job_count.saturating_sub(worker.leases.len() as u32);
        let response = self.scheduler.handle_exchange(worker.clone(), self.now);
        // The shell does so after each call.
        self.scheduler.campaigns.update_backlog(self.now);
        worker.timings.clear();
        for saved in self.scheduler.take_unsaved_leases(worker.id) {
            self.saved_leases.insert(saved.held.lease.campaign, saved);
        }
        response.unwrap_or_default()
    }

    /// Exchanges until no build is offered, and returns the new leases.
    pub fn take_leases(&mut self, worker: &mut WorkerState) -> Vec<Lease> {
        let mut leases = Vec::new();
        loop {
            let response = self.send_request(worker);
            worker
                .leases
                .retain(|held| !response.revoked_leases.contains(&held.lease.id));
            let hold = |lease: &Lease| HeldLease {
                lease: lease.clone(),
                is_started: true,
            };
            worker.leases.extend(response.leases.iter().map(hold));
            leases.extend(response.leases);
            if response.build_offers.is_empty() {
                return leases;
            }
            let prepare = |offer| HeldBuild {
                key: BuildKey::from(offer),
                state: BuildState::Ready,
            };
            worker
                .builds
                .extend(response.build_offers.iter().map(prepare));
        }
    }

    /// Saves passes for the first `max_count` seeds of each of the worker's leases.
    pub fn save_results(&mut self, worker: &mut WorkerState, max_count: u64) {
        for held in &mut worker.leases {
            let Lease {
                campaign,
                seeds,
                task,
                ..
            } = &mut held.lease;
            let execution_count = seeds.count.min(max_count);
            let machines = &mut self.scheduler.campaigns.get_mut(campaign).unwrap().machines;
            machines.record_result(worker.machine);
            for seed in (SeedRange {
                first: seeds.first,
                count: execution_count,
            })
            .iter()
            {
                self.results
                    .entry((*campaign, seed))
                    .or_default()
                    .push(worker.machine);
                if *task == (Task::Execute { is_first: true }) {
                    *self.coverage_counts.entry((*campaign, seed)).or_default() += 1;
                }
                self.publish_seed(*campaign, seed);
            }
            seeds.first.0 = seeds.first.0.wrapping_add(execution_count);
            seeds.count -= execution_count;
            let wall_micros = execution_count * self.execution_duration.as_micros() as u64;
            worker.timings.push((
                *campaign,
                Timing {
                    execution_count,
                    wall_micros,
                },
            ));
        }
        worker.leases.retain(|held| held.lease.seeds.count > 0);
    }

    pub fn save_attempts(&mut self, campaign: CampaignId, attempts: Vec<AttemptRecord>) {
        for attempt in attempts {
            let execution_ids = self.saved_attempts.entry((campaign, attempt.seed));
            execution_ids.or_default().insert(attempt.execution_id);
            self.publish_seed(campaign, attempt.seed);
        }
    }

    pub fn decide_seed(&mut self, campaign: CampaignId, seed: Seed) {
        let seeds = SeedRange::from_seed(seed);
        self.apply_event(SchedulerEvent::SeedsDecided { campaign, seeds });
    }

    /// Lets each worker take leases and then finish them.
    pub fn run_round(&mut self, workers: &mut [WorkerState]) -> Vec<Lease> {
        let leases = workers
            .iter_mut()
            .flat_map(|worker| self.take_leases(worker))
            .collect();
        workers
            .iter_mut()
            .for_each(|worker| self.save_results(worker, u64::MAX));
        self.advance_time(TICK_INTERVAL);
        leases
    }

    pub fn count_pending_seeds(&self) -> u64 {
        let seed_count: u64 = self
            .definitions
            .values()
            .map(|campaign| campaign.spec.seeds.count)
            .sum();
        seed_count
            - self
                .results
                .values()
                .filter(|machines| machines.len() >= 2)
                .count() as u64
    }

    fn publish_seed(&mut self, campaign: CampaignId, seed: Seed) {
        let key = (campaign, seed);
        let event = match self.results.get(&key).map_or(&[][..], Vec::as_slice) {
            machines @ ([] | [_]) => {
                let attempt_count = self.saved_attempts.get(&key).map_or(0, BTreeSet::len) as u8;
                let progress = SeedProgress {
                    missing_result_count: 2 - machines.len() as u8,
                    needs_separate_contexts: false,
                    result_machine: machines.first().copied(),
                    has_coverage: self.coverage_counts.contains_key(&key),
                    attempts: AttemptCounts {
                        total_count: attempt_count,
                        successive_fault_count: attempt_count,
                        ..AttemptCounts::default()
                    },
                };
                SchedulerEvent::SeedProgressed {
                    campaign,
                    seed,
                    progress,
                }
            }
            _ => SchedulerEvent::SeedsDecided {
                campaign,
                seeds: SeedRange::from_seed(seed),
            },
        };
        self.apply_event(event);
    }
}
