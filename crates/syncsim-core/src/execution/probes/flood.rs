//! Finding messages that multiply without a timer, before they fill the memory.
//!
//! A flood is too wide to reach the limit on the length of a causal chain. A backlog of retries can
//! be as wide, but each of its messages is only a few events away from a timer.

use crate::engine::Engine;
use crate::execution::checkers::oracle::settlement;
use crate::execution::simulation::{Abort, Simulation};
use crate::world::scheduler::pending::{Cause, Effect, Input, PendingKind};

/// Large messages are a flood only if there are this many more than one for each edit and member of
/// its notebook.
const MIN_LARGE_MESSAGE_COUNT: u64 = 1_000;

/// A limit on the messages in flight to which `min_depth` or more events led without a timer delay.
struct FloodLimit {
    min_depth: u32,
    /// The messages that are admitted beyond the events that converging may take.
    extra_count: u64,
    max_bytes: u64,
}

/// A flood with a high fan-out fills the memory before it reaches the depth of the first limit.
const FLOOD_LIMITS: [FloodLimit; 2] = [
    FloodLimit {
        min_depth: 6,
        extra_count: 0,
        max_bytes: 256 << 20,
    },
    FloodLimit {
        min_depth: 3,
        extra_count: 2_000_000,
        max_bytes: 768 << 20,
    },
];

impl<E: Engine> Simulation<'_, E> {
    #[cold]
    pub(in crate::execution) fn check_message_backlog(&mut self) -> Result<(), Abort> {
        self.next_backlog_check_bytes = self.world.payloads.get_backlog_bytes() / 4 * 5;
        for limit in FLOOD_LIMITS {
            let (count, bytes) = self.measure_deep_messages(limit.min_depth);
            if count > self.compute_convergence_event_limit() + limit.extra_count
                || (bytes > limit.max_bytes
                    && count > MIN_LARGE_MESSAGE_COUNT + self.count_edit_deliveries())
            {
                let activity = self.describe_activity(&Default::default());
                let now = self.world.now;
                return Err(
                    settlement::report_flood(now, count, limit.min_depth, &activity).into(),
                );
            }
        }
        Ok(())
    }

    /// Returns the number and total size of the undelivered messages of `min_depth` or more.
    fn measure_deep_messages(&self, min_depth: u32) -> (u64, u64) {
        let world = &self.world;
        let mut count = 0;
        let mut bytes = 0;
        let mut add_message = |payload, cause: Cause| {
            if cause.get_depth() >= min_depth {
                count += 1;
                bytes += world.payloads.get(&payload).len() as u64;
            }
        };
        for pending in world.scheduler.list_items() {
            if let PendingKind::Input(Input::Message { payload, .. }) = pending.kind {
                add_message(payload, pending.cause);
            }
        }
        for process in world.processes.iter() {
            for &(input, cause) in &process.inbox {
                if let Input::Message { payload, .. } = input {
                    add_message(payload, cause);
                }
            }
            for &(effect, cause) in &process.deferred_effects {
                if let Effect::Send(_, payload) = effect {
                    add_message(payload, cause);
                }
            }
        }
        (count, bytes)
    }
}
