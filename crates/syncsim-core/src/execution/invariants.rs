//! Evaluates an engine's own invariants, after a sample of the plan's steps and after settlement.

use std::collections::BTreeSet;

use super::instance::Instance;
use super::simulation::{Abort, Simulation};
use crate::boundary::Context;
use crate::engine::invariant::{ClientState, EditStatus, Invariant, JsonValue, SystemState};
use crate::engine::{Engine, EngineError, Node};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::result::{Oracle, SETTLED_INVARIANTS_CHECK, Violation};
use crate::time::{VirtualDuration, VirtualTime};

/// The most steps after which invariants are evaluated. That bounds their cost in a long plan.
const MAX_SAMPLED_STEP_COUNT: usize = 40;
/// The times after such a step: at once, around a round trip, and when its effects have spread.
const DELAYS: [VirtualDuration; 3] = [
    VirtualDuration(1),
    VirtualDuration::from_millis(50),
    VirtualDuration::from_secs(2),
];

impl<E: Engine> Simulation<'_, E> {
    /// Runs up to the last time before the barrier at which `invariants` are evaluated.
    pub(super) fn run_with_invariants(
        &mut self,
        invariants: &[Invariant<'_>],
    ) -> Result<(), Abort> {
        if invariants.is_empty() {
            return Ok(());
        }
        let steps = &self.plan.steps;
        let interval = steps.len().div_ceil(MAX_SAMPLED_STEP_COUNT).max(1);
        let times: BTreeSet<VirtualTime> = (steps.iter().rev().step_by(interval))
            .flat_map(|step| DELAYS.map(|delay| step.at + delay))
            .collect();
        for &time in times.range(..=self.plan.barrier + DELAYS[0]) {
            self.run_until(time)?;
            self.check_invariants(invariants, false)?;
        }
        Ok(())
    }

    pub(super) fn check_invariants(
        &mut self,
        invariants: &[Invariant<'_>],
        is_settled: bool,
    ) -> Result<(), Abort> {
        if invariants.is_empty() {
            return Ok(());
        }
        // An invariant may require the state of every process once the system has settled.
        let world = &mut self.world;
        let is_settled = is_settled
            && !(world.processes.list_indexes()).any(|process| world.runs_separate_build(process));
        let counts = &mut self.checkers.coverage.check_counts;
        *counts.entry(SETTLED_INVARIANTS_CHECK.into()).or_default() += u64::from(is_settled);
        let mut state = self.collect_system_state(is_settled)?;
        let contracts = &self.world.contracts;
        let all_clients = contracts
            .has_kinds()
            .then(|| std::mem::take(&mut state.clients));
        self.world.tracer.observer.enter_model();
        for invariant in invariants {
            if let Some(all_clients) = &all_clients {
                // An invariant was written for the states of its own project's clients.
                let kind_index = invariant.client_kind_index;
                if kind_index.is_some_and(|index| !contracts.list_used_kinds().contains(&index)) {
                    continue;
                }
                state.clients.clone_from(all_clients);
                state.clients.retain(|entry| {
                    kind_index.is_none()
                        || contracts.find_kind_index(entry.client.into()) == kind_index
                });
            }
            let name = invariant.get_name();
            if let Some(message) = invariant.find_violation(&state) {
                let message = format!(
                    "At {}, the invariant `{name}` fails: {message}",
                    self.world.now
                );
                return Err(Violation::new(Oracle::Model, name, message).into());
            }
        }
        Ok(())
    }

    fn collect_system_state(&mut self, is_settled: bool) -> Result<SystemState, Abort> {
        let mut system = SystemState {
            is_settled,
            ..SystemState::default()
        };
        let table = self.world.table.clone();
        for (index, &process) in table
            .list_node_processes(NodeId::Backend)
            .iter()
            .enumerate()
        {
            match self.report_state(process)? {
                state if index == 0 => system.backend = state,
                state => (system.services)
                    .extend(state.map(|state| (table.rows[process].plan.name.clone(), state))),
            }
        }
        for client in self.plan.clients.iter().map(|client| client.id) {
            for &process in table.list_node_processes(client.into()) {
                (system.clients).extend(
                    self.report_state(process)?
                        .map(|state| ClientState { client, state }),
                );
            }
        }
        system.edits = (self.checkers.get_ledger().get_records().iter())
            .map(|record| EditStatus {
                id: record.id,
                client: record.client,
                notebook: record.notebook,
                acknowledgement: record.find_highest_acknowledgement(),
                is_rejected: record.rejected_at.is_some(),
            })
            .collect();
        Ok(system)
    }

    /// Returns `None` if `process` cannot run a handler now, or runs a separate build, whose state
    /// the invariants were not written for.
    fn report_state(&mut self, process: ProcessIndex) -> Result<Option<JsonValue>, Abort> {
        let world = &self.world;
        if !world.processes[process].accepts_any_input() || world.runs_separate_build(process) {
            return Ok(None);
        }
        self.call_report_state(process)
    }

    /// Returns `None` if `process` is stopped.
    pub(super) fn call_report_state(
        &mut self,
        process: ProcessIndex,
    ) -> Result<Option<JsonValue>, Abort> {
        let world = &mut self.world;
        let node: &mut dyn Node = match &mut self.instances[process] {
            Instance::Backend(backend) => backend,
            Instance::Client(client) => client,
            Instance::Stopped => return Ok(None),
        };
        world.enter_read(process, 0);
        // The real engine never makes this call, so it meets no storage error.
        let storage_errors = std::mem::take(&mut world.get_device_mut(process).storage_errors);
        let mut result = node.report_state(&mut Context::new(world));
        world.get_device_mut(process).storage_errors = storage_errors;
        if world.is_operation_deferred(process) {
            result = Err(EngineError::with_kind(
                "deferred_state",
                "`report_state` must not wait",
            ));
        }
        self.finish_handler(result).map(Some)
    }
}
