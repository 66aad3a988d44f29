//! The file system as a store node sees it: one flat directory. The seeded simulation implements
//! it in memory, with lost and torn writes.

pub(crate) mod database;
mod directory;
pub(crate) mod identity;
mod pending_operations;
mod verified_file;

use std::fmt::Debug;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::sync::oneshot;

pub(crate) use directory::DataDirectory;

use crate::error::{FatalError, StoreError};

pub(crate) const LOG_FILE_NAME: &str = "log.redb";
/// A disk has stalled while one operation on a file or on the directory takes longer than this.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A directory of files. Every method except the last two may block.
pub trait Disk: Debug + Send + Sync + 'static {
    /// Opens a file, or creates an empty one whose name is durable after
    /// [`Disk::sync_directory`].
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>>;
    /// Opens a file, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file if it exists.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    fn list_files(&self) -> io::Result<Vec<String>>;
    fn sync_directory(&self) -> io::Result<()>;
    fn get_available_bytes(&self) -> io::Result<u64>;
    /// Runs `task` where blocking is allowed.
    fn run_blocking(&self, task: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
    /// Returns for how long the oldest unfinished operation on a file has been blocking.
    fn get_longest_operation_duration(&self) -> Duration {
        Duration::ZERO
    }
}

/// An open file. Only what was written before [`DiskFile::sync`] is sure to survive a power loss.
pub trait DiskFile: Debug + Send + Sync + 'static {
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Returns whether the file has been deleted, moved or replaced since it was opened.
    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Makes later reads of the synced pages in a range come from the device. A file without a
    /// cache does nothing.
    fn evict_cached_pages(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Runs disk operations off the async threads, and stops the node when one fails.
#[derive(Clone, Debug)]
pub(crate) struct DiskExecutor {
    disk: Arc<dyn Disk>,
    fatal_error: Arc<FatalError>,
}

impl DiskExecutor {
    pub fn new(disk: Arc<dyn Disk>, fatal_error: Arc<FatalError>) -> Self {
        Self { disk, fatal_error }
    }

    pub fn has_stalled(&self) -> bool {
        self.disk.get_longest_operation_duration() > STALL_TIMEOUT
    }

    pub async fn run<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&dyn Disk) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (sender, receiver) = oneshot::channel();
        let Self { disk, fatal_error } = self.clone();
        let task = move || {
            // After a failed write or fsync, memory and disk may disagree.
            let result = match fatal_error.get() {
                Some(error) => Err(error),
                // redb may panic on a page that was damaged while the database was open.
                None => catch_unwind(AssertUnwindSafe(|| operation(&*disk))).unwrap_or_else(|_| {
                    Err(StoreError::Corrupt("a disk operation panicked".into()))
                }),
            };
            if let Err(error) = &result {
                fatal_error.report(error.clone());
            }
            let _ = sender.send(result);
        };
        self.disk.run_blocking(Box::new(task)).await;
        receiver.await.unwrap_or(Err(StoreError::Stopped))
    }
}
