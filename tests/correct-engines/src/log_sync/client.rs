use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::rc::Rc;

use syncsim::{
    AcknowledgementLevel, ClientConfig, Context, DeletionPolicy, DeviceEvent, EditId, EngineResult,
    Event, ItemId, Node, NotebookId, SyncScope,
};

use super::replica::{JournalEntry, Replica};
use super::{
    LogOptions, Operation, Persistence, Request, Response, Retention, Snapshot, Visibility,
};
use crate::encoding::{build_key, decode_value, encode_value, load_table, write_entries};
use crate::engine::RecordClient;
use crate::link::Link;
use crate::record::{Change, Record};

const JOURNAL_TABLE: u8 = b'j';

#[derive(Default)]
struct Notebook {
    replica: Replica,
    journal_length: u32,
    durable_cursor: u32,
    /// The edits of this process that no request has carried.
    unsent_edits: BTreeSet<EditId>,
    is_request_pending: bool,
}

pub struct LogClient {
    options: LogOptions,
    deletion: DeletionPolicy,
    link: Link,
    notebooks: BTreeMap<NotebookId, Notebook>,
    unwritten_entries: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    unsynced_edits: Vec<EditId>,
    /// The edits that each started sync covers. Syncs complete in order.
    syncing_edits: VecDeque<Vec<EditId>>,
}

impl Notebook {
    /// Returns the unsent operations that `change` makes redundant.
    fn list_redundant_operations(&self, item: ItemId, change: &Change) -> Vec<&Operation> {
        let is_redundant = |pending: &&Operation| match (&pending.change, change) {
            (Change::SetFields(old), Change::SetFields(new)) => old.keys().eq(new.keys()),
            (_, Change::Delete(_)) => true,
            _ => false,
        };
        self.replica
            .outbox
            .iter()
            .filter(|pending| pending.item == item && self.unsent_edits.contains(&pending.edit))
            .filter(is_redundant)
            .collect()
    }
}

