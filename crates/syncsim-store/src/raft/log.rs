//! The Raft log and vote. Changes are visible in memory at once and written by
//! [`super::log_writer`], many to one fsync.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use redb::Database;
use tokio::sync::{mpsc, oneshot};

use super::confirmed_end::ConfirmedEnd;
use super::log_memory::{LogMemory, estimate_entry_bytes};
use super::log_writer::{self, Change, Completion, LogWriter, Write};
use super::{Entry, LogId, TypeConfig, Vote};
use crate::disk::{Disk, DiskExecutor};
use crate::error::StoreError;
use crate::peer::boot::BootVector;

#[derive(Clone)]
pub(crate) struct Log {
    memory: Arc<Mutex<LogMemory>>,
    database: Arc<Database>,
    disk: DiskExecutor,
    writes: mpsc::UnboundedSender<Write>,
}

impl Log {
    /// Returns the log, the stored boot vector and the task that must run for writes to complete.
    pub async fn open(
        disk: &DiskExecutor,
        cache_bytes: u64,
        has_peers: bool,
    ) -> Result<(Self, BootVector, LogWriter), StoreError> {
        let load = |disk: &dyn Disk| {
            Ok((
                log_writer::load_log(disk)?,
                log_writer::open_log_file(disk)?,
            ))
        };
        let ((database, stored), file) = disk.run(load).await?;
        let end_index = stored.last.next_index();
        let confirmed_end = match has_peers {
            true => None,
            false => Some(
                disk.run(move |disk| ConfirmedEnd::open(disk, end_index))
                    .await?,
            ),
        };
        let memory = Arc::new(Mutex::new(LogMemory {
            // A committed vote would make Raft wait out a leader lease. No read relies on leases.
            vote: stored.vote.map(super::make_uncommitted),
            purged: stored.purged,
            last: stored.last,
            ..LogMemory::default()
        }));
        let (writes, receiver) = mpsc::unbounded_channel();
        let log = Self {
            memory,
            database: Arc::new(database),
            disk: disk.clone(),
            writes,
        };
        let writer = LogWriter {
            memory: log.memory.clone(),
            database: log.database.clone(),
            file,
            disk: disk.clone(),
            confirmed_end: confirmed_end.map(Arc::new),
            receiver,
            cache_bytes,
        };
        Ok((log, stored.boot_vector, writer))
    }

    fn lock_memory(&self) -> MutexGuard<'_, LogMemory> {
        self.memory.lock().unwrap()
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.lock_memory().vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.lock_memory().last
    }

    pub fn get_purged_log_id(&self) -> Option<LogId> {
        self.lock_memory().purged
    }

    /// Returns the approximate size of all entries appended since the log was opened.
    pub fn get_appended_bytes(&self) -> u64 {
        self.lock_memory().appended_bytes
    }

    /// Applies `change` to memory and queues it, both under one lock, so that the orders agree.
    fn submit(&self, change: Change, completion: Completion) {
        let mut memory = self.lock_memory();
        match &change {
            Change::Append(entries) => {
                for entry in entries {
                    let entry_bytes = estimate_entry_bytes(entry);
                    memory.tail_bytes += entry_bytes;
                    memory.appended_bytes += entry_bytes;
                    memory.last = Some(entry.log_id);
                    memory.tail.push_back(entry.clone());
                }
            }
            Change::TruncateAfter(last) => {
                memory.truncation_count += 1;
                while let Some(entry) = memory
                    .tail
                    .pop_back_if(|entry| entry.log_id.index >= last.next_index())
                {
                    memory.tail_bytes -= estimate_entry_bytes(&entry);
                }
                if last.next_index() < memory.last.next_index() {
                    memory.last = (*last).max(memory.purged);
                }
            }
            Change::Purge(purged) => {
                memory.evict_entries(purged.index + 1, 0);
                memory.purged = Some(*purged);
                if memory.last.next_index() <= purged.index + 1 {
                    memory.last = Some(*purged);
                }
            }
            Change::SaveVote(vote) => memory.vote = Some(*vote),
            Change::SaveBootVector(_) | Change::Flush => {}
        }
        // A stopped writer drops the completion, which its waiter takes as an error.
        let _ = self.writes.send(Write { change, completion });
    }

    /// Queues `change` at once. The returned future waits until it and all earlier ones are durable.
    pub fn write(&self, change: Change) -> impl Future<Output = Result<(), StoreError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit(change, Completion::Signal(sender));
        async { receiver.await.map_err(|_| StoreError::Stopped) }
    }

    /// Returns a prefix of the unpurged entries in `range`, all from one version of the log. It is
    /// empty only if `range` has no entry.
    pub async fn read_entries(&self, range: Range<u64>) -> Result<Vec<Entry>, StoreError> {
        let mut min_index = range.start;
        loop {
            let (stored_range, truncation_count) = {
                let memory = self.lock_memory();
                let start = min_index.max(memory.purged.next_index());
                let end = range.end.min(memory.last.next_index());
                if start >= end {
                    return Ok(Vec::new());
                }
                if start >= memory.get_tail_start() {
                    return Ok(memory.read_tail(start..end));
                }
                let stored_range = start..end.min(memory.get_tail_start());
                (stored_range, memory.truncation_count)
            };
            let stored_end = stored_range.end;
            let database = self.database.clone();
            let read = move |_: &_| log_writer::read_stored_entries(&database, stored_range);
            let entries = self.disk.run(read).await?;
            if !entries.is_empty() {
                return Ok(entries);
            }
            // The log begins after the stored part, or that was purged during the read. But after a
            // truncation its indexes may have new entries, which must not be skipped.
            let is_truncated = self.lock_memory().truncation_count != truncation_count;
            min_index = if is_truncated {
                range.start
            } else {
                stored_end
            };
        }
    }
}

impl RaftLogReader<TypeConfig> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let mut start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&end) => end.saturating_add(1),
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        let mut entries = Vec::new();
        loop {
            let batch = self.read_entries(start..end).await?;
            match batch.last() {
                Some(last) => start = last.log_id.index + 1,
                None => return Ok(entries),
            }
            entries.extend(batch);
        }
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(self.read_entries(start..end).await?)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<TypeConfig> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let memory = self.lock_memory();
        Ok(LogState {
            last_purged_log_id: memory.purged,
            last_log_id: memory.last,
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        Ok(self.write(Change::SaveVote(*vote)).await?)
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let change = Change::Append(entries.into_iter().collect());
        self.submit(change, Completion::Raft(callback));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        Ok(self.write(Change::TruncateAfter(last_log_id)).await?)
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        // Waiting would block Raft's main loop for an fsync, and a lost purge is harmless.
        drop(self.write(Change::Purge(log_id)));
        Ok(())
    }
}
