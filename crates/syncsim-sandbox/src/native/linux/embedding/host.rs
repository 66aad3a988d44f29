//! The simulating runner's side: it loads, contains and resumes embedded runners.

use std::arch::naked_asm;
use std::cell::Cell;
use std::hash::RandomState;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::{io, mem, ptr};

use syncsim_runner::hang::SAMPLE_END;
use syncsim_runner::remote::tag_remote_address;

use super::layout::{CONTROL_BLOCK_OFFSET, ControlBlock, get_region_address};
use super::loader::{Image, load_runner, reserve_range};
use crate::native::crash::{SAMPLE_SIGNAL, install_signal_handler};
use crate::native::platform::thread_local::read_thread_pointer;
use crate::native::shared::{get_progress, get_shared_state, is_stack_requested};
use crate::native::{allocator, check_status, crash, interception, platform, role, task};

/// The signal handler of the side that is running.
static CURRENT_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// A runner in this address space that has reached its `main`. Each fork of the process has a copy.
pub struct EmbeddedRunner {
    control_block: &'static ControlBlock,
    signal_handler: usize,
}

/// It leaves no frame, because an embedded runner cannot unwind through this file.
#[unsafe(naked)]
extern "C" fn dispatch_signal() {
    naked_asm!("jmp [rip + {handler}]", handler = sym CURRENT_HANDLER)
}

extern "C" fn handle_host_signal(
    signal: i32,
    details: *mut libc::siginfo_t,
    context: *mut libc::c_void,
) {
    match signal {
        // The executor resolves all samples in one file, and in a handler that is the part's.
        SAMPLE_SIGNAL if !get_progress().is_in_model() => {
            get_shared_state().is_stack_requested.store(false, Release)
        }
        _ => crash::handle_signal(signal, details, context),
    }
}

/// # Safety
///
/// `addresses` must point to `count` values.
unsafe extern "C" fn record_part_sample(part_index: usize, addresses: *const u64, count: usize) {
    let shared = get_shared_state();
    if is_stack_requested() {
        // SAFETY: guaranteed by the caller.
        for &address in unsafe { std::slice::from_raw_parts(addresses, count) }
            .iter()
            .chain([&0])
        {
            shared.push_backtrace_address(tag_remote_address(part_index, address));
        }
        shared.push_backtrace_address(SAMPLE_END);
        shared.is_stack_requested.store(false, Release);
    }
}

/// Makes every libc in the process allocate with `mmap`, because each assumes that the break is its own.
fn freeze_program_break() {
    // SAFETY: the option takes an integer, and `sbrk(0)` changes nothing.
    let program_break = unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
        libc::sbrk(0).addr()
    };
    // An error means that the next page is mapped, which has the same effect.
    let _ = reserve_range(program_break.next_multiple_of(4096), 1, libc::PROT_NONE);
}

impl EmbeddedRunner {
    /// Loads `executable` and runs it up to its first message. If `interpreter` cannot load its libraries,
    /// this process exits with status 127.
    ///
    /// # Safety
    ///
    /// `executable` must be a runner whose marker has this release's `EMBEDDING_VERSION`, and
    /// `interpreter` the file that it names. This process must be a runner that never has a second thread.
    pub unsafe fn load(
        part_index: usize,
        executable: &Image,
        interpreter: &Image,
    ) -> io::Result<Self> {
        freeze_program_break();
        let stack_pointer = load_runner(part_index, executable, interpreter)?;
        let address = get_region_address(part_index) + CONTROL_BLOCK_OFFSET;
        let control_block = ptr::with_exposed_provenance_mut::<ControlBlock>(address);
        // SAFETY: the loader has mapped the block's page, and the stack starts the dynamic loader. The
        // runner installs its handler before it switches back. All zeros is a valid `sigaction`.
        let (control_block, action) = unsafe {
            control_block.write(ControlBlock {
                stack_pointer: Cell::new(stack_pointer),
                thread_pointer: Cell::new(read_thread_pointer()),
                record_sample: record_part_sample,
                part_index,
            });
            (*control_block).switch_side(&[]);
            let mut action: libc::sigaction = mem::zeroed();
            check_status(libc::sigaction(libc::SIGSEGV, ptr::null(), &mut action))?;
            (&*control_block, action)
        };
        CURRENT_HANDLER.store(handle_host_signal as *const () as usize, Relaxed);
        // SAFETY: each side's handler takes the three arguments that the jump leaves in their registers.
        unsafe { install_signal_handler(dispatch_signal as *const () as usize)? };
        Ok(Self {
            control_block,
            signal_handler: action.sa_sigaction,
        })
    }

    /// Passes at most one framed message to the runner, and returns the framed messages that it sends
    /// until it next waits.
    #[inline(always)]
    pub fn exchange_bytes(&mut self, bytes: &[u8]) -> &[u8] {
        let running_part = &get_shared_state().running_part_number;
        running_part.store(self.control_block.part_index + 1, Relaxed);
        CURRENT_HANDLER.store(self.signal_handler, Relaxed);
        // SAFETY: the runner is suspended, and the result's borrow of `self` ends before the next switch.
        let output = unsafe { self.control_block.switch_side(bytes) };
        CURRENT_HANDLER.store(handle_host_signal as *const () as usize, Relaxed);
        running_part.store(0, Relaxed);
        output
    }
}

/// Prepares an uncontained task to run `runner_count` embedded runners. Its system calls are then filtered
/// as theirs are, so it can neither open a file nor start a process.
pub fn contain_embedded_runners(runner_count: usize, memory_limit_bytes: u64) -> io::Result<()> {
    interception::require_single_thread()?;
    // The standard library draws the keys of all hash maps once, which needs a system call.
    std::hint::black_box(RandomState::new());
    task::limit_data_segments(memory_limit_bytes, 2 * (runner_count as u64 + 1));
    // SAFETY: the process has one thread, and cannot create another.
    unsafe { allocator::select_simulator_heap(memory_limit_bytes)? };
    // Without the filter, the libc overrides still apply, as at the level `reduced`. A debugger would
    // stop at each filtered call.
    if !role::IS_DEBUGGING.load(Relaxed) && platform::install_system_call_filter().is_ok() {
        platform::trap_cycle_counter();
    }
    Ok(())
}