impl LogClient {
    pub fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        options: LogOptions,
        deletion: DeletionPolicy,
    ) -> Self {
        if options.persistence != Persistence::Disabled {
            // After a process crash, the recovered outbox may be unsynced.
            context.sync_blocking(SyncScope::All);
        }
        let mut notebooks = BTreeMap::new();
        for &id in &config.notebooks {
            let notebook: &mut Notebook = notebooks.entry(id).or_default();
            for (_, entry) in load_table(context, JOURNAL_TABLE, id) {
                notebook.replica.apply_entry(&entry, deletion);
                notebook.journal_length += 1;
            }
        }
        if let Some(interval) = options.poll_interval {
            context.set_timer("poll", 0, interval);
        }
        Self {
            options,
            deletion,
            link: Link::open(context, options.max_backoff),
            notebooks,
            unwritten_entries: Vec::new(),
            unsynced_edits: Vec::new(),
            syncing_edits: VecDeque::new(),
        }
    }

    fn get_notebook(&mut self, id: NotebookId) -> &mut Notebook {
        self.notebooks
            .get_mut(&id)
            .expect("the notebook is in the client's config")
    }

    fn get_view(&mut self, id: NotebookId) -> &Snapshot {
        let deletion = self.deletion;
        self.get_notebook(id).replica.get_view(deletion)
    }

    /// Returns the operations that left the outbox.
    fn append_entry(
        &mut self,
        context: &mut Context<'_>,
        id: NotebookId,
        entry: &JournalEntry,
    ) -> Vec<Operation> {
        let key = build_key(JOURNAL_TABLE, id, self.get_notebook(id).journal_length);
        match self.options.persistence {
            Persistence::Blocking | Persistence::Asynchronous => {
                context.notify_device_processes(&id.0.to_le_bytes());
                context.put_value(&key, &encode_value(entry))
            }
            Persistence::Debounced(delay) => {
                if self.unwritten_entries.is_empty() {
                    context.set_timer("save", 0, delay);
                }
                self.unwritten_entries
                    .push((key, Some(encode_value(entry))));
            }
            Persistence::Disabled => {}
        }
        let deletion = self.deletion;
        let notebook = self.get_notebook(id);
        notebook.journal_length += 1;
        notebook.replica.apply_entry(entry, deletion)
    }

    /// Applies the journal entries that other processes of the device have appended.
    fn load_new_entries(&mut self, context: &mut Context<'_>, id: NotebookId) {
        let deletion = self.deletion;
        let reports_rejections = self.options.reports_rejections;
        let notebook = self.get_notebook(id);
        while let Some(bytes) =
            context.get_value(&build_key(JOURNAL_TABLE, id, notebook.journal_length))
        {
            let entry = decode_value(bytes);
            notebook.journal_length += 1;
            let decided_operations = notebook.replica.apply_entry(&entry, deletion);
            // The process that has stored the page may have stopped before its acknowledgements.
            if let JournalEntry::Page(page) = &entry {
                list_edits(&decided_operations)
                    .filter(|edit| !reports_rejections || !page.refused_edits.contains(edit))
                    .for_each(|edit| context.acknowledge_edit(edit, AcknowledgementLevel::Backend));
            }
        }
    }

    fn start_sync(&mut self, context: &mut Context<'_>) {
        context.start_sync(SyncScope::All);
        self.syncing_edits
            .push_back(mem::take(&mut self.unsynced_edits));
    }

    fn send_request(&mut self, context: &mut Context<'_>, id: NotebookId) {
        if !self.link.is_connected() {
            return;
        }
        self.load_new_entries(context, id);
        let confirms_cursor = self.options.retention == Retention::UnconfirmedSuffix;
        let notebook = self.get_notebook(id);
        let cursor = notebook.replica.confirmed.length;
        if confirms_cursor && notebook.durable_cursor < cursor {
            context.sync_blocking(SyncScope::All);
            notebook.durable_cursor = cursor;
        }
        notebook.unsent_edits.clear();
        notebook.is_request_pending = true;
        let request = Request {
            notebook: id,
            cursor,
            durable_cursor: notebook.durable_cursor,
            outbox: notebook.replica.outbox.clone(),
        };
        self.link.send_message(context, &request);
    }

    fn send_all_requests(&mut self, context: &mut Context<'_>) {
        for id in self.notebooks.keys().copied().collect::<Vec<_>>() {
            self.send_request(context, id);
        }
    }

    fn push_unsent_edits(&mut self, context: &mut Context<'_>, id: NotebookId) {
        let notebook = &self.notebooks[&id];
        if self.options.pushes_changes
            && !notebook.is_request_pending
            && !notebook.unsent_edits.is_empty()
        {
            self.send_request(context, id);
        }
    }

    fn handle_response(&mut self, context: &mut Context<'_>, response: Response) {
        let Response {
            notebook: id,
            is_broadcast,
            page,
        } = response;
        self.load_new_entries(context, id);
        let notebook = self.get_notebook(id);
        notebook.is_request_pending &= is_broadcast;
        let cursor = notebook.replica.confirmed.length;
        // The next poll fills a gap.
        let has_gap = page.snapshot.is_none() && page.start > cursor;
        let has_news = page.start + page.operations.len() as u32 > cursor
            || !page.accepted_edits.is_empty()
            || !page.refused_edits.is_empty();
        if has_news && !has_gap {
            // Rejecting before the write makes a crash repeat a rejection instead of losing it.
            let mut rejected_edits = BTreeSet::new();
            if self.options.reports_rejections {
                let outbox = &self.notebooks[&id].replica.outbox;
                rejected_edits.extend(
                    outbox
                        .iter()
                        .map(|pending| pending.edit)
                        .filter(|edit| page.refused_edits.contains(edit)),
                );
            }
            rejected_edits
                .iter()
                .for_each(|&edit| context.reject_edit(edit));
            let decided_operations = self.append_entry(context, id, &JournalEntry::Page(page));
            for edit in
                list_edits(&decided_operations).filter(|edit| !rejected_edits.contains(edit))
            {
                context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
            }
        }
        self.push_unsent_edits(context, id);
    }

    /// Returns the wall clock in milliseconds, raised above every stamp of the notebook.
    fn read_hybrid_clock(&mut self, context: &Context<'_>, id: NotebookId) -> u64 {
        let stamps = self
            .get_view(id)
            .records
            .values()
            .filter_map(|record| record.get_last_stamp());
        stamps
            .map(|stamp| stamp.time + 1)
            .fold(context.get_wall_clock().as_millis() as u64, u64::max)
    }
}

