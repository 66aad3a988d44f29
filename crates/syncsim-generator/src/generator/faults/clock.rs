//! Offsets, drift and jumps of wall clocks.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{
    Action, MAX_CLOCK_OFFSET, MAX_DRIFT_PARTS_PER_MILLION, MAX_DURATION, action,
};
use syncsim_core::time::{ClockOffset, VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};

pub(super) const CLOCK_OFFSET: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.clocks.offset.is_zero(),
    add_initial_steps: Some(|generator| generator.add_clock_errors()),
    add_aimed_steps: None,
};

/// Each client's drift is added together with its offset.
pub(super) const CLOCK_DRIFT: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.clocks.drift_parts_per_million.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: None,
};

pub(super) const CLOCK_JUMP: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.clocks.jump_count.is_zero() || !scenario.clocks.backend_jump_count.is_zero()
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_clock_jumps()),
};

impl Generator<'_> {
    /// Gives each client its offset and drift at time 0.
    pub(in crate::generator) fn add_clock_errors(&mut self) {
        let clocks = &self.scenario.clocks;
        let has_offsets = self
            .features
            .is_fault_enabled("clock_offsets", FaultKind::ClockOffset);
        let has_drift = self
            .features
            .is_fault_enabled("clock_drift", FaultKind::ClockDrift);
        for client in self.list_clients() {
            let node = client.into();
            let key = self.key.derive_named("clocks").derive(client.0.into());
            let offset = clocks.offset.sample(key.derive_named("offset"));
            if has_offsets && offset.0 != 0 {
                let offset = offset.clamp(ClockOffset(-MAX_CLOCK_OFFSET.0), MAX_CLOCK_OFFSET);
                self.add_step(
                    VirtualTime::default(),
                    Action::ShiftClock(action::ShiftClock { node, offset }),
                );
            }
            let drift = clocks
                .drift_parts_per_million
                .sample(key.derive_named("drift"));
            if has_drift && drift != 0 {
                let parts_per_million = drift.min(MAX_DRIFT_PARTS_PER_MILLION);
                self.add_step(
                    VirtualTime::default(),
                    Action::DriftClock(action::DriftClock {
                        node,
                        parts_per_million,
                    }),
                );
            }
        }
    }

    /// Half of the jumps are corrected later, as when a user sets a wrong date and then notices.
    pub(in crate::generator) fn add_clock_jumps(&mut self) {
        let clocks = &self.scenario.clocks;
        for (name, count, is_backend) in [
            ("clock_jumps", &clocks.jump_count, false),
            ("backend_clock_jumps", &clocks.backend_jump_count, true),
        ] {
            for key in self.draw_fault_keys(name, FaultKind::ClockJump, count) {
                let target = self.targeting.draw_target(FaultKind::ClockJump, key);
                let node = if is_backend {
                    NodeId::Backend
                } else {
                    target.client.into()
                };
                let size = clocks
                    .jump_size
                    .sample(key.derive_named("size"))
                    .min(MAX_DURATION);
                let offset = size.0 as i64 * choose_value(key, &[-1, 1]);
                // A shift at time 0 would be an initial offset, which is another fault kind.
                let at =
                    choose_value(key.derive(0), &[target.start, target.time]).max(VirtualTime(1));
                self.add_step(
                    at,
                    Action::ShiftClock(action::ShiftClock {
                        node,
                        offset: ClockOffset(offset),
                    }),
                );
                if key.derive_named("is_corrected").draw_below(2) == 0 {
                    let delay = key.derive_named("correction").draw_below((self.end - at).0);
                    let correction = Action::ShiftClock(action::ShiftClock {
                        node,
                        offset: ClockOffset(-offset),
                    });
                    self.add_step(at + VirtualDuration(delay), correction);
                }
            }
        }
    }
}
