//! The seccomp filter. Every call that it does not allow raises `SIGSYS` and reaches the policy.
//!
//! The fork server installs it once, so that no task pays for compiling it.
//! So it also allows what the server needs. It detects nondeterminism; it is not
//! a security boundary.

use std::collections::BTreeMap;
use std::ffi::c_long;
use std::io;

use seccompiler::SeccompCmpOp::{Eq, Gt, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use super::check_status;
use super::policy::{ENTROPY_DESCRIPTOR, FUTEX_OPERATION_MASK};

/// Calls whose results do not depend on the host.
const TASK_CALLS: &[c_long] = &[
    libc::SYS_brk,
    libc::SYS_exit,
    libc::SYS_exit_group,
    libc::SYS_madvise,
    libc::SYS_mmap,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_restart_syscall,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigreturn,
    libc::SYS_sched_yield,
    libc::SYS_sigaltstack,
    libc::SYS_write,
    libc::SYS_writev,
];

/// Calls with which the server starts, watches and reaps a task.
const SERVER_CALLS: &[c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_dup2,
    libc::SYS_dup3,
    libc::SYS_getpid,
    libc::SYS_getppid,
    libc::SYS_gettid,
    libc::SYS_pipe2,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    libc::SYS_ppoll,
    libc::SYS_prctl,
    libc::SYS_prlimit64,
    libc::SYS_sched_setaffinity,
    libc::SYS_wait4,
    libc::SYS_waitid,
];

fn compile_filter() -> Result<BpfProgram, BackendError> {
    let mut rules: BTreeMap<_, _> = (TASK_CALLS.iter().chain(SERVER_CALLS))
        .map(|&number| (number, Vec::new()))
        .collect();
    for (number, argument_index, comparison, value) in [
        (libc::SYS_read, 0, Ne, ENTROPY_DESCRIPTOR),
        (libc::SYS_close, 0, Ne, ENTROPY_DESCRIPTOR),
        (
            libc::SYS_futex,
            1,
            MaskedEq(FUTEX_OPERATION_MASK as u64),
            libc::FUTEX_WAKE,
        ),
        (libc::SYS_clone, 0, Eq, libc::SIGCHLD),
        (libc::SYS_sched_getaffinity, 0, Ne, 0),
        (libc::SYS_kill, 1, Eq, libc::SIGKILL),
        // The CPU clock of a process has a negative ID.
        (libc::SYS_clock_gettime, 0, Gt, i32::MAX),
    ] {
        let length = SeccompCmpArgLen::Dword;
        let condition = SeccompCondition::new(argument_index, length, comparison, value as u64)?;
        rules.insert(number, vec![SeccompRule::new(vec![condition])?]);
    }
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(
        rules,
        SeccompAction::Trap,
        SeccompAction::Allow,
        architecture,
    )?
    .try_into()
}

/// Filters this process and its later forks. It needs no privilege and cannot be undone.
pub fn install_system_call_filter() -> io::Result<()> {
    let mut instructions = compile_filter().map_err(io::Error::other)?;
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr().cast(),
    };
    let arguments = [
        libc::SECCOMP_SET_MODE_FILTER as usize,
        // Kernels before 5.16 would otherwise disable speculative store bypass, which is slow.
        libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW as usize,
        (&raw const program).expose_provenance(),
        0,
        0,
        0,
    ];
    // SAFETY: `program` describes `instructions`, whose elements have the kernel's layout.
    let status = unsafe {
        check_status(libc::prctl(
            libc::PR_SET_NO_NEW_PRIVS,
            1_usize,
            0_usize,
            0_usize,
            0_usize,
        ))?;
        super::call_kernel(libc::SYS_seccomp, arguments)
    };
    match status {
        0 => Ok(()),
        _ => Err(io::Error::from_raw_os_error(-status as i32)),
    }
}
