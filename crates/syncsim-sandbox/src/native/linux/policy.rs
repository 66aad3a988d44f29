//! What a contained task gets for each system call: an answer from the simulation, or a trap.
//!
//! Calls arrive here from the libc overrides and, at the level `full`, from the filter's `SIGSYS`.

use std::ffi::{CStr, c_int, c_long};
use std::ptr::with_exposed_provenance_mut;

use syncsim_runner::termination::TerminationCause;

use super::registers::{Arguments, call_kernel};
use crate::native::crash::describe_signal;
use crate::native::interception::{
    answer_entropy, get_answering_progress, is_contained, is_starting, trap_operation,
};
use crate::native::terminate_task;

/// What opening `/dev/urandom` returns. The server keeps `/dev/null` open under this number.
pub const ENTROPY_DESCRIPTOR: c_int = 63;
pub const FUTEX_OPERATION_MASK: c_int = 0x7f;
/// Above the kernel's highest ID, so that no signal to it can reach a real process.
const SIMULATED_PROCESS_ID: c_long = 0x3fff_0000;
const SIMULATED_PARENT_ID: c_long = 1;
const SIMULATED_DESCRIPTOR_LIMIT: u64 = 4_000;
const SIMULATED_STACK_LIMIT_BYTES: u64 = 8 << 20;

/// Performs a call that a libc override intercepted. An error is `-errno`.
///
/// # Safety
///
/// The arguments must be valid for the call.
pub unsafe fn answer_overridden_call(number: c_long, arguments: Arguments) -> c_long {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let is_answered =
            is_contained() || is_starting() && is_answered_at_startup(number, arguments);
        let answer = is_answered.then(|| answer_call(number, arguments));
        answer
            .flatten()
            .unwrap_or_else(|| call_kernel(number, arguments))
    }
}

/// Constructors get simulated clocks and entropy. No task exists yet that a trap could end.
///
/// # Safety
///
/// The arguments must be valid for the call.
unsafe fn is_answered_at_startup(number: c_long, arguments: Arguments) -> bool {
    match number {
        libc::SYS_getrandom
        | libc::SYS_read
        | libc::SYS_close
        | libc::SYS_clock_gettime
        | libc::SYS_gettimeofday => true,
        libc::SYS_openat => {
            // SAFETY: the second argument of this call is a C string.
            let path = unsafe { CStr::from_ptr(with_exposed_provenance_mut(arguments[1])) };
            is_entropy_device(path) && super::open_entropy_descriptor().is_ok()
        }
        _ => false,
    }
}

fn is_entropy_device(path: &CStr) -> bool {
    path == c"/dev/urandom" || path == c"/dev/random"
}

/// Answers a call that the filter did not allow. An error is `-errno`.
///
/// # Safety
///
/// The arguments must be valid for the call.
pub unsafe fn answer_filtered_call(number: c_long, arguments: Arguments) -> c_long {
    let descriptor = arguments[0] as c_int;
    let is_standard_stream = matches!(descriptor, 0..=2 | ENTROPY_DESCRIPTOR);
    match number {
        // `SIGSYS` must stay unblocked, or the next filtered call would kill the task silently.
        libc::SYS_rt_sigprocmask => 0,
        // Debug builds of the standard library check each descriptor before closing it.
        libc::SYS_fcntl => 0,
        _ if !is_contained() => -c_long::from(libc::ENOSYS),
        // Whether output goes to a terminal depends on the command, so the engine may not know.
        libc::SYS_ioctl if is_standard_stream => -c_long::from(libc::ENOTTY),
        libc::SYS_fstat | libc::SYS_newfstatat | libc::SYS_statx | libc::SYS_lseek
            if is_standard_stream =>
        {
            -c_long::from(libc::ESPIPE)
        }
        // Only a reused process filters these. The task runs again in a fork, which has a new ID.
        libc::SYS_getpid | libc::SYS_gettid => trap_operation("read the ID of a reused process"),
        // `abort` and `raise` signal the calling thread.
        libc::SYS_tgkill => terminate_task(|| describe_signal(arguments[2] as c_int)),
        libc::SYS_tkill | libc::SYS_kill => {
            terminate_task(|| describe_signal(arguments[1] as c_int))
        }
        // SAFETY: guaranteed by the caller.
        _ => unsafe { answer_call(number, arguments) }.unwrap_or_else(|| trap_call(number)),
    }
}

/// Returns `None` for a call that is neither answered nor known to be nondeterministic.
///
/// # Safety
///
/// The arguments must be valid for the call.
unsafe fn answer_call(number: c_long, arguments: Arguments) -> Option<c_long> {
    let [first, second, third, fourth, ..] = arguments;
    let is_entropy_descriptor = first as c_int == ENTROPY_DESCRIPTOR;
    // SAFETY: each pointer is used as the kernel would use it for that call.
    unsafe {
        Some(match number {
            libc::SYS_getrandom => answer_entropy(first, second) as c_long,
            libc::SYS_read if is_entropy_descriptor => answer_entropy(second, third) as c_long,
            libc::SYS_close if is_entropy_descriptor => 0,
            libc::SYS_clock_gettime => write_time(second, read_clock(first as c_int), 1_000),
            libc::SYS_gettimeofday => {
                write_time(first, get_answering_progress().answer_wall_clock(), 1)
            }
            libc::SYS_clock_getres => write_time(second, 1, 1_000),
            libc::SYS_getpid | libc::SYS_gettid => SIMULATED_PROCESS_ID,
            libc::SYS_getppid => SIMULATED_PARENT_ID,
            libc::SYS_prlimit64 => answer_limit(second, fourth),
            libc::SYS_sched_getaffinity if first == 0 => answer_affinity(third, second),
            libc::SYS_getcpu => answer_core([first, second]),
            libc::SYS_openat => open_file(second),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => open_file(first),
            libc::SYS_futex => answer_futex(second as c_int, fourth != 0),
            libc::SYS_nanosleep
            | libc::SYS_clock_nanosleep
            | libc::SYS_socket
            | libc::SYS_socketpair => trap_call(number),
            _ => return None,
        })
    }
}

