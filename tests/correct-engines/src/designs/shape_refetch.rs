//! Like `partial_replication`, but a new query is a new shape: the client discards its records at once, and
//! downloads even those that both queries select.

use super::{Design, Protocol, partial_replication};
use crate::record_sync::QueryChangePolicy;

pub fn build_design() -> Design {
    Design {
        protocol: Protocol::StoredSubset(QueryChangePolicy::DiscardRecords),
        ..partial_replication::build_design()
    }
}
