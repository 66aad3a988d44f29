//! One system call in progress: its thread, and what most calls need.

use std::rc::Rc;

use libc::{EBADF, EINVAL, EMFILE, ETIMEDOUT};
use syncsim_core::engine::Context;

use crate::linux::kernel::clock::{Clock, Deadline};
use crate::linux::kernel::description::{Description, DescriptionId, Object};
use crate::linux::kernel::error::{CallError, CallResult, require};
use crate::linux::kernel::process::{Descriptor, Process};
use crate::linux::kernel::signal::UNBLOCKABLE_SIGNALS;
use crate::linux::kernel::state::{Kernel, TimerOwner};
use crate::linux::kernel::thread::{PendingCall, Thread, WaitKey};
use crate::linux::kernel::timer::NANOS_PER_SECOND;
use crate::linux::machine::address_space::AddressSpace;

pub struct Call<'a, 'b> {
    pub kernel: &'a mut Kernel,
    pub context: &'a mut Context<'b>,
    pub memory: Rc<AddressSpace>,
    pub thread_id: u32,
    pub process_id: u32,
    /// The name of the system call, which also names its timeout in traces.
    pub name: &'static str,
}

/// Replaces the timeout of a wait by `result`.
pub fn map_timeout(error: CallError, result: CallResult) -> CallResult {
    match error {
        CallError::Errno(ETIMEDOUT) => result,
        error => Err(error),
    }
}

/// Converts a `timespec`, or for `unit` 1,000 a `timeval`, to nanoseconds.
pub fn decode_time([seconds, fraction]: [i64; 2], unit: u64) -> CallResult {
    require(
        seconds >= 0 && (fraction as u64) < NANOS_PER_SECOND / unit,
        EINVAL,
    )?;
    Ok(((seconds as u64).saturating_mul(NANOS_PER_SECOND)).saturating_add(fraction as u64 * unit))
}

/// The inverse of [`decode_time`].
pub fn encode_time(nanos: u64, unit: u64) -> [u64; 2] {
    [nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND / unit]
}

impl<'a, 'b> Call<'a, 'b> {
    #[inline]
    pub fn new(kernel: &'a mut Kernel, context: &'a mut Context<'b>, thread_id: u32) -> Self {
        let process_id = kernel.get_thread(thread_id).process_id;
        Self {
            memory: kernel.get_process(process_id).memory.clone(),
            kernel,
            context,
            thread_id,
            process_id,
            name: "",
        }
    }

    #[inline]
    pub fn get_thread(&mut self) -> &mut Thread {
        self.kernel.get_thread(self.thread_id)
    }

    #[inline]
    pub fn get_process(&mut self) -> &mut Process {
        self.kernel.get_process(self.process_id)
    }

    pub fn get_pending_call(&mut self) -> &mut PendingCall {
        self.get_thread().call.get_or_insert_default()
    }

    #[inline]
    pub fn find_description_id(&mut self, number: i32) -> CallResult<DescriptionId> {
        if let Some(call) = &self.get_thread().call
            && let Some((_, id)) = call.descriptor.filter(|entry| entry.0 == number)
            && self.kernel.descriptions.contains_key(&id)
        {
            return Ok(id);
        }
        let descriptor = self.get_process().find_descriptor(number);
        (descriptor.map(|descriptor| descriptor.description)).ok_or(CallError::Errno(EBADF))
    }

    #[inline]
    pub fn find_description(&mut self, number: i32) -> CallResult<&mut Description> {
        let id = self.find_description_id(number)?;
        Ok(self.kernel.get_description(id))
    }

    /// Call it before a call that opens `count` descriptors has any effect.
    pub fn require_free_descriptors(&mut self, count: usize) -> CallResult<()> {
        let mut numbers = self.get_process().list_free_descriptors(0);
        require(numbers.nth(count - 1).is_some(), EMFILE)
    }

    /// Returns the lowest free descriptor from `min_number` on, which now refers to `description`.
    pub fn add_descriptor(
        &mut self,
        description: DescriptionId,
        min_number: u64,
        closes_on_exec: bool,
    ) -> CallResult {
        let process = self.get_process();
        let number = process.list_free_descriptors(min_number).next();
        let number = number.ok_or(CallError::Errno(EMFILE))?;
        let descriptor = Descriptor {
            description,
            closes_on_exec,
        };
        process.set_descriptor(number as usize, descriptor);
        self.kernel.get_description(description).reference_count += 1;
        Ok(number)
    }

    /// Returns a descriptor of a new description. `flags` are status flags and `O_CLOEXEC`.
    pub fn open_object(&mut self, object: Object, flags: i32) -> CallResult {
        self.require_free_descriptors(1)?;
        let id = self
            .kernel
            .add_description(object, flags & !libc::O_CLOEXEC);
        self.add_descriptor(id, 0, flags & libc::O_CLOEXEC != 0)
    }

