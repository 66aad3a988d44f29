//! Detects a panic that has bypassed the runner's hook, because the engine has taken that and keeps it.
//!
//! The standard library starts to unwind through `_Unwind_RaiseException`, which the runner redefines.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use syncsim_runner::termination::TerminationCause;

use crate::is_running_destructors;
use crate::native::interception::find_original;
use crate::native::role::is_task;
use crate::native::terminate_task;
use crate::panic_hook::is_hook_called;

/// The first field of an exception of Rust, in either byte order.
const RUST_EXCEPTION_CLASS: [u8; 8] = *b"MOZ\0RUST";

thread_local! {
    /// Whether this module has raised the next exception itself.
    static IS_OWN_EXCEPTION: Cell<bool> = const { Cell::new(false) };
}

/// Defines `_Unwind_RaiseException`. The symbol is weak, so a statically linked unwinder replaces it.
#[doc(hidden)]
#[macro_export]
macro_rules! define_unwinding_override {
    () => {
        #[cfg(all(not(test), panic = "unwind"))]
        #[allow(unsafe_code)]
        mod syncsim_unwinding {
            ::core::arch::global_asm!(
                ".pushsection .text",
                ".balign 4",
                ".weak _Unwind_RaiseException",
                ".type _Unwind_RaiseException, %function",
                "_Unwind_RaiseException:",
                $crate::format_jump!(),
                ".popsection",
                sym $crate::overrides::raise_exception,
            );
        }
    };
}

#[cfg(target_arch = "x86_64")]
#[doc(hidden)]
#[macro_export]
macro_rules! format_jump {
    () => {
        "jmp {}"
    };
}

#[cfg(target_arch = "aarch64")]
#[doc(hidden)]
#[macro_export]
macro_rules! format_jump {
    () => {
        "b {}"
    };
}

/// # Safety
///
/// It has the contract of `_Unwind_RaiseException`.
pub unsafe extern "C-unwind" fn raise_exception(exception: *mut c_void) -> c_int {
    type Original = unsafe extern "C-unwind" fn(*mut c_void) -> c_int;
    // SAFETY: the original has this type and this contract, and an exception begins with its class.
    let (raise_original, class) = unsafe {
        let original: Original = std::mem::transmute(find_original(c"_Unwind_RaiseException"));
        (move || original(exception), exception.cast::<u64>().read())
    };
    let is_rust = [class.to_le_bytes(), class.to_be_bytes()].contains(&RUST_EXCEPTION_CLASS);
    if IS_OWN_EXCEPTION.replace(false) || !is_rust || !is_task() || is_running_destructors() {
        return raise_original();
    }
    // The hook ends a task, so this is a panic that has bypassed it, or a call of `resume_unwind`.
    let payload = match catch_unwind(AssertUnwindSafe(raise_original)) {
        Ok(status) => return status,
        Err(payload) => payload,
    };
    if payload.is::<&str>() || payload.is::<String>() {
        IS_OWN_EXCEPTION.set(true);
        if !is_hook_called() {
            terminate_task(|| TerminationCause::Crash("panic".into()));
        }
    }
    IS_OWN_EXCEPTION.set(true);
    resume_unwind(payload)
}
