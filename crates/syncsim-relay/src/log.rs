//! The backend's log of one notebook.

use std::collections::BTreeMap;

use syncsim::{Context, EngineError, EngineResult, NotebookId};

use crate::message::{BackendMessage, Sequence, Snapshot, Table, Update, encode_message};
use crate::{Replica, ReplicaId};

/// The smallest number of entries for which a new client gets a snapshot. It is low because a
/// plan that needs a snapshot to fail cannot shrink below this many edits.
const MIN_SNAPSHOT_COUNT: usize = 4;

pub struct Log {
    notebook: NotebookId,
    entries: Vec<Update>,
    /// The message of each entry, which is sent to every member.
    messages: Vec<Vec<u8>>,
    /// The number of entries of each replica, which detects a repeated push.
    update_counts: BTreeMap<ReplicaId, u64>,
    snapshot: Option<Snapshot>,
    /// `snapshot` without its history, if the library can remove that.
    compacted_snapshot: Option<Snapshot>,
}

impl Log {
    pub fn load(context: &Context<'_>, notebook: NotebookId) -> EngineResult<Self> {
        let mut log = Self {
            notebook,
            entries: Vec::new(),
            messages: Vec::new(),
            update_counts: BTreeMap::new(),
            snapshot: None,
            compacted_snapshot: None,
        };
        for (_, update) in Table::Log.read_records(context, notebook)? {
            log.push_entry(update)?;
        }
        Ok(log)
    }

    pub fn get_message(&self, sequence: Sequence) -> EngineResult<&[u8]> {
        let message = self.messages.get(sequence as usize).map(Vec::as_slice);
        message.ok_or_else(|| {
            EngineError::new(format!(
                "the log of {} has no entry {sequence}",
                self.notebook
            ))
        })
    }

    pub fn get_entry_count(&self) -> Sequence {
        self.entries.len() as Sequence
    }

    /// Stores `update`, unless the log has it. The caller syncs.
    pub fn append_update(&mut self, context: &mut Context<'_>, update: Update) -> EngineResult<()> {
        let key = Table::Log.encode_key(self.notebook, self.get_entry_count());
        let count = self
            .update_counts
            .get(&update.id.replica)
            .copied()
            .unwrap_or(0);
        context.assert_always("a push leaves no gap", update.id.counter <= count);
        if update.id.counter == count {
            context.put_value(&key, &postcard::to_allocvec(&update)?);
            self.push_entry(update)?;
        }
        Ok(())
    }

    fn push_entry(&mut self, update: Update) -> EngineResult<()> {
        self.update_counts
            .insert(update.id.replica, update.id.counter + 1);
        let message = BackendMessage::Entry(self.get_entry_count(), update.clone());
        self.messages.push(encode_message(self.notebook, &message)?);
        self.entries.push(update);
        Ok(())
    }

    /// Returns a snapshot that lacks few entries, or `None` if the log is short.
    pub fn prepare_snapshot<R: Replica>(
        &mut self,
        id: ReplicaId,
    ) -> EngineResult<Option<&Snapshot>> {
        self.update_snapshots::<R>(id, MIN_SNAPSHOT_COUNT)?;
        Ok(self.compacted_snapshot.as_ref().or(self.snapshot.as_ref()))
    }

    /// Returns a snapshot of the whole log with its history, or `None` if the log is empty.
    pub fn prepare_history<R: Replica>(
        &mut self,
        id: ReplicaId,
    ) -> EngineResult<Option<&Snapshot>> {
        self.update_snapshots::<R>(id, 1)?;
        Ok(self.snapshot.as_ref())
    }

    /// Replaces the snapshots if they lack at least `min_entry_count` entries.
    fn update_snapshots<R: Replica>(
        &mut self,
        id: ReplicaId,
        min_entry_count: usize,
    ) -> EngineResult<()> {
        let covered_count = self
            .snapshot
            .as_ref()
            .map_or(0, |snapshot| snapshot.entry_count);
        let new_entries = &self.entries[covered_count as usize..];
        if new_entries.len() >= min_entry_count {
            let mut replica = R::create(id)?;
            if let Some(snapshot) = &self.snapshot {
                replica.load_snapshot(&snapshot.payload)?;
            }
            for update in new_entries {
                replica.apply_update(&update.payload)?;
            }
            let entry_count = self.get_entry_count();
            self.snapshot = Some(Snapshot {
                entry_count,
                compacted_count: 0,
                payload: replica.save_snapshot()?,
            });
            self.compacted_snapshot =
                (replica.save_compacted_snapshot()?).map(|payload| Snapshot {
                    entry_count,
                    compacted_count: entry_count,
                    payload,
                });
        }
        Ok(())
    }
}
