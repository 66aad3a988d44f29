//! The reconnect delay doubles up to an hour, and a change of connectivity does not reset it.

use std::time::Duration;

use syncsim::{Contract, TransportMode, VirtualDuration};

use super::{Design, Protocol};
use crate::log_sync::LogOptions;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            max_convergence_time: VirtualDuration::from_secs(65 * 60),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            max_backoff: Duration::from_secs(3600),
            ..LogOptions::default()
        }),
    }
}
