//! `futex`, within a process and across shared mappings.

use libc::{EAGAIN, EINVAL};

use super::call::Call;
use crate::linux::kernel::clock::{Clock, Deadline};
use crate::linux::kernel::error::{CallResult, reject_value, require};
use crate::linux::kernel::futex::ALL_BITS;
use crate::linux::kernel::thread::{FutexKey, WaitKey};

impl Call<'_, '_> {
    /// `argument` is the address of a timeout, or the number of waiters to requeue.
    pub fn operate_futex(
        &mut self,
        address: u64,
        operation: i32,
        value: u32,
        argument: u64,
        target: u64,
        extra: u32,
    ) -> CallResult {
        require(address.is_multiple_of(4), EINVAL)?;
        match operation & !(libc::FUTEX_PRIVATE_FLAG | libc::FUTEX_CLOCK_REALTIME) {
            libc::FUTEX_WAIT => {
                self.set_timeout(self.read_timespec(argument)?);
                self.wait_for_futex(address, value, ALL_BITS)
            }
            libc::FUTEX_WAIT_BITSET => {
                let clock = match operation & libc::FUTEX_CLOCK_REALTIME {
                    0 => Clock::Monotonic,
                    _ => Clock::Realtime,
                };
                self.set_deadline(
                    self.read_timespec(argument)?
                        .map(|time| Deadline { clock, time }),
                );
                self.wait_for_futex(address, value, extra)
            }
            libc::FUTEX_WAKE => self.wake_futex(address, value.max(1), ALL_BITS),
            libc::FUTEX_WAKE_BITSET => self.wake_futex(address, value.max(1), extra),
            command @ (libc::FUTEX_REQUEUE | libc::FUTEX_CMP_REQUEUE) => {
                let is_expected = self.memory.read_value::<u32>(address)? == extra;
                require(is_expected || command == libc::FUTEX_REQUEUE, EAGAIN)?;
                let woken_count = self.wake_futex(address, value, ALL_BITS)?;
                let target = self.find_futex_key(target)?;
                let waiters = self.kernel.list_futex_waiters(
                    self.find_futex_key(address)?,
                    argument as u32,
                    ALL_BITS,
                );
                for &thread_id in &waiters {
                    self.kernel.set_wait_keys(thread_id, [target]);
                }
                Ok(woken_count + waiters.len() as u64)
            }
            _ => reject_value("operation", operation),
        }
    }

    pub fn wake_futex(&mut self, address: u64, max_count: u32, mask: u32) -> CallResult {
        Ok(self
            .kernel
            .wake_futex(self.find_futex_key(address)?, max_count, mask))
    }

    fn wait_for_futex(&mut self, address: u64, expected: u32, mask: u32) -> CallResult {
        require(mask != 0, EINVAL)?;
        require(self.memory.read_value::<u32>(address)? == expected, EAGAIN)?;
        self.get_pending_call().futex_mask = mask;
        let key = self.find_futex_key(address)?;
        if !matches!(key, WaitKey::Futex(FutexKey::File { .. })) {
            return Err(self.block([key], true));
        }
        // The stop of another node may change the value without a wake-up.
        self.context.watch_locks();
        Err(self.block([key, WaitKey::NodeStop], true))
    }

    fn find_futex_key(&self, address: u64) -> CallResult<WaitKey> {
        self.kernel.find_futex_key(self.process_id, address)
    }
}
