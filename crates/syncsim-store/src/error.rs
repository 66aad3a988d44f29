//! The errors that stop a store node.

use std::io;
use std::path::PathBuf;
use std::sync::Mutex;

use tokio::sync::Notify;

/// A condition under which a store node cannot start or must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("invalid store configuration: {0}")]
    Config(String),
    #[error("cannot use data directory {}: {reason}", path.display())]
    DataDirectory { path: PathBuf, reason: String },
    #[error("cannot listen on {address}: {reason}")]
    Listen { address: String, reason: String },
    #[error("the disk is full ({0}); free space on it and start the node again")]
    DiskFull(String),
    #[error("disk I/O failed ({0}); repair or replace the disk and start the node again")]
    DiskFailed(String),
    #[error(
        "the stored data is corrupt ({0}); in a farm of 3 or 5 nodes, empty this node's data \
         directory and start it again, and it copies the data from its peers"
    )]
    Corrupt(String),
    #[error(
        "confirmed data is lost: log.redb ends before log index {log_end_index}, but the entries \
         before index {confirmed_end_index} were confirmed; restore a backup, or delete the file \
         `confirmed-log-end` in the data directory to continue without them"
    )]
    ConfirmedEntriesLost {
        log_end_index: u64,
        confirmed_end_index: u64,
    },
    #[error(
        "the file `confirmed-log-end` is damaged, so the node cannot tell whether confirmed data \
         is lost; restore a backup, or delete that file in the data directory to continue"
    )]
    ConfirmedEndDamaged,
    #[error(
        "log.redb was deleted or replaced while the node was running; stop a node before changing \
         its data directory"
    )]
    LogUnlinked,
    #[error(
        "the data directory has a history that the farm has abandoned, as a disk from before a \
         restore does; empty it and start the node again, and it copies the data from its peers"
    )]
    AbandonedHistory,
    #[error(
        "another process has started as store node {node_id}; run only one process for each node ID"
    )]
    Superseded { node_id: u64 },
    #[error(
        "this machine's key for store node {node_id} has been revoked or replaced; do not start it \
         again, and use the directory that `syncsim farm replace-node` writes"
    )]
    Replaced { node_id: u64 },
    #[error("Raft stopped: {0}")]
    Raft(String),
    #[error("internal error: {0}")]
    Internal(String),
    #[error("the node is stopping")]
    Stopped,
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull
            | io::ErrorKind::QuotaExceeded
            | io::ErrorKind::FileTooLarge => Self::DiskFull(error.to_string()),
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => {
                Self::Corrupt(error.to_string())
            }
            _ => Self::DiskFailed(error.to_string()),
        }
    }
}

impl From<redb::Error> for StoreError {
    fn from(error: redb::Error) -> Self {
        match error {
            redb::Error::Io(error) => error.into(),
            redb::Error::PreviousIo | redb::Error::DatabaseClosed => {
                Self::DiskFailed(error.to_string())
            }
            _ => Self::Corrupt(error.to_string()),
        }
    }
}

macro_rules! convert_redb_errors {
    ($($name:ident),*) => {$(
        impl From<redb::$name> for StoreError {
            fn from(error: redb::$name) -> Self {
                redb::Error::from(error).into()
            }
        }
    )*};
}

convert_redb_errors!(
    CommitError,
    DatabaseError,
    SetDurabilityError,
    StorageError,
    TableError,
    TransactionError
);

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        Self::other(error)
    }
}

/// Holds the first fatal error of a node, whichever task meets it.
#[derive(Debug, Default)]
pub(crate) struct FatalError {
    first_error: Mutex<Option<StoreError>>,
    reported: Notify,
}

impl FatalError {
    pub fn report(&self, error: StoreError) {
        self.first_error.lock().unwrap().get_or_insert(error);
        self.reported.notify_waiters();
    }

    pub fn get(&self) -> Option<StoreError> {
        self.first_error.lock().unwrap().clone()
    }

    pub async fn wait(&self) -> StoreError {
        loop {
            let reported = self.reported.notified();
            if let Some(error) = self.get() {
                return error;
            }
            reported.await;
        }
    }
}
