//! The backend drops the operations that every member has stored, and keeps no snapshot.
//!
//! Without the records it cannot serve a client that lost its disk.

use std::time::Duration;

use syncsim::{Contract, FaultKind};

use super::{Design, Protocol, list_faults_except};
use crate::log_sync::{LogOptions, Retention};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            survived_faults: list_faults_except(&[FaultKind::Wipe, FaultKind::Restore]),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            retention: Retention::UnconfirmedSuffix,
            poll_interval: Some(Duration::from_secs(60)),
            ..LogOptions::default()
        }),
    }
}
