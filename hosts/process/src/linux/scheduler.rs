//! Runs a node's threads, in an order that the seed chooses, until all of them wait.

use syncsim::runner::{
    is_stack_requested, report_child_memory_limit, report_child_stack, report_unsupported_call,
};
use syncsim_core::engine::Context;
use syscalls::Sysno;

use crate::linux::backtrace::capture_backtrace;
use crate::linux::calls::call::Call;
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::error::{CallError, CallResult};
use crate::linux::kernel::state::{Kernel, TimerOwner};
use crate::linux::kernel::thread::{PendingCall, Signal};
use crate::linux::kernel::timer::get_simulator_time;
use crate::linux::machine::call_site::CALL_BYTES;
use crate::linux::machine::cpu::Exit;
use crate::linux::machine::cpuid::{STATE_COMPONENTS, execute_cpuid};
use crate::linux::machine::monitor::has_exceeded_memory_limit;
use crate::manifest::TrappedInstruction;

/// The virtual time that each system call takes. It ends loops that poll a clock.
const CALL_NANOS: u64 = 100;
const YIELD_NANOS: u64 = 2_000;
/// A node whose clock leads the simulator's by this much pauses, so that the others can run.
const MAX_LEAD_NANOS: u64 = 10_000_000;
/// After a call, another thread may run with a probability of one in one of these.
const PREEMPTION_DIVISORS: [u64; 4] = [2, 8, 32, 128];

/// Runs the node until no thread can, or its main process has ended.
pub fn run_threads(kernel: &mut Kernel, context: &mut Context<'_>) {
    let pause_time = get_simulator_time(context) + MAX_LEAD_NANOS;
    let divisor_index = kernel
        .draw_random_key()
        .draw_below(PREEMPTION_DIVISORS.len() as u64);
    let mut current_thread = None;
    loop {
        kernel.expire_timers();
        let thread_count = kernel.runnable_threads.len() as u64;
        if thread_count == 0 || kernel.ending.is_some() {
            return;
        } else if kernel.now > pause_time {
            let deadline = kernel.create_deadline(Clock::Monotonic, 0, false);
            return kernel.set_timer(TimerOwner::Pause, "computation", deadline);
        }
        let key = kernel.draw_random_key();
        let is_preempted = key.draw_below(PREEMPTION_DIVISORS[divisor_index as usize]) == 0;
        let thread_id = (current_thread
            .filter(|id| !is_preempted && kernel.runnable_threads.contains(id)))
        .unwrap_or_else(|| {
            kernel.runnable_threads[key.derive(0).draw_below(thread_count) as usize]
        });
        let mut call = Call::new(kernel, context, thread_id);
        if let Err(CallError::Unsupported(details)) = call.run_step() {
            let name = call.name;
            call.report_unsupported(format!("the system call `{name}` {details}").trim_end());
        }
        current_thread = Some(thread_id).filter(|_| call.name != Sysno::sched_yield.name());
        let duration = if current_thread.is_some() {
            CALL_NANOS
        } else {
            YIELD_NANOS
        };
        kernel.now += duration;
        kernel.cpu_time += duration;
    }
}

impl Call<'_, '_> {
    /// Continues the thread's call, or runs the thread to its next one and executes that.
    fn run_step(&mut self) -> CallResult<()> {
        self.check_limits(false);
        if self.get_thread().call.is_none() {
            self.name = "kill";
            while let Some(signal) = self.take_deliverable_signal() {
                self.deliver_signal(signal)?;
            }
            match self.run_guest_code() {
                Exit::SystemCall => {}
                Exit::Fault {
                    signal,
                    code,
                    address,
                } => return self.handle_fault(signal, code, address),
                Exit::Interrupt => {
                    self.check_limits(true);
                    return Ok(());
                }
            }
            self.get_thread().call = Some(PendingCall::default());
        }
        let result = match self.get_pending_call().result {
            Some(0) => Ok(self.get_pending_call().transferred_bytes),
            Some(value) => Ok(value as u64),
            None => self.execute(),
        };
        match result {
            Ok(value) => self.finish_call(value),
            Err(CallError::Errno(errno)) => self.finish_call(-i64::from(errno) as u64),
            Err(CallError::Interrupted { is_restartable }) => {
                return self.interrupt_call(is_restartable);
            }
            Err(error) => return Err(error),
        }
        let thread = self.get_thread();
        thread.signal_mask = thread
            .saved_signal_mask
            .take()
            .unwrap_or(thread.signal_mask);
        Ok(())
    }

