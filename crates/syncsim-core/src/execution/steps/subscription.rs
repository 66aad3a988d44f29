//! Keeps a member in each notebook through which the oracles see all of its items.

use crate::engine::Engine;
use crate::execution::simulation::{Abort, Simulation};
use crate::result::HarnessErrorReason;
use crate::world::scheduler::pending::Cause;

impl<E: Engine> Simulation<'_, E> {
    /// Returns true if a step of the plan gives a client a query.
    pub(in crate::execution) fn has_subscriptions(&self) -> bool {
        self.access.queried_register.is_some()
    }

    /// Refuses a plan with a query if the model has no register to which that could apply.
    pub(in crate::execution) fn check_queried_register(&self) -> Result<(), Abort> {
        if self.has_subscriptions() || self.plan.list_subscribers().is_empty() {
            return Ok(());
        }
        let message = "the plan has a `subscribe` step, but the model has no register to query";
        Err(Abort::from_reason(
            HarnessErrorReason::InvalidPlan,
            message.into(),
        ))
    }

    /// In each notebook whose members all have a query, subscribes the first one to everything. Call it
    /// once the members are final. The generator cannot do this, because every subsequence of a plan is a plan.
    pub(in crate::execution) fn ensure_complete_replicas(&mut self) {
        if self.world.queries.is_empty() {
            return;
        }
        let key = self.world.seed_key.derive_named("complete replica");
        for (notebook, members) in self.list_members() {
            let has_query = |&client| self.world.queries.contains_key(&(client, notebook));
            if let Some(&client) = members.first().filter(|_| members.iter().all(has_query)) {
                let process = self.world.table.get_main_process(client.into());
                let cause = Cause::from_key(key.derive(notebook.0.into()));
                self.world.change_query(process, notebook, None, cause);
            }
        }
    }
}
