//! `futex`, within a process and across shared mappings.

use libc::{EAGAIN, EINVAL, ENOSYS};

use super::call::Call;
use crate::linux::kernel::clock::{Clock, Deadline};
use crate::linux::kernel::error::{CallResult, fail_with, require};
use crate::linux::kernel::futex::ALL_BITS;
use crate::linux::kernel::thread::{FutexKey, WaitKey};

/// The commands that accept `FUTEX_CLOCK_REALTIME`.
const CLOCK_COMMANDS: [i32; 3] = [
    libc::FUTEX_WAIT_BITSET,
    libc::FUTEX_WAIT_REQUEUE_PI,
    libc::FUTEX_LOCK_PI2,
];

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
        let command = operation & !(libc::FUTEX_PRIVATE_FLAG | libc::FUTEX_CLOCK_REALTIME);
        let is_realtime = operation & libc::FUTEX_CLOCK_REALTIME != 0;
        require(!is_realtime || CLOCK_COMMANDS.contains(&command), ENOSYS)?;
        match command {
            libc::FUTEX_WAIT => {
                self.set_timeout(self.read_timespec(argument)?);
                self.wait_for_futex(address, value, ALL_BITS)
            }
            libc::FUTEX_WAIT_BITSET => {
                self.set_futex_deadline(argument, is_realtime)?;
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
            libc::FUTEX_WAKE_OP => {
                self.wake_after_operation(address, value, target, argument as u32, extra)
            }
            command @ (libc::FUTEX_LOCK_PI | libc::FUTEX_LOCK_PI2) => {
                self.set_futex_deadline(argument, is_realtime || command == libc::FUTEX_LOCK_PI)?;
                self.lock_priority_futex(address, true)
            }
            libc::FUTEX_TRYLOCK_PI => self.lock_priority_futex(address, false),
            libc::FUTEX_UNLOCK_PI => self.unlock_priority_futex(address),
            libc::FUTEX_WAIT_REQUEUE_PI => {
                require(address != target, EINVAL)?;
                self.set_futex_deadline(argument, is_realtime)?;
                if self.get_pending_call().is_requeued {
                    return self.wait_for_requeued_lock(target);
                }
                self.get_pending_call().is_always_restarted = true;
                self.wait_for_futex(address, value, ALL_BITS)
            }
            libc::FUTEX_CMP_REQUEUE_PI => {
                require(
                    value == 1 && address != target && argument as i32 >= 0,
                    EINVAL,
                )?;
                require(self.memory.read_value::<u32>(address)? == extra, EAGAIN)?;
                self.requeue_to_priority_futex(address, target, argument as u32)
            }
            _ => fail_with(ENOSYS),
        }
    }

    pub fn wake_futex(&mut self, address: u64, max_count: u32, mask: u32) -> CallResult {
        Ok(self
            .kernel
            .wake_futex(self.find_futex_key(address)?, max_count, mask))
    }

    /// `FUTEX_WAKE_OP`. `encoding` has an operation on the word at `target`, and a comparison of its old value.
    fn wake_after_operation(
        &mut self,
        address: u64,
        max_count: u32,
        target: u64,
        max_target_count: u32,
        encoding: u32,
    ) -> CallResult {
        require(target.is_multiple_of(4), EINVAL)?;
        // Both are signed fields of 12 bits.
        let mut operand = (encoding << 8) as i32 >> 20;
        let bound = (encoding << 20) as i32 >> 20;
        if (encoding >> 28) as i32 & libc::FUTEX_OP_OPARG_SHIFT != 0 {
            operand = 1 << (operand & 31);
        }
        let old_value = self.memory.read_value::<i32>(target)?;
        let new_value = match (encoding >> 28 & 7) as i32 {
            libc::FUTEX_OP_SET => operand,
            libc::FUTEX_OP_ADD => old_value.wrapping_add(operand),
            libc::FUTEX_OP_OR => old_value | operand,
            libc::FUTEX_OP_ANDN => old_value & !operand,
            libc::FUTEX_OP_XOR => old_value ^ operand,
            _ => return fail_with(ENOSYS),
        };
        self.memory.write_value(target, new_value)?;
        let wakes_target = match (encoding >> 24 & 15) as i32 {
            libc::FUTEX_OP_CMP_EQ => old_value == bound,
            libc::FUTEX_OP_CMP_NE => old_value != bound,
            libc::FUTEX_OP_CMP_LT => old_value < bound,
            libc::FUTEX_OP_CMP_LE => old_value <= bound,
            libc::FUTEX_OP_CMP_GT => old_value > bound,
            libc::FUTEX_OP_CMP_GE => old_value >= bound,
            _ => return fail_with(ENOSYS),
        };
        let mut woken_count = self.wake_futex(address, max_count.max(1), ALL_BITS)?;
        if wakes_target {
            woken_count += self.wake_futex(target, max_target_count.max(1), ALL_BITS)?;
        }
        Ok(woken_count)
    }

    /// `address` is that of an absolute time, or 0.
    fn set_futex_deadline(&mut self, address: u64, is_realtime: bool) -> CallResult<()> {
        let clock = if is_realtime {
            Clock::Realtime
        } else {
            Clock::Monotonic
        };
        self.set_deadline(
            self.read_timespec(address)?
                .map(|time| Deadline { clock, time }),
        );
        Ok(())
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

    pub(super) fn find_futex_key(&self, address: u64) -> CallResult<WaitKey> {
        self.kernel.find_futex_key(self.process_id, address)
    }
}
