//! The mechanisms of macOS, which has only the level `reduced`.
//!
//! The linker binds the runner's own calls to these overrides; system libraries bypass them.

use std::ffi::c_int;
use std::{io, mem};

use syncsim_runner::ContainmentLevel;

use super::check_status;
use super::self_test::{Probe, has_finished, require};

pub const MAX_RSS_UNIT_BYTES: u64 = 1;

pub const PROBES: &[Probe] = &[Probe {
    name: "system call filter",
    level: Some(ContainmentLevel::Full),
    body: || require(install_system_call_filter().is_ok()),
    is_success: has_finished,
}];

/// A process cannot be pinned to a core here.
pub enum CorePin {}

/// The supervisor drops a pin explicitly.
impl Drop for CorePin {
    fn drop(&mut self) {}
}

impl CorePin {
    pub fn acquire(_process_id: libc::pid_t) -> Option<Self> {
        None
    }
}

/// Without a system call filter, every task needs a new process.
pub struct ProcessReuse;

impl ProcessReuse {
    pub fn new() -> Self {
        Self
    }

    pub fn run_task(
        &mut self,
        supervisor: &mut super::supervisor::Supervisor,
        run_task: fn(crate::TaskBytes<'_>),
        task: crate::TaskBytes<'_>,
        forward_output: super::running_task::OutputSink<'_>,
    ) -> io::Result<syncsim_runner::termination::Termination> {
        supervisor.run_engine_task(run_task, task, forward_output)
    }
}

pub fn install_system_call_filter() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn configure_server() -> io::Result<()> {
    Ok(())
}

pub fn disable_address_randomization() {}

pub fn randomize_child_addresses() {}

pub fn move_thread_locals() {}

pub fn become_subreaper() {}

pub fn advise_huge_pages(_start: *mut u8, _byte_count: usize) {}

pub fn trap_cycle_counter() {}

pub fn handle_containment_signal(_: &libc::siginfo_t, _: &mut libc::ucontext_t) -> bool {
    false
}

/// There is no such mechanism here. The server kills its task when the executor's socket closes.
pub fn exit_with_parent(_parent_id: libc::pid_t) -> io::Result<()> {
    Ok(())
}

/// # Safety
///
/// No other thread may access the environment.
pub unsafe fn clear_environment() {
    for (name, _) in std::env::vars_os() {
        // SAFETY: guaranteed by the caller.
        unsafe { std::env::remove_var(name) };
    }
}

pub fn get_process_id() -> libc::pid_t {
    std::process::id() as libc::pid_t
}

/// # Safety
///
/// The process must be single-threaded.
pub unsafe fn fork_process(_level: ContainmentLevel) -> io::Result<libc::pid_t> {
    // SAFETY: guaranteed by the caller.
    check_status(unsafe { libc::fork() })
}

unsafe extern "C" {
    /// Writes the numerator and the denominator that convert ticks to nanoseconds.
    fn mach_timebase_info(timebase: *mut [u32; 2]) -> c_int;
    safe fn _dyld_get_image_header(index: u32) -> *mut libc::c_void;
    safe fn _dyld_get_image_vmaddr_slide(index: u32) -> usize;
}

/// macOS has no `schedstat`.
pub fn read_run_queue_micros(_process_id: libc::pid_t) -> Option<u64> {
    None
}

pub fn read_cpu_micros(process_id: libc::pid_t) -> Option<u64> {
    let mut timebase = [1, 1];
    // SAFETY: all zeros is a valid `rusage_info_v0`, and both calls write only to their argument.
    let usage = unsafe {
        let mut usage: libc::rusage_info_v0 = mem::zeroed();
        mach_timebase_info(&mut timebase);
        check_status(libc::proc_pid_rusage(
            process_id,
            libc::RUSAGE_INFO_V0,
            (&raw mut usage).cast(),
        ))
        .ok()?;
        usage
    };
    let ticks = usage.ri_user_time + usage.ri_system_time;
    Some(ticks * u64::from(timebase[0]) / u64::from(timebase[1]) / 1_000)
}

/// Calls the entropy source of the `getrandom` crate.
pub fn call_dynamic_entropy_source() {
    let mut byte = 0_u8;
    // SAFETY: the buffer is valid for 1 byte.
    unsafe { libc::getentropy((&raw mut byte).cast(), 1) };
}

/// Converts an address in this process into one in the runner file, unless it is in a library.
pub fn find_file_address(address: usize) -> Option<u64> {
    // SAFETY: all zeros is a valid `Dl_info`, and `dladdr` accepts any address.
    let image = unsafe {
        let mut details: libc::Dl_info = mem::zeroed();
        libc::dladdr(std::ptr::without_provenance(address), &mut details);
        details.dli_fbase
    };
    (image == _dyld_get_image_header(0)).then(|| (address - _dyld_get_image_vmaddr_slide(0)) as u64)
}

/// The libc functions that a runner redefines, each with the contract of the original.
#[allow(clippy::missing_safety_doc, non_snake_case)]
pub mod overrides {
    pub use std::ffi::{c_int, c_uint, c_void};

    use crate::get_progress;
    use crate::native::interception::{answer_entropy, define_trap, find_original, is_contained};

    /// Defines the symbols of this module in the runner.
    #[doc(hidden)]
    #[macro_export]
    macro_rules! define_overrides {
        () => {
            use $crate::overrides::{c_int, c_uint, c_void};

            $crate::export_overrides! {
                fn getentropy(buffer: usize, length: usize) -> c_int;
                fn CCRandomGenerateBytes(buffer: usize, length: usize) -> c_int;
                fn clock_gettime(clock: c_uint, time: *mut c_void) -> c_int;
                fn nanosleep(duration: usize, rest: usize) -> c_int;
                fn pthread_create(thread: usize, attributes: usize, start: usize, argument: usize) -> c_int;
            }
        };
    }

    pub unsafe fn getentropy(buffer: usize, length: usize) -> c_int {
        // SAFETY: the caller passes a writable buffer.
        unsafe {
            if is_contained() {
                answer_entropy(buffer, length);
            } else {
                libc::arc4random_buf(std::ptr::with_exposed_provenance_mut(buffer), length);
            }
        }
        0
    }

    pub use self::getentropy as CCRandomGenerateBytes;

    pub unsafe fn clock_gettime(clock: c_uint, time: *mut c_void) -> c_int {
        type Original = unsafe extern "C" fn(c_uint, *mut c_void) -> c_int;
        // SAFETY: libc's function has this signature, and `time` is a writable `timespec`.
        unsafe {
            if !is_contained() {
                let original = find_original(c"clock_gettime");
                return std::mem::transmute::<*mut c_void, Original>(original)(clock, time);
            }
            let micros = match clock {
                libc::CLOCK_REALTIME => get_progress().answer_wall_clock(),
                _ => get_progress().answer_monotonic_clock(),
            };
            time.cast::<[u64; 2]>()
                .write([micros / 1_000_000, micros % 1_000_000 * 1_000]);
        }
        0
    }

    define_trap!(nanosleep(duration, rest), c"nanosleep", "slept");
    define_trap!(
        pthread_create(thread, attributes, start, argument),
        c"pthread_create",
        "spawned a thread"
    );
}
