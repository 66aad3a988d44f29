//! Runs a campaign's shrink on idle cores of the worker and of its farm, and saves its state as it goes.
//!
//! The leader gets the state for another worker, and a file keeps it for the next start of this one.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_executor::PlanSource;
use syncsim_farm::id::{CampaignId, MachineId};
use syncsim_farm::limits::MAX_HELPER_MACHINE_COUNT;
use syncsim_farm::message::{Payload, ShrinkInput};
use syncsim_farm::record::ResultRecord;
use syncsim_runner::failure::TRUNCATION_MARKER;
use syncsim_shrink::{OriginalFailure, ShrinkDepth, ShrinkOutcome, ShrinkState};
use syncsim_task::{
    Fleet, HelperMachines, InlineBackend, LeasedSearch, SharedExecutor, ShrinkResult,
    ShrinkStateFile, TaskQueue, resume_shrink,
};

use crate::backend::Job;

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// An older state belongs to a shrink that another worker has finished.
const MAX_STATE_AGE: Duration = Duration::from_secs(7 * 24 * 3_600);

/// What the shrinks of one worker share.
pub(super) struct ShrinkHost {
    state_directory: PathBuf,
    core_count: usize,
    fleet: Arc<Fleet>,
    running_job_count: AtomicUsize,
    running_shrink_count: AtomicUsize,
}

/// Counts as one while it lives.
pub(super) struct CountGuard<'a>(&'a AtomicUsize);

impl<'a> CountGuard<'a> {
    fn new(counter: &'a AtomicUsize) -> Self {
        counter.fetch_add(1, Ordering::Relaxed);
        Self(counter)
    }
}

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ShrinkHost {
    pub fn new(state_directory: PathBuf, core_count: usize, fleet: Arc<Fleet>) -> Self {
        let entries = std::fs::read_dir(&state_directory).into_iter().flatten();
        for entry in entries.flatten() {
            let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
            if modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_STATE_AGE)) {
                _ = std::fs::remove_file(entry.path());
            }
        }
        Self {
            state_directory,
            core_count,
            fleet,
            running_job_count: AtomicUsize::new(0),
            running_shrink_count: AtomicUsize::new(0),
        }
    }

    /// A job of any kind must hold the result while it runs.
    pub fn occupy_core(&self) -> CountGuard<'_> {
        CountGuard::new(&self.running_job_count)
    }

    /// Returns a queue on `backend` whose prefetched candidates also run on idle workers. The
    /// machines whose results it returns are added to `job.helpers`.
    pub fn create_spreading_queue(
        &self,
        backend: Arc<InlineBackend>,
        job: &Job,
        source: PlanSource<'_>,
    ) -> TaskQueue {
        let PlanSource::Seed(scenario, seed) = source else {
            return backend.into();
        };
        // A race with a helper would start a further runner on this worker.
        if !job.allows_parallel_plans {
            return backend.into();
        }
        let search = LeasedSearch {
            fleet: self.fleet.clone(),
            owner: job.owner,
            scenario: Arc::new(scenario.clone()),
            seed,
            helpers: job.helpers.clone(),
            started_at: Instant::now(),
        };
        search.create_queue(backend)
    }

    /// A job that uses spare cores must hold the result while it runs.
    pub fn start_search(&self) -> CountGuard<'_> {
        CountGuard::new(&self.running_shrink_count)
    }

    pub fn run_shrink(
        &self,
        executor: &SharedExecutor,
        job: &Job,
        source: PlanSource<'_>,
    ) -> ShrinkResult {
        let _guard = self.start_search();
        let started_at = Instant::now();
        let timeout = job.spec.shrink_timeout_millis.map(Duration::from_millis);
        let backend = InlineBackend::new(
            executor.clone(),
            self.count_spare_jobs(job.allows_parallel_plans),
        );
        let local_queue = TaskQueue::from(backend.clone());
        let queue = self.create_spreading_queue(backend.clone(), job, source);
        let plan = queue.resolve_plan(source)?;
        let file = ShrinkStateFile::new(
            &self.state_directory,
            job.spec.build,
            &plan,
            job.spec.limits,
        );
        let (file, state) = load_state(file, job.campaign, job.input.as_ref(), &plan);
        let mut saved_at = Instant::now();
        let mut observe_progress = |state: &ShrinkState, _: &Plan| {
            backend.set_spare_job_count(self.count_spare_jobs(job.allows_parallel_plans));
            if saved_at.elapsed() >= SAVE_INTERVAL {
                save_state(state, &file, job);
                saved_at = Instant::now();
            }
            if timeout.is_some_and(|timeout| started_at.elapsed() >= timeout) {
                return ControlFlow::Break(());
            }
            ControlFlow::Continue(())
        };
        let outcome = resume_or_restart_search(state, &job.helpers, |state, may_spread| {
            resume_shrink(
                if may_spread { &queue } else { &local_queue },
                &plan,
                job.limits,
                ShrinkDepth::Fine,
                state,
                &mut observe_progress,
            )
        })?;
        if outcome.is_ok() {
            file.remove_state();
        }
        Ok(outcome)
    }

    /// Returns one running search's share of the cores that no job uses.
    pub fn count_spare_jobs(&self, allows_parallel_plans: bool) -> usize {
        if !allows_parallel_plans {
            return 0;
        }
        let job_count = self.running_job_count.load(Ordering::Relaxed);
        let shrink_count = self.running_shrink_count.load(Ordering::Relaxed);
        self.core_count.saturating_sub(job_count) / shrink_count
    }
}

