use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim::{
    AccessChange, AcknowledgementLevel, ClientConfig, Context, Contract, DeletionPolicy, EditId,
    EngineResult, Event, ItemId, Node, NotebookId, RestorePolicy, SyncScope,
};

use super::{Cursor, PING, Request, Response};
use crate::encoding::{build_key, decode_value, encode_value, load_table, write_entries};
use crate::engine::RecordClient;
use crate::link::{DEFAULT_MAX_BACKOFF, Link};
use crate::record::{Change, Record, Records, get_mutable_record};

const RECORD_TABLE: u8 = b'r';
const PROGRESS_TABLE: u8 = b'p';
const POLL_INTERVAL: Duration = Duration::from_secs(45);

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    cursor: Cursor,
    pending_edits: Vec<(EditId, ItemId)>,
    /// Whether a restored backend may lack any record.
    must_push_all: bool,
}

struct Replica {
    notebook: NotebookId,
    records: Records,
    progress: Progress,
    /// The ID of the latest request, and the number of pending edits that it covers.
    request: Option<(u64, usize)>,
}

pub struct DeltaClient {
    deletion: DeletionPolicy,
    restore_policy: RestorePolicy,
    link: Link,
    replicas: BTreeMap<NotebookId, Replica>,
    /// The IDs of the requests that were outstanding when the unanswered ping was sent.
    pinged_requests: Option<Vec<u64>>,
}

impl Replica {
    fn load(context: &Context<'_>, notebook: NotebookId) -> Self {
        let records = load_table(context, RECORD_TABLE, notebook).into_iter();
        let progress = context.get_value(&build_key(PROGRESS_TABLE, notebook, 0));
        Self {
            notebook,
            records: records.map(|(id, record)| (ItemId(id), record)).collect(),
            progress: progress.map(decode_value).unwrap_or_default(),
            request: None,
        }
    }

    /// Stores the progress, and writes or deletes the records of `items`.
    fn save_items(&self, context: &mut Context<'_>, items: impl IntoIterator<Item = ItemId>) {
        let encode_entry = |item: ItemId| {
            let key = build_key(RECORD_TABLE, self.notebook, item.0);
            (key, self.records.get(&item).map(encode_value))
        };
        let mut entries: Vec<_> = items.into_iter().map(encode_entry).collect();
        let progress_key = build_key(PROGRESS_TABLE, self.notebook, 0);
        entries.push((progress_key, Some(encode_value(&self.progress))));
        write_entries(context, &entries);
        context.sync_blocking(SyncScope::All);
    }

    fn discard_data(&mut self, context: &mut Context<'_>) {
        self.progress = Progress::default();
        let records = std::mem::take(&mut self.records);
        self.save_items(context, records.into_keys());
    }

    fn send_request(&mut self, context: &mut Context<'_>, link: &Link) {
        let pending_edits = &self.progress.pending_edits;
        let get_entry = |&(_, item): &_| (item, Rc::clone(&self.records[&item]));
        let request = Request {
            notebook: self.notebook,
            id: context.generate_random_u64(),
            cursor: self.progress.cursor,
            edits: pending_edits.iter().map(|&(edit, _)| edit).collect(),
            records: match self.progress.must_push_all {
                true => self.records.clone(),
                false => pending_edits.iter().map(get_entry).collect(),
            },
        };
        self.request = Some((request.id, pending_edits.len()));
        link.send_message(context, &request);
    }

    fn apply_delta(
        &mut self,
        context: &mut Context<'_>,
        (cursor, records): (Cursor, Records),
        edit_count: usize,
    ) {
        let progress = &mut self.progress;
        if cursor == progress.cursor && edit_count == 0 && !progress.must_push_all {
            return;
        }
        progress.cursor = cursor;
        progress.must_push_all = false;
        for (edit, _) in progress.pending_edits.drain(..edit_count) {
            context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
        }
        for (&item, record) in &records {
            get_mutable_record(&mut self.records, item).merge_record(record);
        }
        self.save_items(context, records.into_keys());
    }
}

impl DeltaClient {
    pub fn start(context: &mut Context<'_>, config: &ClientConfig, contract: &Contract) -> Self {
        // After a process crash, a record may be only in the page cache.
        context.sync_blocking(SyncScope::All);
        context.set_timer("poll", 0, POLL_INTERVAL);
        let load_entry = |&notebook: &_| (notebook, Replica::load(context, notebook));
        Self {
            deletion: contract.conflict_policy.deletion,
            restore_policy: contract.restore_policy,
            replicas: config.notebooks.iter().map(load_entry).collect(),
            link: Link::open(context, DEFAULT_MAX_BACKOFF),
            pinged_requests: None,
        }
    }

