//! Runs a node's threads, in an order that the seed chooses, until all of them wait.

use syncsim::runner::{is_stack_requested, report_child_stack};
use syncsim_core::engine::Context;
use syscalls::Sysno;

use crate::linux::backtrace::capture_backtrace;
use crate::linux::calls::call::Call;
use crate::linux::instruction::PAUSE_NAME;
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::description::Object;
use crate::linux::kernel::error::{CallError, CallResult};
use crate::linux::kernel::loading::Loading;
use crate::linux::kernel::state::{Kernel, TimerOwner};
use crate::linux::kernel::thread::{PendingCall, Signal};
use crate::linux::machine::call_site::CALL_BYTES;
use crate::linux::machine::cpu::Exit;
use crate::linux::machine::monitor::{enforce_memory_limit, has_exceeded_memory_limit};
use crate::linux::refusal::{record_refusal, report_refusals};
use crate::linux::relock_search::SearchResult;

/// The virtual time that each system call takes. It ends loops that poll a clock.
const CALL_NANOS: u64 = 100;
const YIELD_NANOS: u64 = 2_000;
/// Of a thread's consecutive reads of a clock, these take twice as long as the one before, up to 1.6 ms.
/// That ends a loop which doubles its work until it can measure it, as one does at the start of .NET.
const SLOW_CLOCK_READS: std::ops::Range<u32> = 16..31;
/// A node whose clock leads the simulator's by this much pauses, so that the others can run.
const MAX_LEAD_NANOS: u64 = 10_000_000;
/// A node that has made this many calls without waiting no longer pauses, so the handler timeout applies to it.
const MAX_BUSY_CALL_COUNT: u64 = 2_000_000;
/// A thread that spins for this long no longer lets the others run, and is reported as a hang.
const MAX_SPIN_NANOS: u64 = 10_000_000_000;
/// Pauses end once the other threads have taken this many steps. Those probably poll for a paused thread, which
/// Linux would have given an idle core, and which would otherwise cost a million calls for each second.
const MAX_PAUSED_STEP_COUNT: u32 = 20_000;
/// After a call, another thread may run with a probability of one in one of these.
const PREEMPTION_DIVISORS: [u64; 4] = [2, 8, 32, 128];
/// The calls that read from the descriptor in their first argument.
const INPUT_CALLS: [Sysno; 7] = [
    Sysno::read,
    Sysno::readv,
    Sysno::pread64,
    Sysno::preadv,
    Sysno::preadv2,
    Sysno::recvfrom,
    Sysno::recvmsg,
];
/// The calls with which a thread prints an error, and exits or aborts.
const FAILURE_CALLS: [Sysno; 11] = [
    Sysno::write,
    Sysno::writev,
    Sysno::getpid,
    Sysno::gettid,
    Sysno::rt_sigaction,
    Sysno::rt_sigprocmask,
    Sysno::sigaltstack,
    Sysno::munmap,
    Sysno::tgkill,
    Sysno::tkill,
    Sysno::exit_group,
];

