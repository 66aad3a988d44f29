//! Restores of the backend.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::action;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::Generator;

pub(super) const BACKEND_RESTORE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.backend_restore_count.is_zero(),
    add_initial_steps: Some(|generator| generator.add_backend_restores()),
    add_aimed_steps: None,
};

impl Generator<'_> {
    /// An aimed restore follows an edit, and its backup precedes that.
    fn add_backend_restores(&mut self) {
        let devices = &self.scenario.devices;
        let count = &devices.backend_restore_count;
        for key in self.draw_fault_keys("backend_restores", FaultKind::BackendRestore, count) {
            let edit = self.targeting.draw_edit(FaultKind::BackendRestore, key);
            let age = self.draw_backup_age(key);
            let restore_time = match self.targeting.draw_is_aimed(key.derive_named("aimed")) {
                true => {
                    // No fault or edit could follow a restore that is cut off at the barrier.
                    let max_delay = age.min(self.end - edit.time);
                    edit.time + VirtualDuration(key.derive(0).draw_below(max_delay.0))
                }
                false => self.draw_time(key),
            };
            let backup_time = VirtualTime(restore_time.0.saturating_sub(age.0));
            let restore_time = restore_time.min(self.end);
            let empty_key = key.derive_named("empty");
            let probability = devices.empty_backend_probability.sample(empty_key);
            let (at, backup_age) = match empty_key.derive(0).draw_bool(probability) {
                true => (restore_time, None),
                false => (backup_time, Some(restore_time - backup_time)),
            };
            let downtime = self.draw_downtime(key);
            let restore = action::RestoreBackend {
                backup_age,
                downtime,
            };
            self.add_step(at, restore.into());
            (self.targeting).record_return(restore_time + downtime, edit.client);
        }
    }
}
