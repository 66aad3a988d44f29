//! An edit removes the unsent operations that it overwrites. A deletion cancels an unsent creation,
//! and both are acknowledged without a message.
//!
//! A restored backup would send the removed operations.

use syncsim::{Contract, FaultKind, TransportMode};

use super::{Design, Protocol, list_faults_except};
use crate::log_sync::LogOptions;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            survived_faults: list_faults_except(&[FaultKind::Restore]),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            coalesces_outbox: true,
            ..LogOptions::default()
        }),
    }
}
