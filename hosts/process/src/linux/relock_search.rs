//! Steps a thread through its next instructions, to pause it where it locks a mutex again.
//!
//! A thread that releases a mutex and takes it again has two critical sections, and may wrongly assume that nothing
//! changes between them. The host knows no mutex, so it looks for a third atomic instruction on one address. All
//! of this depends only on the guest's instructions and registers, so it repeats on every machine.

use std::collections::BTreeMap;

use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};
use syncsim_core::plan::{PausePoint, PausePointKind};

use crate::linux::calls::call::Call;
use crate::linux::machine::cpu::Exit;
use crate::linux::machine::platform::PAGE_BYTES;
use crate::linux::machine::registers::Registers;

/// Each instruction costs two traps.
const MAX_INSTRUCTION_COUNT: u32 = 1_000;
const MAX_INSTRUCTION_BYTES: u64 = 15;
const RELOCK: PausePoint = PausePoint {
    kind: PausePointKind::Relock,
    is_before: true,
};

pub enum SearchResult {
    Paused,
    /// The thread has reached a system call or a fault.
    Stopped(Exit),
    /// The thread goes on at full speed.
    Exhausted,
}

/// Returns `None` for a register that is no general one of 64 bits.
fn read_register(register: Register, registers: &Registers) -> Option<u64> {
    Some(match register {
        // The decoder adds the address of the instruction to the displacement.
        Register::None | Register::RIP => 0,
        Register::RAX => registers.rax,
        Register::RBX => registers.rbx,
        Register::RCX => registers.rcx,
        Register::RDX => registers.rdx,
        Register::RSI => registers.rsi,
        Register::RDI => registers.rdi,
        Register::RBP => registers.rbp,
        Register::R8 => registers.r8,
        Register::R9 => registers.r9,
        Register::R10 => registers.r10,
        Register::R11 => registers.r11,
        Register::R12 => registers.r12,
        Register::R13 => registers.r13,
        Register::R14 => registers.r14,
        Register::R15 => registers.r15,
        // An atomic instruction at the stack pointer is a fence.
        _ => return None,
    })
}

/// Returns the address that `instruction` changes atomically.
fn find_atomic_address(instruction: &Instruction, registers: &Registers) -> Option<u64> {
    let is_exchange =
        instruction.mnemonic() == Mnemonic::Xchg && instruction.op0_kind() == OpKind::Memory;
    if !is_exchange && !instruction.has_lock_prefix() {
        return None;
    }
    let base = read_register(instruction.memory_base(), registers)?;
    let index = read_register(instruction.memory_index(), registers)?;
    let offset = index.wrapping_mul(instruction.memory_index_scale().into());
    Some(
        base.wrapping_add(offset)
            .wrapping_add(instruction.memory_displacement64()),
    )
}

impl Call<'_, '_> {
    #[cold]
    pub fn search_relock(&mut self) -> SearchResult {
        let mut atomic_counts = BTreeMap::<u64, u32>::new();
        for _ in 0..MAX_INSTRUCTION_COUNT {
            let registers = self.get_thread().state.registers;
            // How often a repeated string instruction traps differs between processors.
            let Some(instruction) = self
                .decode_instruction(registers.rip)
                .filter(|instruction| {
                    !instruction.has_rep_prefix() && !instruction.has_repne_prefix()
                })
            else {
                break;
            };
            if let Some(address) = find_atomic_address(&instruction, &registers) {
                let earlier_count = atomic_counts.entry(address).or_default();
                // After an odd count, the thread probably holds the mutex.
                let is_relock = *earlier_count > 0 && earlier_count.is_multiple_of(2);
                *earlier_count += 1;
                if is_relock && self.pause_thread(RELOCK, "relock") {
                    return SearchResult::Paused;
                }
            }
            match self.run_instruction() {
                Exit::Interrupt => {}
                exit => return SearchResult::Stopped(exit),
            }
        }
        SearchResult::Exhausted
    }

    fn decode_instruction(&self, address: u64) -> Option<Instruction> {
        // The next page may be unmapped.
        let bytes = self.memory.read_bytes(address, MAX_INSTRUCTION_BYTES);
        let bytes = bytes.or_else(|_| {
            self.memory
                .read_bytes(address, PAGE_BYTES - address % PAGE_BYTES)
        });
        let instruction =
            Decoder::with_ip(64, &bytes.ok()?, address, DecoderOptions::NONE).decode();
        (!instruction.is_invalid()).then_some(instruction)
    }

    /// The guest does not see the fault of a first store into a mapped file, so that does not count.
    fn run_instruction(&mut self) -> Exit {
        loop {
            let thread = self.kernel.get_thread(self.thread_id);
            match self.memory.run_instruction(&mut thread.state) {
                Exit::Fault {
                    signal: libc::SIGSEGV,
                    address,
                    ..
                } if self.memory.allow_store(address) => {}
                exit => return exit,
            }
        }
    }
}