fn list_edits<'a>(
    operations: impl IntoIterator<Item = &'a Operation>,
) -> impl Iterator<Item = EditId> {
    operations.into_iter().flat_map(|operation| {
        operation
            .coalesced_edits
            .iter()
            .copied()
            .chain([operation.edit])
    })
}

impl Node for LogClient {
    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        match event {
            DeviceEvent::SyncFailed { error, .. } => return Err(error.into()),
            DeviceEvent::Notification { payload } => {
                let id = NotebookId(u32::from_le_bytes(payload.try_into()?));
                self.load_new_entries(context, id);
                // The author of an edit may close before it has sent it.
                let notebook = self.get_notebook(id);
                notebook
                    .unsent_edits
                    .extend(list_edits(&notebook.replica.outbox));
                self.push_unsent_edits(context, id);
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.link.observe_event(context, &event);
        match event {
            Event::ConnectionOpened { .. } => self.send_all_requests(context),
            Event::Message { payload, .. } => self.handle_response(context, decode_value(payload)),
            Event::Timer { name: "poll", .. } => {
                self.send_all_requests(context);
                context.set_timer(
                    "poll",
                    0,
                    self.options
                        .poll_interval
                        .expect("only poll_interval starts this timer"),
                );
            }
            Event::Timer { name: "save", .. } => {
                write_entries(context, &mem::take(&mut self.unwritten_entries));
                self.start_sync(context);
            }
            Event::SyncCompleted { .. } => {
                for edit in self.syncing_edits.pop_front().into_iter().flatten() {
                    if self.options.visibility == Visibility::AfterSync {
                        self.notebooks
                            .values_mut()
                            .for_each(|notebook| notebook.replica.show_edit(edit));
                    }
                    context.acknowledge_edit(edit, AcknowledgementLevel::Local);
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl RecordClient for LogClient {
    fn list_visible_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        self.load_new_entries(context, notebook);
        let deletion = self.deletion;
        self.get_view(notebook)
            .records
            .iter()
            .filter(|(_, record)| record.is_visible(deletion))
            .map(|(&id, _)| id)
            .collect()
    }

    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        self.load_new_entries(context, notebook);
        let deletion = self.deletion;
        self.get_view(notebook)
            .records
            .get(&item)
            .filter(|record| record.is_visible(deletion))
            .cloned()
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        id: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        let hybrid_time = self
            .options
            .uses_hybrid_clock
            .then(|| self.read_hybrid_clock(context, id));
        let deletion = self.deletion;
        // A new item has no version, and looking for one would scan the outbox for each edit of a bulk step.
        let base_version = match change {
            Change::Create(_) => None,
            _ => self.get_notebook(id).replica.get_version(item, deletion),
        };
        let redundant_operations = if self.options.coalesces_outbox {
            self.notebooks[&id].list_redundant_operations(item, &change)
        } else {
            Vec::new()
        };
        let cancels_creation = redundant_operations
            .iter()
            .any(|operation| matches!(operation.change, Change::Create(_)));
        let removed_edits = redundant_operations
            .iter()
            .map(|operation| operation.edit)
            .collect();
        let operation = Operation {
            edit,
            item,
            change,
            base_version,
            hybrid_time,
            coalesced_edits: list_edits(redundant_operations).collect(),
        };
        let (operation, canceled_operation) = if cancels_creation {
            (None, Some(operation))
        } else {
            (Some(operation), None)
        };
        if self.options.visibility != Visibility::Immediate {
            self.get_notebook(id).replica.hide_edit(edit);
        }
        self.append_entry(
            context,
            id,
            &JournalEntry::Edit {
                removed_edits,
                operation,
            },
        );
        self.get_notebook(id).unsent_edits.insert(edit);
        match self.options.persistence {
            Persistence::Blocking => {
                context.sync_blocking(SyncScope::All);
                context.acknowledge_edit(edit, AcknowledgementLevel::Local);
            }
            Persistence::Asynchronous => {
                self.unsynced_edits.push(edit);
                self.start_sync(context);
            }
            Persistence::Debounced(_) => self.unsynced_edits.push(edit),
            Persistence::Disabled => {}
        }
        // The backend already has the result of a creation and its deletion: nothing.
        for edit in list_edits(&canceled_operation) {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        self.push_unsent_edits(context, id);
    }
}
