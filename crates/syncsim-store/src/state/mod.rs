//! The replicated state machine: campaigns, results, attempts, verdicts, failures and manifests.
//!
//! The logic is synchronous and deterministic over [`rows::Rows`]. [`State`] is its async shell.

pub(crate) mod admission;
mod block;
pub(crate) mod build;
pub(crate) mod campaign;
pub(crate) mod checkpoint;
mod code_sharing;
pub(crate) mod command;
mod conclusion;
mod coverage;
mod deletion;
mod discard;
pub(crate) mod expiry;
mod extension;
mod gate;
mod group;
mod history;
pub(crate) mod key;
mod provenance;
mod query;
mod record;
pub(crate) mod rows;
mod seed;
mod shrink_budget;
mod shrink_order;
mod slot;
pub(crate) mod staging;
pub(crate) mod submission;
mod summary;
mod terms;
#[cfg(test)]
mod tests;
pub(crate) mod transaction;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, RwLock, Weak};

use openraft::{EntryPayload, StoredMembership};
use prometheus_client::metrics::counter::Counter;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::Digest;
use syncsim_farm::message::BuildManifest;
use syncsim_runner::BuildDigest;

use self::checkpoint::Checkpoint;
use self::command::Command;
use self::rows::Rows;
use self::transaction::Transaction;
use crate::disk::database::open_database;
use crate::disk::{Disk, DiskExecutor};
use crate::error::StoreError;
use crate::raft::Reply;
use crate::raft::{Entry, LogId, SnapshotMeta};
use crate::scheduler::SchedulerEvent;
use crate::settings::Settings;

/// Applying waits for a checkpoint once this many times `checkpoint_bytes` are unwritten.
const MAX_DIRTY_FACTOR: u64 = 32;

/// Receives the events of applied entries, in log order and before their replies are sent.
pub(crate) trait Observer: Send + Sync {
    fn observe_events(&self, events: Vec<SchedulerEvent>);
}

struct Shared {
    rows: RwLock<Rows>,
    /// A copy that async tasks can read without waiting for the rows.
    summary: Mutex<Summary>,
    observer: Mutex<Option<Weak<dyn Observer>>>,
    checkpoint_lock: Arc<tokio::sync::Mutex<()>>,
    staging_lock: Arc<tokio::sync::Mutex<()>>,
    settings: Settings,
    result_counter: Counter,
}

struct Summary {
    applied: SnapshotMeta,
    enabled_version: ProtocolVersion,
    checkpoint: Checkpoint,
    dirty_bytes: u64,
}

impl From<&Rows> for Summary {
    fn from(rows: &Rows) -> Self {
        Self {
            applied: rows.applied.clone(),
            enabled_version: rows.enabled_version,
            checkpoint: rows.checkpoint.clone(),
            dirty_bytes: rows.dirty_bytes,
        }
    }
}

#[derive(Clone)]
pub(crate) struct State {
    shared: Arc<Shared>,
    disk: DiskExecutor,
}

impl State {
    pub async fn open(
        disk: DiskExecutor,
        settings: Settings,
        result_counter: Counter,
    ) -> Result<Self, StoreError> {
        let load = move |disk: &dyn Disk| {
            disk.remove_file(checkpoint::STAGING_FILE_NAME)?;
            let database = open_database(disk, checkpoint::FILE_NAME, settings.state_cache_bytes)?;
            Checkpoint::load(Arc::new(database))
        };
        let rows = Rows::new(disk.run(load).await?);
        let shared = Shared {
            summary: Mutex::new(Summary::from(&rows)),
            rows: RwLock::new(rows),
            observer: Mutex::default(),
            checkpoint_lock: Arc::default(),
            staging_lock: Arc::default(),
            settings,
            result_counter,
        };
        Ok(Self {
            shared: Arc::new(shared),
            disk,
        })
    }

    /// Blocks. A failure leaves the rows half changed, so nobody may use them afterwards.
    fn change_rows<T>(
        &self,
        change: impl FnOnce(&mut Rows) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut rows = self.shared.rows.write().map_err(|_| StoreError::Stopped)?;
        rows.check_usable()?;
        let result = change(&mut rows);
        rows.failure = result.as_ref().err().cloned();
        *self.shared.summary.lock().unwrap() = Summary::from(&*rows);
        result
    }

