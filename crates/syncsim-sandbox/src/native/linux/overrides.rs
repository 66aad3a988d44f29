//! The libc functions that a runner redefines. Outside a contained task they act as libc's do.
//!
//! # Safety
//!
//! Every function has the contract of the libc function of the same name.
#![allow(clippy::missing_safety_doc)]

pub use std::ffi::{c_char, c_int, c_long, c_uint, c_void};

#[cfg(target_env = "gnu")]
pub use super::malloc::*;
use super::policy::answer_overridden_call;
#[cfg(target_env = "gnu")]
pub use super::unwinding::raise_exception;
use crate::native::interception::define_trap;

/// Defines the symbols of this module in the runner.
#[doc(hidden)]
#[macro_export]
macro_rules! define_overrides {
    () => {
        use $crate::overrides::{c_char, c_int, c_long, c_uint, c_void};

        $crate::export_overrides! {
            fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize;
            fn getentropy(buffer: *mut c_void, length: usize) -> c_int;
            fn clock_gettime(clock: c_int, time: *mut c_void) -> c_int;
            fn gettimeofday(time: *mut c_void, zone: *mut c_void) -> c_int;
            fn time(output: *mut i64) -> i64;
            fn clock_getres(clock: c_int, resolution: *mut c_void) -> c_int;
            fn getpid() -> c_int;
            fn getppid() -> c_int;
            fn gettid() -> c_int;
            fn getcpu(core: *mut c_uint, node: *mut c_uint) -> c_int;
            fn sched_getcpu() -> c_int;
            fn getrlimit(resource: c_int, limit: *mut c_void) -> c_int;
            fn getrlimit64(resource: c_int, limit: *mut c_void) -> c_int;
            fn pthread_getaffinity_np(thread: usize, length: usize, mask: *mut c_void) -> c_int;
            fn sched_getaffinity(process: c_int, length: usize, mask: *mut c_void) -> c_int;
            fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int;
            fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int;
            fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize;
            fn close(descriptor: c_int) -> c_int;
            fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int;
            fn nanosleep(duration: *const c_void, rest: *mut c_void) -> c_int;
            fn clock_nanosleep(clock: c_int, flags: c_int, time: *const c_void, rest: *mut c_void) -> c_int;
            fn pthread_create(thread: usize, attributes: usize, start: usize, argument: usize) -> c_int;
            fn posix_spawn(id: usize, path: usize, actions: usize, attributes: usize, arguments: usize, environment: usize) -> c_int;
            fn posix_spawnp(id: usize, file: usize, actions: usize, attributes: usize, arguments: usize, environment: usize) -> c_int;
            fn fork() -> c_int;
            fn syscall(number: c_long, first: usize, second: usize, third: usize, fourth: usize, fifth: usize, sixth: usize) -> c_long;
        }
        #[cfg(target_env = "gnu")]
        $crate::export_overrides! {
            fn malloc(size: usize) -> *mut c_void;
            fn calloc(count: usize, size: usize) -> *mut c_void;
            fn realloc(block: *mut c_void, size: usize) -> *mut c_void;
            fn free(block: *mut c_void) -> ();
            fn memalign(alignment: usize, size: usize) -> *mut c_void;
            fn aligned_alloc(alignment: usize, size: usize) -> *mut c_void;
            fn posix_memalign(output: *mut *mut c_void, alignment: usize, size: usize) -> c_int;
            fn malloc_usable_size(block: *mut c_void) -> usize;
            fn bcmp(first: *const c_void, second: *const c_void, length: usize) -> c_int;
        }
    };
}

/// Passes a system call to the policy, and converts its result to libc's convention.
macro_rules! call_policy {
    ($number:expr $(, $argument:expr)*) => {{
        let given: &[usize] = &[$($argument as usize),*];
        let arguments = std::array::from_fn(|index| given.get(index).copied().unwrap_or(0));
        // SAFETY: the arguments are valid for the libc function, and so for its system call.
        set_errno(unsafe { answer_overridden_call($number, arguments) })
    }};
}

fn set_errno(value: c_long) -> c_long {
    if !(-4095..0).contains(&value) {
        return value;
    }
    // SAFETY: `__errno_location` returns the calling thread's variable.
    unsafe { *libc::__errno_location() = -value as c_int };
    -1
}

/// Rust's `==` on strings calls it. glibc's version for AVX-512 loads even an empty string, whose
/// dangling address costs a microcode assist (journal/cost-of-an-execution.md).
#[inline]
pub unsafe fn bcmp(first: *const c_void, second: *const c_void, length: usize) -> c_int {
    if length == 0 {
        return 0;
    }
    // SAFETY: `memcmp` has the same contract.
    unsafe { libc::memcmp(first, second, length) }
}

pub unsafe fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    call_policy!(libc::SYS_getrandom, buffer, length, flags) as isize
}

