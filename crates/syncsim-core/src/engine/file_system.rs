//! The types of the calls on paths and handles, which behave as their Linux counterparts do.

use std::io;

use serde::{Deserialize, Serialize};

use super::FileId;

/// The result of a call on a path or a handle.
pub type StorageResult<T> = Result<T, StorageError>;

/// An open file or directory. It stays valid after its name is removed, until it is closed or its
/// process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileHandle(pub(crate) u64);

/// What a handle may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// `O_RDONLY`.
    Read,
    /// `O_WRONLY`.
    Write,
    /// `O_RDWR`.
    ReadWrite,
}

/// What opening does with a file that exists or is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpenMode {
    /// Fails if the path is missing. Only this mode opens a directory, with [`Access::Read`].
    Existing,
    /// Creates a missing file, like `O_CREAT`.
    Create,
    /// Fails if the path exists, like `O_CREAT | O_EXCL`.
    CreateNew,
    /// Creates a missing file and empties an existing one, like `O_CREAT | O_TRUNC`.
    CreateOrTruncate,
}

/// No record lock of Linux reaches this offset, so the ranges from it on can stand for `flock`. There,
/// the handle of a directory may hold an exclusive lock.
pub const FIRST_FLOCK_OFFSET: u64 = 1 << 63;

/// The kind of an advisory lock on a range of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LockMode {
    /// Conflicts with exclusive locks. It needs a readable handle.
    Shared,
    /// Conflicts with every lock. It needs a writable handle.
    Exclusive,
}

/// What `stat` reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Metadata {
    /// The inode number. For a file that has a name, the calls that take a [`FileId`] accept it.
    pub file: FileId,
    /// False for a regular file.
    pub is_directory: bool,
    /// False once the name has been removed or replaced.
    pub is_linked: bool,
    /// In bytes, and 0 for a directory.
    pub length: u64,
}

/// What a host stores with a file or directory. The disk never changes or interprets it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileAttributes {
    /// The type and the permissions, as in `st_mode`.
    pub mode: u32,
    /// `st_atime`, in nanoseconds since the Unix epoch.
    pub access_nanos: u64,
    /// `st_mtime`, in the same unit.
    pub modification_nanos: u64,
    /// `st_ctime`, in the same unit.
    pub change_nanos: u64,
    /// The target, if the file is a symbolic link.
    pub link_target: Option<String>,
}

/// Why a storage call failed. A failed call other than a sync changes nothing.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, Serialize, Deserialize,
)]
#[non_exhaustive]
pub enum StorageError {
    /// The path does not exist.
    #[error("no such file or directory")]
    NotFound,
    /// The handle is closed, or lacks the access mode.
    #[error("the handle is closed, or was not opened with this access")]
    BadHandle,
    /// Another handle holds a conflicting lock.
    #[error("another handle holds a conflicting lock")]
    Locked,
    /// The path is the root, or ends in `.` or `..`.
    #[error("the root, `.` and `..` cannot be renamed or replaced, nor the root removed")]
    Busy,
    /// The path exists.
    #[error("the path exists")]
    AlreadyExists,
    /// The call needs a directory.
    #[error("a component of the path is not a directory")]
    NotADirectory,
    /// The call needs a regular file.
    #[error("the path is a directory")]
    IsADirectory,
    /// An argument is invalid.
    #[error("invalid path, range or handle for this call")]
    InvalidArgument,
    /// The file would exceed the size limit.
    #[error("a file holds at most 1 GiB")]
    FileTooLarge,
    /// The path exceeds the length limit.
    #[error("a name has at most 255 bytes, and a path at most 4,095")]
    NameTooLong,
    /// The directory has entries.
    #[error("the directory is not empty")]
    DirectoryNotEmpty,
    /// The fault `storage_error` has filled the disk.
    #[error("no space left on the device")]
    NoSpace,
    /// The fault `storage_error` has made the call fail.
    #[error("input/output error")]
    Io,
}

impl StorageError {
    /// Returns the error number of Linux on x86_64, whichever platform runs the simulator.
    pub fn get_linux_errno(self) -> i32 {
        self.get_equivalents().0
    }

    fn get_equivalents(self) -> (i32, io::ErrorKind) {
        match self {
            Self::NotFound => (2, io::ErrorKind::NotFound),
            Self::Io => (5, io::ErrorKind::Other),
            Self::BadHandle => (9, io::ErrorKind::InvalidInput),
            Self::Locked => (11, io::ErrorKind::WouldBlock),
            Self::Busy => (16, io::ErrorKind::ResourceBusy),
            Self::AlreadyExists => (17, io::ErrorKind::AlreadyExists),
            Self::NotADirectory => (20, io::ErrorKind::NotADirectory),
            Self::IsADirectory => (21, io::ErrorKind::IsADirectory),
            Self::InvalidArgument => (22, io::ErrorKind::InvalidInput),
            Self::FileTooLarge => (27, io::ErrorKind::FileTooLarge),
            Self::NoSpace => (28, io::ErrorKind::StorageFull),
            Self::NameTooLong => (36, io::ErrorKind::InvalidFilename),
            Self::DirectoryNotEmpty => (39, io::ErrorKind::DirectoryNotEmpty),
        }
    }
}

impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        Self::new(error.get_equivalents().1, error)
    }
}
