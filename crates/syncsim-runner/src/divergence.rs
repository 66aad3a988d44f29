//! Where two executions of one plan differ.

use std::fmt;

use serde::{Deserialize, Serialize};
use syncsim_core::id::NodeId;
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{Handler, TraceRecord};

/// The first difference between the traces of two executions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// The last handler that both executions entered with equal input.
    pub event_index: u64,
    pub time: VirtualTime,
    pub node: NodeId,
    pub handler: Handler,
    /// The two versions of the first differing record. `None` is the end of a trace.
    pub records: [Option<TraceRecord<'static>>; 2],
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the executions diverge in the {} handler of {} (event {}, virtual time {})",
            self.handler, self.node, self.event_index, self.time
        )?;
        for (label, record) in std::iter::zip(["first: ", "second:"], &self.records) {
            match record {
                Some(record) => write!(
                    formatter,
                    "\n  {label} {:.400}",
                    format!("{:?}", record.event)
                )?,
                None => write!(formatter, "\n  {label} end of the trace")?,
            }
        }
        Ok(())
    }
}

/// Whether a failure depends on hash-map order or addresses, both of which a rebuild changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashSeedSensitivity {
    /// The number of other hash seeds that were tried.
    pub hash_seed_count: u32,
    /// How many of them failed the same oracle with the same failure kind.
    pub failure_count: u32,
}

impl fmt::Display for HashSeedSensitivity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let conclusion = if self.failure_count == self.hash_seed_count {
            "should"
        } else {
            "may not"
        };
        write!(
            formatter,
            "fails under {} of {} other hash seeds, so a rebuild {conclusion} reproduce it",
            self.failure_count, self.hash_seed_count
        )
    }
}
