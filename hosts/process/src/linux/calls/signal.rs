//! The calls on signals, and the frames on which their handlers run.

use libc::{EAGAIN, EINVAL, ESRCH, SIGKILL, SIGSEGV, SIGSTOP};

use super::call::{Call, map_timeout};
use crate::linux::kernel::description::Object;
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with, require};
use crate::linux::kernel::process::SignalAction;
use crate::linux::kernel::signal::{
    DEFAULT_HANDLER, IGNORING_HANDLER, MAX_SIGNAL, UNBLOCKABLE_SIGNALS,
};
use crate::linux::kernel::thread::{Signal, WaitKey, get_signal_bit};
use crate::linux::machine::cpu::INITIAL_FLAGS;
use crate::linux::machine::registers::Registers;

const RED_ZONE_BYTES: u64 = 128;
/// The offsets in `rt_sigframe`, in words. It begins with the handler's return address.
const CONTEXT_INDEX: usize = 1;
const STACK_INDEX: usize = 3;
const REGISTERS_INDEX: usize = 6;
const MASK_INDEX: usize = 38;
const INFORMATION_INDEX: usize = 39;
const FRAME_WORD_COUNT: usize = 55;
/// The flags that a guest may change: the arithmetic ones and the direction.
const GUEST_FLAGS: u64 = 0xcd5;
const STOP_SIGNALS: [i32; 4] = [SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];

impl Call<'_, '_> {
    pub fn exchange_signal_action(&mut self, number: i32, input: u64, output: u64) -> CallResult {
        require((1..=MAX_SIGNAL).contains(&number), EINVAL)?;
        let previous = self.get_process().get_signal_action(number);
        if let Some(action) = self.memory.read_optional::<SignalAction>(input)? {
            require(number != SIGKILL && number != SIGSTOP, EINVAL)?;
            self.get_process().signal_actions.insert(number, action);
            while self.get_process().is_ignoring(number)
                && (self
                    .kernel
                    .take_signal(self.thread_id, get_signal_bit(number)))
                .is_some()
            {}
        }
        self.memory.write_optional(output, previous)?;
        Ok(0)
    }

    pub fn exchange_signal_mask(&mut self, operation: i32, input: u64, output: u64) -> CallResult {
        let previous = self.get_thread().signal_mask;
        if let Some(mask) = self.memory.read_optional::<u64>(input)? {
            let mask = match operation {
                libc::SIG_BLOCK => previous | mask,
                libc::SIG_UNBLOCK => previous & !mask,
                libc::SIG_SETMASK => mask,
                _ => return fail_with(EINVAL),
            };
            self.get_thread().signal_mask = mask & !UNBLOCKABLE_SIGNALS;
            self.kernel.pass_on_signals(self.process_id);
        }
        self.memory.write_optional(output, previous)?;
        Ok(0)
    }

    pub fn exchange_signal_stack(&mut self, input: u64, output: u64) -> CallResult {
        let previous = self.describe_signal_stack();
        if let Some([start, flags, length]) = self.memory.read_optional::<[u64; 3]>(input)? {
            check_flags(flags as i32, libc::SS_DISABLE | libc::SS_ONSTACK)?;
            require(!self.get_thread().is_on_signal_stack(), libc::EPERM)?;
            let is_disabled = flags as i32 & libc::SS_DISABLE != 0;
            self.get_thread().signal_stack = if is_disabled { [0; 2] } else { [start, length] };
        }
        self.memory.write_optional(output, previous)?;
        Ok(0)
    }

    pub fn report_pending_signals(&mut self, output: u64) -> CallResult {
        let mask = self.kernel.get_pending_signals(self.thread_id) & self.get_thread().signal_mask;
        self.memory.write_value(output, mask)?;
        Ok(0)
    }

    /// `rt_sigsuspend`, or `pause` if `mask` is 0.
    pub fn wait_for_handler(&mut self, mask: u64) -> CallResult {
        self.set_call_signal_mask(mask)?;
        Err(self.block([], false))
    }

    /// `rt_sigtimedwait`.
    pub fn wait_for_signal(&mut self, mask: u64, output: u64, timeout: u64) -> CallResult {
        let mask = self.memory.read_value::<u64>(mask)? & !UNBLOCKABLE_SIGNALS;
        if let Some(signal) = self.kernel.take_signal(self.thread_id, mask) {
            self.memory.write_optional(output, signal.encode())?;
            return Ok(signal.number as u64);
        }
        self.set_timeout(self.read_timespec(timeout)?);
        map_timeout(self.block([WaitKey::Signal], false), fail_with(EAGAIN))
    }

    /// `signalfd4`.
    pub fn open_signal_queue(&mut self, number: i32, mask: u64, flags: i32) -> CallResult {
        check_flags(flags, libc::O_CLOEXEC | libc::O_NONBLOCK)?;
        let queue = Object::SignalQueue {
            process_id: self.process_id,
            mask: self.memory.read_value::<u64>(mask)? & !UNBLOCKABLE_SIGNALS,
        };
        if number == -1 {
            return self.open_object(queue, flags | libc::O_RDWR);
        }
        let object = &mut self.find_description(number)?.object;
        require(matches!(object, Object::SignalQueue { .. }), EINVAL)?;
        *object = queue;
        Ok(number as u64)
    }

