//! Restores that are not part of a pair.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::{Action, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::Generator;
use crate::generator::aiming::fault_keys::FaultKeys;

pub(super) const RESTORE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.restore_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, keys| generator.add_restores(keys)),
};

impl Generator<'_> {
    pub(in crate::generator) fn draw_backup_age(&self, key: RandomKey) -> VirtualDuration {
        let backup_ages = &self.scenario.devices.backup_age;
        backup_ages.sample(key.derive_named("backup_age"))
    }

    fn add_restores(&mut self, keys: &FaultKeys) {
        for &key in keys.list_keys(FaultKind::Restore) {
            let backup_age = self.draw_backup_age(key);
            let downtime = self.draw_downtime(key);
            let target = self
                .targeting
                .draw_period(FaultKind::Restore, backup_age + downtime, key);
            self.add_step(
                target.time,
                Action::Restore(action::Restore {
                    client: target.client,
                    backup_age,
                    downtime,
                }),
            );
            self.targeting
                .record_return(target.time + backup_age + downtime, target.client);
        }
    }
}
