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

/// The queue of a link may exceed the bytes that the deadlines allow for by this much.
const MAX_EXCESS_QUEUE_BYTES: u64 = 32 << 20;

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
        self.check_link_queues()?;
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

    /// Fails an engine that keeps sending faster than a link transmits.
    fn check_link_queues(&self) -> Result<(), Abort> {
        let Some((client, byte_count)) = self.world.links.find_longest_queue() else {
            return Ok(());
        };
        let max_byte_count =
            MAX_EXCESS_QUEUE_BYTES + self.checkers.transfer_allowance.compute_max_byte_count();
        if byte_count <= max_byte_count {
            return Ok(());
        }
        let activity = self.describe_activity(&Default::default());
        Err(settlement::report_growing_queue(client, self.world.now, byte_count, &activity).into())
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