    /// `kill`. A guest reaches only the processes of its own node.
    pub fn signal_processes(&mut self, selector: i32, number: i32) -> CallResult {
        require((0..=MAX_SIGNAL).contains(&number), EINVAL)?;
        let own_group_id = self.get_process().group_id;
        let targets = self
            .kernel
            .processes
            .iter()
            .filter(|&(&id, process)| match selector {
                -1 => id != self.process_id,
                0 => process.group_id == own_group_id,
                1.. => id == selector as u32,
                _ => process.group_id == selector.unsigned_abs(),
            });
        let targets = Vec::from_iter(targets.map(|(&id, _)| id));
        require(
            !targets.is_empty() || self.kernel.zombies.contains_key(&(selector as u32)),
            ESRCH,
        )?;
        for process_id in targets.into_iter().filter(|_| number != 0) {
            let signal = Signal::from_process(number, libc::SI_USER, self.process_id);
            self.kernel.signal_process(process_id, signal);
        }
        Ok(0)
    }

    /// `tkill` and `tgkill`.
    pub fn signal_thread(&mut self, thread_id: u32, number: i32) -> CallResult {
        require((0..=MAX_SIGNAL).contains(&number), EINVAL)?;
        require(self.kernel.threads.contains_key(&thread_id), ESRCH)?;
        if number != 0 {
            let signal = Signal::from_process(number, libc::SI_TKILL, self.process_id);
            self.kernel.signal_thread(thread_id, signal);
        }
        Ok(0)
    }

    /// `rt_sigreturn`.
    pub fn return_from_handler(&mut self) -> CallResult {
        let address = self.get_thread().state.registers.rsp.wrapping_sub(8);
        let words: [u64; FRAME_WORD_COUNT] = self.memory.read_value(address)?;
        let thread = self.get_thread();
        if let Some(state) = thread.interrupted_states.remove(&address) {
            let fs_base = std::mem::replace(&mut thread.state, state).fs_base;
            thread.state.fs_base = fs_base;
        }
        let registers = &mut thread.state.registers;
        let saved = &words[REGISTERS_INDEX..][..size_of::<Registers>() / 8];
        *registers = bytemuck::cast_slice::<_, Registers>(saved)[0];
        registers.flags = registers.flags & GUEST_FLAGS | INITIAL_FLAGS;
        thread.signal_mask = words[MASK_INDEX] & !UNBLOCKABLE_SIGNALS;
        Ok(registers.rax)
    }

    /// Removes and returns the next signal that the thread must act on.
    #[inline]
    pub fn take_deliverable_signal(&mut self) -> Option<Signal> {
        loop {
            let mask = !self.get_thread().signal_mask;
            let signal = self.kernel.take_signal(self.thread_id, mask)?;
            if !self.get_process().is_ignoring(signal.number) {
                return Some(signal);
            }
        }
    }

    /// Enters the handler of `signal`, or ends the process. A fault cannot be ignored or blocked.
    pub fn deliver_signal(&mut self, signal: Signal) -> CallResult<()> {
        let action = self.get_process().get_signal_action(signal.number);
        let is_blocked = self.get_thread().signal_mask & get_signal_bit(signal.number) != 0;
        let fatal_signal = match action[0] {
            DEFAULT_HANDLER if STOP_SIGNALS.contains(&signal.number) => {
                return Err(CallError::Unsupported("that stops a process".into()));
            }
            DEFAULT_HANDLER | IGNORING_HANDLER => signal,
            _ if is_blocked => signal,
            _ if self.enter_handler(signal, action).is_ok() => return Ok(()),
            _ => Signal::from_kernel(SIGSEGV),
        };
        self.kernel
            .kill_process(self.context, self.thread_id, fatal_signal);
        Err(CallError::NoReturn)
    }

    fn enter_handler(&mut self, signal: Signal, action: SignalAction) -> CallResult<()> {
        let [handler, flags, restorer, handler_mask] = action;
        let has_flag = |flag: i32| flags as i32 & flag != 0;
        let stack = self.describe_signal_stack();
        let thread = self.kernel.get_thread(self.thread_id);
        let top = match has_flag(libc::SA_ONSTACK) && stack[1] == 0 {
            true => stack[0].wrapping_add(stack[2]),
            false => thread.state.registers.rsp.wrapping_sub(RED_ZONE_BYTES),
        };
        let address = (top.wrapping_sub(8 * FRAME_WORD_COUNT as u64) & !15).wrapping_sub(8);
        let mut words = [0; FRAME_WORD_COUNT];
        words[0] = restorer;
        words[STACK_INDEX..REGISTERS_INDEX].copy_from_slice(&stack);
        let registers: [u64; 18] = bytemuck::cast(thread.state.registers);
        words[REGISTERS_INDEX..][..registers.len()].copy_from_slice(&registers);
        words[MASK_INDEX] = thread
            .saved_signal_mask
            .take()
            .unwrap_or(thread.signal_mask);
        words[INFORMATION_INDEX..].copy_from_slice(&signal.encode());
        self.memory.write_value(address, words)?;
        thread
            .interrupted_states
            .insert(address, thread.state.clone());
        thread.state.reset_vector_state();
        thread.state.registers = Registers {
            rip: handler,
            rsp: address,
            rdi: signal.number as u64,
            rsi: address + 8 * INFORMATION_INDEX as u64,
            rdx: address + 8 * CONTEXT_INDEX as u64,
            rax: 0,
            flags: INITIAL_FLAGS,
            ..thread.state.registers
        };
        thread.signal_mask |= handler_mask & !UNBLOCKABLE_SIGNALS;
        if !has_flag(libc::SA_NODEFER) {
            thread.signal_mask |= get_signal_bit(signal.number);
        }
        if has_flag(libc::SA_RESETHAND) {
            self.get_process().signal_actions.remove(&signal.number);
        }
        Ok(())
    }

    /// Returns the `stack_t`.
    fn describe_signal_stack(&mut self) -> [u64; 3] {
        let thread = self.get_thread();
        let [start, length] = thread.signal_stack;
        let flags = match length {
            0 => libc::SS_DISABLE,
            _ if thread.is_on_signal_stack() => libc::SS_ONSTACK,
            _ => 0,
        };
        [start, flags as u64, length]
    }
}
