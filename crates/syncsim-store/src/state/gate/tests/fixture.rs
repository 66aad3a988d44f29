//! One campaign on rows in memory, with a record of the tasks that the scheduler's events describe.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId, GateIndex, MachineId, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::*;
use syncsim_farm::record::*;
use syncsim_runner::AttemptFailureCause;
use syncsim_runner::failure::FailureGroupKey;

use crate::raft::Reply;
use crate::scheduler::SchedulerEvent;
use crate::state::command::Operation;
use crate::state::rows::Rows;
use crate::state::tests::{apply_operation_with_events, create_rows, create_submission};

pub const CAMPAIGN: CampaignId = CampaignId(1);
/// They cross the end of a block.
pub const SEEDS: SeedRange = SeedRange {
    first: Seed(58),
    count: 12,
};
pub const SAMPLE_COUNT: u32 = 2;
pub const HEALTHY_MACHINE: MachineId = MachineId(1);
/// Its file checks, shrinks and judgements are wrong.
pub const FAULTY_MACHINE: MachineId = MachineId(9);
pub const CORRECT_TEXT: &str = "correct";

pub fn is_failing(seed: Seed) -> bool {
    !seed.0.is_multiple_of(4)
}

pub fn list_sample_keys(seed: Seed) -> Vec<Digest> {
    let divisors = [2, 3].into_iter();
    let divisors = divisors.filter(|&divisor| !seed.0.is_multiple_of(divisor));
    Vec::from_iter(divisors.map(|divisor| Digest([divisor as u8; 32])))
}

/// It depends on every input of the judgement.
pub fn create_outcome(
    file_checks: Digest,
    shrunk_text: &str,
    is_thorough: bool,
) -> JudgementOutcome {
    JudgementOutcome::Concluded {
        class: if is_thorough {
            ConclusionClass::Review
        } else {
            ConclusionClass::Known
        },
        conclusion: Document::from_value(&(file_checks, shrunk_text)),
    }
}

pub fn get_team() -> TeamName {
    "a".parse().unwrap()
}

