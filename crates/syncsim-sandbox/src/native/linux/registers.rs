//! The system call conventions and the floating-point state of x86_64 and aarch64.

use std::arch::asm;
use std::ffi::c_long;

pub type Arguments = [usize; 6];

/// Makes a system call without libc, whose `syscall` is overridden. An error is `-errno`.
///
/// # Safety
///
/// The arguments must be valid for the call.
pub unsafe fn call_kernel(number: c_long, arguments: Arguments) -> c_long {
    let value;
    // SAFETY: these are the registers that the kernel reads and clobbers.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!(
            "syscall",
            inlateout("rax") number => value,
            in("rdi") arguments[0], in("rsi") arguments[1], in("rdx") arguments[2],
            in("r10") arguments[3], in("r8") arguments[4], in("r9") arguments[5],
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
        #[cfg(target_arch = "aarch64")]
        asm!(
            "svc 0",
            in("x8") number,
            inlateout("x0") arguments[0] => value,
            in("x1") arguments[1], in("x2") arguments[2], in("x3") arguments[3],
            in("x4") arguments[4], in("x5") arguments[5],
            options(nostack),
        );
    }
    value
}

#[cfg(target_arch = "x86_64")]
mod architecture {
    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};

    use super::{Arguments, c_long};

    pub fn read_system_call(context: &libc::ucontext_t) -> (c_long, Arguments) {
        let read = |register| context.uc_mcontext.gregs[register as usize];
        let registers = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9];
        (
            read(REG_RAX),
            registers.map(|register| read(register) as usize),
        )
    }

    pub fn write_return_value(context: &mut libc::ucontext_t, value: c_long) {
        context.uc_mcontext.gregs[REG_RAX as usize] = value;
    }

    /// Returns true if the instruction that raised a protection fault is `rdtsc` or `rdtscp`.
    pub fn is_reading_cycle_counter(context: &libc::ucontext_t) -> bool {
        let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
        let instruction = std::ptr::with_exposed_provenance::<u8>(address);
        // SAFETY: the processor fetched the instruction, and each byte is read only if the
        // earlier ones show that it belongs to the instruction.
        let has_byte = |index, byte| unsafe { instruction.add(index).read() == byte };
        has_byte(0, 0x0f) && (has_byte(1, 0x31) || has_byte(1, 0x01) && has_byte(2, 0xf9))
    }
}

#[cfg(target_arch = "aarch64")]
mod architecture {
    use super::{Arguments, c_long};

    pub fn read_system_call(context: &libc::ucontext_t) -> (c_long, Arguments) {
        let registers = &context.uc_mcontext.regs;
        (
            registers[8] as c_long,
            std::array::from_fn(|index| registers[index] as usize),
        )
    }

    pub fn write_return_value(context: &mut libc::ucontext_t, value: c_long) {
        context.uc_mcontext.regs[0] = value as u64;
    }

    /// Linux cannot trap the counter of this architecture.
    pub fn is_reading_cycle_counter(_: &libc::ucontext_t) -> bool {
        false
    }
}

pub use self::architecture::*;

/// The rounding mode, the handling of subnormal numbers and the exception flags.
pub struct FloatControl([u64; 8]);

#[link(name = "m")]
unsafe extern "C" {
    fn fegetenv(environment: *mut [u64; 8]) -> std::ffi::c_int;
    fn fesetenv(environment: *const [u64; 8]) -> std::ffi::c_int;
}

impl FloatControl {
    pub fn read() -> Self {
        let mut environment = [0; 8];
        // SAFETY: an `fenv_t` has at most 32 bytes on these architectures.
        unsafe { fegetenv(&mut environment) };
        Self(environment)
    }

    pub fn restore(&self) {
        // SAFETY: `fegetenv` produced the value, when it was the default that Rust assumes.
        unsafe { fesetenv(&self.0) };
    }
}
