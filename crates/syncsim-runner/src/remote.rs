//! The messages between a runner that simulates and a linked runner that is its *remote engine*.
//!
//! They are framed and encoded as those of [`protocol`](crate::protocol), on the remote engine's stdin and
//! stdout, or in memory if it is embedded. A saved build is the remote engine of later releases, and there is no layout here: a new variant
//! goes last, no variant changes, and whatever may get further fields is JSON.

use serde::{Deserialize, Serialize};
use syncsim_core::boundary::{Bytes, serialize_bytes};
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{AccessChange, DeviceEvent, EngineError, ErrorResponse, Event};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::trace::HandlerFrame;

use crate::protocol::{EngineConfiguration, RunnerError};
use crate::termination::TerminationCause;

/// The runner's argument for this mode.
pub const REMOTE_ARGUMENT: &str = "remote-1";
/// A backtrace from a remote engine has the index of its part, plus 1, in the bits from this one on.
const PART_SHIFT: u32 = 56;

/// The first message to a remote engine.
#[derive(Debug, Serialize, Deserialize)]
pub struct RemoteSetup {
    pub configuration: EngineConfiguration,
    pub memory_limit_bytes: u64,
    pub hash_seed: u32,
    /// Keys the entropy that is drawn before the first handler.
    pub random_key: u64,
    pub records_logs: bool,
}

/// What a remote engine says about its engine, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub struct RemoteDescription {
    pub engine_name: String,
    pub model_name: String,
    pub contract: syncsim_core::contract::Contract,
    #[serde(default)]
    pub invariant_names: Vec<String>,
    /// By the index of a [`RemoteMessage::IndexedCall`].
    #[serde(default)]
    pub call_names: Vec<String>,
}

/// Asks a remote engine to run one handler.
#[derive(Debug, Serialize, Deserialize)]
pub struct RemoteRequest<'a> {
    /// Identifies one start of one process.
    pub instance: u32,
    /// The clocks and the key of the entropy that the handler sees.
    pub frame: Option<HandlerFrame>,
    #[serde(borrow)]
    pub handler: RemoteHandler<'a>,
}

macro_rules! define_item {
    ($item:item) => {
        $item
    };
}

syncsim_core::with_client_requests! {
    define_item! {
        /// A call of the engine.
        #[derive(Debug, Serialize, Deserialize)]
        pub enum RemoteHandler<'a>
    }
    before {
        /// With the JSON of a `ClientConfig`.
        StartClient(&'a str),
        /// With the JSON of a `BackendConfig`.
        StartBackend(&'a str),
        Stop,
        Event {
            #[serde(borrow)]
            event: Event<'a>,
            /// The encoding of an event lacks it.
            timer_name: &'a str,
        },
        StreamEvent(StreamEvent),
        AccessChange(AccessChange),
        ErrorResponse(ErrorResponse),
    }
    content { json: &'a str }
    after {
        DeviceEvent(#[serde(borrow)] DeviceEvent<'a>),
        ReportState,
        /// The index of an invariant, and the JSON of a `SystemState`.
        CheckInvariant(u32, &'a str),
    }
}

/// What a remote engine sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum RemoteMessage<'a> {
    /// The answer to the setup: the JSON of a [`RemoteDescription`].
    Configured(Result<String, RunnerError>),
    /// A call of `Context`. The answer is its encoded result, if the call has one.
    Call {
        name: &'a str,
        #[serde(serialize_with = "serialize_bytes")]
        arguments: &'a [u8],
    },
    /// The handler has returned. The result of a read is JSON, and any other is empty.
    Returned(#[serde(borrow)] Result<Bytes<'a>, EngineError>),
    /// The remote engine ends. The backtrace has addresses in its runner file.
    Terminated(TerminationCause, Vec<u64>),
    /// Like `Call`. Only an embedded runner sends it.
    IndexedCall {
        index: u32,
        #[serde(serialize_with = "serialize_bytes")]
        arguments: &'a [u8],
    },
}

/// Marks `address` as one in the runner file of the part `part_index`.
pub fn tag_remote_address(part_index: usize, address: u64) -> u64 {
    (part_index as u64 + 1) << PART_SHIFT | address
}

/// Returns the part and the address of a tagged one, or `None` for one of the build's own runner.
pub fn split_remote_address(address: u64) -> Option<(usize, u64)> {
    let part_index = (address >> PART_SHIFT).checked_sub(1)?;
    Some((part_index as usize, address & ((1 << PART_SHIFT) - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode_value;

    #[test]
    fn handlers_keep_their_released_encoding() {
        let notebook = NotebookId(1);
        let handlers = [
            RemoteHandler::ApplyEdit {
                notebook,
                edit: EditId(2),
                json: "0",
            },
            RemoteHandler::ListItems { notebook },
            RemoteHandler::ReadItem {
                notebook,
                item: ItemId(3),
            },
            RemoteHandler::ReadNotebook { notebook },
            RemoteHandler::CheckInvariant(4, ""),
        ];
        let expected: [&[u8]; 5] = [
            &[7, 1, 2, 1, b'0'],
            &[8, 1],
            &[9, 1, 3],
            &[10, 1],
            &[13, 4, 0],
        ];
        assert_eq!(handlers.each_ref().map(encode_value), expected);
    }
}