pub fn create_gate(name: &str) -> GateSubmission {
    GateSubmission {
        spec: GateSpec {
            inputs: Digest::from_content(name.as_bytes()),
            triage_version: 1,
            baseline: None,
            fixed_build: None,
            sample_count: SAMPLE_COUNT,
        },
        inputs: Payload(name.as_bytes().to_vec().into()),
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct ScheduledWork {
    pub has_campaign: bool,
    pub gates: BTreeSet<GateIndex>,
    /// Each with its number of failed attempts.
    pub tasks: BTreeMap<(TaskKind, Seed), u8>,
}

impl ScheduledWork {
    fn apply_event(&mut self, event: SchedulerEvent) {
        match event {
            SchedulerEvent::CampaignAdded { .. } if !self.has_campaign => {
                self.has_campaign = true;
                self.tasks = SEEDS
                    .iter()
                    .map(|seed| ((TaskKind::Execute, seed), 0))
                    .collect();
            }
            SchedulerEvent::CampaignRemoved { .. } => *self = Self::default(),
            SchedulerEvent::SeedsDecided { seeds, .. } => {
                for seed in seeds.iter() {
                    self.tasks.remove(&(TaskKind::Execute, seed));
                }
            }
            SchedulerEvent::SeedProgressed { seed, .. } => {
                self.add_task(TaskKind::Execute, seed, 0)
            }
            SchedulerEvent::ShrinkPending { seed, .. } => self.add_task(TaskKind::Shrink, seed, 0),
            SchedulerEvent::ShrinkEnded { seed, .. } => {
                self.tasks.remove(&(TaskKind::Shrink, seed));
            }
            SchedulerEvent::GateAdded { gate, .. } => {
                assert!(self.has_campaign && self.gates.insert(gate));
            }
            SchedulerEvent::GateRemoved { gate, .. } => {
                assert!(self.gates.remove(&gate));
                self.tasks.retain(|task, _| task.0.get_gate() != Some(gate));
            }
            SchedulerEvent::GateTaskPending {
                kind,
                seed,
                attempts,
                ..
            } => {
                assert!(self.gates.contains(&kind.get_gate().unwrap()));
                self.add_task(kind, seed, attempts.total_count);
            }
            SchedulerEvent::GateTaskEnded { kind, seed, .. } => {
                self.tasks.remove(&(kind, seed));
            }
            _ => {}
        }
    }

    fn add_task(&mut self, kind: TaskKind, seed: Seed, attempt_count: u8) {
        assert!(self.has_campaign);
        self.tasks.insert((kind, seed), attempt_count);
    }
}

pub struct Fixture {
    pub rows: Rows,
    pub work: ScheduledWork,
    record_count: u64,
}

impl Fixture {
    pub fn new(gate: Option<GateSubmission>) -> Self {
        Self::with_spec(gate, |_| {})
    }

    pub fn with_spec(
        gate: Option<GateSubmission>,
        change_spec: impl FnOnce(&mut CampaignSpec),
    ) -> Self {
        let mut fixture = Self {
            rows: create_rows(ProtocolVersion::CURRENT),
            work: ScheduledWork::default(),
            record_count: 0,
        };
        let manifest = BuildManifest::from_content(b"build");
        let mut submission = create_submission(get_team(), 0, &manifest);
        submission.spec.seeds = SEEDS;
        submission.spec.max_shrink_count = None;
        submission.spec.protocol_version = ProtocolVersion::CURRENT;
        change_spec(&mut submission.spec);
        submission.gate = gate;
        let team = get_team();
        fixture.apply_operation(Operation::AddBuild { team, manifest });
        fixture.apply_operation(Operation::SubmitCampaign(Box::new(submission)));
        fixture
    }

    /// Also checks that a new leader would resume the same work.
    pub fn try_operation(&mut self, operation: Operation) -> Reply {
        let (reply, events) = apply_operation_with_events(&mut self.rows, operation);
        for event in events {
            self.work.apply_event(event);
        }
        let mut resumed_work = ScheduledWork::default();
        for event in self.rows.list_scheduler_events().unwrap() {
            resumed_work.apply_event(event);
        }
        // The scan of a resumed gate has yet to announce its later judgements.
        if self.rows.has_gate_scan().unwrap() {
            resumed_work
                .tasks
                .retain(|task, _| self.work.tasks.contains_key(task));
        }
        assert_eq!(self.work, resumed_work);
        reply
    }

    pub fn apply_operation(&mut self, operation: Operation) {
        self.try_operation(operation).unwrap();
    }

    pub fn add_gate(&mut self, gate: GateSubmission) -> Reply {
        self.try_operation(Operation::AddGate {
            team: get_team(),
            campaign: CAMPAIGN,
            gate: Box::new(gate),
            limits: AdmissionConfig::default(),
        })
    }

    pub fn cancel_campaign(&mut self) {
        self.apply_operation(Operation::CancelCampaign {
            team: get_team(),
            campaign: CAMPAIGN,
        });
    }

    pub fn start_discard(&mut self, machine: MachineId) {
        self.apply_operation(Operation::StartDiscard {
            idempotency_key: "key".to_owned(),
            machines: vec![machine],
            name: None,
        });
    }

    pub fn finish_discards(&mut self) {
        while self.rows.has_pending_discard().unwrap() {
            self.apply_operation(Operation::ContinueDiscard);
        }
    }

    pub fn save_batch(&mut self, batch: RecordBatch) {
        self.apply_operation(Operation::SaveRecords(vec![batch]));
    }

    /// Returns the record that a lease granted now would give. It is empty if the leader would drop the lease.
    pub fn run_task(
        &mut self,
        (kind, seed): (TaskKind, Seed),
        machine: MachineId,
        helper_machines: Vec<MachineId>,
    ) -> RecordBatch {
        let is_faulty = machine == FAULTY_MACHINE || helper_machines.contains(&FAULTY_MACHINE);
        let text = if is_faulty { "wrong" } else { CORRECT_TEXT };
        let violation =
            Violation::new(Oracle::Model, format!("kind{}", seed.0 / 67), String::new());
        self.record_count += 1;
        let execution_id = ExecutionId(self.record_count);
        let mut batch = RecordBatch::new(CAMPAIGN, machine);
        let input = self.rows.find_gate_task_input(CAMPAIGN, kind, seed);
        match (kind, input.unwrap().map(|input| input.judgement)) {
            (TaskKind::Execute, _) => batch.results.push(ResultRecord {
                seed,
                execution_id,
                outcome: if is_failing(seed) {
                    Outcome::Fail(violation)
                } else {
                    Outcome::Pass
                },
                trace_hash: TraceHash(seed.0.into()),
                client_count: 1,
                edit_count: 1,
                event_count: 1,
                checkpoints: Default::default(),
            }),
            (TaskKind::Shrink, _) => batch.shrinks.push(ShrinkRecord {
                seed,
                execution_id,
                result: ShrinkResult::Shrunk {
                    group: FailureGroupKey::new(&violation, &[]),
                    step_count: 1,
                    shrunk_failure: Document::from_value(&text),
                },
                helper_machines,
            }),
            (TaskKind::CheckFiles(gate), Some(None)) => batch.file_checks.push(FileCheckRecord {
                gate,
                file_checks: Payload(text.into()),
                helper_machines,
            }),
            (TaskKind::Judge(gate) | TaskKind::JudgeThoroughly(gate), Some(Some(input))) => {
                let is_thorough = kind == TaskKind::JudgeThoroughly(gate);
                let shrunk_text: String = input.shrunk_failure.parse().unwrap();
                let shrunk_text = if is_faulty { text } else { &shrunk_text };
                batch.judgements.push(JudgementRecord {
                    gate,
                    seed,
                    is_thorough,
                    token: input.token,
                    outcome: create_outcome(input.file_checks, shrunk_text, is_thorough),
                    sample_keys: list_sample_keys(Seed(seed.0 + u64::from(is_faulty))),
                    helper_machines,
                });
            }
            _ => {}
        }
        batch
    }

    pub fn create_attempt(
        &self,
        (task, seed): (TaskKind, Seed),
        machine: MachineId,
    ) -> RecordBatch {
        let mut batch = RecordBatch::new(CAMPAIGN, machine);
        batch.attempts.push(AttemptRecord {
            seed,
            execution_id: AttemptRecord::derive_id(seed, task, self.work.tasks[&(task, seed)]),
            task,
            cause: AttemptFailureCause::Killed,
            message: "killed".to_owned(),
            location: None,
        });
        batch
    }

    /// Runs the scans, and the tasks that `is_selected` accepts, until none is left.
    pub fn run_tasks(&mut self, machine: MachineId, is_selected: impl Fn(TaskKind, Seed) -> bool) {
        for _ in 0..1000 {
            let mut tasks = self.work.tasks.keys().copied();
            if self.rows.has_gate_scan().unwrap() {
                self.apply_operation(Operation::ContinueGateScan);
            } else if self.rows.has_lagging_cursor().unwrap() {
                self.apply_operation(Operation::ContinueCursors);
            } else if let Some(task) = tasks.find(|&(kind, seed)| is_selected(kind, seed)) {
                let batch = self.run_task(task, machine, Vec::new());
                self.save_batch(batch);
            } else {
                return;
            }
        }
        panic!("the tasks do not end: {:?}", self.work);
    }

    pub fn run_all_tasks(&mut self) {
        self.run_tasks(HEALTHY_MACHINE, |_, _| true);
    }

    pub fn get_status(&self) -> CampaignStatus {
        let campaign = self.rows.get_campaign(CAMPAIGN).unwrap().unwrap();
        self.rows.get_campaign_status(campaign).unwrap()
    }

    pub fn list_judgements(&self, gate: u8) -> Vec<JudgementEntry> {
        let campaign = self.rows.get_campaign(CAMPAIGN).unwrap().unwrap();
        let page = self
            .rows
            .list_judgements(&campaign, GateIndex(gate), Seed(0));
        page.unwrap().entries
    }

    /// Compares a complete gate with what healthy machines conclude in the order of the seeds.
    pub fn check_complete_gate(&self, gate: u8) {
        let file_checks = Digest::from_content(CORRECT_TEXT.as_bytes());
        let mut key_counts = BTreeMap::<Digest, u32>::new();
        let mut expected = Vec::new();
        for seed in SEEDS.iter().filter(|&seed| is_failing(seed)) {
            let mut is_thorough = false;
            for key in list_sample_keys(seed) {
                let count = key_counts.entry(key).or_default();
                *count += 1;
                is_thorough |= *count <= SAMPLE_COUNT;
            }
            let outcome = create_outcome(file_checks, CORRECT_TEXT, is_thorough);
            expected.push((seed, outcome, is_thorough));
        }
        let entries = self.list_judgements(gate).into_iter();
        let entries = entries.map(|entry| (entry.seed, entry.outcome, entry.is_thorough));
        assert_eq!(Vec::from_iter(entries), expected);
        let status = &self.get_status().gates[usize::from(gate)];
        assert_eq!(status.state, GateState::Complete);
        assert_eq!(status.file_check, FileCheckState::Saved(file_checks));
        let review_count = expected.iter().filter(|entry| entry.2).count() as u64;
        let expected_counts = GateCounts {
            review_count,
            known_count: expected.len() as u64 - review_count,
            ..GateCounts::default()
        };
        assert_eq!(status.counts, expected_counts);
    }
}
