//! The real processes, and the migration of the simulator between them.

use std::arch::naked_asm;
use std::cell::OnceCell;
use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use rustix::thread::futex;
use syncsim::runner::abandon_execution;

use super::faulting::set_faulting;
use super::monitor::record_guest_end;
use super::platform::{GUEST_ADDRESS_LIMIT, check_status, require_success};
use super::retained_mapping::RetainedMapping;
use super::slot::{
    ACTIVE_INDEX, REAPED_CPU_MICROS, SLOT_COUNT, SLOTS, Slot, TASK_PROCESS_INDEX, USED_SLOT_COUNT,
};
use super::vsyscall::trap_vsyscalls;

const PRIVATE_STACK_BYTES: usize = 64 << 10;
/// Only the task's own process can reap, so a guest that forks goes there once for this many.
const MAX_UNREAPED_COUNT: usize = 16;
/// An idle process keeps the simulator's pages mapped, which a new one would fault in again.
const MAX_IDLE_COUNT: usize = 32;
const PR_SET_SYSCALL_USER_DISPATCH: i32 = 59;
const DISPATCH_OFF: u64 = 0;
const DISPATCH_ON: u64 = 1;

/// The stack on which a process waits. Each has its own copy at this address.
static PRIVATE_STACK_TOP: AtomicUsize = AtomicUsize::new(0);
/// The top of the shared stack while no process uses it.
static SHARED_STACK_POINTER: AtomicUsize = AtomicUsize::new(0);
/// Whether other hosts have state that only the task's own process holds.
static HAS_OTHER_HOSTS: AtomicBool = AtomicBool::new(false);
/// The processes that were killed and that the task's own process has yet to reap.
static KILLED_PROCESS_IDS: Mutex<Vec<i32>> = Mutex::new(Vec::new());

/// The processes that have no guest, and that the next guests take. The latest is last.
static IDLE_PROCESSES: Mutex<Vec<RealProcess>> = Mutex::new(Vec::new());

/// A fork of the task whose addresses below `GUEST_ADDRESS_LIMIT` belong to one guest.
pub struct RealProcess {
    index: usize,
    /// The executable of its current or last guest.
    executable_id: u64,
    /// What an idle process has kept of its last guest's mappings, in ascending order.
    pub(super) retained_mappings: Vec<RetainedMapping>,
    /// The process's `/proc/self/pagemap`, if that can be opened.
    pub(super) page_map: OnceCell<Option<File>>,
}

impl RealProcess {
    /// Starts a process without a guest's mappings, and migrates to it.
    pub fn spawn(executable_id: u64) -> Self {
        if let Some(mut process) = Self::take_idle(executable_id) {
            process.retained_mappings.clear();
            process.unmap_range(&(0..GUEST_ADDRESS_LIMIT));
            return process;
        }
        switch_to_task_process();
        reap_killed_processes();
        Self::fork_active_process(executable_id, 0)
    }

    /// Returns the idle process that is most likely to have the mappings of this one.
    pub(super) fn take_similar_process(&self) -> Option<Self> {
        Self::take_idle(self.executable_id)
    }

    /// Returns the latest idle process of `executable_id`. Those of other executables are taken only if
    /// there are many.
    fn take_idle(executable_id: u64) -> Option<Self> {
        let mut processes = lock_idle_processes();
        let index = (processes.iter()).rposition(|process| process.executable_id == executable_id);
        let index = index.or((processes.len() > MAX_IDLE_COUNT * 3 / 4).then_some(0))?;
        let mut process = processes.remove(index);
        process.executable_id = executable_id;
        SLOTS[process.index].is_idle.store(false, Relaxed);
        Some(process)
    }

    /// Returns true if dropping this value keeps the process for another guest.
    pub(super) fn can_become_idle(&self) -> bool {
        lock_idle_processes().len() < MAX_IDLE_COUNT
            && SLOTS[self.index].process_id.load(Relaxed) != 0
    }

    /// Starts a copy of this process, and migrates to it.
    pub fn fork(&self) -> Self {
        if lock_killed_process_ids().len() >= MAX_UNREAPED_COUNT {
            switch_to_task_process();
            reap_killed_processes();
        }
        self.activate();
        Self::fork_active_process(self.executable_id, libc::CLONE_PARENT)
    }

