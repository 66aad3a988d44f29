//! The network: connections between processes and the messages or bytes on them.

mod conditions;
mod connection;
mod message;
mod payloads;
mod stream;
mod stream_end;

pub(super) use self::conditions::Conditions;
pub use self::conditions::PROMPT_LATENCY;
pub(super) use self::connection::{Connection, End, EndState};
pub(super) use self::payloads::{PayloadId, Payloads};