/// Returns the file of `campaign`, and the longest state that starts from the verdict in `input`:
/// the file's, the leader's or a new one.
fn load_state(
    file: ShrinkStateFile,
    campaign: CampaignId,
    input: Option<&Payload>,
    plan: &Plan,
) -> (ShrinkStateFile, ShrinkState) {
    let file = file.restrict_to_campaign(campaign);
    let input = input
        .and_then(ShrinkInput::from_payload)
        .unwrap_or_default();
    let record = input.failure.decode::<ResultRecord>().ok();
    let new_state = record.as_ref().and_then(|it| create_state(it, plan));
    // A discard may have replaced the result from which a saved search has started, even while that ran.
    let starts_from_verdict = |state: &ShrinkState| match (&new_state, &record) {
        (Some(new_state), _) => new_state.has_same_original_result(state),
        (None, Some(record)) => state.find_original_event_count() == Some(record.event_count),
        (None, None) => true,
    };
    let saved_states = [ShrinkState::from_bytes(&input.state.0), file.load_state()];
    let state = saved_states
        .into_iter()
        .flatten()
        .filter(|it| starts_from_verdict(it) && it.machine_ids.len() <= MAX_HELPER_MACHINE_COUNT)
        .max_by_key(ShrinkState::get_execution_count);
    (file, state.or(new_state).unwrap_or_default())
}

/// Returns the state after the result behind the seed's verdict, unless a text of it is truncated.
fn create_state(record: &ResultRecord, plan: &Plan) -> Option<ShrinkState> {
    let Outcome::Fail(violation) = &record.outcome else {
        return None;
    };
    // Candidates are compared with the whole kind, and the end of the message selects the stage.
    let is_truncated = |text: &str| text.ends_with(TRUNCATION_MARKER);
    if is_truncated(&violation.kind) || is_truncated(&violation.message) {
        return None;
    }
    let failure = OriginalFailure {
        violation,
        event_count: record.event_count,
        edit_count: record.edit_count,
    };
    Some(ShrinkState::from_original_failure(plan, failure))
}

fn save_state(state: &ShrinkState, file: &ShrinkStateFile, job: &Job) {
    // Whoever continues from the state must report these machines, so that a discard finds its shrink.
    let mut machines = BTreeSet::from_iter(job.helpers.list_machines());
    machines.insert(job.machine);
    let mut state = state.clone();
    state.machine_ids = Vec::from_iter(machines.into_iter().map(|machine| machine.0));
    let bytes = state.to_bytes();
    if let Err(error) = file.save_state(&bytes) {
        tracing::warn!(%error, "cannot save the state of a shrink");
    }
    job.progress.replace_state(Some(Payload(bytes.into())));
}

