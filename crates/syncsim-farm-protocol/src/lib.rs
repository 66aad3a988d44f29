//! Messages, verdict function, TLS set-up and client of the syncsim farm.
//!
//! docs/farm-protocol.md describes the protocol for readers who do not use this crate.

pub mod document;
pub mod id;
pub mod identity;
pub mod limits;
pub mod message;
pub mod record;
pub mod verdict;
