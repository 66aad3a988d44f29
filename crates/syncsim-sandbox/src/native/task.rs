//! What a forked child does before it enters the task, and what a task may ask of its process.

use std::io;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::atomic::Ordering::Relaxed;

use syncsim_runner::ContainmentLevel;
use syncsim_runner::composition::MAX_PART_COUNT;
use syncsim_runner::protocol::TaskSettings;

use super::allocator::DATA_LIMIT_MARGIN_BYTES;
use super::role::{self, IS_TASK};
use super::shared::get_shared_state;
use super::{allocator, check_status, crash, interception, platform};
use crate::TaskBytes;

/// Contains this process, which must be single-threaded, and runs `body` on the engine's stack.
pub fn enter_task(level: ContainmentLevel, settings: &TaskSettings, body: &dyn Fn()) -> ! {
    run_on_engine_stack(&contain_process(level, settings), body);
    crash::finish_task()
}

/// Every task that runs a plan has this one body, so that its stack addresses are always the same.
pub fn create_body(run_task: fn(TaskBytes<'_>), task: TaskBytes<'_>) -> impl Fn() {
    move || run_task(task)
}

/// Returns the engine's stack. The process must be single-threaded.
pub fn contain_process(level: ContainmentLevel, settings: &TaskSettings) -> Range<usize> {
    IS_TASK.store(true, Relaxed);
    let is_contained = matches!(level, ContainmentLevel::Reduced | ContainmentLevel::Full);
    let stack = prepare_memory(is_contained, settings)
        .unwrap_or_else(|error| allocator::report_reservation_error(&error));
    if level == ContainmentLevel::Full {
        platform::trap_cycle_counter();
    }
    if is_contained {
        interception::enable_overrides();
        // SAFETY: the memory is mapped, and the overrides trap the creation of a thread.
        unsafe { allocator::select_engine_heap() };
    }
    stack
}

/// `stack` must come from [`contain_process`].
#[inline(never)]
pub fn run_on_engine_stack(stack: &Range<usize>, body: &dyn Fn()) {
    let stack_start = std::ptr::with_exposed_provenance_mut(stack.start);
    // SAFETY: the stack is mapped, aligned and unused, and a panic ends the task without unwinding.
    unsafe { psm::on_stack(stack_start, stack.len(), body) };
}

/// Limits the task's memory and returns its stack.
fn prepare_memory(is_contained: bool, settings: &TaskSettings) -> io::Result<Range<usize>> {
    let limit_bytes = settings.limits.memory_limit_bytes;
    // The host of an embedded runner has set the limit of the whole process.
    if role::get_region_address() == 0 {
        // A contained task reserves the limit for each of its two heaps and enforces it by itself.
        limit_data_segments(limit_bytes, if is_contained { 2 } else { 1 });
    }
    if is_contained {
        allocator::map_engine_memory(limit_bytes, settings.hash_seed)
    } else {
        allocator::map_uncontained_stack()
    }
}

/// Lets the process reserve `heap_count` heaps of `limit_bytes`.
pub(super) fn limit_data_segments(limit_bytes: u64, heap_count: u64) {
    let compute_data_bytes =
        |factor| (limit_bytes.saturating_mul(factor)).saturating_add(DATA_LIMIT_MARGIN_BYTES);
    // SAFETY: both calls get a valid `rlimit`.
    unsafe {
        let mut data_limit: libc::rlimit = std::mem::zeroed();
        libc::getrlimit(libc::RLIMIT_DATA, &mut data_limit);
        // An uncontained task may have remote engines, which are contained.
        data_limit.rlim_max = data_limit
            .rlim_max
            .min(compute_data_bytes(2 * (MAX_PART_COUNT as u64 + 1)));
        data_limit.rlim_cur = data_limit.rlim_max.min(compute_data_bytes(heap_count));
        libc::setrlimit(libc::RLIMIT_DATA, &data_limit);
    }
}

/// Spawns a child process of a task at the containment level `sdk`.
///
/// The child ends with the task, and its CPU time counts towards the task's.
pub fn spawn_child_process(command: &mut Command) -> io::Result<Child> {
    let parent_id = platform::get_process_id();
    // SAFETY: the closure only makes system calls, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(move || platform::exit_with_parent(parent_id)) };
    get_shared_state().may_have_descendants.store(true, Relaxed);
    let child = command.spawn()?;
    get_shared_state().add_child_process(child.id() as libc::pid_t);
    Ok(child)
}

/// Sends both output streams to the server's stderr, or to its stdout, which is `/dev/null`.
pub fn redirect_engine_output(is_shown: bool) -> io::Result<()> {
    let (source, target) = if is_shown { (2, 1) } else { (1, 2) };
    // SAFETY: the standard streams are not owned by any Rust value.
    check_status(unsafe { libc::dup2(source, target) }).map(drop)
}
