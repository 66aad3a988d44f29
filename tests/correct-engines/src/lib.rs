//! Correct sync engines of different designs. Any failure that syncsim reports for one of them is a
//! false alarm. None disables a check.
//!
//! Each file in `designs` states a contract and configures one of four protocols: `log_sync`,
//! `record_sync`, `delta_sync` or `gossip`. All replicate the same `record::Record`, which `models` converts to
//! notes and rows. `list_engine` is a separate engine, for a schema and with delayed reads.

mod background_client;
mod delta_sync;
mod designs;
mod encoding;
mod engine;
mod gossip;
mod link;
mod list_engine;
mod log_sync;
mod models;
mod record;
mod record_sync;
mod slow_client;
mod text;
mod waiting_client;

pub use designs::DESIGNS;
pub use engine::CorrectEngine;
pub use list_engine::ListEngine;
