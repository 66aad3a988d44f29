//! Derives the process and the cause of each event from an execution's frames and trace.
//!
//! The cause of an event is the root of its causal path. A path continues through messages, connections, syncs
//! and short timers. The trace has no timer IDs, so a timer is matched by its process, name and due time.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use syncsim_core::engine::{CloseReason, ConnectionId};
use syncsim_core::id::{MessageKey, NodeId};
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::{Handler, HandlerFrame, TraceEvent, TraceRecord};

/// A timer is a new root once the timers of its path have waited this long. It is just below the shortest
/// usual heartbeat, and above the usual delays of batching and debouncing.
const ROOT_TIMER_DELAY: VirtualDuration = VirtualDuration::from_millis(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CauseKind {
    Edit,
    Read,
    Start,
    Stop,
    Reconnect,
    AccessChange,
    DeviceEvent,
    /// A timer whose path neither writes to storage nor acknowledges an edit.
    IdleTimer,
    DataTimer,
    /// The trace has no origin for the event.
    Unknown,
}

/// What events have in common for a profile.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventClass {
    pub is_backend: bool,
    /// The name of the process, if its node has several.
    pub process: Option<String>,
    pub cause: CauseKind,
    pub timer: Option<String>,
}

/// An index into `CauseTracker::names`.
type NameIndex = u32;
type ProcessKey = (NodeId, Option<NameIndex>);

#[derive(Clone, Copy)]
struct Root {
    kind: CauseKind,
    timer: Option<NameIndex>,
}

#[derive(Clone, Copy, Default)]
struct CausalPath {
    /// The default, 0, is the root of the kind `Unknown`.
    root_index: u32,
    /// The sum of the delays of the timers since the root.
    timer_delay: VirtualDuration,
    /// Whether a connection has failed on this path, and none has opened since.
    is_disconnected: bool,
}

/// The latest input of a node, to which its effects belong. A blocking sync can delay their records.
#[derive(Clone, Copy, Default)]
struct NodeInput {
    process: Option<NameIndex>,
    path: CausalPath,
}

struct EventOrigin {
    is_backend: bool,
    process: Option<NameIndex>,
    root_index: u32,
}

/// The paths that have set timers or started syncs, by due time. Canceled timers are among them.
#[derive(Default)]
struct DuePaths(BTreeMap<(VirtualTime, u64), CausalPath>, u64);

impl DuePaths {
    fn add_path(&mut self, due_time: VirtualTime, path: CausalPath) {
        self.1 += 1;
        self.0.insert((due_time, self.1), path);
    }

    /// Returns the first path with the latest due time up to `now`, and forgets those with an earlier one.
    fn take_path(&mut self, now: VirtualTime) -> Option<CausalPath> {
        let (&(due_time, _), _) = self.0.range(..=(now, u64::MAX)).next_back()?;
        self.0 = self.0.split_off(&(due_time, 0));
        self.0.pop_first().map(|(_, path)| path)
    }
}

#[derive(Default)]
pub struct CauseTracker {
    names: Vec<String>,
    name_indexes: HashMap<String, NameIndex>,
    roots: Vec<Root>,
    events: Vec<EventOrigin>,
    /// The latest frame, until a record of its node has followed it.
    open_frame: Option<HandlerFrame>,
    inputs: HashMap<NodeId, NodeInput>,
    messages: HashMap<MessageKey, CausalPath>,
    connections: HashMap<ConnectionId, CausalPath>,
    timers: HashMap<(ProcessKey, NameIndex), DuePaths>,
    syncs: HashMap<ProcessKey, DuePaths>,
}

impl CauseTracker {
    pub fn new() -> Self {
        let mut tracker = Self::default();
        tracker.begin_path(CauseKind::Unknown, None);
        tracker
    }

    fn intern_name(&mut self, name: &str) -> NameIndex {
        if let Some(&index) = self.name_indexes.get(name) {
            return index;
        }
        let index = self.names.len() as NameIndex;
        self.names.push(name.to_owned());
        self.name_indexes.insert(name.to_owned(), index);
        index
    }

    fn begin_path(&mut self, kind: CauseKind, timer: Option<NameIndex>) -> CausalPath {
        self.roots.push(Root { kind, timer });
        CausalPath {
            root_index: self.roots.len() as u32 - 1,
            timer_delay: VirtualDuration::ZERO,
            is_disconnected: kind == CauseKind::Reconnect,
        }
    }

    pub fn record_frame(&mut self, frame: HandlerFrame) {
        let root_kind = match frame.handler {
            Handler::Start => Some(CauseKind::Start),
            Handler::Stop => Some(CauseKind::Stop),
            Handler::Edit => Some(CauseKind::Edit),
            Handler::Read => Some(CauseKind::Read),
            Handler::ConnectivityChanged | Handler::ErrorResponse => Some(CauseKind::Reconnect),
            Handler::AccessChanged => Some(CauseKind::AccessChange),
            Handler::DeviceEvent => Some(CauseKind::DeviceEvent),
            // The record of the input has the path. It follows the frame, or for a stream or a sync precedes it.
            Handler::ConnectionOpened
            | Handler::ConnectionClosed
            | Handler::Message
            | Handler::Timer
            | Handler::SyncCompleted => None,
        };
        let root_path = root_kind.map(|kind| self.begin_path(kind, None));
        let input = self.inputs.entry(frame.node).or_default();
        input.path = root_path.unwrap_or(input.path);
        self.events.push(EventOrigin {
            is_backend: frame.node == NodeId::Backend,
            process: input.process,
            root_index: input.path.root_index,
        });
        self.open_frame = Some(frame);
    }

