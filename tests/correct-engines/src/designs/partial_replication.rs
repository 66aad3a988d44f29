//! The backend sends each client only the records that match its query, and the IDs of those that have left
//! it. A client keeps the records of its previous query until it is online.

use syncsim::{Contract, FaultKind, TransportMode};

use super::{Design, Protocol};
use crate::record_sync::QueryChangePolicy;

pub fn build_design() -> Design {
    let mut contract = Contract {
        transport_mode: TransportMode::Ordered,
        ..Contract::default()
    };
    contract.survived_faults.insert(FaultKind::Subscription);
    Design {
        contract,
        protocol: Protocol::StoredSubset(QueryChangePolicy::KeepRecords),
    }
}
