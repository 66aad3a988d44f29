//! The table of a plan's devices and processes.
//!
//! It begins with one process for each node and the contract's services. Faults then add
//! processes. Rows are only appended, so an index stays valid.

use syncsim_core::contract::{NodeContracts, Service};
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::{DevicePlan, ProcessPlan, Topology};
use syncsim_core::random::RandomKey;

use crate::scenario::Scenario;

pub(super) struct TopologyBuilder {
    topology: Topology,
    client_count: u32,
}

impl TopologyBuilder {
    pub fn new(
        scenario: &Scenario,
        contracts: &NodeContracts,
        client_count: u32,
        key: RandomKey,
    ) -> Self {
        let mut builder = Self {
            topology: Topology::create_default((0..client_count).map(ClientId)),
            client_count,
        };
        for device in &mut builder.topology.devices {
            device.client_kind = contracts.find_kind_name(device.node).map(String::from);
        }
        let key = key.derive_named("optional_services");
        let probability = scenario.services.optional_probability.sample(key);
        let has_optional_services = key.derive(0).draw_bool(probability);
        let is_present = |service: &&Service| has_optional_services || !service.is_optional;
        let mut services = contracts.shared.services.iter().filter(is_present);
        if let Some(main_service) = services.next() {
            builder.topology.processes[0].name = main_service.name.clone();
        }
        for service in services {
            let devices = &mut builder.topology.devices;
            let device = DeviceIndex(devices.len() as u32);
            devices.push(DevicePlan::new(NodeId::Backend));
            builder.add_process(device, service.name.clone());
        }
        builder
    }

    /// Adds a closed process to the device of `client`. Its processes are named `tab-1`, `tab-2` and so on.
    pub fn add_tab(&mut self, client: ClientId) -> ProcessIndex {
        let earlier_tabs = self.list_node_processes(client.into());
        let main_process = &mut self.topology.processes[earlier_tabs[0].0 as usize];
        main_process.name = "tab-1".into();
        let device = main_process.device;
        let tab = self.add_process(device, format!("tab-{}", earlier_tabs.len() + 1));
        self.topology.processes[tab.0 as usize].starts_closed = true;
        tab
    }

    /// Returns the processes of `node`, its main one first.
    pub fn list_node_processes(&self, node: NodeId) -> Vec<ProcessIndex> {
        let processes = (0..self.topology.processes.len() as u32).map(ProcessIndex);
        processes
            .filter(|&process| self.topology.find_node(process) == Some(node))
            .collect()
    }

    /// Returns the names of the backend's processes, the main one first.
    pub fn list_services(&self) -> Vec<String> {
        let services = self.topology.list_services();
        services.map(str::to_owned).collect()
    }

    /// Returns `None` for the topology that a plan has by default.
    pub fn finish(self) -> Option<Topology> {
        let default = Topology::create_default((0..self.client_count).map(ClientId));
        (self.topology != default).then_some(self.topology)
    }

    fn add_process(&mut self, device: DeviceIndex, name: String) -> ProcessIndex {
        let processes = &mut self.topology.processes;
        processes.push(ProcessPlan {
            device,
            name,
            starts_closed: false,
        });
        ProcessIndex(processes.len() as u32 - 1)
    }
}
