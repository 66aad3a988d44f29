//! The state machine of an execution.

use super::checkers::oracle::digest::ClientStates;
use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::engine::invariant::Invariant;
use crate::id::TraceHash;
use crate::model::Model;
use crate::plan::Plan;
use crate::result::{
    Coverage, ExecutionResult, HarnessError, HarnessErrorReason, Outcome, Violation,
};
use crate::stage::{PassedProbes, Stage};
use crate::time::VirtualDuration;
use crate::trace::inspection::InspectionRequest;
use crate::trace::{NullObserver, Observer};

/// Executes `plan`, settles, and evaluates the oracles. A panic of the engine is not caught here.
///
/// After an idle probe has passed, and around the control run of `isolation`, `engine` executes the plan
/// again; see [`Observer::restart_execution`].
pub fn execute_plan<E: Engine>(
    engine: &E,
    plan: &Plan,
    observer: Box<dyn Observer>,
) -> ExecutionResult {
    let plan = &*plan.expand_bulk_steps();
    let mut execution = Execution::new(engine, plan, observer);
    loop {
        let result = execution.run_through(Stage::LAST);
        let (Some(passed_probes), Some(progress)) =
            (execution.find_passed_probes(), &mut execution.progress)
        else {
            return result;
        };
        let tracer = &mut progress.simulation.world.tracer;
        let mut observer = std::mem::replace(&mut tracer.observer, Box::new(NullObserver));
        drop(execution);
        observer.restart_execution();
        execution = Execution::new(engine, plan, observer);
        execution.skip_probes(passed_probes);
    }
}

/// One execution of a plan, which advances by one [`Stage`] at a time.
///
/// Dropping it drops the engine's processes. A caller that exits next may leak it instead.
pub struct Execution<'a, E: Engine> {
    /// `None` for an invalid plan.
    progress: Option<Progress<'a, E>>,
    state: State,
}

enum State {
    Before(Stage),
    Ended(Outcome),
    ProbePassed(PassedProbes),
}

/// The simulation, and what one stage leaves for a later one.
struct Progress<'a, E: Engine> {
    simulation: Simulation<'a, E>,
    invariants: Vec<Invariant<'a>>,
    /// Empty until settlement has ended.
    settled: ClientStates<E::Model>,
    /// It is found before a restart can remove the item, and reported with the history.
    revoked_item: Option<Box<Violation>>,
    /// The same for a wrong sync status.
    wrong_status: Option<Box<Violation>>,
}

impl<'a, E: Engine> Execution<'a, E> {
    /// Returns an execution before its first stage, or one that has ended if `plan` is invalid or has
    /// not passed through [`Plan::expand_bulk_steps`].
    pub fn new(engine: &'a E, plan: &'a Plan, observer: Box<dyn Observer>) -> Self {
        let defect = plan.validate().err().map(|error| error.to_string());
        let describe_bulk_step = || "the plan's bulk steps are not expanded".to_owned();
        if let Some(message) = defect.or_else(|| plan.has_bulk_step().then(describe_bulk_step)) {
            let error = HarnessError {
                reason: HarnessErrorReason::InvalidPlan,
                message,
            };
            return Self {
                progress: None,
                state: State::Ended(Outcome::HarnessError(error)),
            };
        }
        let progress = Progress {
            simulation: Simulation::new(engine, plan, observer),
            invariants: engine.list_invariants(),
            settled: ClientStates::new(),
            revoked_item: None,
            wrong_status: None,
        };
        Self {
            progress: Some(progress),
            state: State::Before(Stage::Plan),
        }
    }

    /// Call it before the first stage, with the result of [`Execution::find_passed_probes`].
    pub fn skip_probes(&mut self, passed_probes: PassedProbes) {
        if let Some(progress) = &mut self.progress {
            progress.simulation.skip_probes(passed_probes);
        }
    }

