//! A client shows an edit only once it is synced, as a user interface that observes a database does.
//! Its next edit may be made on a read that lacks it.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Persistence, Visibility};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            visibility: Visibility::AfterSync,
            persistence: Persistence::Asynchronous,
            ..LogOptions::default()
        }),
    }
}
