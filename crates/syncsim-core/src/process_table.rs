//! A plan's topology with the lookups that an execution needs. It never changes in an execution.

use crate::id::{ClientId, NodeId};
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex, TableIndex};
use crate::plan::{Plan, ProcessPlan, Topology};

/// A process's number holds its node's number below this bit, and its ordinal in the node above.
const ORDINAL_SHIFT: u32 = 16;

pub(crate) struct ProcessRow {
    pub plan: ProcessPlan,
    pub node: NodeId,
    /// The name of its client's kind, if the plan has one.
    pub client_kind: Option<String>,
    /// Identifies the process in random keys and in the trace hash. Unlike its index, it does not
    /// change when another node leaves the plan.
    pub number: u32,
    /// The next process of the same device, cyclically.
    pub next_on_device: ProcessIndex,
}

pub(crate) struct ProcessTable {
    pub rows: IndexedVec<ProcessIndex, ProcessRow>,
    /// Each list is ascending and not empty.
    pub device_processes: IndexedVec<DeviceIndex, Vec<ProcessIndex>>,
    /// By node number. Each list is ascending.
    node_processes: Vec<Vec<ProcessIndex>>,
}

impl ProcessTable {
    /// `plan` must be valid. Without a topology, each client ID up to the highest has a device, and
    /// those that the plan does not use never start.
    pub fn from_plan(plan: &Plan) -> Self {
        if let Some(topology) = &plan.topology {
            return Self::new(topology.clone());
        }
        let last_member = plan.clients.last().map(|client| client.id);
        let last_client = plan.find_implicit_member().or(last_member);
        let id_count = last_client.map_or(0, |client| client.0 + 1);
        Self::new(Topology::create_default((0..id_count).map(ClientId)))
    }

    pub fn new(topology: Topology) -> Self {
        let devices = topology.devices;
        let mut device_processes: IndexedVec<_, _> = devices.iter().map(|_| Vec::new()).collect();
        let highest_number = devices.iter().map(|device| device.node.to_number()).max();
        let mut node_processes = vec![Vec::new(); highest_number.unwrap_or(0) as usize + 1];
        let create_row = |(index, mut plan): (usize, ProcessPlan)| {
            let process = ProcessIndex::from_usize(index);
            let device = &devices[plan.device.to_usize()];
            let node = device.node;
            let earlier_processes = &mut node_processes[node.to_number() as usize];
            let ordinal = earlier_processes.len() as u32;
            earlier_processes.push(process);
            plan.starts_closed &= !device_processes[plan.device].is_empty();
            device_processes[plan.device].push(process);
            ProcessRow {
                plan,
                node,
                client_kind: device.client_kind.clone(),
                number: ordinal << ORDINAL_SHIFT | node.to_number(),
                next_on_device: process,
            }
        };
        let plans = topology.processes.into_iter().enumerate();
        let mut rows: IndexedVec<_, _> = plans.map(create_row).collect();
        for processes in device_processes.iter() {
            assert!(!processes.is_empty(), "every device runs a process");
            for (&process, &next) in processes.iter().zip(processes.iter().cycle().skip(1)) {
                rows[process].next_on_device = next;
            }
        }
        Self {
            rows,
            device_processes,
            node_processes,
        }
    }

    /// Returns the processes of `node`, the main one first. It is empty for an unknown client.
    pub fn list_node_processes(&self, node: NodeId) -> &[ProcessIndex] {
        let index = match node {
            NodeId::Backend => 0,
            NodeId::Client(client) => (client.0 as usize).saturating_add(1),
        };
        self.node_processes.get(index).map_or(&[], Vec::as_slice)
    }

    /// Returns the process that `node` addresses, which must be in the table.
    pub fn get_main_process(&self, node: NodeId) -> ProcessIndex {
        self.list_node_processes(node)[0]
    }

    /// Returns the backend's process `name`.
    pub fn find_service(&self, name: &str) -> Option<ProcessIndex> {
        let mut services = self.list_node_processes(NodeId::Backend).iter().copied();
        services.find(|&service| self.rows[service].plan.name == name)
    }

    /// Returns the processes that share a device with `process`, itself included.
    pub fn list_device_processes(&self, process: ProcessIndex) -> &[ProcessIndex] {
        &self.device_processes[self.get_device(process)]
    }

    #[inline]
    pub fn get_device(&self, process: ProcessIndex) -> DeviceIndex {
        self.rows[process].plan.device
    }
}

/// Names.
impl ProcessTable {
    /// Returns the name of `process`, unless it is empty or its node has no other process.
    pub fn find_process_name(&self, process: ProcessIndex) -> Option<&str> {
        let row = &self.rows[process];
        let is_ambiguous = self.list_node_processes(row.node).len() > 1;
        (is_ambiguous && !row.plan.name.is_empty()).then_some(&row.plan.name)
    }

    /// Returns, for example, `client 3`, `client 3 (tab-2)` or `client 3 (tab-2) [web]`.
    pub fn describe_process(&self, process: ProcessIndex) -> String {
        let row = &self.rows[process];
        let mut text = row.node.to_string();
        text.extend(
            self.find_process_name(process)
                .map(|name| format!(" ({name})")),
        );
        text.extend(row.client_kind.iter().map(|name| format!(" [{name}]")));
        text
    }
}