/// Each limit is a constant, on which setting it has no effect.
///
/// # Safety
///
/// `address` must be 0, or aligned and writable for an `rlimit`.
unsafe fn answer_limit(resource: usize, address: usize) -> c_long {
    let limit = match resource as _ {
        libc::RLIMIT_NOFILE => SIMULATED_DESCRIPTOR_LIMIT,
        libc::RLIMIT_STACK => SIMULATED_STACK_LIMIT_BYTES,
        _ => libc::RLIM_INFINITY,
    };
    if address != 0 {
        // SAFETY: the caller passes a writable structure of two 64-bit fields.
        unsafe { with_exposed_provenance_mut::<[u64; 2]>(address).write([limit; 2]) };
    }
    0
}

/// A task has one core. Caches and concurrent maps size their shards by that number.
///
/// # Safety
///
/// `address` must be writable for `byte_count` bytes.
unsafe fn answer_affinity(address: usize, byte_count: usize) -> c_long {
    if byte_count == 0 {
        return -c_long::from(libc::EINVAL);
    }
    let mask = with_exposed_provenance_mut::<u8>(address);
    // SAFETY: the caller passes a writable buffer of `byte_count` bytes.
    unsafe {
        mask.write_bytes(0, byte_count);
        mask.write(1);
    }
    byte_count as c_long
}

/// The one core of a task has the number 0, as has its NUMA node.
///
/// # Safety
///
/// Each of `addresses` must be 0, or aligned and writable for a `u32`.
unsafe fn answer_core(addresses: [usize; 2]) -> c_long {
    for address in addresses.into_iter().filter(|&address| address != 0) {
        // SAFETY: guaranteed by the caller.
        unsafe { with_exposed_provenance_mut::<u32>(address).write(0) };
    }
    0
}

fn read_clock(clock: libc::clockid_t) -> u64 {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE | libc::CLOCK_TAI => {
            get_answering_progress().answer_wall_clock()
        }
        _ => get_answering_progress().answer_monotonic_clock(),
    }
}

/// Writes a `timespec` or a `timeval`, which differ only in the unit of their second field.
///
/// # Safety
///
/// `address` must be 0, or aligned and writable for two 64-bit fields.
unsafe fn write_time(address: usize, micros: u64, units_per_microsecond: u64) -> c_long {
    let fields = [
        micros / 1_000_000,
        micros % 1_000_000 * units_per_microsecond,
    ];
    if address != 0 {
        // SAFETY: the caller passes null or a writable structure of two 64-bit fields.
        unsafe { with_exposed_provenance_mut::<[u64; 2]>(address).write(fields) };
    }
    0
}

/// # Safety
///
/// `path_address` must be the address of a C string.
unsafe fn open_file(path_address: usize) -> c_long {
    // SAFETY: the caller passes a C string.
    let path = unsafe { CStr::from_ptr(with_exposed_provenance_mut(path_address)) };
    if is_entropy_device(path) {
        return ENTROPY_DESCRIPTOR.into();
    }
    // `available_parallelism` looks for a CPU quota here, and without one asks for the affinity.
    // Time libraries look for a file named after `TZ`, and without one parse it as a rule.
    if path == c"/proc/self/cgroup" || path.to_bytes().ends_with(b"/zoneinfo/UTC0") {
        return -c_long::from(libc::ENOENT);
    }
    terminate_task(|| {
        TerminationCause::Trap(format!(
            "opened the file \"{:.1000}\" (`open`)",
            path.to_string_lossy()
        ))
    })
}

/// A task has one thread, so nothing can end a wait but its timeout.
fn answer_futex(operation: c_int, has_timeout: bool) -> c_long {
    match operation & FUTEX_OPERATION_MASK {
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if has_timeout => trap_call(libc::SYS_futex),
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET => {
            terminate_task(|| TerminationCause::Crash("deadlock".into()))
        }
        _ => 0,
    }
}

fn trap_call(number: c_long) -> ! {
    terminate_task(|| TerminationCause::Trap(describe_call(number)))
}

fn describe_call(number: c_long) -> String {
    let operation = match number {
        libc::SYS_nanosleep | libc::SYS_clock_nanosleep | libc::SYS_futex => "slept",
        libc::SYS_socket | libc::SYS_socketpair => "opened a socket",
        libc::SYS_clone | libc::SYS_clone3 | libc::SYS_execve => "spawned a thread or process",
        libc::SYS_epoll_create1 | libc::SYS_eventfd2 | libc::SYS_io_uring_setup => {
            "started an I/O event loop"
        }
        libc::SYS_newfstatat | libc::SYS_statx | libc::SYS_faccessat | libc::SYS_getcwd => {
            "accessed the file system"
        }
        libc::SYS_sysinfo | libc::SYS_uname => "read a property of the host",
        _ => "called the operating system",
    };
    match syscalls::Sysno::new(number as usize) {
        Some(call) => format!("{operation} (`{}`)", call.name()),
        None => format!("{operation} (the unknown system call {number})"),
    }
}
