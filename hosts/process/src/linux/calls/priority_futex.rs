//! The priority-inheriting operations of futex(2). The word holds its owner's thread ID, and an unlock hands it to the
//! thread that has waited longest. Priorities do not affect the order of threads here, so nothing is inherited.

use libc::{
    EAGAIN, EDEADLK, EINVAL, EPERM, ESRCH, FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS,
};

use super::call::Call;
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::futex::ALL_BITS;
use crate::linux::kernel::thread::{FutexKey, WaitKey};

impl Call<'_, '_> {
    pub(super) fn lock_priority_futex(&mut self, address: u64, may_wait: bool) -> CallResult {
        let key = self.find_priority_key(address)?;
        if self.try_lock(address, key, self.thread_id)? {
            return Ok(0);
        }
        require(may_wait, EAGAIN)?;
        let call = self.get_pending_call();
        // Linux never fails this wait with `EINTR`. Its deadline is absolute, so a restart keeps it.
        call.is_always_restarted = !call.is_requeued;
        call.futex_mask = ALL_BITS;
        Err(self.block([key, self.read_owner_key(address)?], false))
    }

    pub(super) fn unlock_priority_futex(&mut self, address: u64) -> CallResult {
        let value = self.memory.read_value::<u32>(address)?;
        require(value & FUTEX_TID_MASK == self.thread_id, EPERM)?;
        let key = self.find_priority_key(address)?;
        let successor = self.kernel.list_futex_waiters(key, 1, ALL_BITS).pop();
        self.memory
            .write_value(address, successor.map_or(0, |id| id | FUTEX_WAITERS))?;
        if let Some(thread_id) = successor {
            self.kernel.wake_thread(thread_id, Some(0));
            for waiter_id in Vec::from_iter(self.kernel.list_waiters(key)) {
                self.kernel
                    .set_wait_keys(waiter_id, [key, WaitKey::ThreadExit(thread_id)]);
            }
        }
        Ok(0)
    }

    /// The rest of a `FUTEX_WAIT_REQUEUE_PI` that has been requeued.
    pub(super) fn wait_for_requeued_lock(&mut self, address: u64) -> CallResult {
        match self.lock_priority_futex(address, true) {
            // A restart would wait for a requeue that has already happened.
            Err(CallError::Interrupted { .. }) => fail_with(EAGAIN),
            result => result,
        }
    }

    /// Makes the first waiter of `address`, and up to `max_count` others, take the lock `target` or wait for it.
    pub(super) fn requeue_to_priority_futex(
        &mut self,
        address: u64,
        target: u64,
        max_count: u32,
    ) -> CallResult {
        let key = self.find_priority_key(target)?;
        let waiters =
            self.kernel
                .list_futex_waiters(self.find_futex_key(address)?, max_count + 1, ALL_BITS);
        for &thread_id in &waiters {
            // The registers still have the arguments of the waiter's call.
            let registers = self.kernel.get_thread(thread_id).state.registers;
            let command = registers.rsi as i32 & libc::FUTEX_CMD_MASK;
            require(command == libc::FUTEX_WAIT_REQUEUE_PI, EINVAL)?;
        }
        for (index, &thread_id) in waiters.iter().enumerate() {
            if self.try_lock(target, key, thread_id)? {
                if index + 1 < waiters.len() {
                    self.memory.write_value(
                        target,
                        self.memory.read_value::<u32>(target)? | FUTEX_WAITERS,
                    )?;
                }
                self.kernel.wake_thread(thread_id, Some(0));
            } else {
                let owner_key = self.read_owner_key(target)?;
                let wait_sequence = self.kernel.allocate_sequence();
                let call = self
                    .kernel
                    .get_thread(thread_id)
                    .call
                    .as_mut()
                    .expect("a waiter has a call");
                (call.is_requeued, call.wait_sequence) = (true, wait_sequence);
                self.kernel.set_wait_keys(thread_id, [key, owner_key]);
            }
        }
        Ok(waiters.len() as u64)
    }

    /// Makes `thread_id` the owner, or else marks the word so that its owner unlocks it with a system call.
    fn try_lock(&mut self, address: u64, key: WaitKey, thread_id: u32) -> CallResult<bool> {
        let value = self.memory.read_value::<u32>(address)?;
        let owner_id = value & FUTEX_TID_MASK;
        require(owner_id != thread_id, EDEADLK)?;
        if self.kernel.threads.contains_key(&owner_id) {
            self.memory.write_value(address, value | FUTEX_WAITERS)?;
            return Ok(false);
        }
        let has_waited = self
            .kernel
            .get_thread(thread_id)
            .call
            .is_some_and(|call| call.wait_sequence != 0);
        let mut new_value = thread_id | value & FUTEX_OWNER_DIED;
        if owner_id != 0 {
            if matches!(key, WaitKey::PriorityFutex(FutexKey::File { .. }))
                && self.kernel.shares_device()
            {
                let details = "for a priority-inheriting futex that another tab or service of the device holds";
                return Err(CallError::Unsupported(details.into()));
            }
            // The owner has ended without a robust list. Only a thread that was waiting then inherits the lock.
            require(has_waited, ESRCH)?;
            new_value |= FUTEX_OWNER_DIED;
        }
        if self.kernel.list_waiters(key).next().is_some() {
            new_value |= FUTEX_WAITERS;
        }
        self.memory.write_value(address, new_value)?;
        Ok(true)
    }

    /// When the owner ends, its waiters try again, and one of them inherits the lock.
    fn read_owner_key(&self, address: u64) -> CallResult<WaitKey> {
        Ok(WaitKey::ThreadExit(
            self.memory.read_value::<u32>(address)? & FUTEX_TID_MASK,
        ))
    }

    /// A plain `FUTEX_WAKE` must not reach these waiters, because their return means that they hold the lock.
    fn find_priority_key(&self, address: u64) -> CallResult<WaitKey> {
        require(address.is_multiple_of(4), EINVAL)?;
        let WaitKey::Futex(key) = self.find_futex_key(address)? else {
            unreachable!("the key is that of a futex");
        };
        Ok(WaitKey::PriorityFutex(key))
    }
}
