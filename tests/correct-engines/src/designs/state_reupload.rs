//! Members come and go, and a former member deletes its data. After a restore of the backend, every
//! client uploads its whole state, with the edits of other authors.

use syncsim::{Contract, FaultKind, TransportMode};

use super::{Design, Protocol};

pub fn build_design() -> Design {
    let mut contract = Contract {
        transport_mode: TransportMode::Ordered,
        isolates_notebooks: true,
        ..Contract::default()
    };
    contract.survived_faults.extend([
        FaultKind::Grant,
        FaultKind::Revoke,
        FaultKind::BackendRestore,
        FaultKind::ErrorResponse,
    ]);
    Design {
        contract,
        protocol: Protocol::Delta,
    }
}
