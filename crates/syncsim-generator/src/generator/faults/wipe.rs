//! Wipes that are not part of a pair.

use syncsim_core::plan::{Action, action};

use super::FaultGenerator;
use crate::generator::Generator;
use crate::generator::fault_keys::FaultKeys;

pub(super) const WIPE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.devices.wipe_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, keys| generator.add_wipes(keys)),
};

impl Generator<'_> {
    fn add_wipes(&mut self, keys: &FaultKeys) {
        for &key in &keys.wipes {
            let downtime = self.draw_downtime(key);
            let moment = self.moments.draw_period(downtime, key);
            self.add_step(
                moment.time,
                Action::Wipe(action::Wipe {
                    client: moment.client,
                    downtime,
                }),
            );
            self.moments
                .record_return(moment.time + downtime, moment.client);
        }
    }
}
