//! A client has one polling timer for each item.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};
use crate::background_client::BackgroundTraffic;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            ..Contract::default()
        },
        protocol: Protocol::Background(BackgroundTraffic::ItemPolling),
    }
}