/// Runs the node until no thread can, its main process has ended, or the crash of a child fails it.
pub fn run_threads(kernel: &mut Kernel, context: &mut Context<'_>) {
    let pause_time = kernel.boot.get_simulator_time(context) + MAX_LEAD_NANOS;
    let divisor_index = kernel
        .draw_random_key()
        .draw_below(PREEMPTION_DIVISORS.len() as u64);
    let mut current_thread = None;
    let is_pause_armed = context.is_thread_pause_armed();
    kernel.wake_spinning_threads();
    loop {
        if !kernel.paused_threads.is_empty() {
            kernel.paused_step_count += 1;
            if kernel.paused_step_count > MAX_PAUSED_STEP_COUNT {
                kernel.resume_paused_threads();
            }
        }
        kernel.expire_timers();
        let thread_count = kernel.runnable_threads.len() as u64;
        let has_crashed = kernel.child_crash.is_some() && !context.may_exit_process();
        if thread_count == 0 || kernel.ending.is_some() || has_crashed {
            kernel.busy_call_count = 0;
            return;
        } else if kernel.now > pause_time && kernel.busy_call_count < MAX_BUSY_CALL_COUNT {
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
        kernel.latest_thread_id = thread_id;
        let mut call = Call::new(kernel, context, thread_id);
        if let Err(CallError::Unsupported(details)) = call.run_step(is_pause_armed) {
            call.refuse_call(&details);
        }
        let has_yielded = call.name == const { Sysno::sched_yield.name() };
        current_thread = Some(thread_id).filter(|_| !has_yielded && call.name != PAUSE_NAME);
        let duration = if has_yielded { YIELD_NANOS } else { CALL_NANOS };
        kernel.now += duration;
        kernel.cpu_time += duration;
    }
}

impl Call<'_, '_> {
    /// Continues the thread's call, or runs the thread to its next one and executes that.
    #[inline(always)]
    fn run_step(&mut self, is_pause_armed: bool) -> CallResult<()> {
        self.check_limits(false);
        if self.get_thread().spin_deadline.is_none() {
            self.kernel.wake_spinning_threads();
        }
        if self.get_thread().call.is_none() {
            self.name = "kill";
            while let Some(signal) = self.take_deliverable_signal() {
                self.kernel.wake_spinning_threads();
                self.deliver_signal(signal)?;
            }
            if self.get_thread().loading.skip_step() {
                return Ok(());
            }
            let search_result = std::mem::take(&mut self.get_thread().searches_relock)
                .then(|| self.search_relock());
            let exit = match search_result {
                Some(SearchResult::Paused) => return Ok(()),
                Some(SearchResult::Stopped(exit)) => exit,
                Some(SearchResult::Exhausted) | None => self.run_guest_code(),
            };
            match exit {
                Exit::SystemCall => {}
                Exit::Fault {
                    signal,
                    code,
                    address,
                } => return self.handle_fault(signal, code, address),
                Exit::Interrupt => {
                    self.suspend_spinning_thread();
                    return Ok(());
                }
            }
            self.begin_call();
            if self.kernel.missing_files.is_some() {
                self.update_missing_files();
            }
            if is_pause_armed && self.pause_before_call() {
                return Ok(());
            }
        }
        // The call may close its descriptor, and its result replaces its number.
        let pausable_call = is_pause_armed.then(|| self.classify_call()).flatten();
        let number = self.get_thread().state.registers.rax;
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
        if matches!(thread.loading, Loading::Recording(_)) {
            self.kernel
                .record_loader_call(self.context, self.thread_id, number);
        }
        if let Some(call) = pausable_call {
            self.pause_after_call(call);
        }
        Ok(())
    }

    /// Runs the thread until it stops for a reason that the guest could notice. `Exit::Interrupt` means
    /// that it spins.
    #[inline(always)]
    fn run_guest_code(&mut self) -> Exit {
        let spin_deadline = self.get_thread().spin_deadline;
        let is_hung =
            spin_deadline.is_some_and(|deadline| self.kernel.get_time_until(deadline) == 0);
        let mut checks_spin = spin_deadline.is_some() && !is_hung;
        loop {
            let thread = self.kernel.get_thread(self.thread_id);
            let result = match checks_spin {
                true => self
                    .memory
                    .confirm_spin(&mut thread.state, thread.spin_deadline.is_some()),
                false => Err(self.memory.run_thread(&mut thread.state)),
            };
            let Err(exit) = result else {
                return Exit::Interrupt;
            };
            if thread.spin_deadline.take().is_some() {
                self.kernel.cancel_timer(TimerOwner::Thread(self.thread_id));
                self.kernel.wake_spinning_threads();
            }
            match exit {
                Exit::Fault {
                    signal: libc::SIGSEGV,
                    address,
                    ..
                } if self.memory.allow_store(address) => {
                    if self.memory.has_too_many_stores() {
                        self.kernel.flush_mapped_files(self.context);
                    }
                }
                Exit::Interrupt => self.check_limits(true),
                exit => return exit,
            }
            let is_alone = self.kernel.threads.len() == 1 && self.kernel.timers.is_empty();
            checks_spin = exit == Exit::Interrupt && !(checks_spin || is_hung || is_alone);
        }
    }

    fn suspend_spinning_thread(&mut self) {
        let thread_id = self.thread_id;
        let deadline = self
            .kernel
            .create_deadline(Clock::Monotonic, MAX_SPIN_NANOS, false);
        let deadline = *self.get_thread().spin_deadline.get_or_insert(deadline);
        self.kernel
            .set_timer(TimerOwner::Thread(thread_id), "spin", deadline);
        self.kernel
            .runnable_threads
            .retain(|&other| other != thread_id);
        self.kernel.spinning_threads.push(thread_id);
        // It probably waits for one of them, and a long spin is reported as a hang.
        self.kernel.resume_paused_threads();
    }

    #[inline]
    fn begin_call(&mut self) {
        self.kernel.busy_call_count += 1;
        let thread = self.get_thread();
        thread.call = Some(PendingCall::default());
        let number = thread.state.registers.rax as i32;
        let is_clock_read = [Sysno::clock_gettime.id(), Sysno::gettimeofday.id()].contains(&number);
        let read_count = if is_clock_read {
            thread.clock_read_count.saturating_add(1)
        } else {
            0
        };
        thread.clock_read_count = read_count;
        if std::mem::take(&mut thread.is_pausing) {
            self.end_pauses(read_count > 1);
        }
        if SLOW_CLOCK_READS.contains(&read_count) {
            let duration = CALL_NANOS << (read_count - SLOW_CLOCK_READS.start);
            self.kernel.now += duration;
            self.kernel.cpu_time += duration;
        }
    }

    /// Records how far the call that has just begun takes the program beyond its `missing_files`.
    #[cold]
    fn update_missing_files(&mut self) {
        let registers = self.get_thread().state.registers;
        let call = Sysno::new(registers.rax as usize);
        let descriptor = match call {
            Some(Sysno::mmap) => Some(registers.r8),
            Some(call) if INPUT_CALLS.contains(&call) => Some(registers.rdi),
            _ => None,
        };
        let description = descriptor.and_then(|number| self.find_description(number as i32).ok());
        let is_input = description.is_some_and(|description| {
            matches!(description.object, Object::DiskFile(_) | Object::Socket(_))
        });
        if is_input {
            self.kernel.missing_files = None;
        } else if !call.is_some_and(|call| FAILURE_CALLS.contains(&call))
            && let Some(files) = &mut self.kernel.missing_files
        {
            files.thread_id.take_if(|id| *id == self.thread_id);
        }
    }

    fn finish_call(&mut self, value: u64) {
        let thread = self.get_thread();
        thread.state.registers.rax = value;
        if thread
            .call
            .take()
            .is_some_and(|call| call.deadline.is_some() || call.is_delayed)
        {
            self.kernel.cancel_timer(TimerOwner::Thread(self.thread_id));
        }
        (self.kernel).release_held_descriptions(self.context, self.thread_id);
    }

    /// Ends a blocking call for a signal. If that turns out to be ignored, the call goes on.
    fn interrupt_call(&mut self, is_restartable: bool) -> CallResult<()> {
        let Some(signal) = self.take_deliverable_signal() else {
            return Ok(());
        };
        let flags = self.get_process().get_signal_action(signal.number)[1];
        if is_restartable && flags as i32 & libc::SA_RESTART != 0
            || self.get_pending_call().is_always_restarted
        {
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
        if code == libc::SI_KERNEL && self.emulate_instruction() {
            return Ok(());
        }
        self.deliver_signal(Signal {
            number,
            code,
            source: address,
            status: 0,
        })
    }

    /// Ends the execution if a limit of real time or memory has been reached.
    #[inline]
    fn check_limits(&mut self, is_spinning: bool) {
        if !has_exceeded_memory_limit() && !is_stack_requested() {
            return;
        }
        report_refusals();
        enforce_memory_limit();
        let ready_count = self.kernel.runnable_threads.len() + self.kernel.paused_threads.len();
        if is_spinning && ready_count > 1 {
            self.record_refusal(
                "a loop that makes no system call while another thread is ready to run",
            );
            report_refusals();
        }
        let registers = self.get_thread().state.registers;
        report_child_stack(&capture_backtrace(&self.memory, &registers))
    }

    /// Fails the thread's call as an older kernel would, so that the program shows what else it needs.
    fn refuse_call(&mut self, details: &str) {
        let operation = format!("the system call `{}` {details}", self.name);
        let operation = operation.trim_end();
        (self.context).log(format_args!("syncsim does not simulate {operation}"));
        self.record_refusal(operation);
        self.get_thread().loading = Loading::Finished;
        if self.get_thread().call.is_none() {
            report_refusals();
        }
        let errno = if details.is_empty() {
            libc::ENOSYS
        } else {
            libc::EINVAL
        };
        self.finish_call(-i64::from(errno) as u64);
    }

    fn record_refusal(&mut self, operation: &str) {
        let registers = self.get_thread().state.registers;
        record_refusal(operation.into(), || {
            capture_backtrace(&self.memory, &registers)
        });
    }
}
