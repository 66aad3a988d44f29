//! Emulates the instructions that `syncsim build` has replaced by traps.

use crate::linux::calls::call::Call;
use crate::linux::kernel::clock::Clock;
use crate::linux::machine::cpuid::{STATE_COMPONENTS, execute_cpuid};
use crate::manifest::TrappedInstruction;

/// The name of a thread's step that was a `pause`.
pub const PAUSE_NAME: &str = "the instruction pause";
/// A thread that pauses this often, while no other can run, is not measuring the instruction.
const MAX_MEASURED_PAUSE_COUNT: u32 = 2_048;

impl Call<'_, '_> {
    /// Returns false if the thread is not at such an instruction.
    pub fn emulate_instruction(&mut self) -> bool {
        let now = self.kernel.read_clock(Clock::Monotonic);
        let registers = &mut self.kernel.get_thread(self.thread_id).state.registers;
        let address = registers.rip;
        let Some(instruction) = TrappedInstruction::ALL.into_iter().find(|instruction| {
            let bytes = instruction.get_replacement();
            (self.memory.read_bytes(address, bytes.len() as u64))
                .is_ok_and(|current| current == bytes)
        }) else {
            return false;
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

    fn record_pause(&mut self, address: u64) {
        self.name = PAUSE_NAME;
        self.get_thread().is_pausing = true;
        let mut runnable_ids = self.kernel.runnable_threads.iter();
        if runnable_ids.all(|id| self.kernel.threads[id].is_pausing) {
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
