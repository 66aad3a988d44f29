//! Builds a new state file beside the current one and renames it into place: to install a peer's
//! snapshot, or to return the space of deleted campaigns to the file system.

use std::sync::Arc;

use redb::{Database, Durability};
use tokio::sync::OwnedMutexGuard;

use super::checkpoint::STAGING_FILE_NAME;
use super::checkpoint::{Checkpoint, FILE_NAME, ROWS, SnapshotChunk, StoredSize};
use super::rows::Rows;
use super::{State, key};
use crate::disk::Disk;
use crate::disk::database::{create_database, encode_value};
use crate::error::StoreError;

/// The new file is synced after this many bytes, so that no single fsync stalls the disk.
const SYNC_INTERVAL_BYTES: u64 = 16 << 20;
const COPY_CHUNK_BYTES: usize = 4 << 20;

/// The exclusive right to the staging file. Disk operations own it while they run, so that a
/// canceled download cannot write into the next one.
pub(crate) struct StagedSnapshot {
    database: Database,
    total_bytes: u64,
    _guard: OwnedMutexGuard<()>,
}

impl StagedSnapshot {
    fn write_chunk(&mut self, chunk: &SnapshotChunk) -> Result<(), StoreError> {
        let mut transaction = self.database.begin_write()?;
        let mut table = transaction.open_table(ROWS)?;
        let sync_count = self.total_bytes / SYNC_INTERVAL_BYTES;
        for (key, value) in chunk {
            table.insert(&key[..], &value[..])?;
            self.total_bytes += (key.len() + value.len()) as u64;
        }
        drop(table);
        if self.total_bytes / SYNC_INTERVAL_BYTES == sync_count {
            transaction.set_durability(Durability::None)?;
        }
        Ok(transaction.commit()?)
    }

    fn replace_state_file(self, disk: &dyn Disk) -> Result<Checkpoint, StoreError> {
        let size = StoredSize {
            current_bytes: self.total_bytes,
            peak_bytes: self.total_bytes,
        };
        let value = encode_value(key::STORED_SIZE, &size);
        let transaction = self.database.begin_write()?;
        (transaction.open_table(ROWS)?).insert(key::STORED_SIZE, &value[..])?;
        transaction.commit()?;
        let checkpoint = Checkpoint::load(Arc::new(self.database))?;
        disk.rename_file(STAGING_FILE_NAME, FILE_NAME)?;
        disk.sync_directory()?;
        Ok(checkpoint)
    }
}

impl State {
    /// Waits for any other staging to end, and discards what it left.
    pub async fn begin_staging(&self) -> Result<StagedSnapshot, StoreError> {
        let guard = self.shared.staging_lock.clone().lock_owned().await;
        let cache_bytes = self.shared.settings.state_cache_bytes;
        let create = move |disk: &dyn Disk| {
            Ok(StagedSnapshot {
                database: create_database(disk, STAGING_FILE_NAME, cache_bytes)?,
                total_bytes: 0,
                _guard: guard,
            })
        };
        self.disk.run(create).await
    }

    pub async fn stage_chunk(
        &self,
        mut staged: StagedSnapshot,
        chunk: SnapshotChunk,
    ) -> Result<StagedSnapshot, StoreError> {
        let write = move |_: &_| staged.write_chunk(&chunk).map(|()| staged);
        self.disk.run(write).await
    }

    /// Durably replaces the whole state with a completely staged snapshot.
    pub async fn install_snapshot(&self, staged: StagedSnapshot) -> Result<(), StoreError> {
        let guard = self.shared.checkpoint_lock.clone().lock_owned().await;
        let state = self.clone();
        let install = move |disk: &dyn Disk| {
            let installed = Rows::new(staged.replace_state_file(disk)?);
            let previous = state.change_rows(|rows| Ok(std::mem::replace(rows, installed)))?;
            drop((previous, guard));
            Ok(())
        };
        self.disk.run(install).await
    }

    /// Copies the last checkpoint to a new file if deletions have emptied half of the current one,
    /// and the disk has room for the copy. Entries are applied meanwhile.
    pub async fn reclaim_space(&self) -> Result<(), StoreError> {
        let size = self.get_checkpoint().size;
        let free_bytes = size.peak_bytes - size.current_bytes;
        if free_bytes < (size.current_bytes).max(self.shared.settings.min_reclaimed_bytes) {
            return Ok(());
        }
        let available_bytes = self.disk.run(|disk| Ok(disk.get_available_bytes()?));
        if available_bytes.await? < 4 * size.current_bytes {
            return Ok(());
        }
        let mut staged = self.begin_staging().await?;
        let guard = self.shared.checkpoint_lock.clone().lock_owned().await;
        let state = self.clone();
        let copy = move |disk: &dyn Disk| {
            let previous = state.get_checkpoint();
            let mut chunk = previous.read_chunk(&[], COPY_CHUNK_BYTES)?;
            while let Some((last_key, _)) = chunk.last() {
                staged.write_chunk(&chunk)?;
                chunk = previous.read_chunk(last_key, COPY_CHUNK_BYTES)?;
            }
            let checkpoint = staged.replace_state_file(disk)?;
            state.change_rows(|rows| Ok(std::mem::replace(&mut rows.checkpoint, checkpoint)))?;
            drop(guard);
            Ok(())
        };
        self.disk.run(copy).await
    }
}
