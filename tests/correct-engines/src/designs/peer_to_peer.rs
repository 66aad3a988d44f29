//! Clients exchange whole states with random peers. The backend stores nothing, so edits are
//! acknowledged only at the `local` level.

use syncsim::{AcknowledgementLevel, Contract, VirtualDuration};

use super::{Design, Protocol};
use crate::gossip::BackendRole;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            max_convergence_time: VirtualDuration::from_secs(90 * 60),
            acknowledgement_levels: [AcknowledgementLevel::Local].into(),
            ..Contract::default()
        },
        protocol: Protocol::Gossip(BackendRole::Directory),
    }
}
