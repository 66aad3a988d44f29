//! Turns Node into a server whose forks each host one execution.
//!
//! The module `child_fork_server` of `syncsim-sandbox` is the other end, and describes the requests.
//! Node must run with `--single-threaded --v8-pool-size=1`, because a fork has no other thread.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{FromRawFd, IntoRawFd, OwnedFd};

use crate::system::{self, Request, Usage};
use crate::{huge_pages, transport};

const DESCRIPTOR_VARIABLE: &str = "SYNCSIM_FORK_DESCRIPTOR";
const STACK_DESCRIPTOR_VARIABLE: &str = "SYNCSIM_STACK_DESCRIPTOR";
const START_REQUEST: u64 = 0;
const POLL_REQUEST: u64 = 1;

/// Returns `Ok` only in a fork, whose standard streams then lead to the task of its execution.
pub fn serve_forks() -> io::Result<()> {
    let descriptor = std::env::var(DESCRIPTOR_VARIABLE).map_err(io::Error::other)?;
    // SAFETY: the runner has passed this descriptor to the process, and nothing else in it uses it.
    let socket = unsafe { OwnedFd::from_raw_fd(descriptor.parse().map_err(io::Error::other)?) };
    system::release_free_memory();
    let writable_mappings = system::allow_fork_of_all_mappings()?;
    system::wait_for_other_threads()?;
    let (mut fork_id, mut is_running) = (0, false);
    let mut last_usage = Usage::default();
    loop {
        let Request {
            words: [kind, core_index, data_limit_bytes],
            mut descriptors,
        } = system::receive_request(&socket)?;
        let mut reply = File::from(descriptors.pop().ok_or(io::ErrorKind::InvalidData)?);
        if is_running && let Some(usage) = system::reap_process(fork_id, kind != POLL_REQUEST)? {
            (is_running, last_usage) = (false, usage);
        }
        if kind == START_REQUEST {
            let Some(process_id) = system::fork_node()? else {
                system::pin_to_core(core_index);
                system::limit_resources(data_limit_bytes)?;
                // SAFETY: a fork has one thread, and V8 has not run since the mappings were listed.
                unsafe { huge_pages::copy_shared_heap(&writable_mappings) };
                return adopt_descriptors(descriptors);
            };
            (fork_id, is_running) = (process_id, true);
        }
        let words = [
            u64::from(is_running),
            fork_id as u64,
            last_usage.wait_status as u64,
            last_usage.peak_memory_bytes,
            system::read_total_cpu_micros(),
        ];
        // The task that asked may have been killed. Node ignores `SIGPIPE`.
        let _ = reply.write_all(words.map(u64::to_ne_bytes).as_flattened());
    }
}

/// `descriptors` are the three standard streams, the file of the mailboxes and, optionally, the pipe for stack requests.
fn adopt_descriptors(descriptors: Vec<OwnedFd>) -> io::Result<()> {
    let streams = descriptors.first_chunk();
    system::replace_standard_streams(streams.ok_or(io::ErrorKind::InvalidData)?)?;
    transport::map_mailboxes(descriptors.get(3).ok_or(io::ErrorKind::InvalidData)?)?;
    if let Some(stack_pipe) = descriptors.into_iter().nth(4) {
        let number = stack_pipe.into_raw_fd().to_string();
        // SAFETY: a fork has one thread.
        unsafe { std::env::set_var(STACK_DESCRIPTOR_VARIABLE, number) };
    }
    Ok(())
}
