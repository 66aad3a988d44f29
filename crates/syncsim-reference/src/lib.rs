//! A small offline-first sync engine for notebooks, written against the public `syncsim` API.
//!
//! Clients edit a CRDT and keep each operation in a durable outbox. The backend appends operations
//! to one log per notebook and broadcasts them once they are synced. A client that missed some
//! pulls them in pages, or gets a snapshot if the backend has compacted them.
//!
//! | Module | Job |
//! | --- | --- |
//! | `engine` | The [`syncsim::Engine`] implementation and its contract. Start here. |
//! | `client`, `backend` | The two kinds of node. |
//! | `protocol`, `operation`, `head_resource` | What they send to each other. |
//! | `services`, `versions` | The backend as several processes, and the previous version. |
//! | `document` | The CRDT. |
//! | `log_file` | Crash-safe storage with compaction. |
//! | `defects` | The [`Bug`]s and [`Leak`]s that engine options inject. |

mod backend;
mod client;
mod defects;
mod document;
mod encoding;
mod engine;
mod head_resource;
mod log_file;
mod operation;
mod probes;
mod protocol;
mod services;
mod versions;

pub use self::client::InjectingClient;
pub use self::defects::{Bug, Leak};
pub use self::engine::{ReferenceEngine, run_task};
pub use self::services::ReferenceService as ReferenceBackend;
