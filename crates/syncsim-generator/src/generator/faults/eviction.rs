//! Evictions of a client's storage.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::action::Evict;

use super::FaultGenerator;

pub(super) const EVICTION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.storage.eviction_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| {
        let count = &generator.scenario.storage.eviction_count;
        for key in generator.draw_fault_keys("evictions", FaultKind::Eviction, count) {
            let target = generator.targeting.draw_target(FaultKind::Eviction, key);
            let client = target.client;
            generator.add_step(target.time, Evict { client }.into());
            // What a process stores after an eviction shows only when it restarts.
            generator.targeting.record_return(target.time, client);
        }
    }),
};
