//! The calls that an engine makes: their declaration, and how they reach the world.
//!
//! A [`Context`] of a linked engine calls the world directly. An engine that is not linked with the
//! simulator is a *remote engine*: its context encodes each call on a [`RemoteLink`], and a
//! [`CallServer`] beside the world answers it.

mod bytes;
mod call;
mod calls;
mod client_request;
mod context;
mod file_delta;
mod link;
mod server;
mod timer_names;

pub use self::bytes::{Bytes, serialize_bytes};
pub use self::call::Call;
pub use self::calls::types;
pub use self::client_request::ClientRequest;
pub use self::context::Context;
pub use self::link::{CallChannel, RemoteLink};
pub use self::server::CallServer;
pub use self::timer_names::TimerNames;
