//! Messages, verdict function, TLS set-up and client of the syncsim farm.
//!
//! docs/farm/protocol.md describes the protocol for readers who do not use this crate.

pub mod authority;
pub mod client;
pub mod config;
pub mod document;
pub mod encoding;
pub mod http;
pub mod id;
pub mod identity;
pub mod limits;
pub mod message;
pub mod record;
pub mod registry;
pub mod transfer_window;
pub mod verdict;
