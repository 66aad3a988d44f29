//! Executes shrunk plans and their neighbors, and records what each execution did.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_core::time::VirtualTime;
use syncsim_executor::{CoverageMap, ExecutorError, PlanSource};
use syncsim_report::problem::SavedPlanStatus;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::failure::is_same_failure;
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::{Attempt, AttemptFailureCause, ExecutionLimits};
use syncsim_shrink::hash_plan;
use syncsim_task::{PendingTask, TaskOperation, TaskQueue};

use crate::affinity::Weights;
use crate::failure_set::{FailureSet, Origin};
use crate::features::{Evidence, Feature, Neighbor, list_execution_features};
use crate::problem::{FoundProblem, cluster_failures};
use crate::symptom::Symptom;

/// A longer plan gives only evenly spaced steps a neighbor.
const MAX_NEIGHBOR_COUNT: usize = 12;
/// What a plan without steps has executed by this time, every plan does.
const STARTUP_END: VirtualTime = VirtualTime(1_000_000);

/// The evidence that earlier collectors have gathered, on one build and with equal limits. Clones share it.
#[derive(Clone, Default)]
pub struct EvidenceCache(Arc<Mutex<CachedEvidence>>);

/// By the excluded startup lines, and then by the hash of the plan.
type CachedEvidence = BTreeMap<Vec<usize>, BTreeMap<u128, Evidence>>;

impl EvidenceCache {
    fn lock_evidence(&self) -> MutexGuard<'_, CachedEvidence> {
        self.0.lock().expect("no holder panics")
    }
}

/// Gathers the evidence for a build's failures, once for each.
pub struct EvidenceCollector {
    queue: TaskQueue,
    limits: ExecutionLimits,
    pub(crate) evidence: BTreeMap<Origin, Evidence>,
    cache: Option<EvidenceCache>,
    coverage_map: Arc<CoverageMap>,
    /// The lines of an engine's start, whose breakpoints would cost most of the time.
    startup_lines: Option<Vec<usize>>,
}

/// What a saved plan does on the collector's build.
pub struct SavedPlanResult {
    pub status: SavedPlanStatus,
    /// The failure on this build, if the status is `Failing`.
    pub failure: Option<ShrunkFailure>,
}

/// A plan whose execution has started.
struct Observation {
    plan: Plan,
    task: PendingTask,
}

/// Like [`estimate_problems`](crate::estimate_problems), with the evidence of `collector` if there is one.
pub fn find_problems(
    failures: &FailureSet,
    collector: Option<&EvidenceCollector>,
) -> Vec<FoundProblem> {
    find_weighted_problems(failures, collector, &Weights::FITTED)
}

/// Like [`find_problems`], with other weights.
pub fn find_weighted_problems(
    failures: &FailureSet,
    collector: Option<&EvidenceCollector>,
    weights: &Weights,
) -> Vec<FoundProblem> {
    match collector {
        Some(it) => cluster_failures(failures, &it.evidence, it.list_lines(), weights),
        None => cluster_failures(failures, &BTreeMap::new(), &[], weights),
    }
}

impl EvidenceCollector {
    /// No evidence is gathered after the deadline of `queue`.
    pub fn new(queue: TaskQueue, limits: ExecutionLimits) -> Self {
        Self {
            queue,
            limits,
            evidence: BTreeMap::new(),
            cache: None,
            coverage_map: Arc::default(),
            startup_lines: None,
        }
    }

    /// Returns a collector that executes no sample whose evidence `cache` has, and adds the others to it.
    #[must_use]
    pub fn with_cache(self, cache: EvidenceCache) -> Self {
        Self {
            cache: Some(cache),
            ..self
        }
    }

    pub(crate) fn list_lines(&self) -> &[SourceFrame] {
        self.coverage_map.list_lines()
    }

    /// Executes the first `max_sample_count` samples of `failures`. They start in order, so a deadline spares the first.
    pub fn gather_evidence(&mut self, failures: &FailureSet, max_sample_count: usize) {
        let mut samples = failures.list_samples_by_priority();
        samples.truncate(max_sample_count);
        samples.retain(|(origin, _)| !self.evidence.contains_key(origin));
        let Some((_, first_failure)) = samples.first() else {
            return;
        };
        if self.startup_lines.is_none() {
            let Ok(map) = self.queue.get_coverage_map() else {
                return;
            };
            self.coverage_map = map.clone();
            self.startup_lines = Some(self.list_startup_lines(&first_failure.plan));
        }
        let startup_lines = self.startup_lines.clone().unwrap_or_default();
        if let Some(cache) = &self.cache
            && let Some(cached) = cache.lock_evidence().get(&startup_lines)
        {
            let find_cached = |(origin, failure): &&(Origin, ShrunkFailure)| {
                Some((*origin, cached.get(&hash_plan(&failure.plan))?.clone()))
            };
            self.evidence.extend(samples.iter().filter_map(find_cached));
            samples.retain(|(origin, _)| !self.evidence.contains_key(origin));
        }
        let start_sample = |(origin, failure): &&(Origin, ShrunkFailure)| {
            let observation = self.start_observation(failure.plan.clone());
            (*origin, observation, self.start_neighbors(&failure.plan))
        };
        for (origin, observation, neighbors) in Vec::from_iter(samples.iter().map(start_sample)) {
            let plan_hash = hash_plan(&observation.plan);
            if let Ok(Some(evidence)) = wait_for_evidence(observation, neighbors) {
                if let Some(cache) = &self.cache {
                    let mut cached = cache.lock_evidence();
                    cached
                        .entry(startup_lines.clone())
                        .or_default()
                        .insert(plan_hash, evidence.clone());
                }
                self.evidence.insert(origin, evidence);
            }
        }
    }