    /// Reads the `timespec` at `address` as nanoseconds, or `None` for the address 0.
    pub fn read_timespec(&self, address: u64) -> CallResult<Option<u64>> {
        let time = self.memory.read_optional(address)?;
        time.map(|time| decode_time(time, 1)).transpose()
    }

    /// Makes `block` fail with `ETIMEDOUT` this many nanoseconds after the call's first execution.
    pub fn set_timeout(&mut self, timeout: Option<u64>) {
        self.set_deadline(
            timeout.map(|delay| self.kernel.create_deadline(Clock::Monotonic, delay, false)),
        );
    }

    /// Makes `block` fail with `ETIMEDOUT` at the `deadline` of the call's first execution.
    pub fn set_deadline(&mut self, deadline: Option<Deadline>) {
        let call = self.get_pending_call();
        call.deadline = call.deadline.or(deadline);
    }

    /// Returns the nanoseconds until the call times out.
    pub fn get_remaining_time(&mut self) -> u64 {
        let deadline = self.get_pending_call().deadline;
        deadline.map_or(0, |deadline| self.kernel.get_time_until(deadline))
    }

    /// Replaces the signal mask by that at `address` until the call ends, unless `address` is 0.
    pub fn set_call_signal_mask(&mut self, address: u64) -> CallResult<()> {
        if let Some(mask) = self.memory.read_optional::<u64>(address)? {
            let thread = self.get_thread();
            thread.saved_signal_mask.get_or_insert(thread.signal_mask);
            thread.signal_mask = mask & !UNBLOCKABLE_SIGNALS;
        }
        Ok(())
    }

    /// Makes the thread wait for one of `keys`, unless the call has timed out or a signal is pending.
    pub fn block(
        &mut self,
        keys: impl IntoIterator<Item = WaitKey>,
        is_restartable: bool,
    ) -> CallError {
        let deadline = self.get_pending_call().deadline;
        if self.kernel.get_pending_signals(self.thread_id) & !self.get_thread().signal_mask != 0 {
            let is_restartable = is_restartable && deadline.is_none();
            return CallError::Interrupted { is_restartable };
        }
        match deadline {
            Some(deadline) if self.kernel.get_time_until(deadline) == 0 => {
                return CallError::Errno(ETIMEDOUT);
            }
            Some(deadline) => {
                (self.kernel).set_timer(TimerOwner::Thread(self.thread_id), self.name, deadline)
            }
            None => {}
        }
        self.suspend_thread(keys)
    }

    /// Makes the thread wait until `key` is woken with the call's result.
    pub fn block_for_result(&mut self, key: WaitKey) -> CallError {
        self.get_pending_call().is_uninterruptible = true;
        self.suspend_thread([key])
    }

    /// Waits for a change of a description, or fails with `EAGAIN` if the call must not wait.
    pub fn block_on_description(&mut self, id: DescriptionId, may_wait: bool) -> CallResult {
        require(
            may_wait && !self.kernel.get_description(id).is_nonblocking(),
            libc::EAGAIN,
        )?;
        self.pin_descriptor(id);
        let error = self.block([WaitKey::Description(id)], true);
        map_timeout(error, Err(CallError::Errno(libc::EAGAIN)))
    }

    /// Makes the call's first argument keep referring to `id`, on which it is about to block, if it does now.
    pub fn pin_descriptor(&mut self, id: DescriptionId) {
        let number = self.get_thread().state.registers.rdi as i32;
        if self.find_description_id(number) == Ok(id) {
            self.get_pending_call().descriptor = Some((number, id));
        }
    }

    fn suspend_thread(&mut self, keys: impl IntoIterator<Item = WaitKey>) -> CallError {
        let thread_id = self.thread_id;
        self.kernel
            .runnable_threads
            .retain(|&other| other != thread_id);
        self.get_pending_call().wait_sequence = self.kernel.allocate_sequence();
        self.get_thread().is_blocked = true;
        self.kernel.set_wait_keys(thread_id, keys);
        for index in 0..self.get_thread().wait_keys.len() {
            if let WaitKey::Description(id) = self.get_thread().wait_keys[index] {
                self.hold_description(id);
            }
        }
        CallError::Blocked
    }

    /// Keeps the description open until the call ends.
    pub fn hold_description(&mut self, id: DescriptionId) {
        let held_descriptions = &mut self.get_thread().held_descriptions;
        if let Err(index) = held_descriptions.binary_search(&id) {
            held_descriptions.insert(index, id);
            self.kernel.add_references(&[id]);
        }
    }
}
