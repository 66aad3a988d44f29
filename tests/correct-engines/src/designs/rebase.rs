//! The backend orders operations, and a client rebases its outbox on each commit. Syncs are
//! asynchronous, so an edit can reach the backend before its author's disk.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Persistence};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            persistence: Persistence::Asynchronous,
            ..LogOptions::default()
        }),
    }
}
