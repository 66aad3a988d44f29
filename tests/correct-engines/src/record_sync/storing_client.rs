//! A client that keeps no record in memory: every read is a query of its storage.

use std::rc::Rc;

use syncsim::{
    AcknowledgementLevel, ClientConfig, ConflictPolicy, ConflictScope, Context, DeviceEvent,
    EditId, EngineResult, Event, ItemId, Node, NotebookId, RegisterPolicy, SyncScope,
};

use super::client_tables::{
    CURSOR_TABLE, PENDING_EDIT_TABLE, RECORD_TABLE, encode_pending_edits, encode_record,
    load_pending_edits, load_record,
};
use super::subset::{self, QueryChangePolicy};
use super::{Message, POLL_INTERVAL, Request, Response, take_stored_edits};
use crate::encoding::{build_key, decode_value, encode_value, load_table, write_entries};
use crate::engine::RecordClient;
use crate::link::{DEFAULT_MAX_BACKOFF, Link};
use crate::record::{Change, Record};

pub struct StoringClient {
    policy: ConflictPolicy,
    link: Link,
    notebooks: Vec<NotebookId>,
    /// `None` for a client that replicates every record.
    query_change_policy: Option<QueryChangePolicy>,
}

impl StoringClient {
    pub fn start(context: &mut Context<'_>, config: &ClientConfig, policy: ConflictPolicy) -> Self {
        context.set_timer("poll", 0, POLL_INTERVAL);
        Self {
            policy,
            link: Link::open(context, DEFAULT_MAX_BACKOFF),
            notebooks: config.notebooks.clone(),
            query_change_policy: None,
        }
    }

    /// Starts a client that stores only the records of its queries, and those with pending edits.
    pub fn start_with_queries(
        context: &mut Context<'_>,
        config: &ClientConfig,
        policy: ConflictPolicy,
        query_change_policy: QueryChangePolicy,
    ) -> Self {
        for &notebook in &config.notebooks {
            subset::apply_query(context, notebook, query_change_policy);
        }
        Self {
            query_change_policy: Some(query_change_policy),
            ..Self::start(context, config, policy)
        }
    }

    fn pull_records(&self, context: &mut Context<'_>) {
        for &notebook in &self.notebooks {
            if self.query_change_policy.is_some() {
                let request = subset::create_request(context, notebook);
                self.link.send_message(context, &(notebook, request));
                continue;
            }
            let cursor = context
                .get_value(&build_key(CURSOR_TABLE, notebook, 0))
                .map_or(0, decode_value);
            self.link
                .send_message(context, &(notebook, Request::PullRecords { cursor }));
        }
    }

    fn push_pending_records(&self, context: &mut Context<'_>) {
        for &notebook in &self.notebooks {
            for (id, edits) in load_table::<Vec<EditId>>(context, PENDING_EDIT_TABLE, notebook) {
                let record = Rc::new(load_record(context, notebook, ItemId(id)));
                self.link.send_message(
                    context,
                    &(
                        notebook,
                        Request::Push {
                            item: ItemId(id),
                            record,
                            edit: edits[edits.len() - 1],
                        },
                    ),
                );
            }
        }
    }

    fn handle_response(&self, context: &mut Context<'_>, (notebook, response): Message<Response>) {
        match response {
            Response::Stored { item, edit } => {
                let mut pending_edits = load_pending_edits(context, notebook, item);
                for edit in take_stored_edits(&mut pending_edits, edit) {
                    context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                }
                write_entries(
                    context,
                    &[encode_pending_edits(notebook, item, &pending_edits)],
                );
            }
            Response::Records { cursor, records } if !records.is_empty() => {
                let mut entries = vec![(
                    build_key(CURSOR_TABLE, notebook, 0),
                    Some(encode_value(&cursor)),
                )];
                for (item, received) in records {
                    let mut record = load_record(context, notebook, item);
                    if record.merge_record(&received) {
                        entries.push(encode_record(notebook, item, &record, self.policy.deletion));
                    }
                }
                write_entries(context, &entries);
            }
            Response::Head(head) if self.query_change_policy.is_some() => {
                subset::record_head(context, notebook, head)
            }
            Response::Subset(changes) => {
                subset::apply_changes(context, notebook, changes, self.policy.deletion)
            }
            Response::Records { .. } | Response::Index { .. } | Response::Head(_) => {}
        }
    }
}

impl Node for StoringClient {
    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        if let (DeviceEvent::QueryChanged { notebook }, Some(policy)) =
            (event, self.query_change_policy)
        {
            subset::apply_query(context, notebook, policy);
            self.pull_records(context);
        }
        // The process that has made an edit may close before it has pushed it.
        if matches!(event, DeviceEvent::Notification { .. }) {
            self.push_pending_records(context);
        }
        Ok(())
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.link.observe_event(context, &event);
        match event {
            Event::ConnectionOpened { .. } => {
                self.push_pending_records(context);
                self.pull_records(context);
            }
            Event::Timer { name: "poll", .. } => {
                self.pull_records(context);
                context.set_timer("poll", 0, POLL_INTERVAL);
            }
            Event::Message { payload, .. } => self.handle_response(context, decode_value(payload)),
            _ => {}
        }
        Ok(())
    }
}

impl RecordClient for StoringClient {
    fn list_visible_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        // Decodes only the visibility, which is the first field of each value.
        load_table(context, RECORD_TABLE, notebook)
            .into_iter()
            .filter(|&(_, is_visible)| is_visible)
            .map(|(id, _)| ItemId(id))
            .collect()
    }

    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        Some(Rc::new(load_record(context, notebook, item)))
            .filter(|record| record.is_visible(self.policy.deletion))
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        mut change: Change,
    ) {
        let mut record = load_record(context, notebook, item);
        let mut stamp = record.create_next_stamp(edit);
        if self.policy.registers == RegisterPolicy::WallClock {
            stamp.time = context.get_wall_clock().as_millis() as u64;
        }
        if let (ConflictScope::PerRow, Change::SetFields(fields)) = (self.policy.scope, &mut change)
        {
            for (name, (_, value)) in &record.fields {
                fields.entry(name.clone()).or_insert_with(|| value.clone());
            }
        }
        record.apply_change(stamp, &change, self.policy.deletion);
        let mut pending_edits = load_pending_edits(context, notebook, item);
        pending_edits.push(edit);
        context.notify_device_processes(&[]);
        write_entries(
            context,
            &[
                encode_record(notebook, item, &record, self.policy.deletion),
                encode_pending_edits(notebook, item, &pending_edits),
            ],
        );
        context.sync_blocking(SyncScope::All);
        context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        self.link.send_message(
            context,
            &(
                notebook,
                Request::Push {
                    item,
                    record: Rc::new(record),
                    edit,
                },
            ),
        );
    }
}
