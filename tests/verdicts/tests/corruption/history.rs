//! What the trace and the engine's reads reveal of an execution. It shares no code with the oracles.

use std::collections::{BTreeMap, VecDeque};

use syncsim::model::schema::{Change, Edit, Item};
use syncsim::{AcknowledgementLevel, EditId, ItemId, NodeId, NotebookId};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::models::ConvertibleModel;

#[derive(Clone, Debug)]
pub struct ObservedEdit {
    pub id: EditId,
    pub kind: String,
    pub author: NodeId,
    pub process: Option<String>,
    pub notebook: NotebookId,
    pub time: VirtualTime,
    pub edit: Edit,
    /// The item as the author read it.
    pub seen_item: Option<Item>,
    pub acknowledged_local_at: Option<VirtualTime>,
    pub acknowledged_backend_at: Option<VirtualTime>,
    pub is_rejected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeEvent {
    /// A process started or stopped.
    Restart,
    /// A wipe, a restore or an eviction.
    DiskLoss,
    Revocation(NotebookId),
    StorageError,
    /// A suspension or a freeze began or ended.
    Pause {
        has_begun: bool,
    },
}

#[derive(Default)]
pub struct History {
    pub edits: Vec<ObservedEdit>,
    /// The events before the `recovery` oracle's own faults.
    pub events: Vec<(VirtualTime, NodeId, NodeEvent)>,
    /// The time and the receiver of each delivered message.
    deliveries: Vec<(VirtualTime, NodeId)>,
    pub latest_reads: BTreeMap<ItemId, Option<Item>>,
    pub now: VirtualTime,
    pub longest_sync: VirtualDuration,
    /// When the running syncs of each node began.
    sync_times: BTreeMap<NodeId, VecDeque<VirtualTime>>,
    pub is_settling: bool,
    pub is_settled: bool,
    /// Whether all processes have restarted on empty disks.
    pub has_fresh_start: bool,
}

impl History {
    pub fn record_trace<M: ConvertibleModel>(&mut self, record: &TraceRecord<'_>) {
        self.now = record.time;
        if let TraceEvent::Phase { name } = &record.event {
            self.is_settling |= name == "barrier";
            self.is_settled |= name == "recovery";
            self.has_fresh_start |= name == "fresh_start";
        }
        let Some(node) = record.node.filter(|_| !self.is_settled) else {
            return;
        };
        let mut add_event = |node, event| {
            // The event may cancel or delay the completion of a sync.
            self.sync_times.remove(&node);
            self.events.push((record.time, node, event));
        };
        match &record.event {
            TraceEvent::SyncStarted { .. } => self
                .sync_times
                .entry(node)
                .or_default()
                .push_back(record.time),
            TraceEvent::SyncCompleted => {
                if let Some(start) = self.sync_times.get_mut(&node).and_then(VecDeque::pop_front) {
                    self.longest_sync = self.longest_sync.max(record.time - start);
                }
            }
            TraceEvent::Started | TraceEvent::Crashed | TraceEvent::Closed | TraceEvent::Exited => {
                add_event(node, NodeEvent::Restart)
            }
            TraceEvent::Wiped | TraceEvent::Restored | TraceEvent::Evicted => {
                add_event(node, NodeEvent::DiskLoss)
            }
            TraceEvent::MessageDelivered { .. } => self.deliveries.push((record.time, node)),
            TraceEvent::StorageFailed { .. } => add_event(node, NodeEvent::StorageError),
            TraceEvent::Suspended | TraceEvent::Frozen => {
                add_event(node, NodeEvent::Pause { has_begun: true })
            }
            TraceEvent::Resumed | TraceEvent::Unfrozen => {
                add_event(node, NodeEvent::Pause { has_begun: false })
            }
            &TraceEvent::AccessChanged {
                client,
                notebook,
                is_member: false,
            } => add_event(client.into(), NodeEvent::Revocation(notebook)),
            TraceEvent::Edit {
                id,
                notebook,
                kind,
                edit,
                ..
            } => {
                let edit = M::convert_edit(serde_json::from_str(edit).unwrap());
                let kind = kind.to_string();
                let is_visible = match edit.change {
                    Change::Create { .. } => false,
                    Change::Delete {} => kind != "delete_absent",
                    _ => true,
                };
                let seen_item = self.latest_reads.get(&edit.item).filter(|_| is_visible);
                self.edits.push(ObservedEdit {
                    id: *id,
                    kind,
                    author: node,
                    process: record.process.as_deref().map(String::from),
                    notebook: *notebook,
                    time: record.time,
                    seen_item: seen_item.cloned().flatten(),
                    edit,
                    acknowledged_local_at: None,
                    acknowledged_backend_at: None,
                    is_rejected: false,
                });
            }
            &TraceEvent::Acknowledged { edit, level } => {
                let edit = self.get_edit_mut(edit);
                let time = match level {
                    AcknowledgementLevel::Local => &mut edit.acknowledged_local_at,
                    AcknowledgementLevel::Backend => &mut edit.acknowledged_backend_at,
                };
                time.get_or_insert(record.time);
            }
            &TraceEvent::Rejected { edit } => self.get_edit_mut(edit).is_rejected = true,
            _ => {}
        }
    }

    pub fn find_index(&self, id: EditId) -> Option<usize> {
        self.edits.iter().rposition(|edit| edit.id == id)
    }

    /// Returns true if `node` received a message from `start` to `end`.
    pub fn has_delivery(&self, node: NodeId, start: VirtualTime, end: VirtualTime) -> bool {
        (self.deliveries.iter())
            .any(|(time, receiver)| *receiver == node && (start..=end).contains(time))
    }

    /// Lists the events of `node` from `start` to `end`.
    pub fn list_events(
        &self,
        node: NodeId,
        start: VirtualTime,
        end: VirtualTime,
    ) -> impl Iterator<Item = NodeEvent> {
        let events = self.events.iter();
        events
            .filter(move |event| event.1 == node && (start..=end).contains(&event.0))
            .map(|event| event.2)
    }

    fn get_edit_mut(&mut self, id: EditId) -> &mut ObservedEdit {
        let index = self
            .find_index(id)
            .expect("an engine answers only edits that it got");
        &mut self.edits[index]
    }
}
