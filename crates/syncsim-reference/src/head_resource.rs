//! The HTTP resource `/heads/NOTEBOOK`: the head of a notebook's log, which caches may store.
//!
//! Each stream carries one request and its response, and both fit its send buffer.

use std::time::Duration;

use syncsim::stream::{StreamError, StreamId};
use syncsim::{Context, NotebookId};

pub const PORT: u16 = 80;
/// Either end closes a stream this long after it has broken silently.
pub const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(30);

/// Later heads are greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogHead {
    pub epoch: u32,
    pub position: u64,
}

pub fn encode_request(notebook: NotebookId) -> String {
    format!(
        "GET /heads/{} HTTP/1.1\r\nHost: backend\r\n\r\n",
        notebook.0
    )
}

/// Returns `None` until the request is complete.
pub fn decode_request(bytes: &[u8]) -> Option<NotebookId> {
    let text = str::from_utf8(bytes.strip_suffix(b"\r\n\r\n")?).ok()?;
    let (notebook, _) = text.strip_prefix("GET /heads/")?.split_once(' ')?;
    notebook.parse().ok().map(NotebookId)
}

pub fn encode_response(head: LogHead) -> String {
    let body = format!("{} {}\n", head.epoch, head.position);
    let length = body.len();
    format!(
        "HTTP/1.1 200 OK\r\nCache-Control: max-age=3600\r\nContent-Length: {length}\r\n\r\n{body}"
    )
}

/// Returns `None` for an incomplete response, and for the page of a proxy.
pub fn decode_response(bytes: &[u8]) -> Option<LogHead> {
    let (_, body) = str::from_utf8(bytes).ok()?.split_once("\r\n\r\n")?;
    let (epoch, position) = body.strip_suffix('\n')?.split_once(' ')?;
    Some(LogHead {
        epoch: epoch.parse().ok()?,
        position: position.parse().ok()?,
    })
}

/// Appends what has arrived on `stream` to `bytes`. Returns true if nothing more will arrive.
pub fn read_available_bytes(
    context: &mut Context<'_>,
    stream: StreamId,
    bytes: &mut Vec<u8>,
) -> bool {
    let mut buffer = [0; 256];
    loop {
        match context.read_stream(stream, &mut buffer) {
            Err(StreamError::WouldBlock) => return false,
            Ok(0) | Err(_) => return true,
            Ok(length) => bytes.extend(&buffer[..length]),
        }
    }
}
