//! Clients exchange whole states with random peers and with the backend. An edit can reach the
//! backend through another client.
//!
//! A client misses the backend in half of its rounds, so convergence gets 45 rounds.

use syncsim::{Contract, VirtualDuration};

use super::{Design, Protocol};
use crate::gossip::BackendRole;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            max_convergence_time: VirtualDuration::from_secs(90 * 60),
            ..Contract::default()
        },
        protocol: Protocol::Gossip(BackendRole::Replica),
    }
}
