//! A client's copy of one notebook: the replica, its outbox and its position in the log.

use std::collections::{BTreeMap, BTreeSet};

use syncsim::model::Model;
use syncsim::{AcknowledgementLevel, Context, EditId, EngineResult, NotebookId, SyncScope};

use crate::message::{Fetch, MAX_BATCH_COUNT, Sequence, Snapshot, Table, Update, UpdateId};
use crate::{Replica, ReplicaId};

/// The smallest number of stored entries that are replaced by a snapshot. It is low so that small
/// scenarios save and load snapshots too.
const MIN_COMPACTION_COUNT: u64 = 8;

/// The stored log has the updates in the order in which the replica got them, because a library may
/// show less of the same updates in another order. A local update has no sequence number.
type Batch = Vec<(Option<Sequence>, Update)>;

pub struct Document<R> {
    pub replica: R,
    notebook: NotebookId,
    next_update: UpdateId,
    /// By storage index, which follows the order of creation across restarts.
    outbox: BTreeMap<u64, (EditId, Update)>,
    /// The number of entries that the stored snapshot covers.
    snapshot_entry_count: Sequence,
    /// The number of entries whose history the replica lacks.
    compacted_count: Sequence,
    /// Whether an entry needs that history. No entry is applied until it has arrived.
    needs_history: bool,
    /// Every entry before this one was applied.
    cursor: Sequence,
    /// The applied entries beyond a gap.
    early_entries: BTreeSet<Sequence>,
    /// The number of stored batches of entries.
    batch_count: u64,
    unstored_entries: Batch,
    /// The outbox indexes of the updates that `unstored_entries` acknowledge.
    unstored_acknowledgements: Vec<u64>,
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
            compacted_count: 0,
            needs_history: false,
            cursor: 0,
            early_entries: BTreeSet::new(),
            batch_count: 0,
            unstored_entries: Vec::new(),
            unstored_acknowledgements: Vec::new(),
        };
        for (_, snapshot) in Table::Snapshot.read_records(context, notebook)? {
            document.apply_snapshot(&snapshot)?;
        }
        for (_, batch) in Table::Log.read_records::<Batch>(context, notebook)? {
            document.batch_count += 1;
            for (sequence, update) in batch {
                match sequence {
                    Some(sequence) => document.apply_entry(sequence, &update)?,
                    None => document.replica.apply_update(&update.payload)?,
                }
            }
        }
        Ok(document)
    }

    pub fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        id: EditId,
        edit: &<R::Model as Model>::Edit,
    ) -> EngineResult<()> {
        // The edit may depend on any applied entry.
        self.store_entries(context)?;
        let update = Update {
            id: self.next_update,
            base: self.cursor,
            payload: self.replica.apply_edit(edit)?,
        };
        self.next_update.counter += 1;
        let index = self.outbox.last_key_value().map_or(0, |last| last.0 + 1);
        let outbox_key = Table::Outbox.encode_key(self.notebook, index);
        let outbox_value = postcard::to_allocvec(&(id, &update))?;
        let log_key = Table::Log.encode_key(self.notebook, self.batch_count);
        let log_value = postcard::to_allocvec(&Batch::from([(None, update.clone())]))?;
        self.batch_count += 1;
        context.write_batch(&[
            (&outbox_key, Some(&outbox_value)),
            (&log_key, Some(&log_value)),
        ]);
        context.sync_blocking(SyncScope::KeyValueStore);
        context.acknowledge_edit(id, AcknowledgementLevel::Local);
        self.outbox.insert(index, (id, update));
        Ok(())
    }

    pub fn list_unacknowledged_updates(&self) -> Vec<Update> {
        let oldest = self.outbox.values().take(MAX_BATCH_COUNT);
        oldest.map(|(_, update)| update.clone()).collect()
    }

    pub fn receive_entry(
        &mut self,
        context: &mut Context<'_>,
        sequence: Sequence,
        update: Update,
    ) -> EngineResult<()> {
        if sequence < self.cursor || self.early_entries.contains(&sequence) {
            return Ok(());
        }
        self.needs_history |= update.base < self.compacted_count;
        if self.needs_history {
            return Ok(());
        }
        self.apply_entry(sequence, &update)?;
        if let Some((&index, &(edit, _))) =
            self.outbox.iter().find(|(_, own)| own.1.id == update.id)
        {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
            self.outbox.remove(&index);
            self.unstored_acknowledgements.push(index);
        }
        self.unstored_entries.push((Some(sequence), update));
        Ok(())
    }

    /// Writes the entries since the last call in one atomic batch, without a sync. A crash keeps a
    /// prefix of the batches, and the rest is fetched again.
    pub fn store_entries(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        if self.unstored_entries.is_empty() {
            return Ok(());
        }
        let notebook = self.notebook;
        let mut deleted_keys: Vec<_> = (self.unstored_acknowledgements.drain(..))
            .map(|index| Table::Outbox.encode_key(notebook, index))
            .collect();
        let entries = std::mem::take(&mut self.unstored_entries);
        let (key, value) = if self.is_compaction_due() {
            let batch_indexes = 0..std::mem::take(&mut self.batch_count);
            deleted_keys.extend(batch_indexes.map(|index| Table::Log.encode_key(notebook, index)));
            self.snapshot_entry_count = self.cursor;
            let snapshot = Snapshot {
                entry_count: self.cursor,
                compacted_count: self.compacted_count,
                payload: self.replica.save_snapshot()?,
            };
            (
                Table::Snapshot.encode_key(notebook, 0),
                postcard::to_allocvec(&snapshot)?,
            )
        } else {
            self.batch_count += 1;
            (
                Table::Log.encode_key(notebook, self.batch_count - 1),
                postcard::to_allocvec(&entries)?,
            )
        };
        let mut batch = vec![(&key[..], Some(&value[..]))];
        batch.extend(deleted_keys.iter().map(|key| (&key[..], None)));
        context.write_batch(&batch);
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

    /// Replaces the compacted replica, unless `snapshot` is late and lacks an entry that it has. The
    /// cursor stays, so the entries after it still arrive and acknowledge their edits.
    pub fn receive_history(
        &mut self,
        context: &mut Context<'_>,
        mut snapshot: Snapshot,
    ) -> EngineResult<()> {
        let applied_end = self
            .early_entries
            .last()
            .map_or(self.cursor, |last| last + 1);
        if !self.needs_history || snapshot.entry_count < applied_end {
            return Ok(());
        }
        self.replica = R::create(ReplicaId::generate(context))?;
        self.replica.load_snapshot(&snapshot.payload)?;
        for (_, update) in self.outbox.values() {
            self.replica.apply_update(&update.payload)?;
        }
        self.compacted_count = 0;
        self.needs_history = false;
        snapshot.entry_count = self.snapshot_entry_count;
        // The stored snapshot that this replaces may have the only copy of an edit but for the outbox.
        snapshot.payload = self.replica.save_snapshot()?;
        let key = Table::Snapshot.encode_key(self.notebook, 0);
        context.put_value(&key, &postcard::to_allocvec(&snapshot)?);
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
            needs_history: self.needs_history,
        }
    }

    fn is_empty(&self) -> bool {
        self.cursor == 0 && self.early_entries.is_empty() && self.outbox.is_empty()
    }

    fn apply_snapshot(&mut self, snapshot: &Snapshot) -> EngineResult<()> {
        self.cursor = snapshot.entry_count;
        self.snapshot_entry_count = snapshot.entry_count;
        self.compacted_count = snapshot.compacted_count;
        self.replica.load_snapshot(&snapshot.payload)
    }

    fn apply_entry(&mut self, sequence: Sequence, update: &Update) -> EngineResult<()> {
        if sequence == self.cursor {
            self.cursor += 1;
            while self.early_entries.remove(&self.cursor) {
                self.cursor += 1;
            }
        } else {
            self.early_entries.insert(sequence);
        }
        self.replica.apply_update(&update.payload)
    }

    /// A snapshot needs a log without gaps, because a library's snapshot may omit pending updates.
    /// Snapshots grow geometrically, so their total cost is linear in the log.
    fn is_compaction_due(&self) -> bool {
        let threshold = MIN_COMPACTION_COUNT.max(self.snapshot_entry_count);
        self.early_entries.is_empty() && self.cursor - self.snapshot_entry_count >= threshold
    }
}
