//! Finding messages that multiply without a timer, before they fill the memory.
//!
//! A flood is too wide to reach the limit on the length of a causal chain. A backlog of retries can
//! be as wide, but each of its messages is only a few events away from a timer.

use super::pending::{Cause, Effect, Input, PendingKind};
use super::simulation::{Abort, Simulation};
use crate::engine::Engine;
use crate::oracle::settlement;

/// The backlog in bytes at which the messages in flight are first examined.
pub(super) const FIRST_CHECK_BYTES: u64 = 8 << 20;
/// A message belongs to a flood only if this many events led to it without a timer delay.
const MIN_FLOOD_DEPTH: u32 = 6;
/// Large messages are a flood from this total size on, if there are `MIN_LARGE_MESSAGE_COUNT` more
/// than one for each edit and member of its notebook.
const MAX_FLOOD_BYTES: u64 = 256 << 20;
const MIN_LARGE_MESSAGE_COUNT: u64 = 1_000;

impl<E: Engine> Simulation<'_, E> {
    #[cold]
    pub(super) fn check_message_backlog(&mut self) -> Result<(), Abort> {
        self.next_backlog_check_bytes = self.world.payloads.get_backlog_bytes() / 4 * 5;
        let (count, bytes) = self.measure_deep_messages();
        let is_flood = count > self.compute_convergence_event_limit()
            || (bytes > MAX_FLOOD_BYTES
                && count > MIN_LARGE_MESSAGE_COUNT + self.count_edit_deliveries());
        if !is_flood {
            return Ok(());
        }
        let activity = self.describe_activity(&Default::default());
        Err(settlement::report_flood(self.world.now, count, MIN_FLOOD_DEPTH, &activity).into())
    }

    /// Returns the number and total size of the undelivered messages of `MIN_FLOOD_DEPTH` or more.
    fn measure_deep_messages(&self) -> (u64, u64) {
        let world = &self.world;
        let mut count = 0;
        let mut bytes = 0;
        let mut add_message = |payload, cause: Cause| {
            if cause.get_depth() >= MIN_FLOOD_DEPTH {
                count += 1;
                bytes += world.payloads.get(&payload).len() as u64;
            }
        };
        for pending in world.queue.list_items() {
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
