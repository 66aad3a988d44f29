//! The value of a column with the highest wall clock wins. A deletion is final.

use syncsim::{ConflictPolicy, Contract, RegisterPolicy, TransportMode};

use super::{Design, Protocol};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            conflict_policy: ConflictPolicy {
                registers: RegisterPolicy::WallClock,
                ..ConflictPolicy::default()
            },
            ..Contract::default()
        },
        protocol: Protocol::StoredRecords,
    }
}
