//! The replicated result store and scheduler of the syncsim farm.
//!
//! [`run_store`] runs a node as a process does. [`Node`] is the same node over any [`Disk`] and
//! [`PeerTransport`], which lets the seeded simulation run it under virtual time.
//!
//! | Module | Job |
//! | --- | --- |
//! | `server` | HTTP over mutual TLS |
//! | `service` | Requests of clients and workers, and the leader's duties |
//! | [`scheduler`] | Leases, as soft state of the leader |
//! | `state` | The replicated state machine and its file |
//! | `builds` | Build files and their replication |
//! | `timeline` | Each campaign's timed events, outside Raft |
//! | `raft` | openraft's log, state machine and network |
//! | `recovery` | What a node does before it may vote |
//! | `peer` | Messages between nodes, and boot IDs |
//! | `disk` | The data directory |

mod builds;
mod clock;
mod disk;
mod error;
mod metrics;
mod node;
mod peer;
mod raft;
mod recovery;
pub mod scheduler;
mod server;
mod service;
mod settings;
mod state;
mod timeline;

pub use clock::WallClock;
pub use disk::identity::{NodeIdentity, initialize_disk};
pub use disk::{Disk, DiskFile};
pub use error::StoreError;
pub use node::{Node, NodeOptions};
pub use peer::{PeerChannel, PeerTransport};
pub use server::{
    has_complete_data, initialize_store, record_orderly_stop, run_store, run_store_with_settings,
};
#[cfg(feature = "defects")]
pub use settings::Defect;
pub use settings::Settings;
