//! An async API for engines that are not sans-I/O state machines.
//!
//! Each start of a node has its own single-threaded executor. Every simulated event wakes the tasks
//! that wait for it, and the executor then polls until all tasks stall. Virtual time stands still
//! meanwhile. A crash drops all tasks, and their destructors have no effect.
//!
//! ```
//! use std::time::Duration;
//! use syncsim::runtime::{self, RequestError};
//! use syncsim::{AcknowledgementLevel, EditId, NodeId};
//!
//! async fn upload_edit(edit: EditId, payload: Vec<u8>) {
//!     runtime::storage::put_value(&edit.0.to_be_bytes(), &payload).await;
//!     runtime::storage::sync_all().await;
//!     runtime::acknowledge_edit(edit, AcknowledgementLevel::Local);
//!     loop {
//!         runtime::wait_until_online().await;
//!         match runtime::send_request(NodeId::Backend, &payload, Duration::from_secs(10)).await {
//!             Ok(_) => return runtime::acknowledge_edit(edit, AcknowledgementLevel::Backend),
//!             // After `NoResponse` the backend may have committed, so it must deduplicate.
//!             Err(RequestError::NotSent | RequestError::NoResponse) => {
//!                 runtime::sleep(Duration::from_secs(5)).await;
//!             }
//!         }
//!     }
//! }
//! ```
//!
//! Implement [`AsyncEngine`] and [`AsyncClient`], and pass [`AsyncAdapter`] to `define_main!`.
//! There is no tokio runtime: [`tokio_calls`] lists what to call instead.

mod access;
mod adapter;
mod connection;
pub mod device;
mod executor;
mod operation;
mod reactor;
mod request;
mod state;
pub mod storage;
mod task;
mod time;
pub mod tokio_calls;

pub use self::access::receive_access_change;
pub use self::adapter::{AsyncAdapter, AsyncClient, AsyncClientNode, AsyncEngine};
pub use self::connection::{Connection, accept, connect, wait_until_online};
pub use self::executor::AsyncNode;
pub use self::request::{RequestError, send_proxied_request, send_request, serve_requests};
pub use self::state::expose_state;
pub use self::task::{JoinHandle, spawn, spawn_checked, yield_now};
pub use self::time::{Sleep, TimedOut, sleep, sleep_named, timeout};
use crate::ambient::apply_effect;
pub use crate::ambient::with_context;
use crate::{AcknowledgementLevel, EditId};

/// See [`Context::acknowledge_edit`](crate::Context::acknowledge_edit).
#[track_caller]
pub fn acknowledge_edit(edit: EditId, level: AcknowledgementLevel) {
    apply_effect(|context| context.acknowledge_edit(edit, level));
}

/// See [`Context::reject_edit`](crate::Context::reject_edit).
#[track_caller]
pub fn reject_edit(edit: EditId) {
    apply_effect(|context| context.reject_edit(edit));
}
