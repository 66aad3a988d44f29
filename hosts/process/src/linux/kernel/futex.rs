//! The waiters of futexes, and the robust futexes that a thread holds when it ends.

use std::rc::Rc;

use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};
use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::FileHandle;

use super::error::{CallError, CallResult};
use super::state::Kernel;
use super::thread::{FutexKey, WaitKey};
use crate::linux::machine::region::Backing;
use crate::linux::machine::shared_object::SharedObject;

pub const ALL_BITS: u32 = u32::MAX;
/// Linux's `ROBUST_LIST_LIMIT`.
const MAX_ROBUST_FUTEX_COUNT: usize = 2048;
/// Begins a notification that lists woken futexes, each as its object and its offset.
const WAKE_NOTIFICATION_PREFIX: &[u8] = b"futex wake";

/// Returns the value of a robust futex whose owner has ended while it had `value`.
fn mark_owner_dead(value: u32) -> u32 {
    value & FUTEX_WAITERS | FUTEX_OWNER_DIED
}

/// Sets `FUTEX_OWNER_DIED` in each robust futex of a mapped file that a thread of a stopped node holds.
pub fn release_abandoned_futexes(
    context: &mut Context<'_>,
    handle: FileHandle,
    object: &SharedObject,
) {
    for (&(offset, thread_id), node_token) in object.robust_owners.borrow().iter() {
        let mut bytes = [0; 4];
        if node_token.strong_count() > 0 || offset + 4 > object.get_length() {
            continue;
        }
        object.read_bytes(offset, &mut bytes);
        let value = u32::from_le_bytes(bytes);
        if value & FUTEX_TID_MASK == thread_id {
            let bytes = mark_owner_dead(value).to_le_bytes();
            object.write_bytes(offset, &bytes);
            // A handle is invalid only once the disk is gone.
            let _ = context.store_mapped_pages(handle, offset, &bytes);
        }
    }
}

impl Kernel {
    pub fn find_futex_key(&self, process_id: u32, address: u64) -> CallResult<WaitKey> {
        let regions = self.processes[&process_id].memory.get_regions();
        let region = (regions.find_region(address)).ok_or(CallError::Errno(libc::EFAULT))?;
        let offset = region.offset + (address - region.range.start);
        Ok(WaitKey::Futex(match &region.backing {
            Backing::Shared(object) if object.file.is_some() => FutexKey::File {
                object_id: object.id,
                offset,
            },
            Backing::Shared(object) => FutexKey::Shared {
                object_id: object.id,
                offset,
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
        if let WaitKey::Futex(FutexKey::File { object_id, offset }) = key {
            self.woken_file_futexes.insert([object_id, offset]);
        }
        waiters.len() as u64
    }

    /// Tells the other nodes of the device which futexes in mapped files the handler has woken.
    #[inline]
    pub fn announce_woken_futexes(&mut self, context: &mut Context<'_>) {
        let futexes = std::mem::take(&mut self.woken_file_futexes);
        if !futexes.is_empty() && self.shares_device() {
            let mut payload = WAKE_NOTIFICATION_PREFIX.to_vec();
            payload.extend(futexes.into_iter().flatten().flat_map(u64::to_le_bytes));
            context.notify_device_processes(&payload);
        }
    }

    /// Wakes every waiter of the futexes that another node has announced. Linux has spurious wake-ups too.
    pub fn wake_announced_futexes(&mut self, payload: &[u8]) {
        let entries = payload.strip_prefix(WAKE_NOTIFICATION_PREFIX);
        for entry in entries.unwrap_or_default().as_chunks::<16>().0 {
            let [object_id, offset] = bytemuck::pod_read_unaligned::<[u64; 2]>(entry);
            self.wake_waiters(
                WaitKey::Futex(FutexKey::File { object_id, offset }),
                Some(0),
            );
        }
    }

    /// Records the robust futexes that the threads of a process hold in mapped files. A guest runs on after
    /// a crash inside its handler, so its robust lists no longer have them when its node stops.
    pub fn record_robust_owners(&self, process_id: u32) {
        let regions = self.processes[&process_id].memory.get_regions();
        let threads = (self.threads.iter()).filter(|(_, thread)| thread.process_id == process_id);
        for (&thread_id, _) in threads {
            for address in self.list_robust_futexes(thread_id).unwrap_or_default() {
                if let Some(region) = regions.find_region(address)
                    && let Backing::Shared(object) = &region.backing
                    && object.file.is_some()
                {
                    let key = (region.offset + (address - region.range.start), thread_id);
                    (object.robust_owners.borrow_mut())
                        .insert(key, Rc::downgrade(&self.node_token));
                }
            }
        }
    }

    /// Returns the address of each futex of the thread's robust list.
    fn list_robust_futexes(&self, thread_id: u32) -> CallResult<Vec<u64>> {
        let thread = &self.threads[&thread_id];
        let head = thread.robust_list_address;
        let memory = &self.processes[&thread.process_id].memory;
        let Some([mut entry, futex_offset, pending_entry]) =
            memory.read_optional::<[u64; 3]>(head)?
        else {
            return Ok(Vec::new());
        };
        let mut entries = Vec::from_iter((pending_entry != 0).then_some(pending_entry));
        while entry != head && entries.len() < MAX_ROBUST_FUTEX_COUNT {
            entries.push(entry);
            // The lowest bit marks a priority-inheriting futex.
            entry = memory.read_value(entry & !1)?;
        }
        let addresses = entries
            .iter()
            .map(|entry| (entry & !1).wrapping_add(futex_offset));
        Ok(addresses.collect())
    }

    /// Sets `FUTEX_OWNER_DIED` in each futex of the thread's robust list, and wakes a waiter of it.
    pub fn release_robust_futexes(&mut self, thread_id: u32) -> CallResult<()> {
        let process_id = self.threads[&thread_id].process_id;
        let memory = self.get_process(process_id).memory.clone();
        for address in self.list_robust_futexes(thread_id)? {
            let value: u32 = memory.read_value(address)?;
            let is_held = value & FUTEX_TID_MASK == thread_id;
            if is_held {
                memory.write_value(address, mark_owner_dead(value))?;
            }
            // A thread may end between its release of the pending entry and its `FUTEX_WAKE`.
            if is_held || value == 0 {
                self.wake_futex(self.find_futex_key(process_id, address)?, 1, ALL_BITS);
            }
        }
        Ok(())
    }
}
