//! The `[[phases]]` of a scenario.

use syncsim_core::contract::FaultKind;

use super::{Generator, shuffle_clients};

impl Generator<'_> {
    pub(super) fn add_phases(&mut self) {
        for (index, phase) in (0..).zip(&self.scenario.phases) {
            let key = self.key.derive_named("phases").derive(index);
            let at = phase.start.sample(key.derive_named("start")).into();
            let duration = phase.duration.sample(key.derive_named("duration"));
            self.add_global_conditions(
                at,
                Some(duration),
                &phase.network,
                key.derive_named("network"),
            );
            if self
                .features
                .is_fault_enabled("phase_outages", FaultKind::Offline)
            {
                let count = phase.offline_client_count.sample(key.derive_named("count"));
                let clients = shuffle_clients(key.derive_named("clients"), self.client_count);
                let window = phase.reconnect_window.sample(key.derive_named("window"));
                self.add_shared_outage(
                    at,
                    clients.into_iter().take(count as usize),
                    duration,
                    window,
                    key,
                );
            }
        }
    }
}
