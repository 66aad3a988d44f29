//! The wasm runner. The executor creates an instance for each task and calls `main` once.

use std::alloc::{GlobalAlloc, Layout};
use std::arch::wasm32::{memory_grow, memory_size};
use std::io::{BufWriter, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use syncsim_core::trace::progress::Progress;
use syncsim_runner::layout;
use syncsim_runner::protocol::{
    LAYOUT_REQUEST, Request, TaskMessage, decode_value, encode_value, stream_message,
};
use syncsim_runner::termination::TerminationCause;

use crate::heap::Heap;
use crate::{RunnerDefinition, TaskBytes};

const PAGE_BYTES: usize = 64 << 10;
const GROWTH_PAGE_COUNT: usize = 32;
/// The observer's heap is static, so that tracing cannot move the engine's. Untouched pages are free.
const OBSERVER_HEAP_BYTES: usize = 64 << 20;
const REQUEST_INPUT: u32 = 0;
const PLAN_INPUT: u32 = 1;
/// The standard library panics with these where a native thread waits for another.
const DEADLOCK_MESSAGES: [&str; 3] = [
    "cannot recursively acquire mutex",
    "condvar wait not supported",
    "one-time initialization may not be performed recursively",
];

mod host {
    #[link(wasm_import_module = "syncsim")]
    unsafe extern "C" {
        /// Copies input `index` if it has at most `capacity` bytes, and returns its length.
        pub fn read_input(index: u32, buffer: *mut u8, capacity: usize) -> usize;
        pub fn write_output(bytes: *const u8, length: usize);
        /// Takes an encoded `TerminationCause`.
        pub fn terminate(cause: *const u8, length: usize) -> !;
        pub safe fn set_progress_address(progress: *const super::Progress);
        /// Refills the fuel, if the executor meters it.
        pub safe fn enter_handler();
    }
}

static PROGRESS: Progress = Progress::new();
static IS_ENGINE_HEAP_SELECTED: AtomicBool = AtomicBool::new(false);
static mut OBSERVER_MEMORY: MaybeUninit<[u8; OBSERVER_HEAP_BYTES]> = MaybeUninit::uninit();
// SAFETY: `memory.grow` yields new pages.
static mut ENGINE_HEAP: Heap = unsafe { Heap::new(grow_memory) };
// SAFETY: the function yields its memory once.
static mut OBSERVER_HEAP: Heap = unsafe { Heap::new(take_observer_memory) };

fn grow_memory(byte_count: usize) -> (*mut u8, usize) {
    // The host can use a huge page only once all of it is accessible.
    let old_count = memory_size::<0>();
    let new_count =
        (old_count + byte_count.div_ceil(PAGE_BYTES)).next_multiple_of(GROWTH_PAGE_COUNT);
    let page_count = new_count - old_count;
    match memory_grow::<0>(page_count) {
        usize::MAX => terminate_task(|| TerminationCause::MemoryLimit),
        first_page => (
            std::ptr::with_exposed_provenance_mut(first_page * PAGE_BYTES),
            page_count * PAGE_BYTES,
        ),
    }
}

fn take_observer_memory(_: usize) -> (*mut u8, usize) {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    match IS_TAKEN.swap(true, Relaxed) {
        true => (null_mut(), 0),
        false => ((&raw mut OBSERVER_MEMORY).cast(), OBSERVER_HEAP_BYTES),
    }
}

/// The global allocator of a runner.
pub struct Allocator;

fn get_heap(is_engine_heap: bool) -> *mut Heap {
    match is_engine_heap {
        true => &raw mut ENGINE_HEAP,
        false => &raw mut OBSERVER_HEAP,
    }
}

fn find_heap(block: *mut u8) -> *mut Heap {
    get_heap(
        block
            .addr()
            .wrapping_sub((&raw const OBSERVER_MEMORY).addr())
            >= OBSERVER_HEAP_BYTES,
    )
}

// SAFETY: an instance has one thread, and a block returns to the heap that it came from.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those of the heap.
        unsafe { (*get_heap(IS_ENGINE_HEAP_SELECTED.load(Relaxed))).allocate(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as in `alloc`.
        unsafe { (*find_heap(block)).deallocate(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { (*find_heap(block)).reallocate(block, layout, new_bytes) }
    }
}

/// Runs `function` with new allocations going to the observer's heap instead of the engine's.
#[inline(never)]
pub fn run_on_observer_heap<T>(function: &mut dyn FnMut() -> T) -> T {
    let was_selected = IS_ENGINE_HEAP_SELECTED.swap(false, Relaxed);
    let output = std::hint::black_box(function)();
    IS_ENGINE_HEAP_SELECTED.store(was_selected, Relaxed);
    output
}

pub fn get_progress() -> &'static Progress {
    &PROGRESS
}

/// Called before every handler.
#[inline]
pub fn enter_handler() {
    host::enter_handler();
}

/// Sends `message` to the executor. It allocates, so an observer calls it on its own heap.
pub fn write_message(message: &TaskMessage<'_>) {
    // A payload can be larger than the observer's heap.
    stream_message(BufWriter::new(HostOutput), message);
}

struct HostOutput;

impl Write for HostOutput {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        write_output(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Ends the running task.
pub fn terminate_task(mut get_cause: impl FnMut() -> TerminationCause) -> ! {
    let cause = run_on_observer_heap(&mut || encode_value(&get_cause()));
    // SAFETY: the pointer and the length describe `cause`.
    unsafe { host::terminate(cause.as_ptr(), cause.len()) }
}

/// Ends the running task as `std::process::exit` does natively, where only the low byte of `status` counts.
#[doc(hidden)]
pub fn exit_task(status: i32) -> ! {
    terminate_task(|| TerminationCause::Crash(format!("exit with status {}", status as u8)))
}

/// No debugger can attach to a wasm runner, and the executor never asks for a breakpoint.
pub fn stop_in_debugger(_reason: std::fmt::Arguments<'_>) {}

fn write_output(bytes: &[u8]) {
    // SAFETY: the pointer and the length describe `bytes`.
    unsafe { host::write_output(bytes.as_ptr(), bytes.len()) }
}

fn read_input(index: u32) -> Vec<u8> {
    // SAFETY: each pointer is valid for the capacity that is passed with it.
    unsafe {
        let mut bytes = vec![0; host::read_input(index, null_mut(), 0)];
        host::read_input(index, bytes.as_mut_ptr(), bytes.len());
        bytes
    }
}

/// Returns what a native runner reports where the standard library panics with `message` in wasm.
fn find_missing_feature(message: &str) -> Option<TerminationCause> {
    let operation = match message {
        "time not implemented on this platform" => {
            "read the system clock, which wasm does not have,"
        }
        "can't sleep" => "slept",
        "no pids on this platform" => "read the process ID, which wasm does not have,",
        "not supported on this platform" => "read the environment, which wasm does not have,",
        "no filesystem on this platform" => "accessed the file system",
        _ if message.starts_with("failed to spawn thread") => "spawned a thread",
        // The engine has unwrapped the error of a call for files, sockets or processes.
        _ if message.contains("operation not supported on this platform") => {
            "called the operating system"
        }
        _ if DEADLOCK_MESSAGES.iter().any(|part| message.contains(part)) => {
            return Some(TerminationCause::Crash("deadlock".into()));
        }
        _ => return None,
    };
    Some(TerminationCause::Trap(operation.into()))
}

/// Returns the addresses of all statics but the observer's heap.
pub(crate) fn list_static_ranges() -> [Range<usize>; 2] {
    unsafe extern "C" {
        static __global_base: u8;
        static __data_end: u8;
    }
    let observer_start = (&raw const OBSERVER_MEMORY).addr();
    [
        (&raw const __global_base).addr()..observer_start,
        observer_start + OBSERVER_HEAP_BYTES..(&raw const __data_end).addr(),
    ]
}

/// The `main` function of a runner.
pub fn run_main(definition: RunnerDefinition) {
    host::set_progress_address(&PROGRESS);
    crate::panic_hook::install_panic_hook(|panic| {
        terminate_task(|| {
            (panic.payload_as_str().and_then(find_missing_feature))
                .unwrap_or_else(|| TerminationCause::from_panic(panic))
        })
    });
    let request = read_input(REQUEST_INPUT);
    if request == LAYOUT_REQUEST {
        return write_output(&encode_value(&layout::Layout::trace_protocol()));
    }
    let request = decode_value(&request).expect("the executor checked the protocol version");
    IS_ENGINE_HEAP_SELECTED.store(true, Relaxed);
    match request {
        Request::GeneratePlan(request) => {
            write_output(&encode_value(&request.generate_plan_bytes()))
        }
        Request::RunTask(request) => {
            let plan = read_input(PLAN_INPUT);
            (definition.run_task)(TaskBytes {
                configuration: request.configuration,
                plan: (!plan.is_empty()).then_some(&plan),
                settings: request.settings,
            });
        }
        Request::Start(_) | Request::Cancel => {}
    }
}

/// Defines the exports for the executor, and the custom backends of the `getrandom` crate, versions 0.2 and later.
#[doc(hidden)]
#[macro_export]
macro_rules! define_overrides {
    () => {
        /// The executor makes `std::process::exit` call this.
        #[unsafe(no_mangle)]
        extern "C" fn syncsim_exit(status: i32) {
            $crate::exit_task(status)
        }

        /// The executor calls this after an access out of bounds. It traps if the stack is exhausted.
        #[unsafe(no_mangle)]
        extern "C" fn syncsim_probe_stack() {
            ::std::hint::black_box(&mut [0_u8; 256]);
        }

        $crate::define_overrides!(__getrandom_custom __getrandom_v03_custom);
    };
    ($($name:ident)+) => {$(
        #[unsafe(no_mangle)]
        unsafe fn $name(buffer: *mut u8, length: usize) -> u32 {
            // SAFETY: `getrandom` passes a writable buffer, which is initialized before it is borrowed.
            $crate::get_progress().answer_entropy(unsafe {
                buffer.write_bytes(0, length);
                ::std::slice::from_raw_parts_mut(buffer, length)
            });
            0
        }
    )+};
}
