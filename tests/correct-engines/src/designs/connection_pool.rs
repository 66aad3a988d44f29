//! A client uses a pool of 100 connections in turn, and opens each at its first use.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};
use crate::background_client::BackgroundTraffic;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            ..Contract::default()
        },
        protocol: Protocol::Background(BackgroundTraffic::ConnectionPool),
    }
}
