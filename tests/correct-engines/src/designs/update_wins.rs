//! A deletion removes only the updates that its author has observed. No node keeps a record in
//! memory.

use syncsim::{ConflictPolicy, Contract, DeletionPolicy, TransportMode};

use super::{Design, Protocol};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            conflict_policy: ConflictPolicy {
                deletion: DeletionPolicy::UpdateWins,
                ..ConflictPolicy::default()
            },
            ..Contract::default()
        },
        protocol: Protocol::StoredRecords,
    }
}
