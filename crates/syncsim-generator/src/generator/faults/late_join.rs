//! Clients that join late.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::{Action, action};

use super::FaultGenerator;
use crate::generator::{Generator, shuffle_clients};

pub(super) const LATE_JOIN: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.late_join_count.is_zero(),
    add_initial_steps: Some(|generator| generator.add_late_joins()),
    add_aimed_steps: None,
};

impl Generator<'_> {
    /// At least one client runs from the start, so that the others have something to catch up on.
    fn add_late_joins(&mut self) {
        let keys = self.draw_fault_keys(
            "late_joins",
            FaultKind::LateJoin,
            &self.scenario.devices.late_join_count,
        );
        let clients = shuffle_clients(self.key.derive_named("late_clients"), self.client_count);
        let mut clients = clients[1..].to_vec();
        clients.retain(|&client| self.features.is_allowed_on(client, FaultKind::LateJoin));
        for (key, client) in keys.zip(clients) {
            // The `recovery` oracle's new clients are wiped ones. Without wipes, a member that joins
            // at the barrier downloads the final state instead.
            let joins_at_barrier = !self.features.is_allowed_on(client, FaultKind::Wipe)
                && key.derive_named("barrier").draw_below(2) == 0;
            let at = match joins_at_barrier {
                true => self.end,
                false => self.draw_time(key),
            };
            self.add_step(at, Action::JoinLate(action::JoinLate { client }));
            self.targeting.record_return(at, client);
        }
    }
}
