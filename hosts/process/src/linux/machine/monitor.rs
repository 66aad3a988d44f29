//! Watches the guests' processes from the task's own: their deaths, CPU time, memory and hangs.
//!
//! It runs in a signal handler while another process uses the shared heap, so it never allocates.

use std::ffi::CStr;
use std::io::{self, Write};
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use syncsim::runner::{abandon_execution, is_stack_requested, report_child_memory_limit};

use super::cpu::{BUSY_TICK_COUNT, INTERRUPT_SIGNAL};
use super::platform::{PAGE_BYTES, check_status, install_handler};
use super::slot::{
    ACTIVE_INDEX, REAPED_CPU_MICROS, SLOTS, TASK_PROCESS_INDEX, list_guest_process_ids,
};

const TICK_MICROS: i64 = 50_000;
const TICKS_PER_MEMORY_CHECK: u64 = 10;
pub(super) const TICKS_PER_SPIN_CHECK: u64 = 4;

/// The measured peak is below the real one by at most the limit divided by this.
const PEAK_ERROR_DIVISOR: u64 = 64;
/// Each shared object has a descriptor, and Linux allows a process 65,530 mappings.
const MAX_DESCRIPTOR_COUNT: usize = 1 << 16;

/// Set once the execution has reached the event that is debugged.
pub(super) static IS_DEBUGGED: AtomicBool = AtomicBool::new(false);

/// For each descriptor, whether it is that of anonymous shared memory.
static SHARED_DESCRIPTORS: [AtomicBool; MAX_DESCRIPTOR_COUNT] =
    [const { AtomicBool::new(false) }; MAX_DESCRIPTOR_COUNT];
/// No entry of `SHARED_DESCRIPTORS` at or above this index has been set.
static USED_DESCRIPTOR_COUNT: AtomicUsize = AtomicUsize::new(0);
/// An upper bound of what the guests have released since `record_release` last measured.
static RELEASED_BYTES: AtomicU64 = AtomicU64::new(0);
static TICK_COUNT: AtomicU64 = AtomicU64::new(0);
static MEMORY_LIMIT_BYTES: AtomicU64 = AtomicU64::new(0);
static HAS_EXCEEDED_MEMORY: AtomicBool = AtomicBool::new(false);

/// Returns true once the private and the anonymous shared memory of all guests has exceeded the execution's limit.
#[inline]
pub fn has_exceeded_memory_limit() -> bool {
    HAS_EXCEEDED_MEMORY.load(Relaxed)
}

/// Ends the execution if the guests have exceeded its limit at any time.
pub fn enforce_memory_limit() {
    if has_exceeded_memory_limit() {
        report_child_memory_limit("the engine's processes together use more memory than the limit");
    }
}

/// Call it before a guest releases up to `byte_count` bytes. Usage falls only then, so each peak is seen,
/// however short it is in real time.
pub(super) fn record_release(byte_count: u64) {
    let released_bytes = RELEASED_BYTES.fetch_add(byte_count, Relaxed) + byte_count;
    if released_bytes >= MEMORY_LIMIT_BYTES.load(Relaxed) / PEAK_ERROR_DIVISOR {
        RELEASED_BYTES.store(0, Relaxed);
        measure_memory();
    }
}

/// Call it before the guest of the slot `index` ends.
pub(super) fn record_guest_end(index: usize) {
    record_release(read_private_bytes(SLOTS[index].process_id.load(Relaxed)).unwrap_or(0));
}

/// Sets whether the pages of `descriptor` count towards the limit. It must be open while they do.
pub(super) fn set_descriptor_counted(descriptor: RawFd, is_counted: bool) {
    let Some(entry) = SHARED_DESCRIPTORS.get(descriptor as usize) else {
        abandon_execution(&format!(
            "the programs have more than {MAX_DESCRIPTOR_COUNT} shared mappings and open files"
        ));
    };
    entry.store(is_counted, Relaxed);
    USED_DESCRIPTOR_COUNT.fetch_max(descriptor as usize + 1, Relaxed);
}

pub(super) fn start_monitor(memory_limit_bytes: u64) -> io::Result<()> {
    MEMORY_LIMIT_BYTES.store(memory_limit_bytes, Relaxed);
    syncsim_sandbox::report_guest_cpu_micros(0);
    for signal in [libc::SIGALRM, libc::SIGCHLD] {
        // SAFETY: the handler takes one argument, and makes only system calls.
        unsafe { install_handler(signal, handle_signal as *const () as usize, 0)? };
    }
    set_tick_interval(TICK_MICROS)
}

