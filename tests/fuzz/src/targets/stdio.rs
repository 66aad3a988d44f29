//! The responses of a child process in the stdio protocol.

use crate::stdio_protocol::{Configuration, Finding, Response, binary};

pub fn check_input(input: &[u8]) {
    if let Ok(Response {
        result: Some(result),
        ..
    }) = serde_json::from_slice(input)
    {
        let _ = serde_json::from_str::<Configuration>(result.get());
        let _ = serde_json::from_str::<Finding>(result.get());
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    include_str!("../../seeds/stdio.jsonl")
        .lines()
        .map(Vec::from)
        .collect()
}

pub fn check_binary(input: &[u8]) {
    binary::read_message_length(input);
    _ = binary::decode_response(input);
}

/// Returns each JSON response as a record, and each tag with zeros for its fields.
pub fn list_binary_inputs() -> Vec<Vec<u8>> {
    let header = [binary::MARKER; binary::HEADER_BYTES];
    let wrap_json = |json: Vec<u8>| {
        let length = (json.len() as u32).to_le_bytes();
        [&header[..], &[binary::JSON_TAG], &length, &json].concat()
    };
    let records = (0..=u8::MAX).map(|tag| [&header[..], &[tag], &[0; 32]].concat());
    list_inputs()
        .into_iter()
        .map(wrap_json)
        .chain(records)
        .collect()
}
