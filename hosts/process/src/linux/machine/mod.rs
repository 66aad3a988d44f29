//! What touches the real machine: processes, address spaces and registers.
//!
//! Each address space of a guest is a real process, forked from the task. The task's statics, heap
//! and stack are shared with all of them, and only one runs at a time. So the simulator is one thread
//! of control that *migrates* to the process whose guest it runs next. There it reads the guest's
//! memory directly, and a system call costs no process switch.
#![expect(unsafe_code, reason = "this module runs foreign machine code")]

pub mod address_space;
pub mod call_site;
pub mod cpu;
pub mod cpuid;
mod debugger;
pub mod faulting;
mod fork;
mod mapping;
pub mod monitor;
mod pause_site;
pub mod platform;
pub mod process;
pub mod region;
pub mod registers;
mod retained_mapping;
pub mod shared_object;
mod slot;
mod spin;
mod store_tracker;
mod store_tracking;
mod vsyscall;

use std::io;

/// Runs `body` on a machine that can start guests, and returns in the task's own process.
///
/// It fails unless the task is uncontained and has one thread. `body` can create no thread or child process.
pub fn run_on_machine<T>(
    memory_limit_bytes: u64,
    has_other_hosts: bool,
    body: impl FnOnce() -> T,
) -> io::Result<T> {
    let run_body = || {
        process::prepare_task_process(has_other_hosts)?;
        cpu::select_vector_format();
        cpu::install_guest_handlers()?;
        monitor::start_monitor(memory_limit_bytes)?;
        syncsim_sandbox::set_breakpoint_handler(debugger::request_stop);
        let output = body();
        process::switch_to_task_process();
        monitor::stop_monitor()?;
        monitor::enforce_memory_limit();
        process::end_guest_processes();
        Ok(output)
    };
    syncsim_sandbox::run_in_shared_memory(memory_limit_bytes, run_body)?
}
