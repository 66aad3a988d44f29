//! The network: connections between processes and the messages on them.

mod conditions;
mod connection;
mod message;
mod payloads;

pub(super) use self::conditions::Conditions;
pub use self::conditions::PROMPT_LATENCY;
pub(super) use self::connection::{Connection, EndState};
pub(super) use self::payloads::{PayloadId, Payloads};
