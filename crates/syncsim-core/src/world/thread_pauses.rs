//! The pauses that wait for a system call of their node.

use std::collections::BTreeMap;

use crate::id::NodeId;
use crate::plan::SystemCallPoint;
use crate::time::{VirtualDuration, VirtualTime};

struct ArmedPause {
    point: SystemCallPoint,
    remaining_skip_count: u32,
    duration: VirtualDuration,
}

#[derive(Default)]
pub(crate) struct ThreadPauses {
    /// No list is empty.
    armed_pauses: BTreeMap<NodeId, Vec<ArmedPause>>,
    latest_end: VirtualTime,
}

impl ThreadPauses {
    pub(crate) fn arm_pause(
        &mut self,
        node: NodeId,
        point: SystemCallPoint,
        skip_count: u32,
        duration: VirtualDuration,
    ) {
        self.armed_pauses.entry(node).or_default().push(ArmedPause {
            point,
            remaining_skip_count: skip_count,
            duration,
        });
    }

    /// Returns the time by which every pause that has begun is over.
    pub(crate) fn get_latest_end(&self) -> VirtualTime {
        self.latest_end
    }

    pub(super) fn is_armed(&self, node: NodeId) -> bool {
        self.armed_pauses.contains_key(&node)
    }

    /// Counts that a thread of `node` has reached `point`. Returns the longest of the pauses that begin there.
    /// Each pause counts for itself, so the deletion of one step does not move another to a later call.
    pub(super) fn count_point(
        &mut self,
        node: NodeId,
        point: SystemCallPoint,
        now: VirtualTime,
    ) -> Option<VirtualDuration> {
        let pauses = self.armed_pauses.get_mut(&node)?;
        let mut duration = None;
        pauses.retain_mut(|pause| {
            if pause.point != point {
                return true;
            }
            if pause.remaining_skip_count == 0 {
                duration = duration.max(Some(pause.duration));
                return false;
            }
            pause.remaining_skip_count -= 1;
            true
        });
        if pauses.is_empty() {
            self.armed_pauses.remove(&node);
        }
        self.latest_end = self.latest_end.max(now + duration?);
        duration
    }
}