    /// Runs `query` on one version of the rows, and returns that version's last applied entry.
    pub async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Rows) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<(Option<LogId>, T), StoreError> {
        let shared = self.shared.clone();
        let read = move |_: &_| {
            let rows = shared.rows.read().map_err(|_| StoreError::Stopped)?;
            rows.check_usable()?;
            Ok((rows.applied.last_log_id, query(&rows)?))
        };
        self.disk.run(read).await
    }

    pub fn get_applied_meta(&self) -> SnapshotMeta {
        self.shared.summary.lock().unwrap().applied.clone()
    }

    pub fn get_applied_log_id(&self) -> Option<LogId> {
        self.shared.summary.lock().unwrap().applied.last_log_id
    }

    /// Returns the highest version that all store nodes have reported, as of the applied entries.
    pub fn get_enabled_version(&self) -> ProtocolVersion {
        self.shared.summary.lock().unwrap().enabled_version
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.shared.summary.lock().unwrap().checkpoint.clone()
    }

    pub fn get_dirty_bytes(&self) -> u64 {
        self.shared.summary.lock().unwrap().dirty_bytes
    }

    pub async fn apply_entries(&self, entries: Vec<Entry>) -> Result<Vec<Reply>, StoreError> {
        if self.get_dirty_bytes() > self.shared.settings.checkpoint_bytes * MAX_DIRTY_FACTOR {
            self.write_checkpoint().await?;
        }
        let state = self.clone();
        let apply = move |_: &_| state.change_rows(|rows| state.apply_to_rows(rows, entries));
        self.disk.run(apply).await
    }

    fn apply_to_rows(
        &self,
        rows: &mut Rows,
        entries: Vec<Entry>,
    ) -> Result<Vec<Reply>, StoreError> {
        let mut transaction = Transaction {
            rows,
            events: Vec::new(),
            unix_millis: 0,
            settings: &self.shared.settings,
            result_count: 0,
        };
        let mut replies = Vec::with_capacity(entries.len());
        for Entry { log_id, payload } in entries {
            let is_blank = matches!(payload, EntryPayload::Blank);
            let previous_version = transaction.rows.enabled_version;
            replies.push(match payload {
                EntryPayload::Normal(command) => {
                    transaction.apply_command(Command::decode(&command)?)?
                }
                EntryPayload::Membership(membership) => {
                    transaction.rows.applied.last_membership =
                        StoredMembership::new(Some(log_id), membership);
                    Ok(None)
                }
                EntryPayload::Blank => Ok(None),
            });
            (transaction.rows).record_applied_entry(log_id, is_blank, previous_version)?;
        }
        self.shared.result_counter.inc_by(transaction.result_count);
        let observer = self.shared.observer.lock().unwrap().clone();
        if let Some(observer) = observer.and_then(|observer| observer.upgrade()) {
            observer.observe_events(transaction.events);
        }
        Ok(replies)
    }

    /// Replaces the observer. The new one first gets events that describe the current state.
    pub async fn set_observer(&self, observer: Arc<dyn Observer>) -> Result<(), StoreError> {
        let shared = self.shared.clone();
        let subscribe = move |rows: &Rows| {
            observer.observe_events(rows.list_scheduler_events()?);
            *shared.observer.lock().unwrap() = Some(Arc::downgrade(&observer));
            Ok(())
        };
        self.read(subscribe).await.map(drop)
    }

    /// Returns a digest of all replicated rows. It reads the whole state.
    pub async fn compute_digest(&self) -> Result<(Option<LogId>, Digest), StoreError> {
        self.read(|rows| {
            let mut hasher = blake3::Hasher::new();
            // The rows before `TOTALS` describe this node's file.
            rows.scan(&[], key::TOTALS, |row| {
                hasher.update(row.key).update(row.value);
                Ok(ControlFlow::Continue(()))
            })?;
            Ok(Digest(hasher.finalize().into()))
        })
        .await
    }

    pub async fn list_build_digests(
        &self,
    ) -> Result<(Option<LogId>, BTreeSet<BuildDigest>), StoreError> {
        self.read(|rows| {
            Ok(BTreeSet::from_iter(
                rows.list_keys(key::BUILDS, key::decode_build)?,
            ))
        })
        .await
    }

    pub async fn list_build_manifests(
        &self,
    ) -> Result<(Option<LogId>, Vec<BuildManifest>), StoreError> {
        self.read(|rows| {
            let builds: Vec<build::Build> = rows.list(key::BUILDS)?;
            Ok(builds.into_iter().map(|build| build.manifest).collect())
        })
        .await
    }
}

impl State {
    /// Makes everything that was applied durable in the state file. Entries are applied meanwhile.
    pub async fn write_checkpoint(&self) -> Result<Checkpoint, StoreError> {
        let guard = self.shared.checkpoint_lock.clone().lock_owned().await;
        let state = self.clone();
        let write = move |_: &_| {
            let (previous, changes) = state.change_rows(|rows| {
                let applied = rows.applied.clone();
                rows.put(key::APPLIED.to_vec(), &applied);
                rows.flushing = Arc::new(std::mem::take(&mut rows.dirty));
                rows.dirty_bytes = 0;
                Ok((rows.checkpoint.clone(), rows.flushing.clone()))
            })?;
            let checkpoint = previous.write_changes(&changes)?;
            state.change_rows(|rows| {
                rows.checkpoint = checkpoint.clone();
                rows.flushing = Arc::default();
                Ok(())
            })?;
            drop(guard);
            Ok(checkpoint)
        };
        self.disk.run(write).await
    }
}