pub(super) fn stop_monitor() -> io::Result<()> {
    measure_memory();
    set_tick_interval(0)
}

fn set_tick_interval(micros: i64) -> io::Result<()> {
    let interval = libc::timeval {
        tv_sec: 0,
        tv_usec: micros,
    };
    let timer = libc::itimerval {
        it_interval: interval,
        it_value: interval,
    };
    // SAFETY: the kernel only reads `timer`.
    check_status(unsafe { libc::setitimer(libc::ITIMER_REAL, &timer, std::ptr::null_mut()) })?;
    Ok(())
}

extern "C" fn handle_signal(signal: i32) {
    // SAFETY: the location is this process's own `errno`, which the interrupted code may yet read.
    let errno = unsafe { *libc::__errno_location() };
    if signal == libc::SIGALRM {
        measure_usage();
    }
    let index = ACTIVE_INDEX.load(Relaxed);
    let process_id = Pid::from_raw(SLOTS[index].process_id.load(Relaxed));
    if let Some(process_id) = process_id.filter(|_| index != TASK_PROCESS_INDEX) {
        watch_active_process(index, process_id);
    }
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = errno };
}

fn watch_active_process(index: usize, process_id: Pid) {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let status = waitid(WaitId::Pid(process_id), options).ok().flatten();
    let is_active = ACTIVE_INDEX.load(Relaxed) == index;
    // A debugger would stop at each signal of the check.
    let busy_count = BUSY_TICK_COUNT.fetch_add(1, Relaxed);
    let may_be_spinning = busy_count % TICKS_PER_SPIN_CHECK == 1 && !IS_DEBUGGED.load(Relaxed);
    // SAFETY: these calls take integers, and only this process reaps `process_id`.
    unsafe {
        match status {
            // The simulator has ended the task there, and has recorded why.
            Some(status) if is_active && status.exited() => libc::_exit(0),
            Some(_) if is_active => _ = libc::raise(libc::SIGKILL),
            _ if is_stack_requested() || has_exceeded_memory_limit() || may_be_spinning => {
                libc::kill(process_id.as_raw_pid(), INTERRUPT_SIGNAL);
            }
            _ => {}
        }
    }
}

fn measure_usage() {
    let cpu_micros = list_guest_process_ids(true).filter_map(syncsim_sandbox::read_cpu_micros);
    let total_micros = REAPED_CPU_MICROS.load(Relaxed) + cpu_micros.sum::<u64>();
    syncsim_sandbox::report_guest_cpu_micros(total_micros);
    if TICK_COUNT.fetch_add(1, Relaxed) % TICKS_PER_MEMORY_CHECK == TICKS_PER_MEMORY_CHECK - 1 {
        measure_memory();
    }
}

fn measure_memory() {
    let shared_byte_counts = (0..USED_DESCRIPTOR_COUNT.load(Relaxed)).filter_map(read_shared_bytes);
    let byte_count = list_guest_process_ids(false)
        .filter_map(read_private_bytes)
        .chain(shared_byte_counts)
        .sum();
    syncsim_sandbox::report_guest_memory_bytes(byte_count);
    HAS_EXCEEDED_MEMORY.fetch_or(byte_count > MEMORY_LIMIT_BYTES.load(Relaxed), Relaxed);
}

/// Returns the allocated bytes of `descriptor`, if it is that of anonymous shared memory.
fn read_shared_bytes(descriptor: usize) -> Option<u64> {
    let check_entry = || SHARED_DESCRIPTORS[descriptor].load(Relaxed).then_some(());
    check_entry()?;
    // SAFETY: all processes have one table of descriptors. If the active one closes this descriptor
    // meanwhile, `fstat` changes nothing, and the second check discards its result.
    let status = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor as RawFd) }).ok()?;
    check_entry().map(|()| status.st_blocks as u64 * 512)
}

/// Returns the resident memory of a process that no file backs, or `None` without `/proc`.
fn read_private_bytes(process_id: i32) -> Option<u64> {
    let mut path = [0; 32];
    write!(&mut path[..], "/proc/{process_id}/statm").ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?;
    let file = rustix::fs::open(path, OFlags::RDONLY, Mode::empty()).ok()?;
    let mut buffer = [0; 128];
    let length = rustix::io::read(file, &mut buffer).ok()?;
    let fields = str::from_utf8(&buffer[..length]).ok()?.split(' ');
    let mut page_counts = fields.skip(1).map(str::parse::<u64>);
    let resident_count = page_counts.next()?.ok()?;
    Some(resident_count.saturating_sub(page_counts.next()?.ok()?) * PAGE_BYTES)
}
