//! Resets of connections.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::{Action, action};
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::Generator;

pub(super) const CONNECTION_RESET: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.connectivity.reset_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_connection_resets()),
};

impl Generator<'_> {
    fn add_connection_resets(&mut self) {
        let connectivity = &self.scenario.connectivity;
        for key in self.draw_fault_keys(
            "resets",
            FaultKind::ConnectionReset,
            &connectivity.reset_count,
        ) {
            let target =
                self.targeting
                    .draw_period(FaultKind::ConnectionReset, VirtualDuration::ZERO, key);
            self.add_step(
                target.time,
                Action::ResetConnections(action::ResetConnections {
                    client: target.client,
                }),
            );
            self.targeting.record_return(target.time, target.client);
        }
    }
}
