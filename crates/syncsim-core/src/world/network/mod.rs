//! The network: connections between processes and the messages or bytes on them.

mod archive;
mod bandwidth;
mod conditions;
mod connection;
mod ends;
mod http_cache;
mod http_framing;
mod link_queue;
mod message;
mod outage;
mod partition;
pub(crate) mod payloads;
mod proxy;
pub(super) mod proxy_rule;
mod proxy_state;
mod stream;
mod stream_end;
mod table;

pub(crate) use self::conditions::Conditions;
pub(crate) use self::ends::{End, EndState};
pub(crate) use self::link_queue::LimitedLinks;
pub(super) use self::link_queue::PACKET_BYTES;
pub(crate) use self::proxy_rule::{ProxyFault, ProxyResponse, ProxyRule};
pub(crate) use self::proxy_state::Proxy;
pub(crate) use self::table::Connections;
use crate::plan::PROMPT_LATENCY;
