//! The time that the deadlines allow for links with a limited bandwidth.
//!
//! It depends on the edits alone. A deadline that followed the bytes that an engine sends would never
//! expire for a download that restarts forever.

use std::collections::BTreeMap;

use crate::id::NotebookId;
use crate::plan::{LinkDirection, MAX_DURATION, Plan, compute_transfer_time};
use crate::process_table::ProcessTable;
use crate::time::{VirtualDuration, VirtualTime};

/// An engine's IDs, clocks and framing of one edit.
const METADATA_BYTES_PER_EDIT: u64 = 128;
/// How often each process may transfer its notebooks. It covers a wider encoding, the echo of an upload, and
/// the attempts that a growing timeout has aborted.
const TRANSFER_COUNT: u64 = 8;

struct LimitedLink {
    direction: LinkDirection,
    bits_per_second: u32,
    process_count: u64,
    notebooks: Vec<NotebookId>,
}

pub(crate) struct TransferAllowance {
    links: Vec<LimitedLink>,
    /// The size of each notebook with its history. It stays empty without `links`.
    notebook_sizes: BTreeMap<NotebookId, u64>,
    /// When the drain of settlement began. It stays `None` without `links`.
    drain_start: Option<VirtualTime>,
}

impl TransferAllowance {
    pub(in crate::execution) fn new(plan: &Plan, table: &ProcessTable) -> Self {
        let mut links = Vec::new();
        for ((client, direction), bits_per_second) in plan.list_bandwidth_limits() {
            let client_plan = plan.find_client(client).expect("the plan is valid");
            links.push(LimitedLink {
                direction,
                bits_per_second,
                process_count: table.list_node_processes(client.into()).len() as u64,
                notebooks: client_plan.notebooks.clone(),
            });
        }
        Self {
            links,
            notebook_sizes: BTreeMap::new(),
            drain_start: None,
        }
    }

    #[inline]
    pub(in crate::execution) fn record_edit(&mut self, notebook: NotebookId, json: &[u8]) {
        if !self.links.is_empty() {
            *self.notebook_sizes.entry(notebook).or_default() +=
                json.len() as u64 + METADATA_BYTES_PER_EDIT;
        }
    }

    pub(in crate::execution) fn record_drain_start(&mut self, time: VirtualTime) {
        self.drain_start = (!self.links.is_empty()).then_some(time);
    }

    /// Returns the latest time at which an edit made at `edit_time` may be acknowledged or rejected. The drain
    /// waits for a queue of any length, so with a limited link an answer in it does not count.
    /// The edits of probes follow that drain, and have no such deadline.
    pub(in crate::execution) fn find_answer_deadline(
        &self,
        edit_time: VirtualTime,
    ) -> Option<VirtualTime> {
        self.drain_start.filter(|&start| edit_time < start)
    }

    fn count_allowed_bytes(&self, link: &LimitedLink) -> u64 {
        let notebooks = link.notebooks.iter();
        let sizes = notebooks.filter_map(|notebook| self.notebook_sizes.get(notebook));
        sizes.sum::<u64>() * link.process_count * TRANSFER_COUNT
    }

    /// Returns the most bytes that the allowance covers on any link.
    pub(in crate::execution) fn compute_max_byte_count(&self) -> u64 {
        let byte_counts = self.links.iter().map(|link| self.count_allowed_bytes(link));
        byte_counts.max().unwrap_or_default()
    }

    /// Returns the time of the slowest upload plus that of the slowest download, which may have to follow it.
    pub(in crate::execution) fn compute_duration(&self) -> VirtualDuration {
        let compute_slowest = |direction| {
            self.links
                .iter()
                .filter(|link| link.direction == direction)
                .map(|link| {
                    compute_transfer_time(self.count_allowed_bytes(link), link.bits_per_second)
                })
                .max()
                .unwrap_or_default()
        };
        let duration =
            compute_slowest(LinkDirection::Upload) + compute_slowest(LinkDirection::Download);
        duration.min(MAX_DURATION)
    }
}
