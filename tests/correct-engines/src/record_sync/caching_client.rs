//! A client that polls for an index of the items, and fetches a record when it is read or by a
//! background prefetch. It evicts a record that changed, and stores only those with pending edits.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use syncsim::{
    AcknowledgementLevel, ClientConfig, Context, DeletionPolicy, EditId, EngineResult, Event,
    ItemId, Node, NotebookId, SyncScope,
};

use super::{Message, POLL_INTERVAL, Request, Response, take_stored_edits};
use crate::encoding::{build_key, decode_value, encode_value, load_table};
use crate::engine::RecordClient;
use crate::link::{DEFAULT_MAX_BACKOFF, Link};
use crate::record::{Change, Record, Records, get_mutable_record};

const PENDING_RECORD_TABLE: u8 = b'p';
const PREFETCH_INTERVAL: Duration = Duration::from_secs(180);
const DELETION: DeletionPolicy = DeletionPolicy::DeleteWins;

#[derive(Default)]
struct Cache {
    cursor: u32,
    listed_items: BTreeSet<ItemId>,
    stale_items: BTreeSet<ItemId>,
    records: Records,
    pending_edits: BTreeMap<ItemId, Vec<EditId>>,
}

pub struct CachingClient {
    link: Link,
    caches: BTreeMap<NotebookId, Cache>,
}

impl Cache {
    /// Updates the list and the storage after a change of the cached record of `item`.
    fn commit_record(&mut self, context: &mut Context<'_>, notebook: NotebookId, item: ItemId) {
        let record = &self.records[&item];
        if record.is_visible(DELETION) {
            self.listed_items.insert(item);
        } else {
            self.listed_items.remove(&item);
        }
        if let Some(edits) = self.pending_edits.get(&item) {
            context.put_value(
                &build_key(PENDING_RECORD_TABLE, notebook, item.0),
                &encode_value(&(record, edits)),
            );
        }
    }

    fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        response: Response,
    ) {
        match response {
            Response::Head(_) | Response::Subset(_) => {}
            Response::Stored { item, edit } => {
                let edits = self.pending_edits.entry(item).or_default();
                for edit in take_stored_edits(edits, edit) {
                    context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                }
                if edits.is_empty() {
                    self.pending_edits.remove(&item);
                    context.delete_value(&build_key(PENDING_RECORD_TABLE, notebook, item.0));
                }
            }
            Response::Index { cursor, items } => {
                self.cursor = cursor;
                for (item, is_visible) in items {
                    self.stale_items.insert(item);
                    if self.pending_edits.contains_key(&item) {
                        continue;
                    }
                    self.records.remove(&item);
                    if is_visible {
                        self.listed_items.insert(item);
                    } else {
                        self.listed_items.remove(&item);
                    }
                }
            }
            Response::Records { records, .. } => {
                for (item, received) in records {
                    self.stale_items.remove(&item);
                    get_mutable_record(&mut self.records, item).merge_record(&received);
                    self.commit_record(context, notebook, item);
                }
            }
        }
    }
}

impl CachingClient {
    pub fn start(context: &mut Context<'_>, config: &ClientConfig) -> Self {
        let mut caches = BTreeMap::new();
        for &notebook in &config.notebooks {
            let cache: &mut Cache = caches.entry(notebook).or_default();
            for (id, (record, edits)) in
                load_table::<(Rc<Record>, Vec<EditId>)>(context, PENDING_RECORD_TABLE, notebook)
            {
                cache
                    .listed_items
                    .extend(record.is_visible(DELETION).then_some(ItemId(id)));
                cache.records.insert(ItemId(id), record);
                cache.pending_edits.insert(ItemId(id), edits);
            }
        }
        context.set_timer("poll", 0, POLL_INTERVAL);
        context.set_timer("prefetch", 0, PREFETCH_INTERVAL);
        Self {
            link: Link::open(context, DEFAULT_MAX_BACKOFF),
            caches,
        }
    }

    fn pull_index(&self, context: &mut Context<'_>) {
        for (notebook, cache) in &self.caches {
            self.link.send_message(
                context,
                &(
                    notebook,
                    Request::PullIndex {
                        cursor: cache.cursor,
                    },
                ),
            );
        }
    }

    fn push_record(&self, context: &mut Context<'_>, notebook: NotebookId, item: ItemId) {
        let cache = &self.caches[&notebook];
        let edits = &cache.pending_edits[&item];
        let request = Request::Push {
            item,
            record: cache.records[&item].clone(),
            edit: edits[edits.len() - 1],
        };
        self.link.send_message(context, &(notebook, request));
    }
}

impl Node for CachingClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.link.observe_event(context, &event);
        match event {
            Event::ConnectionOpened { .. } => {
                for (&notebook, cache) in &self.caches {
                    cache
                        .pending_edits
                        .keys()
                        .for_each(|&item| self.push_record(context, notebook, item));
                }
                self.pull_index(context);
            }
            Event::Timer { name: "poll", .. } => {
                self.pull_index(context);
                context.set_timer("poll", 0, POLL_INTERVAL);
            }
            Event::Timer {
                name: "prefetch", ..
            } => {
                for (notebook, cache) in self
                    .caches
                    .iter()
                    .filter(|(_, cache)| !cache.stale_items.is_empty())
                {
                    self.link.send_message(
                        context,
                        &(
                            notebook,
                            Request::Fetch(cache.stale_items.iter().copied().collect()),
                        ),
                    );
                }
                context.set_timer("prefetch", 0, PREFETCH_INTERVAL);
            }
            Event::Message { payload, .. } => {
                let (notebook, response): Message<Response> = decode_value(payload);
                self.caches
                    .entry(notebook)
                    .or_default()
                    .handle_response(context, notebook, response);
            }
            _ => {}
        }
        Ok(())
    }
}

impl RecordClient for CachingClient {
    fn list_visible_items(
        &mut self,
        _context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        self.caches[&notebook]
            .listed_items
            .iter()
            .copied()
            .collect()
    }

    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        let cache = &self.caches[&notebook];
        if cache.stale_items.contains(&item) {
            self.link
                .send_message(context, &(notebook, Request::Fetch(vec![item])));
        }
        cache
            .records
            .get(&item)
            .filter(|record| record.is_visible(DELETION))
            .cloned()
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        let cache = self.caches.entry(notebook).or_default();
        let record = get_mutable_record(&mut cache.records, item);
        record.apply_change(record.create_next_stamp(edit), &change, DELETION);
        cache.pending_edits.entry(item).or_default().push(edit);
        cache.commit_record(context, notebook, item);
        context.sync_blocking(SyncScope::All);
        context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        self.push_record(context, notebook, item);
    }
}
