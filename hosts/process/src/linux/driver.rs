//! The host's end of the driver protocol: lines of JSON on a guest's descriptor 3.
//! docs/process-host.md is its specification.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::engine::{AccessChange, Context, EngineError, EngineResult};
use syncsim_core::id::{ClientId, EditId, ItemId, NotebookId};

/// The most characters of a malformed line that an error message quotes.
const MAX_QUOTED_CHARS: usize = 200;

/// A line that needs no answer.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Notification<'a> {
    StartClient {
        client: ClientId,
        notebooks: &'a [NotebookId],
        is_online: bool,
    },
    StartBackend {
        members: &'a BTreeMap<NotebookId, Vec<ClientId>>,
        restore_count: u32,
    },
    ConnectivityChanged {
        is_online: bool,
    },
    AccessChanged(AccessChange),
}

/// A line that the driver answers with `result`. Only one is unanswered at a time.
#[derive(Clone, PartialEq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Request {
    ApplyEdit {
        notebook: NotebookId,
        edit: EditId,
        kind: String,
        arguments: Value,
    },
    ListItems {
        notebook: NotebookId,
    },
    ReadItem {
        notebook: NotebookId,
        item: ItemId,
    },
    ReadNotebook {
        notebook: NotebookId,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Message {
    Result(Box<RawValue>),
    Error {
        kind: String,
        message: String,
    },
    AcknowledgeEdit {
        edit: EditId,
        level: AcknowledgementLevel,
    },
    RejectEdit {
        edit: EditId,
    },
    ReportQueuedEdit {
        edit: EditId,
    },
    ReportLoading {
        is_loading: bool,
    },
    AssertAlways {
        name: String,
        condition: bool,
    },
    AssertSometimes {
        name: String,
        condition: bool,
    },
}

impl Request {
    /// Names the request in the error for one that is never answered.
    pub fn get_description(&self) -> &'static str {
        match self {
            Self::ApplyEdit { .. } => "the request `apply_edit`",
            Self::ListItems { .. } => "the request `list_items`",
            Self::ReadItem { .. } => "the request `read_item`",
            Self::ReadNotebook { .. } => "the request `read_notebook`",
        }
    }
}

/// Applies the complete lines of `output` and removes them. Returns the result among them, if any.
pub fn apply_messages(
    context: &mut Context<'_>,
    output: &mut Vec<u8>,
) -> EngineResult<Option<Box<RawValue>>> {
    let length = output
        .iter()
        .rposition(|&byte| byte == b'\n')
        .map_or(0, |index| index + 1);
    let mut result = None;
    for line in output[..length].split_inclusive(|&byte| byte == b'\n') {
        match parse_json(line)? {
            Message::Result(_) if result.is_some() => return Err(report_unrequested_result()),
            Message::Result(value) => result = Some(value),
            Message::Error { kind, message } => return Err(EngineError::with_kind(kind, message)),
            Message::AcknowledgeEdit { edit, level } => context.acknowledge_edit(edit, level),
            Message::RejectEdit { edit } => context.reject_edit(edit),
            Message::ReportQueuedEdit { edit } => context.report_queued_edit(edit),
            Message::ReportLoading { is_loading } => context.report_loading(is_loading),
            Message::AssertAlways { name, condition } => context.assert_always(&name, condition),
            Message::AssertSometimes { name, condition } => {
                context.assert_sometimes(&name, condition)
            }
        }
    }
    output.drain(..length);
    Ok(result)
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
