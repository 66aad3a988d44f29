//! Makes `cpuid` and `rdtsc` fault in a guest's process, which covers code that `syncsim build` cannot patch.

use std::arch::x86_64::{__cpuid_count, __rdtscp};

use super::registers::Registers;
use crate::manifest::TrappedInstruction;

const ARCH_SET_CPUID: i32 = 0x1012;
/// The processor has no such mode for the other instructions.
pub const FAULTING_INSTRUCTIONS: [TrappedInstruction; 3] = [
    TrappedInstruction::Cpuid,
    TrappedInstruction::Rdtsc,
    TrappedInstruction::Rdtscp,
];

/// `cpuid` stays real where the processor or the kernel lacks `cpuid_fault`.
pub(super) fn set_faulting(is_faulting: bool) {
    let counter_mode = match is_faulting {
        true => libc::PR_TSC_SIGSEGV,
        false => libc::PR_TSC_ENABLE,
    };
    // SAFETY: the calls take integers.
    unsafe {
        libc::syscall(
            libc::SYS_arch_prctl,
            ARCH_SET_CPUID,
            u64::from(!is_faulting),
        );
        libc::prctl(libc::PR_SET_TSC, counter_mode as u64);
    }
}

/// Executes the simulator's own instruction after a general protection fault at it. Returns false
/// unless it is one of `FAULTING_INSTRUCTIONS`.
pub(super) fn execute_host_instruction(registers: &mut Registers) -> bool {
    let code = std::ptr::with_exposed_provenance::<u8>(registers.rip as usize);
    let is_current = |instruction: &TrappedInstruction| {
        let mut bytes = instruction.get_encoding().iter().enumerate();
        // SAFETY: the processor has fetched the instruction, and each equal byte implies the next one.
        bytes.all(|(index, &byte)| unsafe { code.add(index).read() } == byte)
    };
    let Some(instruction) = FAULTING_INSTRUCTIONS.into_iter().find(is_current) else {
        return false;
    };
    set_faulting(false);
    if instruction == TrappedInstruction::Cpuid {
        let result = __cpuid_count(registers.rax as u32, registers.rcx as u32);
        [registers.rax, registers.rbx, registers.rcx, registers.rdx] =
            [result.eax, result.ebx, result.ecx, result.edx].map(u64::from);
    } else {
        let mut processor_id = 0;
        // SAFETY: every processor with AVX2 has the instruction.
        let count = unsafe { __rdtscp(&mut processor_id) };
        [registers.rax, registers.rdx] = [count & 0xffff_ffff, count >> 32];
        if instruction == TrappedInstruction::Rdtscp {
            registers.rcx = processor_id.into();
        }
    }
    set_faulting(true);
    registers.rip += instruction.get_encoding().len() as u64;
    true
}
