//! Chains of two to four faults that interrupt code which rarely runs, and remove what would repair it.
//!
//! Swarm variation seldom enables all faults of a chain in a seed that has few others, and every other
//! fault may repair the damage. So a chain does not depend on that selection. Only swarm seeds have
//! chains, beyond the scenario's counts, and only of faults that it states and the contract allows.

mod compaction;
mod handover;
mod reupload;

use syncsim_core::contract::FaultKind;

use super::Generator;
use super::faults::is_fault_stated;

impl Generator<'_> {
    /// Adds the chains. The plan must have its tabs and its restores of the backend.
    pub(super) fn add_fault_chains(&mut self) {
        let key = self.key.derive_named("fault_chains");
        if self.features.is_swarm() && self.moments.draw_is_aimed(key) {
            self.add_interrupted_compaction(key.derive_named("compaction"));
            self.add_interrupted_reuploads(key.derive_named("reupload"));
            self.add_tab_handovers(key.derive_named("handover"));
        }
    }

    fn may_chain_fault(&self, kind: FaultKind) -> bool {
        is_fault_stated(self.scenario, kind) && self.features.is_fault_allowed(kind)
    }
}
