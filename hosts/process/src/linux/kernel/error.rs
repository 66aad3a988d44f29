//! Why a system call has no value.

use syncsim_core::engine::file_system::StorageError;
use syncsim_core::engine::stream::StreamError;

use crate::linux::machine::address_space::MemoryFault;

pub type CallResult<T = u64> = Result<T, CallError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The call fails as it does on Linux.
    #[error("{}", std::io::Error::from_raw_os_error(*.0))]
    Errno(i32),
    /// The thread waits, and then executes the call again.
    #[error("the call waits")]
    Blocked,
    /// A signal handler must run. With `SA_RESTART`, a restartable call is then executed again.
    #[error("a signal interrupted the call")]
    Interrupted { is_restartable: bool },
    /// The call has replaced or ended the thread, so no value is returned.
    #[error("the call does not return")]
    NoReturn,
    /// The host does not simulate this use of the call, which the text describes.
    #[error("the call is not simulated {0}")]
    Unsupported(String),
}

/// Returns the failure of a call with `errno`.
pub fn fail_with<T>(errno: i32) -> CallResult<T> {
    Err(CallError::Errno(errno))
}

/// Fails with `errno` unless `condition` holds.
pub fn require(condition: bool, errno: i32) -> CallResult<()> {
    condition.then_some(()).ok_or(CallError::Errno(errno))
}

/// Returns the failure of a call whose `parameter` has a value that is not simulated.
pub fn reject_value<T>(parameter: &str, value: impl std::fmt::LowerHex) -> CallResult<T> {
    Err(CallError::Unsupported(format!(
        "with the {parameter} {value:#x}"
    )))
}

/// Refuses the bits of `flags` that are not in `known_flags`.
pub fn check_flags(flags: i32, known_flags: i32) -> CallResult<()> {
    match flags & !known_flags {
        0 => Ok(()),
        unknown_flags => reject_value("flags", unknown_flags),
    }
}

impl From<MemoryFault> for CallError {
    fn from(_: MemoryFault) -> Self {
        Self::Errno(libc::EFAULT)
    }
}

impl From<StorageError> for CallError {
    fn from(error: StorageError) -> Self {
        match error {
            // The limit is the simulator's, so the engine is not to blame.
            StorageError::FileTooLarge => Self::Unsupported(format!("for this length: {error}")),
            _ => Self::Errno(error.get_linux_errno()),
        }
    }
}

impl From<StreamError> for CallError {
    fn from(error: StreamError) -> Self {
        Self::Errno(error.get_linux_errno())
    }
}
