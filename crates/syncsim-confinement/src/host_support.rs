//! The confinement mechanisms that a host has.

/// The first Landlock ABI that keeps signals inside a domain (Linux 6.12).
const SIGNAL_SCOPE_ABI: u32 = 6;

/// The confinement mechanisms that a host has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostSupport {
    /// 0 without Landlock.
    pub landlock_abi: u32,
    pub has_seccomp: bool,
    /// Whether a seccomp filter can pass a system call to a supervisor.
    pub has_seccomp_notifications: bool,
}

/// Why a host cannot confine an engine fully.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedHost {
    #[error("the host lacks Landlock, which needs Linux 5.13 or later and is absent in gVisor")]
    NoLandlock,
    #[error("the host does not allow seccomp filters")]
    NoSeccomp,
    #[error("the host has neither Landlock ABI 6 (Linux 6.12) nor seccomp notifications")]
    NoSignalScope,
}

impl HostSupport {
    /// Returns what the calling thread and its child processes have. Its first call probes that.
    pub fn get_current() -> Self {
        thread_local! {
            static SUPPORT: HostSupport = crate::platform::probe_host();
        }
        SUPPORT.with(|support| *support)
    }

    /// Checks that these mechanisms give every guarantee of confinement.
    pub fn check_completeness(self) -> Result<(), UnsupportedHost> {
        if self.landlock_abi == 0 {
            Err(UnsupportedHost::NoLandlock)
        } else if !self.has_seccomp {
            Err(UnsupportedHost::NoSeccomp)
        } else if !self.has_signal_scope() && !self.has_seccomp_notifications {
            Err(UnsupportedHost::NoSignalScope)
        } else {
            Ok(())
        }
    }

    pub(crate) fn has_signal_scope(self) -> bool {
        self.landlock_abi >= SIGNAL_SCOPE_ABI
    }
}
