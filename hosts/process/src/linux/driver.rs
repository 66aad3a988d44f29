//! The host's end of the driver protocol: lines of JSON on a guest's descriptor 3.
//! docs/hosts/process.md is its specification.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use syncsim_core::boundary::ClientRequest;
use syncsim_core::engine::{AccessChange, Context, EngineError, EngineResult, Query};
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_stdio::define_call_messages;

/// The most characters of a malformed line that an error message quotes.
const MAX_QUOTED_CHARS: usize = 200;

/// A line that needs no answer. The driver answers a `ClientRequest` with `result`, one at a time.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Notification<'a> {
    StartClient {
        client: ClientId,
        notebooks: &'a [NotebookId],
        is_online: bool,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        read_only_members: Vec<(ClientId, NotebookId)>,
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        queries: BTreeMap<NotebookId, Query>,
    },
    StartBackend {
        members: &'a BTreeMap<NotebookId, Vec<ClientId>>,
        restore_count: u32,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        read_only_members: Vec<(ClientId, NotebookId)>,
    },
    ConnectivityChanged {
        is_online: bool,
    },
    AccessChanged(AccessChange),
    AppStateChanged(syncsim_core::engine::AppStateFields),
    QueryChanged {
        notebook: NotebookId,
        query: Option<Query>,
    },
}

#[derive(Serialize)]
pub struct RequestLine<'a> {
    #[serde(flatten)]
    pub request: &'a ClientRequest,
    /// True if nothing has happened in the node since its previous read.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unchanged: bool,
}

define_call_messages! {
    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case", deny_unknown_fields)]
    enum Message {
        Result(Box<RawValue>),
        Error {
            kind: String,
            message: String,
        },
    }
    with reports
}

/// What a guest writes to its descriptor 3.
#[derive(Default)]
pub struct DriverOutput {
    incomplete_line: Vec<u8>,
    result: Option<Box<RawValue>>,
    error: Option<EngineError>,
    /// The request whose result has not been taken.
    open_request: Option<RequestKind>,
}

#[derive(Clone, Copy)]
enum RequestKind {
    Read,
    Edit,
}

impl DriverOutput {
    /// Call it before the driver gets a request.
    pub fn expect_result(&mut self, is_read: bool) {
        self.open_request = Some(if is_read {
            RequestKind::Read
        } else {
            RequestKind::Edit
        });
    }

    /// Returns true from a request until the driver has applied its edit, or until the end of the handler that
    /// answers its read, which an edit may follow at once.
    pub fn is_serving_request(&self) -> bool {
        match self.open_request {
            None => false,
            Some(RequestKind::Read) => true,
            Some(RequestKind::Edit) => self.result.is_none(),
        }
    }

    /// Applies each complete line at once, so that a report keeps its order among the handler's other effects.
    pub fn append_bytes(&mut self, context: &mut Context<'_>, bytes: &[u8]) {
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.incomplete_line.extend(part);
            if part.ends_with(b"\n") {
                let line = std::mem::take(&mut self.incomplete_line);
                if let Err(error) = self.apply_line(context, &line) {
                    self.error.get_or_insert(error);
                }
            }
        }
    }

    /// Returns the first error, or else the result, of the lines since the previous call.
    pub fn take_result(&mut self) -> EngineResult<Option<Box<RawValue>>> {
        let result = self.result.take();
        self.open_request.take_if(|_| result.is_some());
        self.error.take().map_or(Ok(result), Err)
    }

    fn apply_line(&mut self, context: &mut Context<'_>, line: &[u8]) -> EngineResult<()> {
        match parse_json(line)? {
            Message::Result(_) if self.result.is_some() => return Err(report_unrequested_result()),
            Message::Result(value) => self.result = Some(value),
            Message::Error { kind, message } => return Err(EngineError::with_kind(kind, message)),
            message => drop(message.make_declared_call(context)),
        }
        Ok(())
    }
}

/// Parses a line of the driver, or a part of one.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> EngineResult<T> {
    serde_json::from_slice(bytes).map_err(|error| {
        let text = String::from_utf8_lossy(bytes.trim_ascii_end());
        create_protocol_error(&format!("`{text:.MAX_QUOTED_CHARS$}` is invalid: {error}"))
    })
}

pub fn report_unrequested_result() -> EngineError {
    create_protocol_error("it sent a `result`, but no request is unanswered")
}

fn create_protocol_error(problem: &str) -> EngineError {
    let message = format!("the process violated the driver protocol: {problem}");
    EngineError::with_kind("protocol violation", message)
}
