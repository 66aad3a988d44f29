//! Runs a gate's file check, or the judgement or a precomputation of one seed, on a slot's executors.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use syncsim_core::result::Outcome;
use syncsim_executor::{ExecutorError, PlanSource};
use syncsim_farm::document::Document;
use syncsim_farm::id::{Digest, GateIndex};
use syncsim_farm::limits::{MAX_JUDGEMENT_BYTES, MAX_PAYLOAD_BYTES, MAX_PRECOMPUTED_RESULT_BYTES};
use syncsim_farm::message::{BuildKey, GateTaskInput, JudgementInput, Payload, Task};
use syncsim_farm::record::{ConclusionClass, FileCheckRecord, JudgementOutcome, JudgementRecord};
use syncsim_gate::{BuildRole, GateError};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::Failure;
use syncsim_runner::{Attempt, FailedAttempt};
use syncsim_task::{InlineBackend, SharedExecutor, TaskEvent, TaskPurpose, TaskQueue};
use syncsim_timeline::Purpose;
use syncsim_triage::{
    GateInputs, GateQueues, Judgement, KnownResult, QueueExecutor, check_saved_failures,
    judge_failure, precompute_result,
};

use super::gate_cache::GateData;
use super::shrink_job::ShrinkHost;
use crate::backend::{Job, TaskOutcome, find_precomputed_build};

/// The farm repeats a failed task too, so a plan that is always killed gets nine attempts in all.
const MAX_FAULT_COUNT: u32 = 3;

/// Why a task of a gate has no result.
enum GateJobError {
    /// One plan has used up its attempts here. Another machine may succeed.
    Attempt(FailedAttempt),
    /// Another runner may succeed.
    Host(String),
    /// It is a function of the task's inputs.
    Input(String),
}

impl From<GateError> for GateJobError {
    fn from(error: GateError) -> Self {
        let message = error.to_string();
        match error {
            GateError::AttemptsExhausted { cause, .. } => Self::Attempt(FailedAttempt {
                cause,
                message,
                cpu_micros: 0,
                hang: None,
            }),
            _ if error.is_host_fault() => Self::Host(message),
            _ => Self::Input(message),
        }
    }
}

/// The CPU time of a job's plans, for each purpose.
pub(super) type PurposeTimes = Arc<Mutex<BTreeMap<Purpose, u64>>>;

pub(super) struct GateJob<'a> {
    pub job: &'a Job,
    pub input: &'a GateTaskInput,
    pub data: &'a GateData,
    /// One for each of the job's builds. The campaign's own is the first.
    pub executors: &'a [(BuildKey, SharedExecutor)],
    pub host: &'a Arc<ShrinkHost>,
    pub purpose_times: &'a PurposeTimes,
}

