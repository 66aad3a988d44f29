//! Lets virtual time pass for a program that polls a writable socket in a loop, and writes nothing.
//!
//! Swift's `URLSession` does that, on three threads, while it waits for a response. On Linux it only wastes a core,
//! but here no response arrives until all threads wait. Linux may delay any thread, so the poll may return late. Any
//! other event ends the delay at once. A loop on a readable or closed description is a bug, and stays a hang.

use super::call::Call;
use crate::linux::kernel::clock::{Clock, Deadline};
use crate::linux::kernel::description::{DescriptionId, UnusedReports};
use crate::linux::kernel::error::{CallError, CallResult};
use crate::linux::kernel::readiness::WRITABLE;
use crate::linux::kernel::state::TimerOwner;
use crate::linux::kernel::thread::WaitKey;

/// A delay is the loop's duration so far divided by this, so a loop that watches a clock is at most that much late.
const DELAY_DIVISOR: u64 = 4;
const MIN_DELAY_NANOS: u64 = 1_000_000;

fn get_next_report_time(reports: UnusedReports) -> u64 {
    let delay = (reports.last_time - reports.first_time) / DELAY_DIVISOR;
    reports.last_time + delay.max(MIN_DELAY_NANOS)
}

impl Call<'_, '_> {
    /// Call it before a poll that waits for `keys` reports `ready_ids`. It blocks if they are all polled in a loop.
    pub(super) fn delay_busy_poll(
        &mut self,
        ready_ids: &[DescriptionId],
        keys: &[WaitKey],
        timeout: Option<u64>,
    ) -> CallResult<()> {
        let is_only_writable = |&id: &DescriptionId| self.kernel.get_events(id) & !WRITABLE == 0;
        if ready_ids.is_empty() || timeout == Some(0) || !ready_ids.iter().all(is_only_writable) {
            return Ok(());
        }
        let now = self.kernel.read_clock(Clock::Monotonic);
        self.set_timeout(timeout);
        let report_times = ready_ids.iter().map(|id| {
            let reports = self.kernel.descriptions[id].unused_reports;
            if reports.is_busy() {
                get_next_report_time(reports)
            } else {
                now
            }
        });
        let report_time = report_times.min().expect("a description is ready");
        // A poll that has an event does not time out, and no signal interrupts it.
        let timeout_time = self
            .get_pending_call()
            .deadline
            .map(|deadline| deadline.time);
        let time = report_time.min(timeout_time.unwrap_or(u64::MAX));
        if time > now {
            let change_keys = ready_ids.iter().map(|&id| WaitKey::BusyPoll(id));
            if let CallError::Blocked = self.block(keys.iter().copied().chain(change_keys), false) {
                self.get_pending_call().is_delayed = true;
                let deadline = Deadline {
                    clock: Clock::Monotonic,
                    time,
                };
                self.kernel
                    .set_timer(TimerOwner::Thread(self.thread_id), "busy_poll", deadline);
                return Err(CallError::Blocked);
            }
        }
        for &id in ready_ids {
            let reports = &mut self.kernel.get_description(id).unused_reports;
            // The time before the loop began does not count.
            if !reports.is_busy() {
                reports.first_time = now;
            }
            reports.last_time = now;
            reports.count = reports.count.saturating_add(1);
        }
        Ok(())
    }
}