    /// Ends the process, which then cannot become idle.
    pub(super) fn kill(&mut self) {
        if ACTIVE_INDEX.load(Relaxed) == self.index {
            switch_to_task_process();
        }
        kill_process(self.index);
    }

    /// Call it before the guest of this process ends.
    pub(super) fn record_guest_end(&self) {
        record_guest_end(self.index);
    }

    /// Continues the simulator in this process.
    #[inline]
    pub fn activate(&self) {
        migrate_to(self.index);
    }

    fn fork_active_process(executable_id: u64, flags: i32) -> Self {
        let is_free = |slot: &Slot| slot.process_id.load(Relaxed) == 0;
        let Some(index) = SLOTS.iter().position(is_free) else {
            abandon_execution(&format!("more than {SLOT_COUNT} processes run at once"));
        };
        USED_SLOT_COUNT.fetch_max(index + 1, Relaxed);
        SLOTS[index].is_activated.store(0, Relaxed);
        // With one table of descriptors, a file that the simulator opens is open wherever it runs.
        let flags = flags | libc::CLONE_FILES | libc::SIGCHLD;
        // SAFETY: the child waits until it is activated, and only then uses shared memory.
        let result = unsafe { call_on_private_stack(index, flags as usize, fork_and_wait) };
        if SLOTS[index].process_id.load(Relaxed) == 0 {
            let error = io::Error::from_raw_os_error(result as i32);
            require_success::<()>("start a process", Err(error));
        }
        migrate_to(index);
        let result = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
        require_success("tie a process to its task", result);
        // That limit also counts what a guest only reserves. The monitor limits what it uses.
        require_success(
            "raise the limit on data segments",
            raise_limit(Resource::Data),
        );
        require_success("trap system calls", set_call_dispatch(DISPATCH_ON));
        set_faulting(true);
        Self {
            index,
            executable_id,
            retained_mappings: Vec::new(),
            page_map: OnceCell::new(),
        }
    }
}

impl Drop for RealProcess {
    fn drop(&mut self) {
        if self.can_become_idle() {
            SLOTS[self.index].is_idle.store(true, Relaxed);
            lock_idle_processes().push(Self {
                index: self.index,
                executable_id: self.executable_id,
                retained_mappings: std::mem::take(&mut self.retained_mappings),
                page_map: std::mem::take(&mut self.page_map),
            });
            return end_handler();
        }
        self.kill();
    }
}

/// Does nothing if the slot is free.
fn kill_process(index: usize) {
    let process_id = SLOTS[index].process_id.swap(0, Relaxed);
    if process_id != 0 {
        // SAFETY: the process has not been reaped, so the ID is still its own.
        unsafe { libc::kill(process_id, libc::SIGKILL) };
        lock_killed_process_ids().push(process_id);
    }
}

/// Ends and reaps the processes of the nodes that an execution has left running.
pub(super) fn end_guest_processes() {
    (TASK_PROCESS_INDEX + 1..USED_SLOT_COUNT.load(Relaxed)).for_each(kill_process);
    reap_killed_processes();
}

/// Continues the simulator in the task's own process.
pub fn switch_to_task_process() {
    migrate_to(TASK_PROCESS_INDEX);
}

/// Returns true if some nodes of the execution run in other hosts.
pub fn has_other_hosts() -> bool {
    HAS_OTHER_HOSTS.load(Relaxed)
}

/// Call it when a handler of a guest ends.
pub fn end_handler() {
    if has_other_hosts() {
        switch_to_task_process();
    }
}

/// Checks that this kernel can send a guest's system calls to a signal handler.
pub fn probe_call_dispatch() -> io::Result<()> {
    set_call_dispatch(DISPATCH_OFF)
}

/// Sets up what all forks of this process inherit.
pub(super) fn prepare_task_process(has_other_hosts: bool) -> io::Result<()> {
    HAS_OTHER_HOSTS.store(has_other_hosts, Relaxed);
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: a mapping at no given address replaces no other.
    let stack = unsafe {
        let address = std::ptr::null_mut();
        mmap_anonymous(address, PRIVATE_STACK_BYTES, protection, MapFlags::PRIVATE)?
    };
    if (stack.addr() as u64) < GUEST_ADDRESS_LIMIT {
        return Err(io::Error::other(
            "the runner has a guest's addresses; set `ulimit -s 8192`",
        ));
    }
    PRIVATE_STACK_TOP.store(stack.expose_provenance() + PRIVATE_STACK_BYTES, Relaxed);
    let process_id = rustix::process::getpid().as_raw_pid();
    SLOTS[TASK_PROCESS_INDEX]
        .process_id
        .store(process_id, Relaxed);
    raise_limit(Resource::Nofile)?;
    syncsim_stdio::pin_to_current_core();
    trap_vsyscalls()
}

