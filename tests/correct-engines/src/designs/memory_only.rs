//! A client has no storage, and acknowledges an edit only at the `backend` level.

use syncsim::{AcknowledgementLevel, Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Persistence};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            acknowledgement_levels: [AcknowledgementLevel::Backend].into(),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            persistence: Persistence::Disabled,
            ..LogOptions::default()
        }),
    }
}
