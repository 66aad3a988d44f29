//! A client saves 110 s after a change, just within the default `persistence_delay`. It sends its
//! edits before that.

use std::time::Duration;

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
            persistence: Persistence::Debounced(Duration::from_secs(110)),
            ..LogOptions::default()
        }),
    }
}
