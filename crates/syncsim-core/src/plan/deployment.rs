//! Checking that a plan's services and versions are those of an engine.

use super::{Action, Plan, Topology};
use crate::contract::{Contract, Service};
use crate::id::{NodeId, StepId};

/// Why an engine cannot execute a plan that was made for another contract.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DeploymentMismatch {
    #[error(
        "{0} needs a previous version, but the engine has none; pass --previous-engine, or declare \
         `previous_versions` in the contract"
    )]
    MissingVersion(StepId),
    #[error("the engine needs the service {0:?}, which is not in the plan's topology")]
    MissingService(String),
    #[error(
        "the plan has a client of the kind {0:?}, which is not among the build's `[[clients]]`"
    )]
    UnknownClientKind(String),
}

impl Plan {
    /// Returns the names of the backend's processes, the main one first.
    pub fn list_services(&self) -> impl Iterator<Item = &str> {
        self.topology.iter().flat_map(Topology::list_services)
    }

    /// Removes the services that `is_removed` selects, with their steps. If that is all of them, the
    /// main one stays without a name.
    pub fn remove_services(&mut self, is_removed: impl Fn(&str) -> bool) {
        self.steps.retain(|step| {
            !step
                .action
                .as_kind()
                .find_service()
                .is_some_and(&is_removed)
        });
        let removes_all = self.list_services().all(&is_removed);
        let Some(topology) = &mut self.topology else {
            return;
        };
        let mut is_retained_device = vec![false; topology.devices.len()];
        let mut is_main_service = true;
        for process in &mut topology.processes {
            let index = process.device.0 as usize;
            let is_service = topology.devices[index].node == NodeId::Backend;
            let is_last_service = is_service && std::mem::take(&mut is_main_service) && removes_all;
            if is_last_service {
                process.name.clear();
            }
            is_retained_device[index] |=
                !is_service || is_last_service || !is_removed(&process.name);
        }
        self.retain_devices(|device, _| is_retained_device[device.0 as usize]);
    }

    pub(crate) fn check_deployment(&self, contract: &Contract) -> Result<(), DeploymentMismatch> {
        let is_missing = |service: &&Service| {
            !service.is_optional && !self.list_services().any(|name| name == service.name)
        };
        if let Some(service) = contract.services.iter().find(is_missing) {
            return Err(DeploymentMismatch::MissingService(service.name.clone()));
        }
        let mut kind_names = self.list_client_kinds().map(|(_, name)| name);
        if let Some(name) = kind_names.find(|name| contract.find_client_kind(name).is_none()) {
            return Err(DeploymentMismatch::UnknownClientKind(name.to_owned()));
        }
        if !contract.previous_versions.is_empty() {
            return Ok(());
        }
        let mut steps = self.steps.iter();
        let upgrade = steps.find(|step| matches!(step.action, Action::Upgrade(_)));
        upgrade.map_or(Ok(()), |step| {
            Err(DeploymentMismatch::MissingVersion(step.id))
        })
    }
}
