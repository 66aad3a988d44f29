//! Suspensions of single clients. Those between sessions are in `sessions`.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::{Action, action};

use super::FaultGenerator;
use crate::generator::Generator;

pub(super) const SUSPENSION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        scenario.sessions.max_device_time.is_some() || !scenario.devices.suspension_count.is_zero()
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_suspensions()),
};

impl Generator<'_> {
    fn add_suspensions(&mut self) {
        let devices = &self.scenario.devices;
        for key in self.draw_fault_keys(
            "suspensions",
            FaultKind::Suspension,
            &devices.suspension_count,
        ) {
            let duration = devices
                .suspension_duration
                .sample(key.derive_named("duration"));
            let target = self
                .targeting
                .draw_period(FaultKind::Suspension, duration, key);
            self.add_step(
                target.time,
                Action::Suspend(action::Suspend {
                    client: target.client,
                    duration,
                }),
            );
            self.targeting
                .record_return(target.time + duration, target.client);
        }
    }
}
