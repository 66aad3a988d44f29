//! The containment mechanisms of Linux on x86_64 and aarch64.

mod affinity;
#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
pub mod embedding;
mod filter;
mod image;
#[cfg(target_env = "gnu")]
mod malloc;
pub mod overrides;
mod policy;
mod registers;
mod reuse;
pub mod shared_memory;
mod snapshot;
#[cfg(target_arch = "x86_64")]
mod thread_local;
#[cfg(target_env = "gnu")]
mod unwinding;

use std::ffi::{c_int, c_long, c_void};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use syncsim_runner::ContainmentLevel;
use syncsim_runner::termination::TerminationCause;

pub use self::affinity::CorePin;
pub use self::filter::install_system_call_filter;
pub use self::image::find_file_address;
#[cfg(target_arch = "x86_64")]
pub use self::image::get_load_bias;
use self::registers::call_kernel;
pub use self::reuse::ProcessReuse;
#[cfg(target_arch = "x86_64")]
pub use self::thread_local::move_thread_locals;
use super::self_test::{Probe, has_finished, require};
use super::{check_status, terminate_task};

pub const MAX_RSS_UNIT_BYTES: u64 = 1024;
const QUERY_PERSONALITY: libc::c_ulong = 0xffff_ffff;

pub const PROBES: &[Probe] = &[
    Probe {
        name: "fixed code addresses",
        level: Some(ContainmentLevel::Full),
        body: || require(is_randomization_disabled() || image::is_position_dependent()),
        is_success: has_finished,
    },
    Probe {
        name: "system call filter",
        level: Some(ContainmentLevel::Full),
        body: || {
            require(install_system_call_filter().is_ok());
            let mut byte = 0_u8;
            let address = (&raw mut byte).expose_provenance();
            // SAFETY: the buffer is valid for 1 byte.
            unsafe { call_kernel(libc::SYS_getrandom, [address, 1, 0, 0, 0, 0]) };
        },
        is_success: |task| has_finished(task) && task.progress.entropy_call_count == 1,
    },
    #[cfg(target_arch = "x86_64")]
    Probe {
        name: "fixed thread-local addresses",
        level: Some(ContainmentLevel::Full),
        body: || require(thread_local::has_fixed_address()),
        is_success: has_finished,
    },
    #[cfg(target_arch = "x86_64")]
    Probe {
        name: "cycle counter trap",
        // gVisor and aarch64 lack it. The second execution detects a use of the counter there.
        level: None,
        body: || {
            trap_cycle_counter();
            // SAFETY: every x86_64 processor has the instruction.
            std::hint::black_box(unsafe { std::arch::x86_64::_rdtsc() });
        },
        is_success: |task| matches!(task.cause, TerminationCause::Trap(_)),
    },
];

fn is_randomization_disabled() -> bool {
    // SAFETY: the call only reads the personality.
    let personality = unsafe { libc::personality(QUERY_PERSONALITY) };
    personality >= 0 && personality & libc::ADDR_NO_RANDOMIZE != 0
}

/// Executes this program again without address space layout randomization, where that is allowed.
pub fn disable_address_randomization() {
    let Ok(executable) = std::env::current_exe() else {
        return;
    };
    if is_randomization_disabled() {
        return;
    }
    // SAFETY: both calls affect only later `exec`s, and the pointers are to a valid `rlimit`.
    unsafe {
        // A stack limit above 128 MiB would move the shared libraries.
        let mut stack_limit: libc::rlimit = std::mem::zeroed();
        libc::getrlimit(libc::RLIMIT_STACK, &mut stack_limit);
        stack_limit.rlim_cur = stack_limit.rlim_cur.min(8 << 20);
        libc::setrlimit(libc::RLIMIT_STACK, &stack_limit);
        libc::personality(libc::ADDR_NO_RANDOMIZE as _);
    }
    // Without this check, a sandbox that ignores the flag would cause an endless loop.
    if is_randomization_disabled() {
        let mut arguments = std::env::args_os();
        let name = arguments.next().unwrap_or_default();
        let _error = Command::new(executable).arg0(name).args(arguments).exec();
        // SAFETY: as above. The self-test must not see the flag, which has had no effect.
        unsafe { libc::personality(0) };
    }
}

/// Makes the programs that this process executes have random addresses again.
pub fn randomize_child_addresses() {
    // SAFETY: both calls affect only later `exec`s.
    unsafe {
        let personality = libc::personality(QUERY_PERSONALITY);
        if personality >= 0 {
            libc::personality((personality & !libc::ADDR_NO_RANDOMIZE) as _);
        }
    }
}

/// Thread-local variables keep the addresses that the dynamic loader chose.
#[cfg(not(target_arch = "x86_64"))]
pub fn move_thread_locals() {}

pub fn configure_server() -> io::Result<()> {
    // The out-of-memory killer is to choose a task before its worker. Without `/proc` it does so
    // by size.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    // This fills a cache that tasks inherit. In a VM, each `cpuid` takes several microseconds.
    #[cfg(target_arch = "x86_64")]
    std::hint::black_box(std::arch::is_x86_feature_detected!("avx2"));
    clear_startup_entropy();
    open_entropy_descriptor()
}