    /// Executes a plan that was saved with another build.
    pub fn execute_saved_plan(
        &self,
        saved: &ShrunkFailure,
        contract: &Contract,
    ) -> Result<SavedPlanResult, ExecutorError> {
        if check_plan_contract(&saved.plan, contract).is_err() {
            return Ok(SavedPlanResult {
                status: SavedPlanStatus::Changed,
                failure: None,
            });
        }
        let source = PlanSource::Plan(&saved.plan);
        let attempt = self.queue.execute_plan(source, self.limits)?;
        let mut failure = None;
        let status = match &attempt {
            Attempt::Completed(report) => match &report.result.outcome {
                Outcome::Pass => SavedPlanStatus::Fixed,
                Outcome::Fail(violation) if is_same_failure(&saved.violation, violation) => {
                    failure = Some(ShrunkFailure {
                        violation: (**violation).clone(),
                        trace_hash: report.result.trace_hash,
                        ..saved.clone()
                    });
                    SavedPlanStatus::Failing
                }
                Outcome::Fail(_) | Outcome::HarnessError(_) => SavedPlanStatus::Changed,
            },
            Attempt::Failed(attempt) if attempt.cause == AttemptFailureCause::Killed => {
                return Err(ExecutorError::Host(attempt.message.clone()));
            }
            Attempt::Failed(_) => SavedPlanStatus::Changed,
        };
        Ok(SavedPlanResult { status, failure })
    }

    fn list_startup_lines(&self, plan: &Plan) -> Vec<usize> {
        if self.list_lines().is_empty() {
            return Vec::new();
        }
        let empty_plan = Plan {
            steps: Vec::new(),
            ..plan.clone()
        };
        let result = self.start_observation(empty_plan).task.wait_for_coverage();
        let mut lines = result.map(|(_, lines)| lines).unwrap_or_default();
        lines.retain(|_, time| *time < STARTUP_END);
        lines.into_keys().collect()
    }

    /// Also returns whether each neighbor lacks the creation of an item.
    fn start_neighbors(&self, plan: &Plan) -> Vec<(Observation, bool)> {
        let step_count = plan.steps.len();
        let indexes = (0..step_count).step_by(step_count.div_ceil(MAX_NEIGHBOR_COUNT).max(1));
        let start_neighbor = |index| {
            let mut plan = plan.clone();
            let step = plan.steps.remove(index);
            let lacks_creation = (step.action.get_edit()).is_some_and(|edit| edit.target.is_none());
            (self.start_observation(plan), lacks_creation)
        };
        indexes.map(start_neighbor).collect()
    }

    fn start_observation(&self, plan: Plan) -> Observation {
        let operation = TaskOperation::MeasureCoverage {
            excluded_lines: self.startup_lines.clone().unwrap_or_default(),
        };
        let task = (self.queue).start_operation(PlanSource::Plan(&plan), self.limits, operation);
        Observation { plan, task }
    }
}

fn wait_for_evidence(
    observation: Observation,
    observations: Vec<(Observation, bool)>,
) -> Result<Option<Evidence>, ExecutorError> {
    let Some((_, features)) = observation.wait_for_features()? else {
        return Ok(None);
    };
    let mut neighbors = Vec::new();
    for (observation, lacks_creation) in observations {
        let result = match observation.wait_for_features() {
            Err(ExecutorError::InvalidInput(_)) => None,
            result => result?,
        };
        neighbors.extend(result.map(|(symptom, features)| Neighbor {
            symptom,
            features,
            lacks_creation,
        }));
    }
    Ok(Some(Evidence {
        features,
        neighbors,
    }))
}

type Finding = (Option<Symptom>, BTreeSet<Feature>);

impl Observation {
    /// Returns `None` unless the plan passes or fails.
    fn wait_for_features(self) -> Result<Option<Finding>, ExecutorError> {
        let (Attempt::Completed(report), lines) = self.task.wait_for_coverage()? else {
            return Ok(None);
        };
        let symptom = match &report.result.outcome {
            Outcome::Pass => None,
            Outcome::Fail(violation) => Some(Symptom::from(&**violation)),
            Outcome::HarnessError(_) => return Ok(None),
        };
        let features = list_execution_features(&self.plan, &report.result.coverage, &lines);
        Ok(Some((symptom, features)))
    }
}