    /// Sends a request for each replica that `is_due` selects by the ID of its outstanding request.
    fn send_requests(&mut self, context: &mut Context<'_>, is_due: impl Fn(Option<u64>) -> bool) {
        for replica in self.replicas.values_mut() {
            if is_due(replica.request.map(|(id, _)| id)) {
                replica.send_request(context, &self.link);
            }
        }
    }

    /// An outstanding request may be slow, or ignored because the backend knew no membership. Replacing a slow
    /// one would discard each response that takes longer than the interval. The answer to a ping follows the
    /// response, so it tells the two apart.
    fn poll_backend(&mut self, context: &mut Context<'_>) {
        let requests = self.replicas.values().filter_map(|replica| replica.request);
        let ids: Vec<_> = requests.map(|(id, _)| id).collect();
        if !ids.is_empty() && self.pinged_requests.is_none() {
            self.pinged_requests = Some(ids);
            self.link.send_message(context, &());
        }
        self.send_requests(context, |id| id.is_none());
    }

    fn handle_response(&mut self, context: &mut Context<'_>, response: Response) {
        let Some(replica) = self.replicas.get_mut(&response.notebook) else {
            return;
        };
        let Some((_, edit_count)) = replica.request.take_if(|request| request.0 == response.id)
        else {
            return;
        };
        let is_restored = response.delta.is_none();
        match (response.delta, self.restore_policy) {
            (Some(delta), _) => replica.apply_delta(context, delta, edit_count),
            // The backend must first decide the edits that followed the request.
            (None, RestorePolicy::Reset) if edit_count < replica.progress.pending_edits.len() => {}
            (None, RestorePolicy::Reset) => {
                let pending_edits = std::mem::take(&mut replica.progress.pending_edits);
                replica.discard_data(context);
                for (edit, _) in pending_edits {
                    match response.stored_edits.contains(&edit) {
                        true => context.acknowledge_edit(edit, AcknowledgementLevel::Backend),
                        false => context.reject_edit(edit),
                    }
                }
            }
            (None, RestorePolicy::Reupload) => {
                replica.progress.cursor = Cursor::default();
                replica.progress.must_push_all = true;
                replica.save_items(context, []);
            }
        }
        if is_restored || !replica.progress.pending_edits.is_empty() {
            replica.send_request(context, &self.link);
        }
    }
}

impl Node for DeltaClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.link.observe_event(context, &event);
        match event {
            Event::ConnectionOpened { .. } => {
                self.pinged_requests = None;
                self.send_requests(context, |_| true);
            }
            Event::Timer { name: "poll", .. } => {
                self.poll_backend(context);
                context.set_timer("poll", 0, POLL_INTERVAL);
            }
            Event::Message { payload: PING, .. } => {
                let ids = self.pinged_requests.take().unwrap_or_default();
                self.send_requests(context, |id| id.is_some_and(|id| ids.contains(&id)));
            }
            Event::Message { payload, .. } => self.handle_response(context, decode_value(payload)),
            _ => {}
        }
        Ok(())
    }

    /// A client that leaves a notebook deletes its data.
    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        if let Some(mut replica) = self.replicas.remove(&change.notebook) {
            replica.discard_data(context);
        }
        if change.is_member {
            let mut replica = Replica::load(context, change.notebook);
            replica.send_request(context, &self.link);
            self.replicas.insert(change.notebook, replica);
        }
        Ok(())
    }
}

impl RecordClient for DeltaClient {
    fn list_visible_items(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        let records = self.replicas[&notebook].records.iter();
        let visible_records = records.filter(|(_, record)| record.is_visible(self.deletion));
        visible_records.map(|(&item, _)| item).collect()
    }

    fn get_visible_record(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        let record = self.replicas[&notebook].records.get(&item)?;
        record.is_visible(self.deletion).then(|| Rc::clone(record))
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        let replica = (self.replicas.get_mut(&notebook)).expect("only a member is edited");
        let record = get_mutable_record(&mut replica.records, item);
        record.apply_change(record.create_next_stamp(edit), &change, self.deletion);
        replica.progress.pending_edits.push((edit, item));
        replica.save_items(context, [item]);
        context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        if replica.request.is_none() {
            replica.send_request(context, &self.link);
        }
    }
}
