//! The waiters of futexes, and the robust futexes that a thread holds when it ends.

use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};

use super::error::{CallError, CallResult};
use super::state::Kernel;
use super::thread::{FutexKey, WaitKey};
use crate::linux::machine::region::Backing;

pub const ALL_BITS: u32 = u32::MAX;
/// Linux's `ROBUST_LIST_LIMIT`.
const MAX_ROBUST_FUTEX_COUNT: usize = 2048;

impl Kernel {
    pub fn find_futex_key(&self, process_id: u32, address: u64) -> CallResult<WaitKey> {
        let regions = self.processes[&process_id].memory.get_regions();
        let region = (regions.find_region(address)).ok_or(CallError::Errno(libc::EFAULT))?;
        Ok(WaitKey::Futex(match &region.backing {
            Backing::Shared(object) => FutexKey::Shared {
                object_id: object.id,
                offset: region.offset + (address - region.range.start),
            },
            _ => FutexKey::Private {
                process_id,
                address,
            },
        }))
    }

    /// Returns the threads that have waited longest.
    pub fn list_futex_waiters(&self, key: WaitKey, max_count: u32, mask: u32) -> Vec<u32> {
        let waiters = self.list_waiters(key).filter_map(|thread_id| {
            let call = self.threads[&thread_id].call?;
            (call.futex_mask & mask != 0).then_some((call.wait_sequence, thread_id))
        });
        let mut waiters = Vec::from_iter(waiters);
        waiters.sort_unstable();
        waiters.truncate(max_count as usize);
        Vec::from_iter(waiters.into_iter().map(|(_, thread_id)| thread_id))
    }

    /// Returns the number of threads that it has woken.
    pub fn wake_futex(&mut self, key: WaitKey, max_count: u32, mask: u32) -> u64 {
        let waiters = self.list_futex_waiters(key, max_count, mask);
        for &thread_id in &waiters {
            self.wake_thread(thread_id, Some(0));
        }
        waiters.len() as u64
    }

    /// Sets `FUTEX_OWNER_DIED` in each futex of the thread's robust list, and wakes a waiter of it.
    pub fn release_robust_futexes(&mut self, thread_id: u32) -> CallResult<()> {
        let thread = &self.threads[&thread_id];
        let (process_id, head) = (thread.process_id, thread.robust_list_address);
        let memory = self.get_process(process_id).memory.clone();
        let Some([mut entry, futex_offset, pending_entry]) =
            memory.read_optional::<[u64; 3]>(head)?
        else {
            return Ok(());
        };
        let mut entries = Vec::from_iter((pending_entry != 0).then_some(pending_entry));
        while entry != head && entries.len() < MAX_ROBUST_FUTEX_COUNT {
            entries.push(entry);
            // The lowest bit marks a priority-inheriting futex.
            entry = memory.read_value(entry & !1)?;
        }
        for entry in entries {
            let address = (entry & !1).wrapping_add(futex_offset);
            let value: u32 = memory.read_value(address)?;
            let is_held = value & FUTEX_TID_MASK == thread_id;
            if is_held {
                memory.write_value(address, value & FUTEX_WAITERS | FUTEX_OWNER_DIED)?;
            }
            // A thread may end between its release of the pending entry and its `FUTEX_WAKE`.
            if is_held || value == 0 {
                self.wake_futex(self.find_futex_key(process_id, address)?, 1, ALL_BITS);
            }
        }
        Ok(())
    }
}
