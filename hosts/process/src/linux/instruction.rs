//! Emulates the instructions that `syncsim build` has replaced by traps, or that fault.

use crate::linux::backtrace::capture_backtrace;
use crate::linux::calls::call::Call;
use crate::linux::kernel::clock::Clock;
use crate::linux::machine::cpuid::{STATE_COMPONENTS, execute_cpuid};
use crate::linux::machine::faulting::FAULTING_INSTRUCTIONS;
use crate::manifest::{
    FRAME_PROLOGUE, PANIC_PROLOGUE_REPLACEMENT, TrappedInstruction, YIELD_PROLOGUE_REPLACEMENT,
};

/// The name of a thread's step that was a `pause`.
pub const PAUSE_NAME: &str = "the instruction pause";
/// A thread that pauses this often, while no other can run, is not measuring the instruction.
const MAX_MEASURED_PAUSE_COUNT: u32 = 2_048;
/// `resume_unwind` is among this many innermost frames, if it has called `rust_panic`.
const RESUME_FRAME_COUNT: usize = 3;

impl Call<'_, '_> {
    /// Returns false if the thread is not at such an instruction.
    pub fn emulate_instruction(&mut self) -> bool {
        let now = self.kernel.read_clock(Clock::Monotonic);
        let registers = &mut self.kernel.get_thread(self.thread_id).state.registers;
        let address = registers.rip;
        let has_bytes = |bytes: &[u8]| {
            (self.memory.read_bytes(address, bytes.len() as u64))
                .is_ok_and(|current| current == bytes)
        };
        let Some(instruction) = TrappedInstruction::ALL.into_iter().find(|instruction| {
            has_bytes(instruction.get_replacement())
                || FAULTING_INSTRUCTIONS.contains(instruction)
                    && has_bytes(instruction.get_encoding())
        }) else {
            if has_bytes(YIELD_PROLOGUE_REPLACEMENT) {
                // Like any other end of a step, this lets the seed choose another thread.
                return self.execute_prologue();
            }
            return has_bytes(PANIC_PROLOGUE_REPLACEMENT) && self.record_panic();
        };
        registers.rip += instruction.get_replacement().len() as u64;
        let time_words = [now & 0xffff_ffff, now >> 32];
        match instruction {
            TrappedInstruction::Cpuid => {
                [registers.rax, registers.rbx, registers.rcx, registers.rdx] =
                    execute_cpuid(registers.rax as u32, registers.rcx as u32).map(u64::from);
            }
            TrappedInstruction::Rdtsc => [registers.rax, registers.rdx] = time_words,
            TrappedInstruction::Rdtscp => {
                ([registers.rax, registers.rdx], registers.rcx) = (time_words, 0)
            }
            TrappedInstruction::Xgetbv => {
                [registers.rax, registers.rdx] = [STATE_COMPONENTS.into(), 0]
            }
            TrappedInstruction::Pause => self.record_pause(address),
        }
        true
    }

    /// Call it at the thread's next system call. `is_measured` if that and the previous one read a clock.
    #[inline]
    pub fn end_pauses(&mut self, is_measured: bool) {
        while let Some((address, count)) = self.get_thread().lone_pause_counts.pop_first() {
            if !is_measured {
                self.memory.count_useless_pauses(address, count);
            }
        }
    }

    /// Executes `FRAME_PROLOGUE` in place of its replacement. Returns false if the thread's stack is full.
    fn execute_prologue(&mut self) -> bool {
        let registers = &mut self.kernel.get_thread(self.thread_id).state.registers;
        let stack_pointer = registers.rsp.wrapping_sub(8);
        if self
            .memory
            .write_value(stack_pointer, registers.rbp)
            .is_err()
        {
            return false;
        }
        (registers.rsp, registers.rbp) = (stack_pointer, stack_pointer);
        registers.rip += FRAME_PROLOGUE.len() as u64;
        true
    }

    /// Records the panic that the thread is about to unwind, and continues like `execute_prologue`.
    fn record_panic(&mut self) -> bool {
        let registers = self.get_thread().state.registers;
        if !self.execute_prologue() {
            return false;
        }
        let return_address = self.memory.read_value(registers.rsp).unwrap_or(0);
        let site = (self.get_process().executable_path.clone(), return_address);
        // A backtrace takes milliseconds, so it is captured only for a panic that can fail the node.
        if self.kernel.panic_backtrace.is_none()
            && !self.context.may_exit_process()
            && !self.kernel.resume_sites.contains(&site)
        {
            let backtrace = capture_backtrace(&self.memory, &registers);
            // `resume_unwind` continues a panic that has been recorded, or only transfers control.
            let is_resumed = (backtrace.iter().take(RESUME_FRAME_COUNT)).any(|frame| {
                frame.function.contains("resume_unwind")
                    || frame.function.contains("panic_without_hook")
            });
            match is_resumed {
                true => drop(self.kernel.resume_sites.insert(site)),
                false => self.kernel.panic_backtrace = Some(backtrace),
            }
        }
        true
    }

    fn record_pause(&mut self, address: u64) {
        self.name = PAUSE_NAME;
        self.get_thread().is_pausing = true;
        let mut runnable_ids = self.kernel.runnable_threads.iter();
        if self.kernel.paused_threads.is_empty()
            && runnable_ids.all(|id| self.kernel.threads[id].is_pausing)
        {
            let count = self
                .get_thread()
                .lone_pause_counts
                .entry(address)
                .or_default();
            *count += 1;
            if *count == MAX_MEASURED_PAUSE_COUNT {
                self.end_pauses(false);
            }
        }
    }
}