pub unsafe fn getentropy(buffer: *mut c_void, length: usize) -> c_int {
    call_policy!(libc::SYS_getrandom, buffer, length).min(0) as c_int
}

pub unsafe fn clock_gettime(clock: c_int, time: *mut c_void) -> c_int {
    call_policy!(libc::SYS_clock_gettime, clock, time) as c_int
}

pub unsafe fn gettimeofday(time: *mut c_void, zone: *mut c_void) -> c_int {
    call_policy!(libc::SYS_gettimeofday, time, zone) as c_int
}

pub unsafe fn time(output: *mut i64) -> i64 {
    let mut now = [0_i64; 2];
    call_policy!(
        libc::SYS_clock_gettime,
        libc::CLOCK_REALTIME,
        now.as_mut_ptr()
    );
    // SAFETY: `output` is null or writable.
    if let Some(output) = unsafe { output.as_mut() } {
        *output = now[0];
    }
    now[0]
}

pub unsafe fn getpid() -> c_int {
    call_policy!(libc::SYS_getpid) as c_int
}

pub unsafe fn getppid() -> c_int {
    call_policy!(libc::SYS_getppid) as c_int
}

pub unsafe fn gettid() -> c_int {
    call_policy!(libc::SYS_gettid) as c_int
}

pub unsafe fn getcpu(core: *mut c_uint, node: *mut c_uint) -> c_int {
    call_policy!(libc::SYS_getcpu, core, node) as c_int
}

pub unsafe fn sched_getcpu() -> c_int {
    let mut core = 0;
    // SAFETY: `core` is writable, and the node is optional.
    match unsafe { getcpu(&mut core, std::ptr::null_mut()) } {
        0 => core as c_int,
        _ => -1,
    }
}

pub unsafe fn clock_getres(clock: c_int, resolution: *mut c_void) -> c_int {
    call_policy!(libc::SYS_clock_getres, clock, resolution) as c_int
}

pub use self::getrlimit as getrlimit64;

pub unsafe fn getrlimit(resource: c_int, limit: *mut c_void) -> c_int {
    call_policy!(libc::SYS_prlimit64, 0, resource, 0, limit) as c_int
}

/// It answers for the calling thread, which is the only one of a contained task.
pub unsafe fn pthread_getaffinity_np(_thread: usize, length: usize, mask: *mut c_void) -> c_int {
    // SAFETY: both functions have the same contract for `length` and `mask`.
    match unsafe { sched_getaffinity(0, length, mask) } {
        0 => 0,
        _ => libc::EINVAL,
    }
}

pub unsafe fn sched_getaffinity(process: c_int, length: usize, mask: *mut c_void) -> c_int {
    // SAFETY: `mask` has `length` writable bytes, of which the kernel may fill only a prefix.
    unsafe { mask.write_bytes(0, length) };
    call_policy!(libc::SYS_sched_getaffinity, process, length, mask).min(0) as c_int
}

pub use self::open as open64;

pub unsafe fn open(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    call_policy!(libc::SYS_openat, libc::AT_FDCWD, path, flags, mode) as c_int
}

pub unsafe fn read(descriptor: c_int, buffer: *mut c_void, length: usize) -> isize {
    call_policy!(libc::SYS_read, descriptor, buffer, length) as isize
}

pub unsafe fn close(descriptor: c_int) -> c_int {
    call_policy!(libc::SYS_close, descriptor) as c_int
}

pub unsafe fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int {
    call_policy!(libc::SYS_socket, domain, kind, protocol) as c_int
}

pub unsafe fn nanosleep(duration: *const c_void, rest: *mut c_void) -> c_int {
    call_policy!(libc::SYS_nanosleep, duration, rest) as c_int
}

pub unsafe fn clock_nanosleep(
    clock: c_int,
    flags: c_int,
    time: *const c_void,
    rest: *mut c_void,
) -> c_int {
    match call_policy!(libc::SYS_clock_nanosleep, clock, flags, time, rest) {
        0 => 0,
        // Unlike the others, this function returns the error number.
        _ => std::io::Error::last_os_error()
            .raw_os_error()
            .unwrap_or(libc::EINVAL),
    }
}

// The filter would trap these too, but libc's `clone` has no unwind tables for a backtrace.
define_trap!(
    pthread_create(thread, attributes, start, argument),
    c"pthread_create",
    "spawned a thread"
);
define_trap!(
    posix_spawn(id, path, actions, attributes, arguments, environment),
    c"posix_spawn",
    "spawned a process"
);
define_trap!(
    posix_spawnp(id, file, actions, attributes, arguments, environment),
    c"posix_spawnp",
    "spawned a process"
);
define_trap!(fork(), c"fork", "spawned a process");

/// libc's function is variadic, which on both architectures passes integers as fixed arguments.
pub unsafe fn syscall(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> c_long {
    // SAFETY: the caller guarantees that the arguments are valid for the call.
    set_errno(unsafe {
        answer_overridden_call(number, [first, second, third, fourth, fifth, sixth])
    })
}
