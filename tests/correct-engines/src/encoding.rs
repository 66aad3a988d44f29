//! The encoding of messages, stored values and keys.

use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim::{ConnectionId, Context, NotebookId};

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the value is serializable")
}

/// Panics on invalid `bytes`: neither messages nor the key-value store are ever corrupted.
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the bytes come from encode_value")
}

pub fn send_message(context: &mut Context<'_>, connection: ConnectionId, message: &impl Serialize) {
    context.send(connection, &encode_value(message));
}

pub fn build_prefix(table: u8, notebook: NotebookId) -> Vec<u8> {
    [&[table][..], &notebook.0.to_be_bytes()].concat()
}

/// Keys of one `table` and `notebook` sort by `index`.
pub fn build_key(table: u8, notebook: NotebookId, index: u32) -> Vec<u8> {
    [&build_prefix(table, notebook)[..], &index.to_be_bytes()].concat()
}

pub fn parse_key_index(key: &[u8]) -> u32 {
    u32::from_be_bytes(*key.last_chunk().expect("the key comes from build_key"))
}

/// Returns the index and the value of each key of `table` and `notebook`, in ascending order.
pub fn load_table<T: DeserializeOwned>(
    context: &Context<'_>,
    table: u8,
    notebook: NotebookId,
) -> Vec<(u32, T)> {
    let prefix = build_prefix(table, notebook);
    context
        .scan_prefix(&prefix)
        .map(|(key, value)| (parse_key_index(key), decode_value(value)))
        .collect()
}

/// Puts each `Some` value and deletes each `None`, atomically.
pub fn write_entries(context: &mut Context<'_>, entries: &[(Vec<u8>, Option<Vec<u8>>)]) {
    let batch: Vec<_> = entries
        .iter()
        .map(|(key, value)| (key.as_slice(), value.as_deref()))
        .collect();
    context.write_batch(&batch);
}
