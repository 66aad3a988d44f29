//! A hybrid logical clock orders all writes, deletions included, so a later update restores a
//! deleted item.

use std::time::Duration;

use syncsim::{ConflictPolicy, Contract, DeletionPolicy};

use super::{Design, Protocol};
use crate::log_sync::LogOptions;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            conflict_policy: ConflictPolicy {
                deletion: DeletionPolicy::LastWriterWins,
                ..ConflictPolicy::default()
            },
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            uses_hybrid_clock: true,
            poll_interval: Some(Duration::from_secs(60)),
            ..LogOptions::default()
        }),
    }
}
