//! The pulls of a client that stores only the records of its query. The backend evaluates the query.
//!
//! The client shows whatever it stores. So an item outside the query stays visible until the backend has
//! confirmed its edits and reported its removal.

use serde::{Deserialize, Serialize};
use syncsim::{Context, DeletionPolicy, ItemId, NotebookId, Query};

use super::client_tables::{RECORD_TABLE, encode_record, load_pending_edits, load_record};
use super::{Request, SubsetChanges};
use crate::encoding::{build_key, decode_value, encode_value, load_table, write_entries};

const PROGRESS_TABLE: u8 = b's';

/// What happens to the stored records when the query changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryChangePolicy {
    /// They stay until the backend has answered the new query.
    KeepRecords,
    /// Those without pending edits are discarded at once, even offline.
    DiscardRecords,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    query: Option<Query>,
    /// The records reflect the changes of `query` up to here.
    cursor: u32,
    /// The highest head that any process has seen. An older response could undo what that has shown.
    head: u32,
}

fn load_progress(context: &Context<'_>, notebook: NotebookId) -> Progress {
    let bytes = context.get_value(&build_key(PROGRESS_TABLE, notebook, 0));
    bytes.map(decode_value).unwrap_or_default()
}

fn encode_progress(notebook: NotebookId, progress: &Progress) -> (Vec<u8>, Option<Vec<u8>>) {
    (
        build_key(PROGRESS_TABLE, notebook, 0),
        Some(encode_value(progress)),
    )
}

fn list_stored_items(context: &Context<'_>, notebook: NotebookId) -> Vec<ItemId> {
    let entries = load_table::<()>(context, RECORD_TABLE, notebook).into_iter();
    entries.map(|(id, ())| ItemId(id)).collect()
}

fn has_pending_edit(context: &Context<'_>, notebook: NotebookId, item: ItemId) -> bool {
    !load_pending_edits(context, notebook, item).is_empty()
}

/// Starts from the cursor 0 if the app's query is not the stored one.
pub fn apply_query(context: &mut Context<'_>, notebook: NotebookId, policy: QueryChangePolicy) {
    let mut progress = load_progress(context, notebook);
    let query = context.find_query(notebook);
    if progress.query == query {
        return;
    }
    progress.query = query;
    progress.cursor = 0;
    let mut entries = vec![encode_progress(notebook, &progress)];
    if policy == QueryChangePolicy::DiscardRecords {
        let mut items = list_stored_items(context, notebook);
        items.retain(|&item| !has_pending_edit(context, notebook, item));
        entries.extend(
            items
                .iter()
                .map(|item| (build_key(RECORD_TABLE, notebook, item.0), None)),
        );
    }
    write_entries(context, &entries);
}

pub(super) fn create_request(context: &Context<'_>, notebook: NotebookId) -> Request {
    let Progress { query, cursor, .. } = load_progress(context, notebook);
    Request::PullSubset { query, cursor }
}

pub fn record_head(context: &mut Context<'_>, notebook: NotebookId, head: u32) {
    let progress = load_progress(context, notebook);
    if head > progress.head {
        write_entries(
            context,
            &[encode_progress(notebook, &Progress { head, ..progress })],
        );
    }
}

pub(super) fn apply_changes(
    context: &mut Context<'_>,
    notebook: NotebookId,
    changes: SubsetChanges,
    deletion: DeletionPolicy,
) {
    let mut progress = load_progress(context, notebook);
    if changes.query != progress.query
        || changes.cursor > progress.cursor
        || changes.head < progress.head
        || changes.head == progress.cursor
    {
        return;
    }
    let mut entries = Vec::new();
    let mut has_deferred_removal = false;
    for item in changes.removed_items {
        if has_pending_edit(context, notebook, item) {
            has_deferred_removal = true;
        } else {
            entries.push((build_key(RECORD_TABLE, notebook, item.0), None));
        }
    }
    for (item, received) in changes.records {
        let mut record = load_record(context, notebook, item);
        if record.merge_record(&received) {
            entries.push(encode_record(notebook, item, &record, deletion));
        }
    }
    progress.head = changes.head;
    // The next pull then repeats the removal, unless the pending edit has brought the item back.
    if !has_deferred_removal {
        progress.cursor = changes.head;
    }
    entries.push(encode_progress(notebook, &progress));
    write_entries(context, &entries);
}
