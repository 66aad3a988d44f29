//! Uniform access to the kind, clients and durations of an action.

use super::{Action, EditIntent, MessageFault, NetworkCondition};
use crate::id::{ClientId, NodeId};
use crate::time::VirtualDuration;

/// Evaluates to the client references of `$action`, shared or mutable as `$action` is.
macro_rules! select_clients {
    ($action:expr, $($mutability:tt)?) => {{
        let nodes = match $action {
            Action::Edit(EditIntent { client, .. })
            | Action::Offline { client, .. }
            | Action::ResetConnections { client }
            | Action::Suspend { client, .. }
            | Action::JoinLate { client }
            | Action::Read { client, .. }
            | Action::Wipe { client, .. }
            | Action::Restore { client, .. }
            | Action::HalfOpenConnections { client, notified: None } => (Some(client), [None, None]),
            Action::HalfOpenConnections { client, notified: Some(node) } => {
                (Some(client), [Some(node), None])
            }
            Action::Crash { node, .. }
            | Action::ShiftClock { node, .. }
            | Action::DriftClock { node, .. } => (None, [Some(node), None]),
            Action::Network { from, to, .. } => (None, [from.into(), to.into()]),
            Action::MessageFault(plan) => {
                (None, [Some(&$($mutability)? plan.from), Some(&$($mutability)? plan.to)])
            }
            Action::SyncLatency { .. } | Action::FaultPoint { .. } => (None, [None, None]),
        };
        let peers = nodes.1.into_iter().filter_map(|node| match node {
            Some(NodeId::Client(client)) => Some(client),
            _ => None,
        });
        nodes.0.into_iter().chain(peers)
    }};
}

/// Evaluates to the consecutive periods of `$action`, shared or mutable as `$action` is.
macro_rules! select_durations {
    ($action:expr) => {
        match $action {
            Action::Offline { duration, .. }
            | Action::Suspend { duration, .. }
            | Action::Crash {
                downtime: duration, ..
            }
            | Action::Wipe {
                downtime: duration, ..
            }
            | Action::Network {
                duration: Some(duration),
                ..
            } => [Some(duration), None],
            Action::Restore {
                backup_age,
                downtime,
                ..
            } => [Some(backup_age), Some(downtime)],
            _ => [None, None],
        }
        .into_iter()
        .flatten()
    };
}

impl Action {
    /// Returns `edit`, `read` or the kind of the fault.
    pub fn get_kind_name(&self) -> &'static str {
        match self {
            Self::Edit(_) => "edit",
            Self::Read { .. } => "read",
            Self::Offline { .. } => "offline",
            Self::ResetConnections { .. } => "connection_reset",
            Self::HalfOpenConnections { .. } => "half_open_connection",
            Self::Suspend { .. } => "suspension",
            Self::JoinLate { .. } => "late_join",
            Self::Crash {
                node: NodeId::Backend,
                ..
            } => "backend_crash",
            Self::Crash { .. } => "client_crash",
            Self::Wipe { .. } => "wipe",
            Self::Restore { .. } => "restore",
            Self::ShiftClock { .. } => "clock_shift",
            Self::DriftClock { .. } => "clock_drift",
            Self::Network { condition, .. } => match condition {
                NetworkCondition::Latency(_) => "latency",
                NetworkCondition::Loss(_) => "random_loss",
                NetworkCondition::Duplication(_) => "random_duplication",
                NetworkCondition::Reordering { .. } => "random_reordering",
            },
            Self::MessageFault(plan) => match plan.fault {
                MessageFault::Drop => "message_drop",
                MessageFault::Duplicate(_) => "message_duplication",
                MessageFault::Delay(_) => "message_delay",
            },
            Self::SyncLatency { .. } => "sync_latency",
            Self::FaultPoint { .. } => "fault_point",
        }
    }

    /// Returns the node whose state the action changes.
    pub fn find_node(&self) -> Option<NodeId> {
        match *self {
            Action::Edit(ref intent) => Some(intent.client.into()),
            Action::Offline { client, .. }
            | Action::ResetConnections { client }
            | Action::HalfOpenConnections { client, .. }
            | Action::Suspend { client, .. }
            | Action::JoinLate { client }
            | Action::Read { client, .. }
            | Action::Wipe { client, .. }
            | Action::Restore { client, .. } => Some(client.into()),
            Action::Crash { node, .. }
            | Action::ShiftClock { node, .. }
            | Action::DriftClock { node, .. } => Some(node),
            Action::Network { .. }
            | Action::MessageFault(_)
            | Action::SyncLatency { .. }
            | Action::FaultPoint { .. } => None,
        }
    }

    pub fn get_edit(&self) -> Option<&EditIntent> {
        match self {
            Self::Edit(edit) => Some(edit),
            _ => None,
        }
    }

    /// Returns every client that the action names.
    pub fn list_clients(&self) -> impl Iterator<Item = ClientId> {
        select_clients!(self,).copied()
    }

    pub fn list_clients_mut(&mut self) -> impl Iterator<Item = &mut ClientId> {
        select_clients!(self, mut)
    }

    /// Returns the lengths of the action's periods. Each begins when the previous one ends.
    pub fn list_durations(&self) -> impl Iterator<Item = VirtualDuration> {
        select_durations!(self).copied()
    }

    pub fn list_durations_mut(&mut self) -> impl Iterator<Item = &mut VirtualDuration> {
        select_durations!(self)
    }
}
