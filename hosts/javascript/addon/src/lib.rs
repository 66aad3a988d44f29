//! A Node addon that turns its process into a fork server. Loading it returns only in a fork.
//!
//! The module `child_server` of `syncsim-sandbox` is the other end, and describes the requests.
//! Node must run with `--single-threaded --v8-pool-size=1`, because a fork has no other thread.
#![cfg(all(
    target_os = "linux",
    any(target_arch = "x86_64", target_arch = "aarch64")
))]
#![allow(unsafe_code)]

mod huge_pages;
mod system;

use std::ffi::c_void;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd};

use self::system::{Request, Usage};

const DESCRIPTOR_VARIABLE: &str = "SYNCSIM_FORK_DESCRIPTOR";
const STACK_DESCRIPTOR_VARIABLE: &str = "SYNCSIM_STACK_DESCRIPTOR";

/// The entry point that Node calls when it loads the addon.
#[unsafe(no_mangle)]
pub extern "C" fn napi_register_module_v1(_: *mut c_void, exports: *mut c_void) -> *mut c_void {
    // An error usually means that the runner has ended. Otherwise it starts new processes again.
    if serve_forks().is_err() {
        system::exit_immediately();
    }
    exports
}

fn serve_forks() -> io::Result<()> {
    let descriptor = std::env::var(DESCRIPTOR_VARIABLE).map_err(io::Error::other)?;
    // SAFETY: the runner has passed this descriptor to the process, and nothing else in it uses it.
    let socket = unsafe { OwnedFd::from_raw_fd(descriptor.parse().map_err(io::Error::other)?) };
    let writable_mappings = system::allow_fork_of_all_mappings()?;
    system::detach_from_task()?;
    // The end of stdout tells the task that this process will outlive it.
    let null_device = OwnedFd::from(File::open("/dev/null")?);
    system::replace_standard_streams([&null_device; 3])?;
    drop(null_device);

    let mut fork_id = None;
    let mut last_fork = Usage::default();
    loop {
        let Request {
            core_index,
            mut descriptors,
        } = system::receive_request(&socket)?;
        let mut reply = File::from(descriptors.pop().ok_or(io::ErrorKind::InvalidData)?);
        if let Some(process_id) = fork_id.take() {
            last_fork = system::end_process(process_id)?;
        }
        if let [stdin, stdout, stderr, ..] = descriptors.as_slice() {
            system::pin_to_core(core_index);
            last_fork = Usage::default();
            fork_id = system::fork_node()?;
            if fork_id.is_none() {
                // SAFETY: a fork has one thread, and V8 has not run since the mappings were listed.
                unsafe { huge_pages::copy_shared_heap(&writable_mappings) };
                system::replace_standard_streams([stdin, stdout, stderr])?;
                if let Some(stack_pipe) = descriptors.into_iter().nth(3) {
                    let number = stack_pipe.into_raw_fd().to_string();
                    // SAFETY: a fork has one thread.
                    unsafe { std::env::set_var(STACK_DESCRIPTOR_VARIABLE, number) };
                }
                return Ok(());
            }
        }
        let words = [
            fork_id.unwrap_or(0) as u64,
            last_fork.wait_status as u64,
            last_fork.peak_memory_bytes,
            system::read_total_cpu_micros(),
        ];
        // The task that asked may have been killed. Node ignores `SIGPIPE`.
        let _ = reply.write_all(words.map(u64::to_ne_bytes).as_flattened());
    }
}
