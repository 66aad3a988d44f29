//! Wipes that are not part of a pair.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::{Action, action};

use super::FaultGenerator;
use crate::generator::Generator;
use crate::generator::aiming::fault_keys::FaultKeys;

pub(super) const WIPE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.wipe_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, keys| generator.add_wipes(keys)),
};

impl Generator<'_> {
    fn add_wipes(&mut self, keys: &FaultKeys) {
        for &key in keys.list_keys(FaultKind::Wipe) {
            let downtime = self.draw_downtime(key);
            let target = self.targeting.draw_period(FaultKind::Wipe, downtime, key);
            self.add_step(
                target.time,
                Action::Wipe(action::Wipe {
                    client: target.client,
                    downtime,
                }),
            );
            self.targeting
                .record_return(target.time + downtime, target.client);
        }
    }
}
