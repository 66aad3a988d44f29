//! The network: connections between processes and the messages or bytes on them.

mod archive;
mod conditions;
mod connection;
mod ends;
mod http_framing;
mod message;
mod partition;
mod proxy;
mod stream;
mod stream_end;
mod table;

pub(super) use self::conditions::Conditions;
pub use self::conditions::PROMPT_LATENCY;
pub(super) use self::ends::{End, EndState};
pub(super) use self::proxy::{Proxy, ProxyRule};
pub(super) use self::table::Connections;