fn raise_limit(resource: Resource) -> rustix::io::Result<()> {
    let maximum = getrlimit(resource).maximum;
    setrlimit(
        resource,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
}

fn set_call_dispatch(mode: u64) -> io::Result<()> {
    let [start, length] = match mode {
        DISPATCH_OFF => [0, 0],
        _ => [GUEST_ADDRESS_LIMIT, 1 << 62],
    };
    // SAFETY: the option takes integers. Calls from the runner's addresses stay untrapped.
    let status = unsafe { libc::prctl(PR_SET_SYSCALL_USER_DISPATCH, mode, start, length, 0_u64) };
    check_status(status).map(drop)
}

fn lock_killed_process_ids() -> MutexGuard<'static, Vec<i32>> {
    KILLED_PROCESS_IDS.lock().expect("no holder panicked")
}

fn lock_idle_processes() -> MutexGuard<'static, Vec<RealProcess>> {
    IDLE_PROCESSES.lock().expect("no holder panicked")
}

fn reap_killed_processes() {
    for process_id in lock_killed_process_ids().drain(..) {
        // SAFETY: all zeros is a valid `rusage`, and the kernel writes only to it.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::wait4(process_id, std::ptr::null_mut(), 0, &mut usage);
            usage
        };
        let times = [usage.ru_utime, usage.ru_stime];
        let micros = times.map(|time| time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64);
        REAPED_CPU_MICROS.fetch_add(micros.iter().sum(), Relaxed);
    }
}

#[inline]
fn migrate_to(index: usize) {
    let active_index = ACTIVE_INDEX.load(Relaxed);
    if active_index != index {
        // SAFETY: the target waits in `wait_for_activation`, and this process then does.
        unsafe { call_on_private_stack(active_index, index, switch_process) };
    }
}

/// Calls `function` with both arguments, and returns its result on the shared stack, in whichever
/// process returns from a call of this function next.
///
/// # Safety
///
/// `function` must return in only one process at a time.
#[unsafe(naked)]
unsafe extern "C" fn call_on_private_stack(
    first: usize,
    second: usize,
    function: extern "C" fn(usize, usize) -> usize,
) -> usize {
    naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "mov [rip + {shared}], rsp",
        "mov rsp, [rip + {private}]",
        "call rdx",
        "mov rsp, [rip + {shared}]",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
        shared = sym SHARED_STACK_POINTER,
        private = sym PRIVATE_STACK_TOP,
    )
}

extern "C" fn switch_process(own_index: usize, target_index: usize) -> usize {
    let target = &SLOTS[target_index].is_activated;
    ACTIVE_INDEX.store(target_index, Relaxed);
    target.store(1, Release);
    // A process that was killed may still wait on the futex of its former slot, so all waiters are
    // woken. The call fails only for an invalid address.
    let _ = futex::wake(target, futex::Flags::empty(), i32::MAX as u32);
    wait_for_activation(own_index)
}

/// Returns an error number in the parent if there is no child.
extern "C" fn fork_and_wait(child_index: usize, flags: usize) -> usize {
    // SAFETY: without `CLONE_VM`, the child continues on its own copy of this stack.
    match unsafe { syscalls::syscall5(syscalls::Sysno::clone, flags, 0, 0, 0, 0) } {
        Ok(0) => wait_for_activation(child_index),
        Ok(process_id) => {
            (SLOTS[child_index].process_id).store(process_id as i32, Relaxed);
            0
        }
        Err(error) => error.into_raw() as usize,
    }
}

fn wait_for_activation(index: usize) -> usize {
    let word = &SLOTS[index].is_activated;
    while word.load(Acquire) == 0 {
        // An error means that the word has changed or that a signal has arrived.
        let _ = futex::wait(word, futex::Flags::empty(), 0, None);
    }
    word.store(0, Relaxed);
    0
}
