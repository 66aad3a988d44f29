//! The protocol of `partial_replication`, with a client that has no queries and replicates every record.

use syncsim::FaultKind;

use super::{Design, Protocol, partial_replication};

pub fn build_design() -> Design {
    let mut contract = partial_replication::build_design().contract;
    contract.survived_faults.remove(&FaultKind::Subscription);
    Design {
        contract,
        protocol: Protocol::StoredRecords,
    }
}
