//! The network: connections between processes and the messages or bytes on them.

mod archive;
mod conditions;
mod connection;
mod ends;
mod http_framing;
mod message;
mod partition;
pub(crate) mod payloads;
mod proxy;
mod stream;
mod stream_end;
mod table;

pub(crate) use self::conditions::Conditions;
pub(crate) use self::ends::{End, EndState};
pub(crate) use self::proxy::{Proxy, ProxyRule};
pub(crate) use self::table::Connections;
use crate::plan::PROMPT_LATENCY;
