//! Why an oracle accepts the absence of an edit, from the final state or from a read.

use std::fmt;

use crate::time::VirtualTime;

/// Its name is a key of the counts in [`Coverage`](crate::result::Coverage).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum ExcuseReason {
    /// The author's process stopped before it acknowledged the edit.
    Crash,
    /// The author's disk was wiped, restored or evicted before the backend acknowledged the edit.
    DiskReplacement,
    /// The author or the reader lost access to the notebook.
    Revocation,
    /// The backend was restored from a backup.
    BackendRestore,
    /// A storage call of the author failed while the edit was pending.
    StorageError,
    /// The engine rejected the edit.
    Rejection,
    /// A deletion of the item can have reached the reader.
    Deletion,
    /// The item has concurrent versions, and the policy keeps or drops whole versions.
    VersionConflict,
    /// The reader need not have the text or the element that the edit refers to.
    MissingDependency,
    /// The new parent may be absent, or the move may form a cycle.
    InvalidMove,
    /// The contract has `partial_cache`, and the item is not loaded.
    PartialCache,
    /// A proxy refused a request of the author while the edit was pending.
    PermanentError,
    /// Another process wrote to the disk during every attempt of a read that waits, so the read has no result.
    ConcurrentWrite,
    /// The item may be outside the query of the reader.
    Subscription,
}

impl fmt::Display for ExcuseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Crash => "crash",
            Self::DiskReplacement => "disk_replacement",
            Self::Revocation => "revocation",
            Self::BackendRestore => "backend_restore",
            Self::StorageError => "storage_error",
            Self::Rejection => "rejection",
            Self::Deletion => "deletion",
            Self::VersionConflict => "version_conflict",
            Self::MissingDependency => "missing_dependency",
            Self::InvalidMove => "invalid_move",
            Self::PartialCache => "partial_cache",
            Self::PermanentError => "permanent_error",
            Self::ConcurrentWrite => "concurrent_write",
            Self::Subscription => "subscription",
        })
    }
}

/// A fault that may have destroyed one edit, or that justifies its rejection. It applies to the final
/// state and to every read from `start` on. An acknowledgement that proves the edit's survival ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Excuse {
    /// The kind of the fault.
    pub reason: ExcuseReason,
    /// The earliest time at which the edit may have been destroyed.
    pub start: VirtualTime,
}
