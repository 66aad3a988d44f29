//! The responses of a child process in the stdio protocol.

use crate::stdio_protocol::{Configuration, Finding, Response, binary};

pub fn check_input(input: &[u8]) {
    let _ = binary::decode_response(input);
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
