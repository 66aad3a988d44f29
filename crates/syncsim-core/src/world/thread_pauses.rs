//! The pauses that wait for a system call of their node.

use std::collections::BTreeMap;

use super::World;
use super::scheduler::pending::Input;
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::plan::{PausePoint, PausePointKind};
use crate::time::{VirtualDuration, VirtualTime};

/// A pause at a `Relock` is disarmed after this many searches, because each traps every instruction.
const MAX_SEARCH_COUNT: u32 = 16;

struct ArmedPause {
    point: PausePoint,
    remaining_skip_count: u32,
    search_count: u32,
    duration: VirtualDuration,
}

#[derive(Default)]
pub(crate) struct ThreadPauses {
    /// No list is empty.
    armed_pauses: BTreeMap<NodeId, Vec<ArmedPause>>,
    /// The end of the latest pause of each node that has had one.
    ends: BTreeMap<NodeId, VirtualTime>,
}

impl ThreadPauses {
    pub(crate) fn arm_pause(
        &mut self,
        node: NodeId,
        point: PausePoint,
        skip_count: u32,
        duration: VirtualDuration,
    ) {
        self.armed_pauses.entry(node).or_default().push(ArmedPause {
            point,
            remaining_skip_count: skip_count,
            search_count: 0,
            duration,
        });
    }

    /// Returns the time by which every pause that has begun is over.
    pub(crate) fn get_latest_end(&self) -> VirtualTime {
        self.ends.values().copied().max().unwrap_or_default()
    }

    pub(super) fn is_armed(&self, node: NodeId) -> bool {
        self.armed_pauses.contains_key(&node)
    }

    /// Counts a search for each pause of `node` that waits for a `Relock`. Returns false if none remains.
    pub(super) fn count_search(&mut self, node: NodeId) -> bool {
        let Some(pauses) = self.armed_pauses.get_mut(&node) else {
            return false;
        };
        pauses.retain_mut(|pause| {
            pause.search_count += u32::from(pause.point.kind == PausePointKind::Relock);
            pause.search_count <= MAX_SEARCH_COUNT
        });
        let is_needed = pauses.iter().any(|pause| pause.search_count > 0);
        if pauses.is_empty() {
            self.armed_pauses.remove(&node);
        }
        is_needed
    }

    /// Counts that a thread of `node` has reached `point`. Returns the longest of the pauses that begin there.
    /// Each pause counts for itself, so the deletion of one step does not move another to a later call.
    pub(super) fn count_point(
        &mut self,
        node: NodeId,
        point: PausePoint,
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
        let end = now + duration?;
        let latest_end = self.ends.entry(node).or_insert(end);
        *latest_end = end.max(*latest_end);
        duration
    }
}

impl World {
    /// Returns false if no thread on the device of `process` is paused.
    #[inline]
    pub(crate) fn may_have_paused_thread(&self, process: ProcessIndex) -> bool {
        let pauses = &self.faults.thread_pauses;
        let Some(&end) = pauses.ends.get(&self.get_node_id(process)) else {
            return false;
        };
        // A timer ends the pause, and a blocked or suspended process handles that later.
        let has_due_timer = |&process: &ProcessIndex| {
            let state = &self.processes[process];
            let held_inputs = state.operation.iter().flat_map(|it| &it.held_inputs);
            let mut inputs = state.inbox.iter().chain(held_inputs);
            inputs.any(|(input, _)| matches!(input, Input::Timer(_)))
        };
        let processes = self.table.list_device_processes(process);
        self.now <= end || processes.iter().any(has_due_timer)
    }
}
