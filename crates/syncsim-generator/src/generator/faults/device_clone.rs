//! The step of each pair of `clone_pairs`.

use syncsim_core::plan::action::CloneDevice;
use syncsim_core::time::VirtualTime;

use super::FaultGenerator;
use crate::generator::Generator;
use crate::generator::clone_pairs::{ClonePair, get_clone_count};

pub(super) const DEVICE_CLONE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !get_clone_count(scenario).is_zero(),
    add_initial_steps: Some(|generator| generator.add_device_clones()),
    add_aimed_steps: None,
};

impl Generator<'_> {
    fn add_device_clones(&mut self) {
        for ClonePair { source, clone, key } in self.clone_pairs.clone() {
            // An aimed copy follows an edit of the source, so both outboxes have that edit.
            let at = self.targeting.draw_client_time(source, VirtualTime(0), key);
            // A prompt start lets both devices upload it at once, and a late one makes the copy stale.
            let backup_age = if key.derive_named("prompt").draw_below(2) == 0 {
                self.targeting.draw_reaction_delay(key)
            } else {
                self.draw_backup_age(key)
            };
            let action = CloneDevice {
                client: clone,
                source,
                backup_age,
            };
            self.add_step(at, action.into());
            self.targeting.record_return(at + backup_age, clone);
        }
    }
}