    pub fn record_trace(&mut self, record: &TraceRecord<'_>) {
        let open_frame = self.open_frame.take();
        let Some(node) = record.node else {
            return;
        };
        let process = record.process.as_ref().map(|name| self.intern_name(name));
        let mut input = self.inputs.get(&node).copied().unwrap_or_default();
        let input_path = self.find_input_path((node, process), record);
        if let Some(path) = input_path {
            input = NodeInput { process, path };
        } else {
            self.record_effect((node, process), record, input.path);
        }
        // A handler that records nothing may be followed by the input of another handler.
        let is_own_record = |frame: &HandlerFrame| {
            frame.node == node
                && frame.time == record.time
                && (input_path.is_none() || is_input_of_handler(&record.event, frame.handler))
        };
        if open_frame.as_ref().is_some_and(is_own_record)
            && let Some(event) = self.events.last_mut()
        {
            input.process = process;
            event.process = process;
            event.root_index = input.path.root_index;
        }
        self.inputs.insert(node, input);
    }

    /// Returns `None` unless `record` is an input of `process`.
    fn find_input_path(
        &mut self,
        process: ProcessKey,
        record: &TraceRecord<'_>,
    ) -> Option<CausalPath> {
        let path = match &record.event {
            TraceEvent::MessageDelivered { message, .. } => self.messages.get(message).copied(),
            TraceEvent::ConnectionOpened { connection, .. } => {
                let path = self.connections.get(connection).copied();
                path.map(|path| CausalPath {
                    is_disconnected: false,
                    ..path
                })
            }
            TraceEvent::ConnectionClosed {
                connection,
                reason: Some(CloseReason::ClosedByPeer),
                ..
            } => self.connections.get(connection).copied(),
            TraceEvent::ConnectionClosed {
                reason: Some(_), ..
            } => Some(self.begin_path(CauseKind::Reconnect, None)),
            TraceEvent::SyncCompleted => {
                let syncs = self.syncs.entry(process).or_default();
                syncs.take_path(record.time)
            }
            TraceEvent::TimerFired { name } => {
                Some(self.find_timer_path(process, name, record.time))
            }
            _ => return None,
        };
        Some(path.unwrap_or_default())
    }

    fn find_timer_path(&mut self, process: ProcessKey, name: &str, now: VirtualTime) -> CausalPath {
        let timer = self.intern_name(name);
        let timers = self.timers.entry((process, timer)).or_default();
        match timers.take_path(now) {
            Some(path) if path.timer_delay < ROOT_TIMER_DELAY => path,
            path => CausalPath {
                is_disconnected: path.is_some_and(|path| path.is_disconnected),
                ..self.begin_path(CauseKind::IdleTimer, Some(timer))
            },
        }
    }

    fn record_effect(
        &mut self,
        process: ProcessKey,
        record: &TraceRecord<'_>,
        mut path: CausalPath,
    ) {
        let root = &mut self.roots[path.root_index as usize];
        match &record.event {
            TraceEvent::MessageSent { message, .. } => {
                self.messages.insert(*message, path);
            }
            TraceEvent::Connecting { connection, .. } => {
                if path.is_disconnected {
                    // The timer at the root was the backoff of a retry.
                    (root.kind, root.timer) = (CauseKind::Reconnect, None);
                }
                self.connections.insert(*connection, path);
            }
            TraceEvent::ConnectionClosed { connection, .. } => {
                self.connections.insert(*connection, path);
            }
            TraceEvent::TimerSet { name, delay } => {
                let root_timer = root.timer;
                let timer = self.intern_name(name);
                // Each period of a timer is idle or not by itself, however short it is.
                let is_next_period = root_timer == Some(timer) && *delay != VirtualDuration::ZERO;
                let minimum_delay = u64::from(is_next_period) * ROOT_TIMER_DELAY.0;
                let delay_sum = path.timer_delay.0.saturating_add(delay.0);
                path.timer_delay = VirtualDuration(delay_sum.max(minimum_delay));
                let timers = self.timers.entry((process, timer)).or_default();
                timers.add_path(VirtualTime(record.time.0.saturating_add(delay.0)), path);
            }
            TraceEvent::SyncStarted { duration, .. } => {
                let syncs = self.syncs.entry(process).or_default();
                syncs.add_path(record.time + *duration, path);
            }
            TraceEvent::Storage { .. } | TraceEvent::Acknowledged { .. }
                if root.kind == CauseKind::IdleTimer =>
            {
                root.kind = CauseKind::DataTimer;
            }
            _ => {}
        }
    }

    /// Returns the distinct classes, and the index of its class for each event.
    pub fn classify_events(self) -> (Vec<EventClass>, Vec<u32>) {
        let mut classes = Vec::new();
        let mut class_indexes = BTreeMap::new();
        let get_name = |index: NameIndex| self.names[index as usize].clone();
        let classify_event = |event: &EventOrigin| {
            let root = self.roots[event.root_index as usize];
            let key = (event.is_backend, event.process, root.kind, root.timer);
            *class_indexes.entry(key).or_insert_with(|| {
                classes.push(EventClass {
                    is_backend: event.is_backend,
                    process: event.process.map(get_name),
                    cause: root.kind,
                    timer: root.timer.map(get_name),
                });
                classes.len() as u32 - 1
            })
        };
        let event_classes = self.events.iter().map(classify_event).collect();
        (classes, event_classes)
    }
}

fn is_input_of_handler(event: &TraceEvent<'_>, handler: Handler) -> bool {
    matches!(
        (event, handler),
        (TraceEvent::MessageDelivered { .. }, Handler::Message)
            | (TraceEvent::TimerFired { .. }, Handler::Timer)
            | (
                TraceEvent::ConnectionOpened { .. },
                Handler::ConnectionOpened
            )
            | (
                TraceEvent::ConnectionClosed { .. },
                Handler::ConnectionClosed
            )
    )
}
