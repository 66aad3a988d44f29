//! The memory that a task shares with the fork server. It survives any death of the task.
//!
//! Messages go into a ring, which the task writes to a pipe whenever it is full. The server reads
//! the rest from the ring after the task has ended, so a crash loses no trace record.

use std::fs::File;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU64, AtomicUsize};

use syncsim_core::trace::progress::Progress;
use syncsim_runner::composition::MAX_PART_COUNT;
use syncsim_runner::hang::SAMPLE_END;
use syncsim_runner::protocol::{TaskMessage, append_message, decode_value, encode_value};
use syncsim_runner::termination::TerminationCause;

use super::{map_memory, terminate_task};

const RING_BYTES: usize = 64 << 10;
const MESSAGE_CAPACITY_BYTES: usize = 512;
const MAX_CAUSE_BYTES: usize = 32 << 10;
/// The frames of one backtrace.
pub const MAX_BACKTRACE_LENGTH: usize = 128;
const BACKTRACE_CAPACITY: usize = SAMPLE_COUNT * (MAX_BACKTRACE_LENGTH + 1);

/// All zeros is the initial state. A task that passes touches only the first page.
#[repr(C)]
pub struct SharedState {
    pub progress: Progress,
    /// The processes that the task spawned, followed by zeros.
    child_process_ids: [AtomicI32; MAX_PART_COUNT],
    /// False if they are all forks of a `ChildForkServer`, which start no process.
    pub may_have_descendants: AtomicBool,
    /// The CPU time of the task's forks in the process host, or 0 if it has none.
    pub guest_cpu_micros: AtomicU64,
    /// The most private memory that those forks have had together.
    pub guest_memory_bytes: AtomicU64,
    /// The size of the engine's heaps, which only a reused process reports.
    pub heap_bytes: AtomicUsize,
    /// The index plus 1 of the part whose embedded runner is running, or 0.
    pub running_part_number: AtomicUsize,
    written_bytes: AtomicUsize,
    cause_bytes: AtomicUsize,
    backtrace_length: AtomicUsize,
    /// Set by the server, and cleared by the task once it has recorded a sample.
    pub is_stack_requested: AtomicBool,
    ring: [AtomicU8; RING_BYTES],
    cause: [AtomicU8; MAX_CAUSE_BYTES],
    backtrace: [AtomicU64; BACKTRACE_CAPACITY],
}

static SHARED_STATE: OnceLock<&SharedState> = OnceLock::new();
static OUTPUT_PIPE: OnceLock<File> = OnceLock::new();

/// `flags` is `MAP_SHARED`, or `MAP_PRIVATE` where no server reads the state.
pub fn map_shared_state(flags: libc::c_int) -> io::Result<()> {
    let start = map_memory(0, size_of::<SharedState>(), flags)?;
    // SAFETY: the mapping is aligned, zeroed and never unmapped, and the type holds only atomics.
    SHARED_STATE.get_or_init(|| unsafe { &*start.cast::<SharedState>() });
    Ok(())
}

#[inline]
pub fn get_shared_state() -> &'static SharedState {
    SHARED_STATE.get().expect("the process is a syncsim runner")
}

#[inline]
pub fn get_progress() -> &'static Progress {
    &get_shared_state().progress
}

pub fn set_output_pipe(pipe: File) {
    OUTPUT_PIPE.get_or_init(|| pipe);
}

/// Sends `message` to the executor. It allocates, so an observer calls it on its own heap.
pub fn write_message(message: &TaskMessage<'_>) {
    let mut buffer = Vec::with_capacity(MESSAGE_CAPACITY_BYTES);
    append_message(&mut buffer, message);
    if let Err(error) = get_shared_state().append_output(&buffer, OUTPUT_PIPE.get()) {
        terminate_task(|| TerminationCause::Killed(format!("cannot write output: {error}")));
    }
}

fn store_bytes(target: &[AtomicU8], bytes: &[u8]) {
    std::iter::zip(target, bytes).for_each(|(target, &byte)| target.store(byte, Relaxed));
}

fn load_bytes(source: &[AtomicU8]) -> Vec<u8> {
    source.iter().map(|byte| byte.load(Relaxed)).collect()
}

impl SharedState {
    pub fn reset(&self) {
        self.progress.reset();
        (self.child_process_ids.iter()).for_each(|id| id.store(0, Relaxed));
        self.may_have_descendants.store(false, Relaxed);
        self.guest_cpu_micros.store(0, Relaxed);
        self.guest_memory_bytes.store(0, Relaxed);
        self.is_stack_requested.store(false, Relaxed);
        for length in [
            &self.heap_bytes,
            &self.running_part_number,
            &self.written_bytes,
            &self.cause_bytes,
            &self.backtrace_length,
        ] {
            length.store(0, Relaxed);
        }
    }

