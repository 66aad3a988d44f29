//! A client acknowledges an edit only at the `backend` level, and shows it only from then on.

use syncsim::{AcknowledgementLevel, Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Persistence, Visibility};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            acknowledgement_levels: [AcknowledgementLevel::Backend].into(),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            visibility: Visibility::AfterCommit,
            persistence: Persistence::Disabled,
            ..LogOptions::default()
        }),
    }
}