/// A mismatch is recorded for this machine alone, so it must not rest on the executions of another
/// one, in `state` or as a helper. The second argument of `run_search` is whether it may use helpers.
fn resume_or_restart_search(
    state: ShrinkState,
    helpers: &HelperMachines,
    mut run_search: impl FnMut(ShrinkState, bool) -> ShrinkResult,
) -> ShrinkResult {
    let is_resumed = state.get_execution_count() > 0;
    helpers.replace_machines(state.machine_ids.iter().copied().map(MachineId).collect());
    match run_search(state, true)? {
        Ok(ShrinkOutcome::Nondeterministic { .. })
            if is_resumed || !helpers.list_machines().is_empty() =>
        {
            helpers.replace_machines(BTreeSet::new());
            run_search(ShrinkState::default(), false)
        }
        outcome => Ok(outcome),
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::id::{Seed, TraceHash};
    use syncsim_core::plan::{PLAN_VERSION, SettlementPlan};
    use syncsim_core::result::{ExecutionResult, Oracle, Violation};
    use syncsim_farm::id::ExecutionId;

    use super::*;

    fn create_plan() -> Plan {
        Plan {
            version: PLAN_VERSION,
            seed: Seed(0),
            clients: Vec::new(),
            steps: Vec::new(),
            barrier: Default::default(),
            settlement: SettlementPlan {
                timeout: Default::default(),
                quiescence_period: Default::default(),
            },
            event_limit: 1,
            topology: None,
        }
    }

    fn create_result(outcome: Outcome) -> ExecutionResult {
        ExecutionResult {
            outcome,
            trace_hash: TraceHash(0),
            client_count: 0,
            edit_count: 2,
            event_count: 3,
            coverage: Default::default(),
        }
    }

    fn create_saved_state() -> ShrinkState {
        ShrinkState::from_original_result(&create_plan(), &create_result(Outcome::Pass))
    }

    fn create_failure(kind: &str, message: &str) -> ExecutionResult {
        create_result(Outcome::Fail(Violation::new(Oracle::Model, kind, message)))
    }

    fn create_record(result: &ExecutionResult) -> ResultRecord {
        ResultRecord {
            seed: Seed(0),
            execution_id: ExecutionId(1),
            outcome: result.outcome.clone(),
            trace_hash: result.trace_hash,
            client_count: result.client_count,
            edit_count: result.edit_count,
            event_count: result.event_count,
            checkpoints: Default::default(),
        }
    }

    #[test]
    fn verdict_replaces_the_first_execution_unless_it_is_truncated() {
        let plan = create_plan();
        let truncated = format!("text{TRUNCATION_MARKER}");
        for (kind, message, is_used) in [
            ("kind", "text", true),
            (&truncated, "text", false),
            ("kind", &truncated, false),
        ] {
            let result = create_failure(kind, message);
            let expected = is_used.then(|| ShrinkState::from_original_result(&plan, &result));
            assert_eq!(create_state(&create_record(&result), &plan), expected);
        }
    }

    #[test]
    fn state_is_resumed_only_by_its_campaign_and_from_the_current_verdict() {
        let plan = create_plan();
        let same = create_failure("kind", "text");
        let other = create_failure("other kind", "text");
        let truncated = create_failure("kind", &format!("text{TRUNCATION_MARKER}"));
        let other_truncated = ExecutionResult {
            event_count: 4,
            ..truncated.clone()
        };
        let [same_state, other_state] =
            [&same, &other].map(|result| ShrinkState::from_original_result(&plan, result));
        let mut saved_state = same_state.clone();
        saved_state.machine_ids = vec![3];
        let (saved_bytes, empty_state) = (saved_state.to_bytes(), ShrinkState::default());
        // The campaign, its verdict, whether the leader has the state instead of the file, and the expected state.
        for (campaign, verdict, is_on_leader, expected) in [
            (1, None, false, &saved_state),
            (1, Some(&same), false, &saved_state),
            (1, Some(&same), true, &saved_state),
            (1, Some(&other), false, &other_state),
            (1, Some(&other), true, &other_state),
            (1, Some(&truncated), true, &saved_state),
            (1, Some(&other_truncated), true, &empty_state),
            (2, None, false, &empty_state),
            (2, Some(&same), false, &same_state),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let build = "0".repeat(64).parse().unwrap();
            let open_file =
                || ShrinkStateFile::new(directory.path(), build, &plan, Default::default());
            let mut input = ShrinkInput::default();
            if is_on_leader {
                input.state = Payload(saved_bytes.clone().into());
            } else {
                let file = open_file().restrict_to_campaign(CampaignId(1));
                file.save_state(&saved_bytes).unwrap();
            }
            let input = verdict.map(|result| {
                input.failure = Payload::encode(&create_record(result)).unwrap();
                input.to_payload()
            });
            let (_, state) = load_state(open_file(), CampaignId(campaign), input.as_ref(), &plan);
            assert_eq!(&state, expected, "{campaign} {verdict:?} {is_on_leader}");
        }
    }

    #[test]
    fn mismatch_is_reported_only_by_a_search_from_an_empty_state_without_helpers() {
        for (state, has_helper, expected_searches) in [
            (create_saved_state(), false, &[(1, true), (0, false)][..]),
            (ShrinkState::default(), true, &[(0, true), (0, false)]),
            (ShrinkState::default(), false, &[(0, true)]),
        ] {
            let helpers = HelperMachines::default();
            let mut searches = Vec::new();
            let outcome = resume_or_restart_search(state, &helpers, |state, may_spread| {
                searches.push((state.get_execution_count(), may_spread));
                if has_helper && may_spread {
                    helpers.add_machine(MachineId(1));
                }
                let message = state.get_execution_count().to_string();
                Ok(Ok(ShrinkOutcome::Nondeterministic { message }))
            });
            assert_eq!(searches, expected_searches);
            assert_eq!(helpers.list_machines(), []);
            assert!(
                matches!(outcome, Ok(Ok(ShrinkOutcome::Nondeterministic { message })) if message == "0")
            );
        }
    }

    #[test]
    fn resumed_search_rests_on_the_machines_of_its_state() {
        let mut state = create_saved_state();
        state.machine_ids = vec![3, 5];
        let state = ShrinkState::from_bytes(&state.to_bytes()).unwrap();
        let helpers = HelperMachines::default();
        let error = syncsim_executor::ExecutorError::Host("the search has ended".to_owned());
        resume_or_restart_search(state, &helpers, |_, _| Err(error.clone())).unwrap_err();
        assert_eq!(helpers.list_machines(), [3, 5].map(MachineId));
    }
}