    /// Runs the thread until it stops for a reason that the guest could notice.
    #[inline]
    fn run_guest_code(&mut self) -> Exit {
        loop {
            let state = &mut self.kernel.get_thread(self.thread_id).state;
            match self.memory.run_thread(state) {
                Exit::Fault {
                    signal: libc::SIGSEGV,
                    address,
                    ..
                } if self.memory.allow_store(address) => {}
                exit => return exit,
            }
            if self.memory.has_too_many_stores() {
                self.kernel.flush_mapped_files(self.context);
            }
        }
    }

    fn finish_call(&mut self, value: u64) {
        let thread = self.get_thread();
        thread.state.registers.rax = value;
        if thread
            .call
            .take()
            .is_some_and(|call| call.deadline.is_some())
        {
            self.kernel.cancel_timer(TimerOwner::Thread(self.thread_id));
        }
    }

    /// Ends a blocking call for a signal. If that turns out to be ignored, the call goes on.
    fn interrupt_call(&mut self, is_restartable: bool) -> CallResult<()> {
        let Some(signal) = self.take_deliverable_signal() else {
            return Ok(());
        };
        let flags = self.get_process().get_signal_action(signal.number)[1];
        if is_restartable && flags as i32 & libc::SA_RESTART != 0 {
            let registers = &mut self.get_thread().state.registers;
            registers.rip -= CALL_BYTES;
            let number = registers.rax;
            self.finish_call(number);
        } else {
            self.finish_call(-i64::from(libc::EINTR) as u64);
        }
        self.deliver_signal(signal)
    }

    fn handle_fault(&mut self, number: i32, code: i32, address: u64) -> CallResult<()> {
        let now = self.kernel.read_clock(Clock::Monotonic);
        let registers = &mut self.kernel.get_thread(self.thread_id).state.registers;
        let instruction = TrappedInstruction::ALL.into_iter().find(|instruction| {
            let bytes = instruction.get_replacement();
            self.memory
                .read_bytes(registers.rip, bytes.len() as u64)
                .is_ok_and(|current| current == bytes)
        });
        let Some(instruction) = instruction.filter(|_| code == libc::SI_KERNEL) else {
            let status = 0;
            return self.deliver_signal(Signal {
                number,
                code,
                source: address,
                status,
            });
        };
        registers.rip += instruction.get_replacement().len() as u64;
        [registers.rax, registers.rbx, registers.rcx, registers.rdx] = match instruction {
            TrappedInstruction::Cpuid => {
                execute_cpuid(registers.rax as u32, registers.rcx as u32).map(u64::from)
            }
            TrappedInstruction::Rdtsc => {
                [now & 0xffff_ffff, registers.rbx, registers.rcx, now >> 32]
            }
            TrappedInstruction::Rdtscp => [now & 0xffff_ffff, registers.rbx, 0, now >> 32],
            TrappedInstruction::Xgetbv => {
                [STATE_COMPONENTS.into(), registers.rbx, registers.rcx, 0]
            }
        };
        Ok(())
    }

    /// Ends the execution if a limit of real time or memory has been reached.
    #[inline]
    fn check_limits(&mut self, is_spinning: bool) {
        if has_exceeded_memory_limit() {
            report_child_memory_limit(
                "the engine's processes together use more memory than the limit",
            );
        } else if !is_stack_requested() {
            return;
        } else if is_spinning && self.kernel.runnable_threads.len() > 1 {
            self.report_unsupported(
                "a loop that makes no system call while another thread is ready to run",
            );
        }
        let registers = self.get_thread().state.registers;
        report_child_stack(&capture_backtrace(&self.memory, &registers))
    }

    fn report_unsupported(&mut self, operation: &str) -> ! {
        let mut text = format!("the process host does not simulate {operation}");
        let registers = self.get_thread().state.registers;
        for frame in capture_backtrace(&self.memory, &registers) {
            text += &format!("\n{:.200}", frame.to_string());
        }
        report_unsupported_call(&text)
    }
}