impl GateJob<'_> {
    /// An error of the inputs is `InvalidInput`, so that the slot confirms it on new runners.
    pub fn run_task(&self) -> Result<TaskOutcome, ExecutorError> {
        let _guard = self.host.start_search();
        let result = match (self.job.task, &self.input.judgement) {
            (Task::CheckFiles { gate }, None) => self.check_files(gate),
            (Task::Judge { gate, is_thorough }, Some(input)) => {
                let judgement = self.judge_seed(input, is_thorough);
                judgement
                    .and_then(|judgement| encode_judgement(gate, is_thorough, input, &judgement))
            }
            (Task::Precompute { .. }, None) => self.precompute_result(),
            (task, _) => Err(GateJobError::Host(format!(
                "the lease's input is not that of {task:?}"
            ))),
        };
        result.or_else(|error| match error {
            GateJobError::Attempt(attempt) => {
                // The attempts of a canceled job fail too.
                let abort_handle = self.executors[0].1.lock_executor().get_abort_handle();
                abort_handle.check_not_aborted()?;
                tracing::warn!(reason = attempt.message, "a task of a gate has failed");
                Ok(TaskOutcome::Attempt(Attempt::Failed(attempt)))
            }
            GateJobError::Host(message) => Err(ExecutorError::Host(message)),
            GateJobError::Input(message) => Err(ExecutorError::InvalidInput(message)),
        })
    }

    fn check_files(&self, gate: GateIndex) -> Result<TaskOutcome, GateJobError> {
        let inputs = self.data.inputs.clone().map_err(GateJobError::Input)?;
        let checks =
            check_saved_failures(&self.create_executor(&inputs, None), &inputs.saved_failures)?;
        let bytes = checks
            .encode()
            .map_err(|error| GateJobError::Input(error.to_string()))?;
        let file_checks = Payload(bytes.into());
        check_size("file checks", file_checks.count_bytes(), MAX_PAYLOAD_BYTES)?;
        Ok(TaskOutcome::FileCheck(FileCheckRecord {
            gate,
            file_checks,
            helper_machines: Vec::new(),
        }))
    }

    fn judge_seed(
        &self,
        input: &JudgementInput,
        is_thorough: bool,
    ) -> Result<Judgement, GateJobError> {
        let GateData {
            inputs,
            known_failures,
        } = self.data.clone();
        let inputs = inputs.map_err(GateJobError::Input)?;
        let known_failures = known_failures.map_err(GateJobError::Input)?;
        let failure = self.create_failure(input).map_err(GateJobError::Input)?;
        let mut executor = self.create_executor(&inputs, Some(&failure));
        self.add_precomputed_results(&mut executor);
        Ok(judge_failure(
            &mut executor,
            &failure,
            Some(input.result.event_count),
            is_thorough,
            &known_failures,
        )?)
    }

    fn precompute_result(&self) -> Result<TaskOutcome, GateJobError> {
        let inputs = self.data.inputs.clone().map_err(GateJobError::Input)?;
        let scenario = self.parse_scenario().map_err(GateJobError::Input)?;
        let build = find_precomputed_build(self.job.task, &self.job.builds);
        let role = build.and_then(|build| self.list_roles(build).next());
        let role = role.ok_or_else(|| {
            GateJobError::Input(format!("the gate lacks the build of {:?}", self.job.task))
        })?;
        let source = PlanSource::Seed(&scenario, self.job.seeds.first);
        let result = precompute_result(&mut self.create_executor(&inputs, None), role, source)?;
        let payload = result.and_then(|result| Payload::encode(&result).ok());
        Ok(TaskOutcome::Precomputation(payload.filter(|payload| {
            payload.count_bytes() <= MAX_PRECOMPUTED_RESULT_BYTES
        })))
    }

    /// The judgement's record lists the machine of each, so that a discard repeats it.
    fn add_precomputed_results(&self, executor: &mut QueueExecutor) {
        for (machine, precomputed) in &self.input.precomputed_results {
            let payload = precomputed.result.as_ref();
            let Some(result) = payload.and_then(|it| it.decode::<KnownResult>().ok()) else {
                continue;
            };
            for role in self.list_roles(&precomputed.build) {
                if self.job.helpers.add_machine(*machine) {
                    executor.add_known_result(role, result.clone());
                }
            }
        }
    }

    fn list_roles(&self, build: &BuildKey) -> impl Iterator<Item = BuildRole> {
        let spec = &self.input.spec;
        [
            (BuildRole::Baseline, &spec.baseline),
            (BuildRole::Fixed, &spec.fixed_build),
        ]
        .into_iter()
        .filter_map(move |(role, key)| (key.as_ref() == Some(build)).then_some(role))
    }

    fn parse_scenario(&self) -> Result<Scenario, String> {
        let scenario = self.job.spec.scenario.parse();
        scenario.map_err(|error| format!("invalid scenario: {error}"))
    }

    fn create_failure(&self, input: &JudgementInput) -> Result<Failure, String> {
        let Outcome::Fail(violation) = &input.result.outcome else {
            return Err(format!("seed {} has not failed", input.result.seed));
        };
        let spec = &self.job.spec;
        let shrunk = input.shrunk_failure.parse();
        let executor = self.executors[0].1.lock_executor();
        Ok(Failure {
            seed: input.result.seed,
            build: spec.build,
            engine_options: Some(executor.get_build().get_options().clone()),
            scenario: self.parse_scenario()?,
            violation: (**violation).clone(),
            trace_hash: input.result.trace_hash,
            shrunk_failure: Some(
                shrunk.map_err(|error| format!("invalid shrunk failure: {error}"))?,
            ),
            problem_members: Default::default(),
        })
    }

    /// Idle workers can help only with a `failure`, from whose plan they derive the candidates.
    fn create_executor(&self, inputs: &GateInputs, failure: Option<&Failure>) -> QueueExecutor {
        let source = failure.map(|failure| PlanSource::Seed(&failure.scenario, failure.seed));
        let spec = &self.input.spec;
        let queues = GateQueues {
            current: self.create_queue(&self.executors[0].0, source, Purpose::Gate),
            baseline: spec
                .baseline
                .as_ref()
                .map(|key| self.create_queue(key, source, Purpose::Baseline)),
            fixed: spec
                .fixed_build
                .as_ref()
                .map(|key| self.create_queue(key, source, Purpose::FixedBuild)),
        };
        // A conclusion must not depend on the attempts before it, which may double `job.limits`.
        QueueExecutor::for_gate(self.job.spec.get_initial_limits(), inputs, queues)
    }

    fn create_queue(
        &self,
        key: &BuildKey,
        source: Option<PlanSource<'_>>,
        purpose: Purpose,
    ) -> TaskQueue {
        let executor = self.executors.iter().find(|(held, _)| held == key);
        let (_, executor) = executor.expect("the slot has started each build of the job");
        let allows_parallel_plans = self.job.allows_parallel_plans;
        let spare_job_count = self.host.count_spare_jobs(allows_parallel_plans);
        let backend = InlineBackend::new(executor.clone(), spare_job_count);
        let queue = match source {
            Some(source) => self
                .host
                .create_spreading_queue(backend.clone(), self.job, source),
            None => backend.clone().into(),
        };
        let host = self.host.clone();
        let purpose_times = self.purpose_times.clone();
        let observe_task = move |event: &TaskEvent| {
            backend.set_spare_job_count(host.count_spare_jobs(allows_parallel_plans));
            let purpose = match event.purpose {
                TaskPurpose::MaskedSearch => Purpose::MaskedSearch,
                _ => purpose,
            };
            let mut times = purpose_times.lock().expect("no holder of the lock panics");
            *times.entry(purpose).or_default() += event.cpu_micros;
        };
        queue
            .with_max_fault_count(MAX_FAULT_COUNT)
            .with_event_sink(Some(Arc::new(observe_task)))
    }
}

