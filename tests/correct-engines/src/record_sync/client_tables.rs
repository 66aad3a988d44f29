//! The storage of a client that keeps no record in memory.

use syncsim::{Context, DeletionPolicy, EditId, ItemId, NotebookId};

use crate::encoding::{build_key, decode_value, encode_value};
use crate::record::Record;

/// Maps each item to its visibility and its record.
pub const RECORD_TABLE: u8 = b'r';
pub const PENDING_EDIT_TABLE: u8 = b'p';
pub const CURSOR_TABLE: u8 = b'c';

pub fn load_record(context: &Context<'_>, notebook: NotebookId, item: ItemId) -> Record {
    context
        .get_value(&build_key(RECORD_TABLE, notebook, item.0))
        .map(|bytes| decode_value::<(bool, Record)>(bytes).1)
        .unwrap_or_default()
}

pub fn load_pending_edits(
    context: &Context<'_>,
    notebook: NotebookId,
    item: ItemId,
) -> Vec<EditId> {
    context
        .get_value(&build_key(PENDING_EDIT_TABLE, notebook, item.0))
        .map(decode_value)
        .unwrap_or_default()
}

pub fn encode_pending_edits(
    notebook: NotebookId,
    item: ItemId,
    edits: &[EditId],
) -> (Vec<u8>, Option<Vec<u8>>) {
    (
        build_key(PENDING_EDIT_TABLE, notebook, item.0),
        (!edits.is_empty()).then(|| encode_value(&edits)),
    )
}

pub fn encode_record(
    notebook: NotebookId,
    item: ItemId,
    record: &Record,
    deletion: DeletionPolicy,
) -> (Vec<u8>, Option<Vec<u8>>) {
    (
        build_key(RECORD_TABLE, notebook, item.0),
        Some(encode_value(&(record.is_visible(deletion), record))),
    )
}