    pub fn list_child_processes(&self) -> impl Iterator<Item = libc::pid_t> {
        let ids = self.child_process_ids.iter().map(|id| id.load(Relaxed));
        ids.take_while(|&id| id != 0)
    }

    /// A task spawns at most one process for each part of its build.
    pub fn add_child_process(&self, process_id: libc::pid_t) {
        self.child_process_ids[self.list_child_processes().count()].store(process_id, Relaxed);
    }

    /// Returns true if the engine runs in other processes than the task's.
    pub fn has_children(&self) -> bool {
        self.list_child_processes().next().is_some() || self.guest_cpu_micros.load(Relaxed) != 0
    }

    fn append_output(&self, mut bytes: &[u8], pipe: Option<&File>) -> io::Result<()> {
        while !bytes.is_empty() {
            let written_bytes = self.written_bytes.load(Relaxed);
            let free_space = &self.ring[written_bytes % RING_BYTES..];
            let head;
            (head, bytes) = bytes.split_at(bytes.len().min(free_space.len()));
            store_bytes(free_space, head);
            self.written_bytes
                .store(written_bytes + head.len(), Release);
            if head.len() == free_space.len()
                && let Some(mut pipe) = pipe
            {
                pipe.write_all(&load_bytes(&self.ring))?;
            }
        }
        Ok(())
    }

    /// Returns the output after the `received_bytes` that came through the pipe.
    pub fn read_remaining_output(&self, received_bytes: usize) -> Vec<u8> {
        let remaining_bytes = self
            .written_bytes
            .load(Acquire)
            .saturating_sub(received_bytes);
        let rest = &self.ring[received_bytes % RING_BYTES..];
        load_bytes(&rest[..remaining_bytes.min(rest.len())])
    }

    /// Returns true if the ring holds all output, so that none had to go through the pipe.
    #[cfg(target_os = "linux")]
    pub fn has_all_output(&self) -> bool {
        self.written_bytes.load(Acquire) < RING_BYTES
    }

    pub fn set_cause(&self, cause: &TerminationCause) {
        let bytes = encode_value(cause);
        store_bytes(&self.cause, &bytes);
        self.cause_bytes.store(bytes.len(), Release);
    }

    pub fn get_cause(&self) -> Option<TerminationCause> {
        let bytes = load_bytes(self.cause.get(..self.cause_bytes.load(Acquire))?);
        decode_value(&bytes).ok()
    }

    pub fn push_backtrace_address(&self, address: u64) {
        let length = self.backtrace_length.load(Relaxed);
        if let Some(slot) = self.backtrace.get(length) {
            slot.store(address, Relaxed);
            self.backtrace_length.store(length + 1, Release);
        }
    }

    /// Removes and returns the sample that the task has recorded. The backtrace of a crash stays.
    pub fn take_sampled_backtrace(&self) -> Vec<u64> {
        let mut addresses = self.get_backtrace();
        let length = addresses.len();
        if addresses.pop() != Some(SAMPLE_END) {
            return Vec::new();
        }
        // If the task has begun to append the backtrace of a crash, the supervisor removes the sample.
        let _ = self
            .backtrace_length
            .compare_exchange(length, 0, Release, Relaxed);
        addresses
    }

    /// Keeps only the addresses after the last sample. The task must have ended.
    pub fn remove_sampled_backtraces(&self) {
        let addresses = self.get_backtrace();
        self.backtrace_length.store(0, Relaxed);
        let remainder = addresses.rsplit(|&address| address == SAMPLE_END).next();
        for &address in remainder.unwrap_or_default() {
            self.push_backtrace_address(address);
        }
    }

    pub fn get_backtrace(&self) -> Vec<u64> {
        let addresses = self.backtrace.iter().map(|address| address.load(Relaxed));
        addresses
            .take(self.backtrace_length.load(Acquire))
            .collect()
    }
}

/// With this many, a callee that takes 80% of a loop's time is mistaken for the loop in 1 case of 200.
pub const SAMPLE_COUNT: usize = 24;

/// Returns true in a task whose server is waiting for its stack, or for that of its child process.
pub fn is_stack_requested() -> bool {
    get_shared_state().is_stack_requested.load(Acquire)
}
