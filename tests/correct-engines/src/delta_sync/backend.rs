use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim::{
    AccessChange, BackendConfig, ClientId, Context, EditId, EngineResult, Event, ItemId, Node,
    NodeId, NotebookId, RestorePolicy, SyncScope,
};

use super::{Cursor, PING, Request, Response};
use crate::encoding::{build_key, decode_value, encode_value, send_message, write_entries};
use crate::record::{Record, Records};

const RECORD_TABLE: u8 = b'r';
/// Maps the index of each commit to its tag and its items.
const COMMIT_TABLE: u8 = b'c';
const HEAD_TABLE: u8 = b'h';
/// Maps each edit to whether it was stored or refused.
const EDIT_TABLE: u8 = b'e';

pub struct DeltaBackend {
    memberships: BTreeSet<(ClientId, NotebookId)>,
    restore_policy: RestorePolicy,
}

fn load_value<T: Default + serde::de::DeserializeOwned>(context: &Context<'_>, key: &[u8]) -> T {
    context.get_value(key).map(decode_value).unwrap_or_default()
}

fn load_commit(context: &Context<'_>, notebook: NotebookId, index: u32) -> (u64, Vec<ItemId>) {
    load_value(context, &build_key(COMMIT_TABLE, notebook, index))
}

fn load_record(context: &Context<'_>, notebook: NotebookId, item: ItemId) -> Record {
    load_value(context, &build_key(RECORD_TABLE, notebook, item.0))
}

/// Returns `None` for an edit that the backend has neither stored nor refused.
fn load_decision(context: &Context<'_>, notebook: NotebookId, edit: EditId) -> Option<bool> {
    load_value(context, &build_key(EDIT_TABLE, notebook, edit.0))
}

/// Returns the entries that decide the undecided edits of `request`.
fn encode_decisions(
    context: &Context<'_>,
    request: &Request,
    is_stored: bool,
) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    let notebook = request.notebook;
    let encode_entry = |edit: &EditId| {
        (
            build_key(EDIT_TABLE, notebook, edit.0),
            Some(encode_value(&Some(is_stored))),
        )
    };
    (request.edits.iter())
        .filter(|&&edit| load_decision(context, notebook, edit).is_none())
        .map(encode_entry)
        .collect()
}

/// Merges the records of `request`, and returns the new head.
fn commit_records(context: &mut Context<'_>, request: &Request) -> Cursor {
    let notebook = request.notebook;
    let head_key = build_key(HEAD_TABLE, notebook, 0);
    let head: Cursor = load_value(context, &head_key);
    let mut items = Vec::new();
    let mut entries = encode_decisions(context, request, true);
    for (&item, record) in &request.records {
        let mut stored = load_record(context, notebook, item);
        if stored.merge_record(record) {
            items.push(item);
            let key = build_key(RECORD_TABLE, notebook, item.0);
            entries.push((key, Some(encode_value(&stored))));
        }
    }
    if entries.is_empty() {
        return head;
    }
    let head = Cursor {
        index: head.index + 1,
        tag: context.generate_random_u64(),
    };
    let commit_key = build_key(COMMIT_TABLE, notebook, head.index);
    entries.push((commit_key, Some(encode_value(&(head.tag, items)))));
    entries.push((head_key, Some(encode_value(&head))));
    write_entries(context, &entries);
    context.sync_blocking(SyncScope::All);
    head
}

fn exchange_records(
    context: &mut Context<'_>,
    request: &Request,
    policy: RestorePolicy,
) -> Option<(Cursor, Records)> {
    let notebook = request.notebook;
    // A client that was restored from its own backup may send an edit that it has rejected.
    let is_refused = |&edit: &EditId| load_decision(context, notebook, edit) == Some(false);
    if load_commit(context, notebook, request.cursor.index).0 != request.cursor.tag
        || request.edits.iter().any(is_refused)
    {
        if policy == RestorePolicy::Reset {
            write_entries(context, &encode_decisions(context, request, false));
            context.sync_blocking(SyncScope::All);
        }
        return None;
    }
    let head = commit_records(context, request);
    let items: BTreeSet<_> = (request.cursor.index + 1..=head.index)
        .flat_map(|index| load_commit(context, notebook, index).1)
        .collect();
    let load_entry = |item| (item, Rc::new(load_record(context, notebook, item)));
    Some((head, items.into_iter().map(load_entry).collect()))
}

impl DeltaBackend {
    pub fn start(config: &BackendConfig, restore_policy: RestorePolicy) -> Self {
        let memberships = (config.members.iter())
            .flat_map(|(&notebook, clients)| clients.iter().map(move |&id| (id, notebook)));
        Self {
            memberships: memberships.collect(),
            restore_policy,
        }
    }
}

impl Node for DeltaBackend {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Message {
            connection,
            payload: PING,
            ..
        } = event
        {
            context.send(connection, PING);
        } else if let Event::Message {
            connection,
            peer: NodeId::Client(client),
            payload,
        } = event
            && let request = decode_value::<Request>(payload)
            && self.memberships.contains(&(client, request.notebook))
        {
            let response = Response {
                notebook: request.notebook,
                id: request.id,
                delta: exchange_records(context, &request, self.restore_policy),
                stored_edits: (request.edits.iter().copied())
                    .filter(|&edit| load_decision(context, request.notebook, edit) == Some(true))
                    .collect(),
            };
            send_message(context, connection, &response);
        }
        Ok(())
    }

    fn handle_access_change(
        &mut self,
        _context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        let membership = (change.client, change.notebook);
        match change.is_member {
            true => self.memberships.insert(membership),
            false => self.memberships.remove(&membership),
        };
        Ok(())
    }
}
