//! The seccomp filter. Every call that it does not allow raises `SIGSYS` and reaches the policy.
//!
//! The fork server installs it once, so that no task pays for compiling it.
//! So it also allows what the server needs. It detects nondeterminism; it is not
//! a security boundary.

use std::collections::BTreeMap;
use std::ffi::c_long;
use std::io;

use seccompiler::SeccompAction::{Allow, Trap};
use seccompiler::SeccompCmpOp::{Eq, Ge, Gt, Lt, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};

use super::check_status;
use super::policy::{ENTROPY_DESCRIPTOR, FUTEX_OPERATION_MASK};
use crate::native::allocator::ENGINE_ADDRESSES;
use crate::native::crash::SAMPLE_SIGNAL;

/// Calls of a task or the server that leave the state of the process as it is.
const STATELESS_CALLS: &[c_long] = &[
    libc::SYS_exit,
    libc::SYS_exit_group,
    libc::SYS_getppid,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    libc::SYS_ppoll,
    libc::SYS_restart_syscall,
    libc::SYS_rt_sigreturn,
    libc::SYS_sched_yield,
    libc::SYS_write,
    libc::SYS_writev,
];

/// Calls whose results differ between forks, so that a second execution detects their use.
const IDENTITY_CALLS: &[c_long] = &[libc::SYS_getpid, libc::SYS_gettid];

/// Other calls whose results do not depend on the host.
const TASK_CALLS: &[c_long] = &[
    libc::SYS_brk,
    libc::SYS_madvise,
    libc::SYS_mmap,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_rt_sigaction,
    libc::SYS_sigaltstack,
];

/// Other calls with which the server starts and reaps a task.
const SERVER_CALLS: &[c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_dup2,
    libc::SYS_dup3,
    libc::SYS_pipe2,
    libc::SYS_prctl,
    libc::SYS_sched_setaffinity,
    libc::SYS_seccomp,
    libc::SYS_wait4,
    libc::SYS_waitid,
];

type Rules = BTreeMap<c_long, Vec<SeccompRule>>;

/// Returns rules that match each of `calls`, whatever its arguments.
fn match_calls(calls: &[&[c_long]]) -> Rules {
    let numbers = calls.iter().copied().flatten();
    numbers.map(|&number| (number, Vec::new())).collect()
}

fn compile_filter() -> Result<BpfProgram, BackendError> {
    let mut rules = match_calls(&[STATELESS_CALLS, IDENTITY_CALLS, TASK_CALLS, SERVER_CALLS]);
    for (number, argument_index, comparison, value) in [
        (libc::SYS_read, 0, Ne, ENTROPY_DESCRIPTOR),
        (libc::SYS_close, 0, Ne, ENTROPY_DESCRIPTOR),
        (
            libc::SYS_futex,
            1,
            MaskedEq(FUTEX_OPERATION_MASK as u64),
            libc::FUTEX_WAKE,
        ),
        // A task sets its own memory limit, and reads both if it cannot reserve its memory.
        (libc::SYS_prlimit64, 1, Eq, libc::RLIMIT_DATA as i32),
        (libc::SYS_prlimit64, 1, Eq, libc::RLIMIT_AS as i32),
        (libc::SYS_clone, 0, Eq, libc::SIGCHLD),
        (libc::SYS_sched_getaffinity, 0, Ne, 0),
        (libc::SYS_kill, 1, Eq, libc::SIGKILL),
        (libc::SYS_kill, 1, Eq, SAMPLE_SIGNAL),
        // A switch to an embedded runner needs it on a kernel without `wrfsbase`.
        #[cfg(target_arch = "x86_64")]
        (
            libc::SYS_arch_prctl,
            0,
            Eq,
            super::thread_local::ARCH_SET_FS as i32,
        ),
        // The CPU clock of a process has a negative ID.
        (libc::SYS_clock_gettime, 0, Gt, i32::MAX),
    ] {
        let length = SeccompCmpArgLen::Dword;
        let condition = SeccompCondition::new(argument_index, length, comparison, value as u64)?;
        let rule = SeccompRule::new(vec![condition])?;
        rules.entry(number).or_default().push(rule);
    }
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, Trap, Allow, architecture)?.try_into()
}

/// Compiles a second filter. It traps each call that the first one allows and that identifies the
/// process or could change its state in the kernel, except for clearing the engine's memory.
pub fn compile_reuse_filter() -> Result<BpfProgram, BackendError> {
    let other_calls = [
        libc::SYS_clone,
        libc::SYS_close,
        libc::SYS_kill,
        libc::SYS_prlimit64,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_arch_prctl,
    ];
    let mut rules = match_calls(&[IDENTITY_CALLS, TASK_CALLS, SERVER_CALLS, &other_calls]);
    let create_rule = |argument_index, length, comparison, value| {
        let condition = SeccompCondition::new(argument_index, length, comparison, value as u64)?;
        SeccompRule::new(vec![condition])
    };
    let advice_rules = vec![
        create_rule(0, SeccompCmpArgLen::Qword, Lt, ENGINE_ADDRESSES.start)?,
        create_rule(0, SeccompCmpArgLen::Qword, Ge, ENGINE_ADDRESSES.end)?,
        create_rule(2, SeccompCmpArgLen::Dword, Ne, libc::MADV_DONTNEED as usize)?,
    ];
    rules.insert(libc::SYS_madvise, advice_rules);
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, Allow, Trap, architecture)?.try_into()
}

/// Filters this process and its later forks. It needs no privilege and cannot be undone.
pub fn install_system_call_filter() -> io::Result<()> {
    install_filter(&compile_filter().map_err(io::Error::other)?)
}

pub fn install_filter(instructions: &BpfProgram) -> io::Result<()> {
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_ptr().cast_mut().cast(),
    };
    // SAFETY: the option takes one integer.
    check_status(unsafe {
        libc::prctl(
            libc::PR_SET_NO_NEW_PRIVS,
            1_usize,
            0_usize,
            0_usize,
            0_usize,
        )
    })?;
    let install_with_flags = |flags| {
        let mode = libc::SECCOMP_SET_MODE_FILTER as usize;
        let arguments = [
            mode,
            flags,
            (&raw const program).expose_provenance(),
            0,
            0,
            0,
        ];
        // SAFETY: `program` describes `instructions`, whose elements have the kernel's layout.
        unsafe { super::call_kernel(libc::SYS_seccomp, arguments) }
    };
    // Without the flag, kernels before 5.16 disable speculative store bypass, which is slow. gVisor
    // refuses it.
    let status = match install_with_flags(libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW as usize) {
        0 => 0,
        _ => install_with_flags(0),
    };
    match status {
        0 => Ok(()),
        _ => Err(io::Error::from_raw_os_error(-status as i32)),
    }
}
