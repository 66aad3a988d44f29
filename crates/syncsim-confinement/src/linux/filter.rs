//! The seccomp filters. They close what Landlock leaves open, at every ABI.
//!
//! A runner's containment filter traps calls, and a trap takes precedence over these errors. So an
//! engine that opens a socket by mistake still gets a report with its source line.

use std::collections::BTreeMap;
use std::ffi::{c_long, c_ulong};
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::sync::LazyLock;

use seccompiler::SeccompAction::{self, Allow, Errno, Trace};
use seccompiler::SeccompCmpOp::{self, Eq, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};
use syscalls::Sysno;

use super::check_status;

/// The calls that affect only the caller's processes and descriptors, or that Landlock or
/// [`list_denials`] restricts. Any other call fails with `ENOSYS`, as on a kernel that lacks it. A
/// name that this architecture lacks is skipped.
const ALLOWED_CALLS: &str = "
    access alarm arch_prctl brk capget chdir clock_getres clock_gettime clock_nanosleep clone close
    close_range copy_file_range dup dup2 dup3 epoll_create epoll_create1 epoll_ctl epoll_pwait
    epoll_pwait2 epoll_wait eventfd eventfd2 execve execveat exit exit_group faccessat faccessat2
    fadvise64 fallocate fchdir fcntl fdatasync flock fork fstat fstatat fstatfs fsync ftruncate
    futex futex_requeue futex_wait futex_waitv futex_wake get_mempolicy getcpu getcwd getdents
    getdents64 getegid geteuid getgid getgroups getitimer getpeername getpgid getpgrp getpid getppid
    getpriority getrandom getresgid getresuid getrlimit getrusage getsid getsockname getsockopt
    gettid gettimeofday getuid ioctl landlock_add_rule landlock_create_ruleset
    landlock_restrict_self lseek lstat madvise map_shadow_stack mbind membarrier memfd_create
    mincore mlock mlock2 mlockall mmap mprotect mremap mseal msync munlock munlockall munmap
    nanosleep newfstatat open openat pause personality pidfd_open pipe pipe2 pkey_alloc pkey_free
    pkey_mprotect poll ppoll prctl pread64 preadv preadv2 prlimit64 pselect6 pwrite64 pwritev
    pwritev2 read readahead readlink readlinkat readv recvfrom recvmsg restart_syscall rseq
    rt_sigaction rt_sigpending rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait
    sched_get_priority_max sched_get_priority_min sched_getaffinity sched_getattr sched_getparam
    sched_getscheduler sched_setaffinity sched_setparam sched_setscheduler sched_yield seccomp
    select sendfile sendmsg sendto set_mempolicy set_robust_list set_tid_address setitimer setpgid
    setpriority setrlimit setsockopt shutdown sigaltstack signalfd signalfd4 socketpair splice stat
    statfs statx sysinfo tee time timer_create timer_delete timer_getoverrun timer_gettime
    timer_settime timerfd_create timerfd_gettime timerfd_settime times umask uname vfork wait4
    waitid write writev";
/// The calls whose first argument is the process or thread that gets a signal.
const SIGNAL_CALLS: &str = "kill rt_sigqueueinfo rt_tgsigqueueinfo tgkill tkill";
/// Calls that fail with `EPERM` instead of `ENOSYS`, which explains the failure better.
const DENIED_CALLS: &str = "
    bind chmod chown connect creat fchmod fchmodat fchown fchownat lchown link linkat listen mkdir
    mkdirat process_vm_readv process_vm_writev ptrace rename renameat renameat2 rmdir setsid socket
    symlink symlinkat truncate unlink unlinkat utimensat";
/// The calls whose first argument is a process, or 0 for the caller.
const OWN_PROCESS_CALLS: &str = "prlimit64 sched_setaffinity sched_setparam sched_setscheduler";
const ALLOWED_IOCTL_REQUESTS: [libc::Ioctl; 8] = [
    libc::FIOCLEX,
    libc::FIONBIO,
    libc::FIONCLEX,
    libc::FIONREAD,
    libc::PIDFD_GET_INFO,
    libc::TCGETS,
    libc::TCGETS2,
    libc::TIOCGWINSZ,
];
const F_SETOWN_EX: i32 = 15;
const SOCKET_TYPE_MASK: i32 = 0xf;

pub(super) struct Filters {
    pub allowed_calls: BpfProgram,
    pub denials: BpfProgram,
    /// Passes each signal call to the supervisor.
    pub signals: BpfProgram,
}

pub(super) static FILTERS: LazyLock<Filters> =
    LazyLock::new(|| compile_filters().expect("the filters are valid for this architecture"));

type Rules = BTreeMap<c_long, Vec<SeccompRule>>;
/// The index of an argument, and a comparison of its low 32 bits with a value.
type Condition = (u8, SeccompCmpOp, u64);

fn parse_calls(names: &str) -> impl Iterator<Item = c_long> {
    let calls = names.split_whitespace().flat_map(str::parse::<Sysno>);
    calls.map(|call| call.id().into())
}

/// Returns rules that match each of the named calls, whatever its arguments.
fn match_calls(names: &str) -> Rules {
    parse_calls(names).map(|call| (call, Vec::new())).collect()
}

fn match_bits(index: u8, mask: i32, value: i32) -> Condition {
    (index, MaskedEq(mask as u64), value as u64)
}

