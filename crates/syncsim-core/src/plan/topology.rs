//! The table of a plan's devices and processes.

use serde::{Deserialize, Serialize};

use crate::id::{ClientId, NodeId};
use crate::index::DeviceIndex;

/// The devices of an execution, and the processes that run on them.
///
/// A client has exactly one device, and the backend has one or more. Every device runs at least one
/// process. A node's first process is its main process, which a [`NodeId`] alone addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// Indexed by [`DeviceIndex`].
    pub devices: Vec<DevicePlan>,
    /// Indexed by [`ProcessIndex`](crate::index::ProcessIndex).
    pub processes: Vec<ProcessPlan>,
}

/// A disk with its page cache, a wall clock and a network link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DevicePlan {
    /// The client or the backend that the device belongs to.
    pub node: NodeId,
}

/// One instance of an engine's client or backend, with its own memory, timers and connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessPlan {
    /// The device that the process runs on.
    pub device: DeviceIndex,
    /// The name of a backend service or of a client's process. It is unique within its node.
    pub name: String,
    /// The version of the engine that the process runs, counted from 0.
    pub engine_version: u32,
}

impl Topology {
    /// Returns one device with one unnamed process for the backend, then for each of `clients`.
    pub fn create_default(clients: impl IntoIterator<Item = ClientId>) -> Self {
        let nodes = std::iter::once(NodeId::Backend).chain(clients.into_iter().map(NodeId::Client));
        let devices: Vec<_> = nodes.map(|node| DevicePlan { node }).collect();
        let create_process = |index| ProcessPlan {
            device: DeviceIndex(index),
            ..ProcessPlan::default()
        };
        Self {
            processes: (0..devices.len() as u32).map(create_process).collect(),
            devices,
        }
    }
}
