//! The native runner: a fork server, the task that it forks, and the executor's end of the socket.

mod allocator;
mod breakpoints;
mod child_fork_server;
mod crash;
mod debugger;
#[cfg(target_os = "linux")]
mod huge_pages;
mod interception;
#[cfg(target_os = "linux")]
#[path = "linux/mod.rs"]
mod platform;
#[cfg(target_os = "macos")]
#[path = "macos.rs"]
mod platform;
mod polling;
mod process;
mod process_tree;
mod profile_sampler;
mod remote;
mod remote_channel;
mod role;
mod running_task;
mod self_test;
mod server;
mod shared;
mod stack_sampling;
mod supervisor;
mod task;

use std::process::exit;

pub use self::allocator::{Allocator, run_on_observer_heap};
pub use self::child_fork_server::{ChildForkServer, ForkStatus};
pub use self::crash::{terminate_task, terminate_task_with_backtrace};
pub use self::debugger::DEBUG_ARGUMENT;
pub use self::platform::advise_huge_pages;
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
pub use self::platform::embedding::{EmbeddedRunner, Image, Segment, contain_embedded_runners};
#[doc(hidden)]
pub use self::platform::overrides;
#[cfg(target_os = "linux")]
pub use self::platform::read_cpu_micros;
#[cfg(target_os = "linux")]
pub use self::platform::shared_memory::{
    report_guest_cpu_micros, report_guest_memory_bytes, reserve_reused_heap, run_in_shared_memory,
};
pub use self::process::{AbortHandle, RunnerProcess};
pub use self::process_tree::{list_process_trees, read_reaped_peak_bytes};
pub use self::remote_channel::{RemoteChannel, find_remote_channel};
pub use self::role::{
    exit_if_debugging, exit_if_inspector_stop_is_pending, raise_debugger_trap,
    set_breakpoint_handler, stop_in_debugger, take_inspector_stop,
};
pub use self::shared::is_stack_requested;
pub use self::shared::{get_progress, write_message};
pub use self::task::spawn_child_process;
use crate::RunnerDefinition;

const SERVE_ARGUMENT: &str = "serve";
/// Serves with address space layout randomization left on, for the level `off`.
const SERVE_UNCONTAINED_ARGUMENT: &str = "serve-uncontained";

/// The `main` function of a runner.
pub fn run_main(definition: RunnerDefinition) {
    interception::end_startup();
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let result = match arguments.as_slice() {
        [mode] if mode == SERVE_ARGUMENT => {
            // An embedded engine sees the addresses of this process too.
            platform::disable_address_randomization();
            match definition.has_child_process {
                true => platform::randomize_child_addresses(),
                false => platform::move_thread_locals(),
            }
            server::serve_requests(definition)
        }
        [mode] if mode == SERVE_UNCONTAINED_ARGUMENT => server::serve_requests(definition),
        [mode]
            if mode == syncsim_runner::remote::REMOTE_ARGUMENT && !definition.has_child_process =>
        {
            platform::disable_address_randomization();
            platform::move_thread_locals();
            remote::run_remote_engine(definition)
        }
        #[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
        [mode, part_index] if mode == platform::embedding::EMBEDDED_ARGUMENT => {
            platform::embedding::guest::run_embedded_engine(definition, part_index)
        }
        [mode, path] if mode == DEBUG_ARGUMENT => {
            // As in `serve`. The new address is among a guest's, which the process host unmaps.
            if !definition.has_child_process {
                platform::move_thread_locals();
            }
            debugger::run_task_file(definition, path.as_ref())
        }
        _ => {
            eprintln!("This is a syncsim runner. Use it with `syncsim run --engine PATH`.");
            exit(2)
        }
    };
    if let Err(error) = result {
        eprintln!("syncsim runner: {error}");
        exit(3)
    }
}

/// Called before every handler. Only the wasm runner has work to do there.
#[inline]
pub fn enter_handler() {}

/// Converts the return value of a libc function that sets `errno`.
fn check_status(status: libc::c_int) -> std::io::Result<libc::c_int> {
    if status < 0 {
        Err(std::io::Error::last_os_error())
    } else {
        Ok(status)
    }
}

/// Maps zeroed, writable memory that is never unmapped. `address` is a hint, or 0 for any.
fn map_memory(address: usize, byte_count: usize, flags: libc::c_int) -> std::io::Result<*mut u8> {
    // SAFETY: without `MAP_FIXED`, a new anonymous mapping replaces no other.
    let start = unsafe {
        libc::mmap(
            std::ptr::without_provenance_mut(address),
            byte_count,
            libc::PROT_READ | libc::PROT_WRITE,
            flags | libc::MAP_ANONYMOUS,
            -1,
            0,
        )
    };
    if start == libc::MAP_FAILED {
        return Err(std::io::Error::last_os_error());
    }
    Ok(start.cast())
}
