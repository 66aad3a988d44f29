//! The backend replaces its log with a snapshot every 24 operations. A client that is further
//! behind gets the snapshot.

use std::time::Duration;

use syncsim::Contract;

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Retention};

pub fn build_design() -> Design {
    Design {
        contract: Contract::default(),
        protocol: Protocol::Log(LogOptions {
            retention: Retention::Snapshot(24),
            poll_interval: Some(Duration::from_secs(60)),
            ..LogOptions::default()
        }),
    }
}