fn check_size(name: &str, size_bytes: usize, max_bytes: usize) -> Result<(), GateJobError> {
    if size_bytes > max_bytes {
        let message = format!("the {name} would have {size_bytes} bytes; the limit is {max_bytes}");
        return Err(GateJobError::Input(message));
    }
    Ok(())
}

fn encode_judgement(
    gate: GateIndex,
    is_thorough: bool,
    input: &JudgementInput,
    judgement: &Judgement,
) -> Result<TaskOutcome, GateJobError> {
    let conclusion = Document::from_value(&judgement.conclusion);
    check_size("conclusion", conclusion.as_str().len(), MAX_JUDGEMENT_BYTES)?;
    let class = match judgement.conclusion.get_class() {
        syncsim_gate::ConclusionClass::Known => ConclusionClass::Known,
        syncsim_gate::ConclusionClass::Explained => ConclusionClass::Explained,
        syncsim_gate::ConclusionClass::Review => ConclusionClass::Review,
        syncsim_gate::ConclusionClass::New => ConclusionClass::New,
        syncsim_gate::ConclusionClass::Regression => ConclusionClass::Regression,
        syncsim_gate::ConclusionClass::Error => ConclusionClass::Error,
    };
    let outcome = JudgementOutcome::Concluded { class, conclusion };
    let sample_keys = judgement.sample_keys.iter().map(|key| Digest(key.0));
    Ok(TaskOutcome::Judgement(JudgementRecord {
        sample_keys: sample_keys.collect(),
        ..create_judgement_record(gate, is_thorough, input, outcome)
    }))
}

pub(super) fn create_judgement_record(
    gate: GateIndex,
    is_thorough: bool,
    input: &JudgementInput,
    outcome: JudgementOutcome,
) -> JudgementRecord {
    JudgementRecord {
        gate,
        seed: input.result.seed,
        is_thorough,
        token: input.token,
        outcome,
        sample_keys: Vec::new(),
        helper_machines: Vec::new(),
    }
}
