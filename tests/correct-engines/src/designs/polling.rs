//! Nothing is pushed: an edit waits for its author's next poll, and then for each reader's.

use std::time::Duration;

use syncsim::{Contract, VirtualDuration};

use super::{Design, Protocol};
use crate::log_sync::LogOptions;

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            max_convergence_time: VirtualDuration::from_secs(20 * 60),
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            pushes_changes: false,
            poll_interval: Some(Duration::from_secs(180)),
            ..LogOptions::default()
        }),
    }
}
