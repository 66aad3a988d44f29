//! Confinement with Landlock and seccomp.

#![expect(unsafe_code, reason = "the restrictions start between fork and exec")]

mod filter;
mod ruleset;
mod signal_supervisor;

use std::ffi::c_long;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::fs::{Mode, OFlags};

use self::filter::{FILTERS, install_filter};
use self::ruleset::Ruleset;
use self::signal_supervisor::SignalSupervisor;
use crate::{HostSupport, Policy};

const FIRST_UNINHERITED_DESCRIPTOR: i32 = 3;
/// Without `close_range`, descriptors are marked one by one up to this number.
const MAX_MARKED_DESCRIPTOR: u64 = 1 << 20;
/// `CAP_DAC_OVERRIDE` lets root use a runtime in another user's directory. Landlock still applies.
const RETAINED_CAPABILITY: c_long = 1;
const MAX_CAPABILITY_COUNT: c_long = 64;
const MAX_SIGNAL: i32 = 64;

/// Converts the return value of a libc function that sets `errno`.
fn check_status(status: impl Into<c_long>) -> io::Result<c_long> {
    match status.into() {
        ..0 => Err(io::Error::last_os_error()),
        value => Ok(value),
    }
}

/// A lack of resources must fail a later start, and not be taken for a missing mechanism.
fn is_supported<T>(probe_result: io::Result<T>) -> bool {
    probe_result.err().is_none_or(|error| {
        matches!(
            error.raw_os_error(),
            Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)
        )
    })
}

/// Tries each mechanism on a thread, whose restrictions end with it.
pub(crate) fn probe_host() -> HostSupport {
    let probe_thread = std::thread::spawn(|| {
        if rustix::thread::set_no_new_privs(true).is_err() {
            return HostSupport::default();
        }
        HostSupport {
            landlock_abi: ruleset::probe_abi(),
            has_seccomp_notifications: is_supported(filter::install_listener(&FILTERS.signals)),
            has_seccomp: is_supported(install_filter(&FILTERS.denials)),
        }
    });
    probe_thread.join().expect("the probe does not panic")
}

pub(crate) fn confine_process(
    command: &mut Command,
    policy: &Policy,
    support: HostSupport,
) -> io::Result<()> {
    let filters = support.has_seccomp.then(|| &*FILTERS);
    let ruleset = (support.landlock_abi > 0).then(|| Ruleset::create(policy, support));
    let ruleset = ruleset.transpose()?;
    let needs_supervisor = support.has_seccomp_notifications && !support.has_signal_scope();
    let supervisor = needs_supervisor.then(SignalSupervisor::start).transpose()?;
    let has_child_processes = policy.has_child_processes;
    let confine_child = move || {
        close_descriptors_on_exec();
        reset_signals(1..=MAX_SIGNAL);
        raise_out_of_memory_score();
        drop_capabilities();
        if filters.is_some() || ruleset.is_some() {
            rustix::thread::set_no_new_privs(true)?;
        }
        match &supervisor {
            Some(supervisor) => supervisor.enter_session()?,
            // The session identifies the runner's descendants, which are killed with it.
            None if has_child_processes => drop(rustix::process::setsid()?),
            None => rustix::process::setpgid(None, None)?,
        }
        if let Some(ruleset) = &ruleset {
            ruleset.restrict_process()?;
        }
        if let Some(filters) = filters {
            // Of two filters that return an error, the later one decides which.
            install_filter(&filters.allowed_calls)?;
            install_filter(&filters.denials)?;
        }
        Ok(())
    };
    // SAFETY: the closure only makes system calls. It neither allocates nor locks.
    unsafe { command.pre_exec(confine_child) };
    Ok(())
}

pub(crate) fn reset_inherited_signals() {
    reset_signals([libc::SIGCHLD]);
}

/// Gives `signals` their default actions, and unblocks every signal for the calling thread.
fn reset_signals(signals: impl IntoIterator<Item = i32>) {
    // SAFETY: no handler is installed, and all zeros is the empty set. A signal that cannot be changed is an error.
    unsafe {
        for signal in signals {
            libc::signal(signal, libc::SIG_DFL);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
    }
}

/// They stay open until then, because one of them reports a failed `exec` to the parent.
fn close_descriptors_on_exec() {
    let first = FIRST_UNINHERITED_DESCRIPTOR;
    let flags = libc::CLOSE_RANGE_CLOEXEC;
    // SAFETY: the call changes only the flags of descriptors.
    if unsafe { libc::syscall(libc::SYS_close_range, first, u32::MAX, flags) } == 0 {
        return;
    }
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    for descriptor in first..limit.unwrap_or(u64::MAX).min(MAX_MARKED_DESCRIPTOR) as i32 {
        // SAFETY: as above. The call fails for a descriptor that is not open.
        unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
    }
}

/// Makes the out-of-memory killer choose the engine before its worker. A confined runner cannot.
fn raise_out_of_memory_score() {
    let flags = OFlags::WRONLY | OFlags::CLOEXEC;
    // Without `/proc`, the kernel chooses by size.
    if let Ok(file) = rustix::fs::open(c"/proc/self/oom_score_adj", flags, Mode::empty()) {
        let _ = rustix::io::write(file, b"1000");
    }
}

/// Limits the capabilities after `exec`. The calls fail for a process that has none to drop.
///
/// Root regains its bounding set at each `exec`, which turns address randomization on again. So that
/// set is reduced, not the permitted one.
fn drop_capabilities() {
    for capability in (0..MAX_CAPABILITY_COUNT).filter(|&number| number != RETAINED_CAPABILITY) {
        // SAFETY: the option takes one integer.
        unsafe { libc::prctl(libc::PR_CAPBSET_DROP, capability) };
    }
    if let Ok(mut sets) = rustix::thread::capabilities(None) {
        // This clears the ambient set too.
        sets.inheritable = rustix::thread::CapabilitySet::empty();
        let _ = rustix::thread::set_capabilities(None, sets);
    }
}
