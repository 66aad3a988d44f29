//! A client lists items that it has not loaded, and fetches one when it is read. It evicts a record
//! that changed, and its cache does not survive a restart.

use syncsim::{Contract, TransportMode};

use super::{Design, Protocol};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            partial_cache: true,
            ..Contract::default()
        },
        protocol: Protocol::CachedRecords,
    }
}