/// Replaces the 16 random bytes that the kernel gives each program. libc has already used them.
fn clear_startup_entropy() {
    // SAFETY: the call only reads the auxiliary vector, whose entry is 0 or the address of 16 writable bytes.
    unsafe {
        let address = libc::getauxval(libc::AT_RANDOM) as usize;
        if address != 0 {
            std::ptr::with_exposed_provenance_mut::<[u8; 16]>(address).write(*b"the same 16 byte");
        }
    }
}

fn open_entropy_descriptor() -> io::Result<()> {
    let null_device = std::fs::File::open("/dev/null")?;
    // SAFETY: the process has just started, so no Rust value owns a descriptor this high.
    check_status(unsafe { libc::dup2(null_device.as_raw_fd(), policy::ENTROPY_DESCRIPTOR) })?;
    Ok(())
}

/// # Safety
///
/// No other thread may access the environment.
pub unsafe fn clear_environment() {
    // SAFETY: guaranteed by the caller.
    unsafe { libc::clearenv() };
}

pub fn become_subreaper() {
    // SAFETY: the option takes one integer. If it fails, `init` reaps the orphans instead.
    unsafe { libc::prctl(libc::PR_SET_CHILD_SUBREAPER, 1) };
}

/// Returns the real process ID, which a contained engine does not get.
pub fn get_process_id() -> libc::pid_t {
    // SAFETY: the call takes no arguments.
    unsafe { call_kernel(libc::SYS_getpid, [0; 6]) as libc::pid_t }
}

/// # Safety
///
/// The process must be single-threaded.
pub unsafe fn fork_process(level: ContainmentLevel) -> io::Result<libc::pid_t> {
    // SAFETY: guaranteed by the caller.
    unsafe {
        if level != ContainmentLevel::Full {
            return check_status(libc::fork());
        }
        // The filter allows exactly these flags, so that it still traps an engine's `fork`.
        match call_kernel(libc::SYS_clone, [libc::SIGCHLD as usize, 0, 0, 0, 0, 0]) {
            error @ ..0 => Err(io::Error::from_raw_os_error(-error as c_int)),
            process_id => Ok(process_id as libc::pid_t),
        }
    }
}

/// Has the kernel kill this process when the thread that forked it ends.
pub fn exit_with_parent(parent_id: libc::pid_t) -> io::Result<()> {
    // SAFETY: the option takes one integer, and `getppid` takes none.
    unsafe {
        check_status(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as c_long))?;
        if libc::getppid() != parent_id {
            return Err(io::Error::from_raw_os_error(libc::ESRCH));
        }
    }
    Ok(())
}

/// Returns how long the main thread of a process has been runnable without a core. It does not allocate.
pub fn read_run_queue_micros(process_id: libc::pid_t) -> Option<u64> {
    let mut path = io::Cursor::new([0; 32]);
    write!(path, "/proc/{process_id}/schedstat").ok()?;
    let path = str::from_utf8(&path.get_ref()[..path.position() as usize]).ok()?;
    let mut buffer = [0; 64];
    let length = File::open(path).ok()?.read(&mut buffer).ok()?;
    let nanos = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
    Some(nanos.parse::<u64>().ok()? / 1_000)
}

pub fn read_cpu_micros(process_id: libc::pid_t) -> Option<u64> {
    // This is `clock_getcpuclockid` without its system call.
    let clock = (!process_id << 3) | 2;
    // SAFETY: all zeros is a valid `timespec`, and the kernel writes only to it.
    unsafe {
        let mut time: libc::timespec = std::mem::zeroed();
        let arguments = [
            clock as usize,
            (&raw mut time).expose_provenance(),
            0,
            0,
            0,
            0,
        ];
        (call_kernel(libc::SYS_clock_gettime, arguments) == 0)
            .then(|| time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
    }
}

pub fn advise_huge_pages(start: *mut u8, byte_count: usize) {
    // SAFETY: the advice changes no content. Without it, tasks are only slower.
    unsafe { libc::madvise(start.cast(), byte_count, libc::MADV_HUGEPAGE) };
}

pub fn trap_cycle_counter() {
    // SAFETY: the option takes one integer. The self-test shows whether it works.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV as c_long);
    }
}

/// Calls `getrandom` as the `getrandom` crate does: through the dynamic linker.
pub fn call_dynamic_entropy_source() {
    type GetRandom = unsafe extern "C" fn(*mut c_void, usize, libc::c_uint) -> isize;
    let mut byte = 0_u8;
    // SAFETY: the symbol is null or has this signature, and the buffer is valid for 1 byte.
    unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"getrandom".as_ptr());
        if let Some(function) = std::mem::transmute::<*mut c_void, Option<GetRandom>>(symbol) {
            function((&raw mut byte).cast(), 1, 0);
        }
    }
}

/// Emulates or traps a filtered system call or instruction. Returns false for other signals.
pub fn handle_containment_signal(
    details: &libc::siginfo_t,
    context: &mut libc::ucontext_t,
) -> bool {
    const SYS_SECCOMP: c_int = 1;
    match (details.si_signo, details.si_code) {
        (libc::SIGSYS, SYS_SECCOMP) => {
            let (number, arguments) = registers::read_system_call(context);
            // SAFETY: the arguments are as valid as they would have to be for the kernel.
            let value = unsafe { policy::answer_filtered_call(number, arguments) };
            registers::write_return_value(context, value);
            true
        }
        (libc::SIGSEGV, libc::SI_KERNEL) if registers::is_reading_cycle_counter(context) => {
            terminate_task(|| TerminationCause::Trap("read the cycle counter".into()))
        }
        _ => false,
    }
}