    /// Returns the probes that a new execution must skip, if this one has ended in an idle probe that
    /// passed, or needs or is the control run of `isolation`. Its result is then a harness error.
    pub fn find_passed_probes(&self) -> Option<PassedProbes> {
        match self.state {
            State::ProbePassed(passed_probes) => Some(passed_probes),
            State::Before(_) | State::Ended(_) => None,
        }
    }

    /// Returns the stage that [`Execution::run_stage`] runs, or `None` once the execution has ended.
    pub fn get_next_stage(&self) -> Option<Stage> {
        match self.state {
            State::Before(stage) => Some(stage),
            State::Ended(_) | State::ProbePassed(_) => None,
        }
    }

    /// Runs the next stage, if there is one. A violation or a harness error ends the execution.
    pub fn run_stage(&mut self) {
        let (Some(stage), Some(progress)) = (self.get_next_stage(), &mut self.progress) else {
            return;
        };
        self.state = match progress.run_stage(stage) {
            Ok(()) => (Stage::ALL.into_iter().find(|&next| next > stage))
                .map_or(State::Ended(Outcome::Pass), State::Before),
            Err(abort) => progress.simulation.convert_abort(abort),
        };
    }

    /// Runs until the handler of `request` has returned or the execution ends, and gives that state to
    /// the observer. The execution cannot continue, and its outcome is no verdict.
    pub fn inspect(&mut self, request: InspectionRequest) {
        if let Some(progress) = &mut self.progress {
            progress.simulation.inspected_event_index = request.event_index;
        }
        while self.get_next_stage().is_some() {
            self.run_stage();
        }
        if let (Some(progress), State::Ended(_)) = (&mut self.progress, &self.state) {
            progress.simulation.report_inspection(request);
        }
    }

    /// Runs the remaining stages up to and including `last_stage`, and returns the result so far.
    ///
    /// Before [`Stage::LAST`], [`Outcome::Pass`] means only that no stage so far has failed. It is no
    /// verdict.
    pub fn run_through(&mut self, last_stage: Stage) -> ExecutionResult {
        while (self.get_next_stage()).is_some_and(|stage| stage <= last_stage) {
            self.run_stage();
        }
        let outcome = match &self.state {
            State::Before(_) => Outcome::Pass,
            State::Ended(outcome) => outcome.clone(),
            State::ProbePassed(_) => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::InternalError,
                message: "the plan was not executed again after a probe".into(),
            }),
        };
        match &self.progress {
            Some(progress) => progress.simulation.create_result(outcome),
            None => ExecutionResult {
                outcome,
                trace_hash: TraceHash(0),
                client_count: 0,
                edit_count: 0,
                event_count: 0,
                coverage: Coverage::default(),
            },
        }
    }
}

impl<E: Engine> Progress<'_, E> {
    fn run_stage(&mut self, stage: Stage) -> Result<(), Abort> {
        let simulation = &mut self.simulation;
        match stage {
            Stage::Plan => simulation.run_plan(&self.invariants)?,
            Stage::Settlement => self.settled = simulation.settle()?,
            Stage::FinalState => {
                simulation.record_connection_suspect();
                simulation.check_final_state(&self.settled, &self.invariants)?;
                self.wrong_status = (simulation.checkers)
                    .check_sync_statuses(&self.settled, simulation.world.now)
                    .err();
                self.revoked_item = simulation.find_revoked_item()?;
            }
            Stage::Recovery => simulation.check_recovery(&self.settled)?,
            Stage::History => {
                simulation.check_history(&self.settled)?;
                self.revoked_item.take().map_or(Ok(()), Err)?;
                self.wrong_status.take().map_or(Ok(()), Err)?;
            }
            Stage::Probes => {
                simulation.check_persistent_timers()?;
                simulation.checkers.meters.check_stale_sends()?;
                simulation.check_storage_growth()?;
                simulation.check_fault_leaks()?;
                simulation.check_edit_leaks()?;
                let vacuity = simulation.find_vacuity(&self.settled)?;
                if vacuity.is_none() {
                    simulation.check_unsynced_acknowledgement()?;
                    simulation.check_closed_tab()?;
                }
                simulation.check_leaked_state()?;
                if let Some(message) = vacuity {
                    return Err(Abort::from_reason(
                        HarnessErrorReason::VacuousExecution,
                        message,
                    ));
                }
            }
        }
        Ok(())
    }
}

