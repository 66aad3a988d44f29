//! A client's copy of one notebook: the replica, its outbox and its position in the log.

use std::collections::{BTreeMap, BTreeSet};

use syncsim::model::Model;
use syncsim::{AcknowledgementLevel, Context, EditId, EngineResult, NotebookId, SyncScope};

use crate::message::{Fetch, MAX_BATCH_COUNT, Sequence, Snapshot, Table, Update, UpdateId};
use crate::{Replica, ReplicaId};

/// The smallest number of stored entries that are replaced by a snapshot. It is low so that small
/// scenarios save and load snapshots too.
const MIN_COMPACTION_COUNT: u64 = 8;

pub struct Document<R> {
    pub replica: R,
    notebook: NotebookId,
    next_update: UpdateId,
    /// By storage index, which follows the order of creation across restarts.
    outbox: BTreeMap<u64, (EditId, Update)>,
    /// The number of entries that the stored snapshot covers.
    snapshot_entry_count: Sequence,
    /// Every entry before this one was applied.
    cursor: Sequence,
    /// The applied entries beyond a gap.
    early_entries: BTreeSet<Sequence>,
}

impl<R: Replica> Document<R> {
    pub fn load(context: &Context<'_>, notebook: NotebookId, id: ReplicaId) -> EngineResult<Self> {
        let outbox = Table::Outbox.read_records(context, notebook)?;
        let mut document = Self {
            replica: R::create(id)?,
            notebook,
            next_update: UpdateId {
                replica: id,
                counter: 0,
            },
            outbox: outbox.into_iter().collect(),
            snapshot_entry_count: 0,
            cursor: 0,
            early_entries: BTreeSet::new(),
        };
        for (_, snapshot) in Table::Snapshot.read_records(context, notebook)? {
            document.apply_snapshot(&snapshot)?;
        }
        for (sequence, update) in Table::Log.read_records(context, notebook)? {
            document.apply_entry(sequence, &update)?;
        }
        for (_, update) in document.outbox.values() {
            document.replica.apply_update(&update.payload)?;
        }
        Ok(document)
    }

    pub fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        id: EditId,
        edit: &<R::Model as Model>::Edit,
    ) -> EngineResult<()> {
        let update = Update {
            id: self.next_update,
            payload: self.replica.apply_edit(edit)?,
        };
        self.next_update.counter += 1;
        let index = self.outbox.last_key_value().map_or(0, |last| last.0 + 1);
        let key = Table::Outbox.encode_key(self.notebook, index);
        context.put_value(&key, &postcard::to_allocvec(&(id, &update))?);
        context.sync_blocking(SyncScope::KeyValueStore);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        self.outbox.insert(index, (id, update));
        Ok(())
    }

    pub fn list_unacknowledged_updates(&self) -> Vec<Update> {
        let oldest = self.outbox.values().take(MAX_BATCH_COUNT);
        oldest.map(|(_, update)| update.clone()).collect()
    }

    /// Entries are stored without a sync: a crash keeps a prefix, and the rest is fetched again.
    pub fn receive_entry(
        &mut self,
        context: &mut Context<'_>,
        sequence: Sequence,
        update: &Update,
    ) -> EngineResult<()> {
        if sequence < self.cursor || self.early_entries.contains(&sequence) {
            return Ok(());
        }
        self.apply_entry(sequence, update)?;
        let key = Table::Log.encode_key(self.notebook, sequence);
        let value = postcard::to_allocvec(update)?;
        match self.outbox.iter().find(|(_, own)| own.1.id == update.id) {
            None => context.put_value(&key, &value),
            Some((&index, &(edit, _))) => {
                let outbox_key = Table::Outbox.encode_key(self.notebook, index);
                context.write_batch(&[(&key, Some(&value)), (&outbox_key, None)]);
                context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                self.outbox.remove(&index);
            }
        }
        // Snapshots grow geometrically, so their total cost is linear in the log.
        let threshold = MIN_COMPACTION_COUNT.max(self.snapshot_entry_count);
        if self.early_entries.is_empty() && self.cursor - self.snapshot_entry_count >= threshold {
            self.compact_log(context)?;
        }
        Ok(())
    }

    pub fn receive_snapshot(
        &mut self,
        context: &mut Context<'_>,
        snapshot: &Snapshot,
    ) -> EngineResult<()> {
        if self.is_empty() {
            self.apply_snapshot(snapshot)?;
            let key = Table::Snapshot.encode_key(self.notebook, 0);
            context.put_value(&key, &postcard::to_allocvec(snapshot)?);
        }
        Ok(())
    }

    /// Returns the request for what this client lacks of a log with `entry_count` entries.
    pub fn create_fetch(&self, entry_count: Sequence) -> Fetch {
        Fetch {
            cursor: self.cursor,
            missing: (self.cursor..entry_count)
                .filter(|sequence| !self.early_entries.contains(sequence))
                .take(MAX_BATCH_COUNT)
                .collect(),
            accepts_snapshot: self.is_empty(),
        }
    }

    fn is_empty(&self) -> bool {
        self.cursor == 0 && self.early_entries.is_empty() && self.outbox.is_empty()
    }

    fn apply_snapshot(&mut self, snapshot: &Snapshot) -> EngineResult<()> {
        self.cursor = snapshot.entry_count;
        self.snapshot_entry_count = snapshot.entry_count;
        self.replica.load_snapshot(&snapshot.payload)
    }

    fn apply_entry(&mut self, sequence: Sequence, update: &Update) -> EngineResult<()> {
        self.early_entries.insert(sequence);
        while self.early_entries.remove(&self.cursor) {
            self.cursor += 1;
        }
        self.replica.apply_update(&update.payload)
    }

    /// Requires a log without gaps, because a library's snapshot may omit pending updates.
    fn compact_log(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let snapshot = postcard::to_allocvec(&Snapshot {
            entry_count: self.cursor,
            payload: self.replica.save_snapshot()?,
        })?;
        let snapshot_key = Table::Snapshot.encode_key(self.notebook, 0);
        let entry_keys: Vec<_> = (self.snapshot_entry_count..self.cursor)
            .map(|sequence| Table::Log.encode_key(self.notebook, sequence))
            .collect();
        let mut batch = vec![(&snapshot_key[..], Some(&snapshot[..]))];
        batch.extend(entry_keys.iter().map(|key| (&key[..], None)));
        context.write_batch(&batch);
        self.snapshot_entry_count = self.cursor;
        Ok(())
    }
}
