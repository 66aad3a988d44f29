//! The version of a row with the highest wall clock wins, whether it is an update or a deletion.

use syncsim::{
    ConflictPolicy, ConflictScope, Contract, DeletionPolicy, RegisterPolicy, TransportMode,
};

use super::{Design, Protocol};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            conflict_policy: ConflictPolicy {
                registers: RegisterPolicy::WallClock,
                scope: ConflictScope::PerRow,
                deletion: DeletionPolicy::LastWriterWins,
            },
            ..Contract::default()
        },
        protocol: Protocol::StoredRecords,
    }
}