/// Returns the names of calls, each with conditions that deny them if all hold.
fn list_denials() -> Vec<(&'static str, Vec<Condition>)> {
    let listener_flag = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER as i32;
    let socket_type = |kind| match_bits(1, SOCKET_TYPE_MASK, kind);
    let other_requests = ALLOWED_IOCTL_REQUESTS.map(|request| (1, Ne, request as _));
    let mut denials = vec![
        (OWN_PROCESS_CALLS, vec![(0, Ne, 0)]),
        ("setpriority", vec![(0, Ne, libc::PRIO_PROCESS as u64)]),
        ("setpriority", vec![(1, Ne, 0)]),
        // A datagram socket can send to any address, and a raw one is a datagram socket.
        ("socketpair", vec![(0, Ne, libc::AF_UNIX as u64)]),
        ("socketpair", vec![socket_type(libc::SOCK_DGRAM)]),
        ("socketpair", vec![socket_type(libc::SOCK_RAW)]),
        // Other requests change the attributes of a file, or name a process that gets `SIGIO`.
        ("ioctl", other_requests.into()),
        ("fcntl", vec![(1, Eq, libc::F_SETOWN as u64)]),
        ("fcntl", vec![(1, Eq, F_SETOWN_EX as u64)]),
        // A lease would block other processes that open the file.
        ("fcntl", vec![(1, Eq, libc::F_SETLEASE as u64)]),
        // A listener of the engine's own would replace the signal supervisor.
        ("seccomp", vec![match_bits(1, listener_flag, listener_flag)]),
        // A user namespace would restore the capabilities. `clone3` hides its flags, and is absent.
        (
            "clone",
            vec![match_bits(0, libc::CLONE_NEWUSER, libc::CLONE_NEWUSER)],
        ),
    ];
    for (call, index) in [("open", 1), ("openat", 2)] {
        // Before ABI 3, Landlock lets `O_RDONLY | O_TRUNC` empty a readable file.
        let mask = libc::O_ACCMODE | libc::O_TRUNC;
        denials.push((call, vec![match_bits(index, mask, libc::O_TRUNC)]));
        // Landlock checks no right for access mode 3, which neither reads nor writes.
        denials.push((
            call,
            vec![match_bits(index, libc::O_RDWR | libc::O_WRONLY, 3)],
        ));
    }
    denials
}

fn compile_filter(
    rules: Rules,
    match_action: SeccompAction,
    default_action: SeccompAction,
) -> Result<BpfProgram, BackendError> {
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, default_action, match_action, architecture)?.try_into()
}

fn compile_filters() -> Result<Filters, BackendError> {
    let mut allowed_rules = match_calls(ALLOWED_CALLS);
    allowed_rules.extend(match_calls(SIGNAL_CALLS));
    let mut denial_rules = match_calls(DENIED_CALLS);
    for (names, conditions) in list_denials() {
        let conditions = conditions.into_iter().map(|(index, comparison, value)| {
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, comparison, value)
        });
        let rule = SeccompRule::new(conditions.collect::<Result<_, _>>()?)?;
        for call in parse_calls(names) {
            denial_rules.entry(call).or_default().push(rule.clone());
        }
    }
    // seccompiler has no action for a notification, so `Trace` stands in for it.
    let mut signals = compile_filter(match_calls(SIGNAL_CALLS), Trace(0), Allow)?;
    for instruction in &mut signals {
        if instruction.k == libc::SECCOMP_RET_TRACE {
            instruction.k = libc::SECCOMP_RET_USER_NOTIF;
        }
    }
    Ok(Filters {
        allowed_calls: compile_filter(allowed_rules, Allow, Errno(libc::ENOSYS as u32))?,
        denials: compile_filter(denial_rules, Errno(libc::EPERM as u32), Allow)?,
        signals,
    })
}

fn call_seccomp(instructions: &BpfProgram, flags: c_ulong) -> io::Result<c_long> {
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_ptr().cast_mut().cast(),
    };
    let mode = libc::SECCOMP_SET_MODE_FILTER;
    // SAFETY: `program` describes `instructions`, whose elements have the kernel's layout.
    let call = |flags: c_ulong| unsafe {
        check_status(libc::syscall(
            libc::SYS_seccomp,
            mode,
            flags,
            &raw const program,
        ))
    };
    // Kernels before 5.16 would disable speculative store bypass, which is slow. gVisor rejects
    // the flag that prevents it.
    call(flags | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW).or_else(|_| call(flags))
}

/// Filters the calling thread and its descendants.
pub(super) fn install_filter(instructions: &BpfProgram) -> io::Result<()> {
    call_seccomp(instructions, 0).map(drop)
}

/// Like [`install_filter`]. Returns the descriptor that receives the filter's notifications.
pub(super) fn install_listener(instructions: &BpfProgram) -> io::Result<OwnedFd> {
    let descriptor = call_seccomp(instructions, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER)?;
    // SAFETY: with this flag, the call returns a new descriptor.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn every_name_is_a_system_call() {
        let denial_names = list_denials().into_iter().map(|denial| denial.0);
        let lists = denial_names.chain([ALLOWED_CALLS, SIGNAL_CALLS, DENIED_CALLS]);
        let names = lists.flat_map(str::split_whitespace);
        let unknown_names = Vec::from_iter(names.filter(|name| name.parse::<Sysno>().is_err()));
        assert_eq!(unknown_names, ["fstatat"], "only aarch64 has `fstatat`");
    }
}
