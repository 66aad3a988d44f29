//! Pauses of single threads.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::action::PauseThread;
use syncsim_core::plan::{PausePoint, PausePointKind};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};
use crate::scenario::Scenario;

pub(super) const THREAD_PAUSE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !get_pause_count(scenario).is_zero() || !scenario.devices.relock_pause_count.is_zero()
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_thread_pauses()),
};

/// By default. Few pauses meet a race, and none excuses an edit (journal/thread-pauses.md).
const PAUSES_PER_CRASH: u32 = 4;
/// One in this many pauses is of a thread of the backend.
const PAUSES_PER_BACKEND_PAUSE: u64 = 4;
/// Each kind with the most calls of it that a pause skips: about those of a few rounds of syncing.
const MAX_SKIP_COUNTS: [(PausePointKind, u64); 6] = [
    (PausePointKind::Disk, 32),
    (PausePointKind::Socket, 16),
    (PausePointKind::Output, 4),
    (PausePointKind::Synchronization, 64),
    (PausePointKind::Clock, 128),
    (PausePointKind::Other, 64),
];
const MAX_RELOCK_SKIP_COUNT: u64 = 8;

fn get_pause_count(scenario: &Scenario) -> Distribution<u32> {
    let crash_count = &scenario.crashes.client_crash_count;
    let count = scenario.devices.thread_pause_count.clone();
    count.unwrap_or_else(|| crash_count.map_parameters(|count| count * PAUSES_PER_CRASH))
}

/// Each power of 2 up to `max_count` is as likely a bound, because runtimes differ that much in their calls.
fn draw_skip_count(max_count: u64, key: RandomKey) -> u32 {
    let exponent = key.derive(0).draw_below(u64::from(max_count.ilog2()) + 1);
    key.derive(1).draw_below(1 << exponent) as u32
}

impl Generator<'_> {
    fn add_thread_pauses(&mut self) {
        let count = get_pause_count(self.scenario);
        for key in self.draw_fault_keys("thread_pauses", FaultKind::ThreadPause, &count) {
            self.add_thread_pause(
                choose_value(key.derive_named("call"), &MAX_SKIP_COUNTS),
                key,
            );
        }
        let count = &self.scenario.devices.relock_pause_count;
        for key in self.draw_fault_keys("relock_pauses", FaultKind::ThreadPause, count) {
            self.add_thread_pause((PausePointKind::Relock, MAX_RELOCK_SKIP_COUNT), key);
        }
    }

    fn add_thread_pause(&mut self, (kind, max_skip_count): (PausePointKind, u64), key: RandomKey) {
        let durations = &self.scenario.devices.thread_pause_duration;
        let duration = durations.sample(key.derive_named("duration"));
        let (at, client) = self.draw_pause_target(duration, key);
        let is_backend = key
            .derive_named("node")
            .draw_below(PAUSES_PER_BACKEND_PAUSE)
            == 0
            && self
                .features
                .is_allowed_on(NodeId::Backend, FaultKind::ThreadPause);
        let pause = PauseThread {
            node: if is_backend {
                NodeId::Backend
            } else {
                client.into()
            },
            point: PausePoint {
                kind,
                is_before: kind == PausePointKind::Relock
                    || key.derive_named("position").draw_below(2) == 0,
            },
            skip_count: draw_skip_count(max_skip_count, key.derive_named("skip_count")),
            duration,
        };
        self.add_step(at, pause.into());
    }

    /// A pause finds a race only if other work arrives during it. So half of the aimed ones wait for the calls that
    /// one edit causes, and last until the next edit of its author.
    fn draw_pause_target(
        &mut self,
        duration: VirtualDuration,
        key: RandomKey,
    ) -> (VirtualTime, ClientId) {
        if self.targeting.draw_is_aimed(key.derive_named("aimed"))
            && key.derive_named("between edits").draw_below(2) == 0
            && let Some(edit) = self.targeting.draw_followed_edit(duration, key)
            && self
                .features
                .is_allowed_on(edit.client, FaultKind::ThreadPause)
        {
            return (edit.time, edit.client);
        }
        let target = self.targeting.draw_target(FaultKind::ThreadPause, key);
        (target.start, target.client)
    }
}
