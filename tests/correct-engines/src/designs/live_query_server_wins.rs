//! The design `server_wins` with the delayed reads of `live_query`. An edit is applied on top of its
//! author's earlier ones, even if its read lacked them.

use syncsim::{ConflictPolicy, ConflictScope, Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Persistence, Validation, Visibility};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            transport_mode: TransportMode::Ordered,
            rejects_edits: true,
            conflict_policy: ConflictPolicy {
                scope: ConflictScope::ServerWins,
                ..ConflictPolicy::default()
            },
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            validation: Validation::CompareVersion,
            reports_rejections: true,
            visibility: Visibility::AfterSync,
            persistence: Persistence::Asynchronous,
            ..LogOptions::default()
        }),
    }
}
