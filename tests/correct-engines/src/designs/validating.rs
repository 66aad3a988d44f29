//! The backend rejects edits of every kind for reasons of its own, such as a quota, and then the
//! edits that depend on them.

use std::time::Duration;

use syncsim::Contract;

use super::{Design, Protocol};
use crate::log_sync::{LogOptions, Validation};

pub fn build_design() -> Design {
    Design {
        contract: Contract {
            rejects_edits: true,
            ..Contract::default()
        },
        protocol: Protocol::Log(LogOptions {
            validation: Validation::Arbitrary,
            reports_rejections: true,
            poll_interval: Some(Duration::from_secs(60)),
            ..LogOptions::default()
        }),
    }
}
