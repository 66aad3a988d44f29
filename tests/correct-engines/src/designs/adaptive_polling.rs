//! A client polls twice a second until its user has made no edit for 20 minutes.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};
use crate::background_client::BackgroundTraffic;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            ..Contract::default()
        },
        protocol: Protocol::Background(BackgroundTraffic::AdaptivePolling),
    }
}
