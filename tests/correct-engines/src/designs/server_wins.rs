//! The backend rejects an edit that was not made on the current version of its item.

use syncsim::{ConflictPolicy, ConflictScope, Contract, TransportMode};

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Validation};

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
            ..LogOptions::default()
        }),
    }
}
