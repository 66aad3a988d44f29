//! The Landlock ruleset: files, tracing and, from ABI 6 on, signals.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use landlock::{
    ABI, Access, AccessFs, RulesetAttr, RulesetCreatedAttr, RulesetError, Scope, path_beneath_rules,
};
use rustix::fs::{Mode, OFlags};

use super::check_status;
use crate::{HostSupport, Policy};

/// The last ABI whose additions are used. The seccomp filters cover those of later ones.
const MAX_USED_ABI: u32 = 6;
const CREATE_RULESET_VERSION: u32 = 1;
const RULE_PATH_BENEATH: u32 = 1;

/// The kernel's `landlock_path_beneath_attr`.
#[repr(C, packed)]
struct PathBeneathRule {
    allowed_access: u64,
    parent_descriptor: i32,
}

/// A ruleset that the parent has filled. The `landlock` crate may allocate, so the child applies it
/// with plain system calls.
pub(super) struct Ruleset(OwnedFd);

/// Returns the kernel's Landlock ABI, or 0 if it has none that this process may use.
pub(super) fn probe_abi() -> u32 {
    let call = libc::SYS_landlock_create_ruleset;
    // SAFETY: with this flag, the call reads no memory and returns a number.
    let status = unsafe { libc::syscall(call, 0_usize, 0_usize, CREATE_RULESET_VERSION) };
    u32::try_from(status).unwrap_or(0)
}

fn build_ruleset(policy: &Policy, support: HostSupport) -> Result<Option<OwnedFd>, RulesetError> {
    let abi = ABI::from(support.landlock_abi.min(MAX_USED_ABI) as i32);
    let mut ruleset = landlock::Ruleset::default().handle_access(AccessFs::from_all(abi))?;
    if support.has_signal_scope() {
        ruleset = ruleset.scope(Scope::from_all(abi))?;
    }
    let grants = policy.resolve_grants();
    let process_directory = policy.has_child_processes.then_some("/proc");
    let ruleset = (ruleset.create()?)
        .add_rules(path_beneath_rules(
            grants.readable_paths,
            AccessFs::from_read(abi),
        ))?
        .add_rules(path_beneath_rules(
            grants.listable_directories,
            AccessFs::ReadDir,
        ))?
        .add_rules(path_beneath_rules(
            process_directory,
            AccessFs::ReadFile | AccessFs::ReadDir,
        ))?
        .add_rules(path_beneath_rules(["/dev/null"], AccessFs::WriteFile))?;
    Ok(ruleset.into())
}

impl Ruleset {
    pub(super) fn create(policy: &Policy, support: HostSupport) -> io::Result<Self> {
        let descriptor = build_ruleset(policy, support).map_err(io::Error::other)?;
        let missing_error = || io::Error::other("the kernel created no Landlock ruleset");
        descriptor.map(Self).ok_or_else(missing_error)
    }

    /// Restricts the calling process, which may also read its own entry of `/proc`.
    pub(super) fn restrict_process(&self) -> io::Result<()> {
        let ruleset = self.0.as_raw_fd();
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        if let Ok(directory) = rustix::fs::open(c"/proc/self", flags, Mode::empty()) {
            let rule = PathBeneathRule {
                allowed_access: AccessFs::ReadFile as u64,
                parent_descriptor: directory.as_raw_fd(),
            };
            let call = libc::SYS_landlock_add_rule;
            // SAFETY: `rule` has the layout that `RULE_PATH_BENEATH` selects.
            check_status(unsafe {
                libc::syscall(call, ruleset, RULE_PATH_BENEATH, &raw const rule, 0_u32)
            })?;
        }
        // SAFETY: the call takes two integers.
        check_status(unsafe { libc::syscall(libc::SYS_landlock_restrict_self, ruleset, 0_u32) })?;
        Ok(())
    }
}
