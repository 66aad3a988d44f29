//! The stage that judges the final state.

use super::checkers::oracle::digest::ClientStates;
use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::engine::invariant::Invariant;
use crate::stage::PROBE_STATE_SUFFIX;

impl<E: Engine> Simulation<'_, E> {
    /// Judges the state `settled`, in which all clients have come to rest.
    pub(super) fn check_final_state(
        &mut self,
        settled: &ClientStates<E::Model>,
        invariants: &[Invariant<'_>],
    ) -> Result<(), Abort> {
        self.groups = self.list_members();
        self.checkers.check_final_state(&mut self.model, settled)?;
        self.check_invariants(invariants, true)?;
        self.checkers.check_acknowledged_edits()?;
        self.check_read_consistency(settled)
    }

    /// Settles after the edits and faults of a probe, and judges and returns the state of all clients.
    /// A violation gets `hint`, because its plan does not show that probe.
    pub(super) fn settle_probe_edits(
        &mut self,
        hint: &str,
    ) -> Result<ClientStates<E::Model>, Abort> {
        self.finish_recovery_stage()?;
        let clients = Vec::from_iter(self.plan.clients.iter().map(|client| client.id));
        let settled = self.observe_clients(&clients)?;
        let result = self.checkers.check_probe_state(&mut self.model, &settled);
        result.map_err(|mut violation| {
            violation.message.push_str(PROBE_STATE_SUFFIX);
            violation.add_hint(hint);
            Abort::from(violation)
        })?;
        Ok(settled)
    }
}
