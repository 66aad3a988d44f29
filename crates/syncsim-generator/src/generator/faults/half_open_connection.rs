//! Half-open connections. Silent offline periods cause them too.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, action};
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const HALF_OPEN_CONNECTION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.connectivity.half_open_count.is_zero()
            || !scenario.connectivity.silent_probability.is_zero()
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_half_open_connections()),
};

impl Generator<'_> {
    fn add_half_open_connections(&mut self) {
        let connectivity = &self.scenario.connectivity;
        for key in self.draw_fault_keys(
            "half_open",
            FaultKind::HalfOpenConnection,
            &connectivity.half_open_count,
        ) {
            let target = self.targeting.draw_period(
                FaultKind::HalfOpenConnection,
                VirtualDuration::ZERO,
                key,
            );
            let client = target.client;
            let notified = choose_value(key, &[None, Some(NodeId::Backend), Some(client.into())]);
            self.add_step(
                target.time,
                Action::HalfOpenConnections(action::HalfOpenConnections { client, notified }),
            );
            let timeout = self
                .features
                .contracts
                .get_contract(client)
                .transport_timeout;
            let is_notified = notified == Some(client.into());
            self.targeting.record_return(
                if is_notified {
                    target.time
                } else {
                    target.time + timeout
                },
                client,
            );
        }
    }
}
