//! The stage that judges the final state.

use super::checkers::oracle::digest::ClientStates;
use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::engine::invariant::Invariant;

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
}
