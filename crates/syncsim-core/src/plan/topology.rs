//! The table of a plan's devices and processes.

use std::collections::{BTreeMap, BTreeSet};

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::contract::ClientShare;
use crate::id::{ClientId, NodeId};
use crate::index::{
    DeviceIndex, MAX_NODE_PROCESS_COUNT, MAX_PROCESS_NAME_BYTES, ProcessIndex, TableIndex,
};

/// The devices of an execution, and the processes that run on them.
///
/// A client has exactly one device, and the backend has one or more. Every device runs at least one
/// process. A node's first process is its main process, which a [`NodeId`] alone addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// Indexed by [`DeviceIndex`].
    pub devices: Vec<DevicePlan>,
    /// Indexed by [`ProcessIndex`].
    pub processes: Vec<ProcessPlan>,
}

/// A disk with its page cache, a wall clock and a network link.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DevicePlan {
    /// The client or the backend that the device belongs to.
    pub node: NodeId,
    /// The name of the client's kind, in a build with `[[clients]]`. `None` then means the first.
    #[serde(default)]
    pub client_kind: Option<String>,
}

impl DevicePlan {
    /// Returns a device of `node` that names no kind.
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            client_kind: None,
        }
    }
}

/// JSON omits an absent kind, so that a plan without kinds has the text that earlier releases read.
/// `skip_serializing_if` would also omit it in postcard, which has no field names.
impl Serialize for DevicePlan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_kind = self.client_kind.is_some() || !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("DevicePlan", 1 + usize::from(has_kind))?;
        fields.serialize_field("node", &self.node)?;
        if has_kind {
            fields.serialize_field("client_kind", &self.client_kind)?;
        }
        fields.end()
    }
}

/// One instance of an engine's client or backend, with its own memory, timers and connections.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessPlan {
    /// The device that the process runs on.
    pub device: DeviceIndex,
    /// The name of a backend service or of a client's process. It is unique within its node.
    pub name: String,
    /// Whether the process waits for a `Tab` step that opens it. A device's first process never does.
    pub starts_closed: bool,
}

/// Why a topology does not fit its plan.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum TopologyError {
    #[error("{0} belongs to {1}, which is not in the plan")]
    UnknownClient(DeviceIndex, ClientId),
    #[error("{0} has more than one device")]
    SeveralDevices(ClientId),
    #[error("{0} has no device")]
    MissingDevice(NodeId),
    #[error("{0} runs on {1}, which is not in `devices`")]
    UnknownDevice(ProcessIndex, DeviceIndex),
    #[error("{0} runs no process")]
    EmptyDevice(DeviceIndex),
    #[error("{0} has more than {MAX_NODE_PROCESS_COUNT} processes")]
    TooManyProcesses(NodeId),
    #[error("the name of {0} is longer than {MAX_PROCESS_NAME_BYTES} bytes")]
    LongName(ProcessIndex),
    #[error("{0} has two processes with the name {1:?}")]
    RepeatedName(NodeId, String),
    #[error("{0} has a `client_kind` that is not the name of a kind, or belongs to the backend")]
    ClientKind(DeviceIndex),
}

impl Topology {
    /// Returns the node of `process`, or `None` if the table lacks that process or its device.
    pub fn find_node(&self, process: ProcessIndex) -> Option<NodeId> {
        let device = self.processes.get(process.to_usize())?.device;
        Some(self.devices.get(device.to_usize())?.node)
    }

    /// Returns the name of the kind of `node`, if its device has one.
    pub fn find_client_kind(&self, node: NodeId) -> Option<&str> {
        let device = self.devices.iter().find(|device| device.node == node)?;
        device.client_kind.as_deref()
    }

    /// Returns the names of the backend's processes, the main one first.
    pub fn list_services(&self) -> impl Iterator<Item = &str> {
        let processes = (0..).map(ProcessIndex).zip(&self.processes);
        processes
            .filter(|&(process, _)| self.find_node(process) == Some(NodeId::Backend))
            .map(|(_, plan)| plan.name.as_str())
    }

    /// Checks that the table has the backend and exactly the `clients` of a plan.
    pub(super) fn validate(&self, clients: &BTreeSet<ClientId>) -> Result<(), TopologyError> {
        let mut names = BTreeMap::<NodeId, BTreeSet<&str>>::new();
        for (device, plan) in (0..).map(DeviceIndex).zip(&self.devices) {
            let is_valid_kind =
                |name: &str| plan.node != NodeId::Backend && ClientShare::is_valid_name(name);
            if !plan.client_kind.as_deref().is_none_or(is_valid_kind) {
                return Err(TopologyError::ClientKind(device));
            }
            let is_repeated = names.insert(plan.node, BTreeSet::new()).is_some();
            match plan.node {
                NodeId::Client(client) if !clients.contains(&client) => {
                    return Err(TopologyError::UnknownClient(device, client));
                }
                NodeId::Client(client) if is_repeated => {
                    return Err(TopologyError::SeveralDevices(client));
                }
                NodeId::Client(_) | NodeId::Backend => {}
            }
        }
        let mut nodes =
            std::iter::once(NodeId::Backend).chain(clients.iter().copied().map(NodeId::Client));
        if let Some(node) = nodes.find(|node| !names.contains_key(node)) {
            return Err(TopologyError::MissingDevice(node));
        }
        let mut empty_devices: BTreeSet<_> = (0..self.devices.len())
            .map(DeviceIndex::from_usize)
            .collect();
        for (process, plan) in (0..).map(ProcessIndex).zip(&self.processes) {
            let node = self.find_node(process);
            let node = node.ok_or(TopologyError::UnknownDevice(process, plan.device))?;
            empty_devices.remove(&plan.device);
            let node_names = names.entry(node).or_default();
            if plan.name.len() > MAX_PROCESS_NAME_BYTES {
                return Err(TopologyError::LongName(process));
            } else if !node_names.insert(&plan.name) {
                return Err(TopologyError::RepeatedName(node, plan.name.clone()));
            } else if node_names.len() > MAX_NODE_PROCESS_COUNT {
                return Err(TopologyError::TooManyProcesses(node));
            }
        }
        (empty_devices.first()).map_or(Ok(()), |&device| Err(TopologyError::EmptyDevice(device)))
    }

    /// Removes the other devices and their processes. Returns the new index of each process that
    /// remains.
    pub(super) fn retain_devices(
        &mut self,
        is_retained: impl Fn(DeviceIndex, NodeId) -> bool,
    ) -> BTreeMap<ProcessIndex, ProcessIndex> {
        let mut device_indexes = BTreeMap::new();
        for (index, plan) in (0..)
            .map(DeviceIndex)
            .zip(std::mem::take(&mut self.devices))
        {
            if is_retained(index, plan.node) {
                device_indexes.insert(index, DeviceIndex::from_usize(self.devices.len()));
                self.devices.push(plan);
            }
        }
        let mut process_indexes = BTreeMap::new();
        for (index, plan) in (0..)
            .map(ProcessIndex)
            .zip(std::mem::take(&mut self.processes))
        {
            if let Some(&device) = device_indexes.get(&plan.device) {
                process_indexes.insert(index, ProcessIndex::from_usize(self.processes.len()));
                self.processes.push(ProcessPlan { device, ..plan });
            }
        }
        process_indexes
    }

    /// Returns one device with one unnamed process for the backend, then for each of `clients`.
    pub fn create_default(clients: impl IntoIterator<Item = ClientId>) -> Self {
        let nodes = std::iter::once(NodeId::Backend).chain(clients.into_iter().map(NodeId::Client));
        let devices: Vec<_> = nodes.map(DevicePlan::new).collect();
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