impl<E: Engine> Simulation<'_, E> {
    fn run_plan(&mut self, invariants: &[Invariant<'_>]) -> Result<(), Abort> {
        (self.plan.check_deployment(&self.contract)).map_err(|mismatch| {
            Abort::from_reason(HarnessErrorReason::InvalidPlan, mismatch.to_string())
        })?;
        self.check_queried_register()?;
        self.get_step_runner().schedule_plan();
        self.run_with_invariants(invariants)?;
        // A fault of the last step must still apply to what that step causes at the same time.
        self.run_until(self.plan.barrier + VirtualDuration(1))
    }

    /// Returns why the execution has checked nothing, if that is so.
    fn find_vacuity(&mut self, settled: &ClientStates<E::Model>) -> Result<Option<String>, Abort> {
        let has_settled_edit = (settled.list_agreed_states())
            .any(|(notebook, state)| self.model.shows_any_edit(notebook, state));
        let planned_count = self.planned_edit_count;
        let omission = self
            .checkers
            .describe_omitted_edits(planned_count, self.executed_edit_count);
        if omission.is_some() {
            return Ok(omission);
        }
        if !self.has_visible_edit && self.checkers.expects_visible_edit() {
            // A custom model's edits may have no effect, as an `undo` of nothing has none. And a
            // subscriber need not show its edits, whose items another client may then delete.
            let may_have_no_effect =
                (E::Model::VIEW_SCHEMA.is_none() || self.has_subscriptions()) && planned_count > 0;
            if may_have_no_effect && self.run_control_edits()? == Some(true) {
                return Ok(None);
            }
            return Ok(Some(format!(
                "none of the plan's {planned_count} edits was ever visible on a client"
            )));
        }
        if !self
            .checkers
            .has_kept_no_edit(self.has_visible_edit, has_settled_edit)
        {
            return Ok(None);
        }
        let keeps_edits = self.run_control_edits()?;
        if keeps_edits.unwrap_or_else(|| !self.checkers.has_many_rejections()) {
            return Ok(None);
        }
        Ok(Some(format!(
            "the engine rejected or lost the plan's {planned_count} edits, and kept none of those \
             that were repeated after settlement, so nothing was checked"
        )))
    }

    fn convert_abort(&self, abort: Abort) -> State {
        let probes = self.idle.passed_probes;
        State::Ended(match (abort, &self.world.missing_api) {
            (Abort::ProbePassed(passed_probes), _) => return State::ProbePassed(*passed_probes),
            _ if probes.is_control_running() => {
                return State::ProbePassed(probes.abandon_control());
            }
            (Abort::HarnessError(error), _) => Outcome::HarnessError(*error),
            (Abort::Violation(violation), None) => {
                let mut violation = self
                    .checkers
                    .attribute_to_unfinished_start(violation, self.world.now);
                violation.complete_details();
                Outcome::Fail(violation)
            }
            (Abort::Violation(violation), Some(message)) => Outcome::HarnessError(HarnessError {
                reason: HarnessErrorReason::Unsupported,
                message: format!(
                    "{message}\nThe engine continued without it, and failed {}: {}",
                    violation.oracle, violation.message
                ),
            }),
        })
    }

    fn create_result(&self, outcome: Outcome) -> ExecutionResult {
        ExecutionResult {
            outcome,
            trace_hash: self.world.tracer.hasher.get_hash(),
            client_count: self.plan.clients.len() as u32,
            edit_count: self.executed_edit_count,
            event_count: self.world.event_count,
            coverage: Coverage {
                edit_counts: self.count_edits(),
                ..self
                    .world
                    .counters
                    .add_to_coverage(self.checkers.coverage.clone())
            },
        }
    }
}
