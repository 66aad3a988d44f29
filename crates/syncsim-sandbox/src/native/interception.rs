//! What the libc overrides of every platform have in common.

use std::ffi::{CStr, c_void};
use std::ptr::with_exposed_provenance_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use syncsim_core::trace::progress::Progress;
use syncsim_runner::termination::TerminationCause;

use super::{get_progress, terminate_task};

static IS_CONTAINED: AtomicBool = AtomicBool::new(false);
static IS_SINGLE_THREAD_REQUIRED: AtomicBool = AtomicBool::new(false);
static HAS_CREATED_THREAD: AtomicBool = AtomicBool::new(false);
static HAS_ENTERED_MAIN: AtomicBool = AtomicBool::new(false);
/// Before `main`, every clock reads 0 and entropy is a fixed sequence.
static STARTUP_PROGRESS: Progress = Progress::new();

/// Called at the start of `main`.
pub fn end_startup() {
    HAS_ENTERED_MAIN.store(true, Relaxed);
}

/// Returns true while the constructors of the runner and its libraries run.
pub fn is_starting() -> bool {
    !HAS_ENTERED_MAIN.load(Relaxed)
}

pub fn has_drawn_startup_entropy() -> bool {
    STARTUP_PROGRESS.take_snapshot().entropy_call_count > 0
}

/// Returns the state from which calls to clocks and entropy sources are answered.
pub fn get_answering_progress() -> &'static Progress {
    match is_starting() {
        true => &STARTUP_PROGRESS,
        false => get_progress(),
    }
}

pub fn enable_overrides() {
    IS_CONTAINED.store(true, Relaxed);
}

pub fn is_contained() -> bool {
    IS_CONTAINED.load(Relaxed)
}

pub fn is_spawning_forbidden() -> bool {
    is_contained() || IS_SINGLE_THREAD_REQUIRED.load(Relaxed)
}

pub fn record_thread_creation() {
    HAS_CREATED_THREAD.store(true, Relaxed);
}

/// Makes libc trap the creation of a thread or a process from now on. It fails unless this is an
/// uncontained task that has created no thread, and has not called this before.
#[cfg(target_os = "linux")]
pub fn require_single_thread() -> std::io::Result<()> {
    let problem = if !super::role::is_task() || is_contained() {
        "is no uncontained task"
    } else if HAS_CREATED_THREAD.load(Relaxed) {
        "has created a thread"
    } else if IS_SINGLE_THREAD_REQUIRED.swap(true, Relaxed) {
        "already has another heap"
    } else {
        return Ok(());
    };
    Err(std::io::Error::other(format!("the process {problem}")))
}

pub fn trap_operation(operation: &str) -> ! {
    terminate_task(|| TerminationCause::Trap(operation.into()))
}

/// Fills a buffer from the simulation and returns its length.
///
/// # Safety
///
/// The buffer must be writable.
pub unsafe fn answer_entropy(address: usize, byte_count: usize) -> usize {
    if byte_count > 0 {
        let start = with_exposed_provenance_mut::<u8>(address);
        // SAFETY: the caller passes a writable buffer, which is initialized before it is borrowed.
        unsafe {
            start.write_bytes(0, byte_count);
            get_answering_progress()
                .answer_entropy(std::slice::from_raw_parts_mut(start, byte_count));
        }
    }
    byte_count
}

/// Returns the definition of `name` that the override hides.
pub fn find_original(name: &CStr) -> *mut c_void {
    // SAFETY: `name` is a C string.
    let symbol = unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr()) };
    assert!(!symbol.is_null(), "a runner must link libc dynamically");
    symbol
}

/// Defines a function that a contained task may not call. Its arguments are all pointers.
macro_rules! define_trap {
    ($name:ident($($parameter:ident),*), $symbol:literal, $operation:literal) => {
        pub unsafe fn $name($($parameter: usize),*) -> c_int {
            if $crate::native::interception::is_spawning_forbidden() {
                $crate::native::interception::trap_operation(concat!($operation, " (`", stringify!($name), "`)"));
            }
            if $symbol == c"pthread_create" {
                $crate::native::interception::record_thread_creation();
            }
            // SAFETY: libc's function has this calling convention and this function's contract.
            unsafe {
                type Original = unsafe extern "C" fn($($parameter: usize),*) -> c_int;
                std::mem::transmute::<*mut c_void, Original>($crate::native::interception::find_original($symbol))($($parameter),*)
            }
        }
    };
}

pub(crate) use define_trap;

/// Defines each listed symbol in the runner, as a call to the override of that name.
#[doc(hidden)]
#[macro_export]
macro_rules! export_overrides {
    ($(fn $name:ident($($parameter:ident: $kind:ty),*) -> $output:ty;)+) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $kind),*) -> $output {
            // SAFETY: the callee has the contract of the libc function that this one replaces.
            unsafe { $crate::overrides::$name($($parameter),*) }
        }
    )+};
}
