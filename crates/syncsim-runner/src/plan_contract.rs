//! Checks a plan against the contract of a build that did not generate it.
//!
//! Such a build would ignore an undeclared step, or be blamed for it.

use syncsim_core::contract::{Contract, EditKind, FaultKind, NodeContracts};
use syncsim_core::id::{NodeId, StepId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::action::BulkEdit;
use syncsim_core::plan::{Action, Plan, Step, Topology};
use syncsim_core::result::{HarnessError, HarnessErrorReason};

/// What a plan uses although the contract does not declare it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContractMismatch {
    #[error("{0} has the edit kind {1}, which is not in the contract's `edit_kinds`")]
    EditKind(StepId, EditKind),
    #[error("{0} has the fault {1}, which is not in the contract's `survived_faults`")]
    Fault(StepId, FaultKind),
    #[error("{0} has the fault point {1:?}, which is not in the contract's `fault_points`")]
    FaultPoint(StepId, String),
    #[error("the plan has the service {0:?}, which is not in the contract's `services`")]
    Service(String),
    #[error("{0} has {1} processes, but the contract's `max_client_process_count` is {2}")]
    ProcessCount(NodeId, usize, u32),
    #[error(
        "the plan has a client of the kind {0:?}, which is not among the build's `[[clients]]`"
    )]
    ClientKind(String),
}

impl From<ContractMismatch> for HarnessError {
    fn from(mismatch: ContractMismatch) -> Self {
        Self {
            reason: HarnessErrorReason::InvalidPlan,
            message: mismatch.to_string(),
        }
    }
}

/// The simulator itself refuses a plan that lacks a service, or that needs a previous version which the build lacks.
pub fn check_plan_contract(plan: &Plan, contract: &Contract) -> Result<(), ContractMismatch> {
    let is_undeclared = |name: &&str| {
        !name.is_empty() && (contract.services.iter()).all(|service| service.name != *name)
    };
    if let Some(name) = plan.list_services().find(is_undeclared) {
        return Err(ContractMismatch::Service(name.to_owned()));
    }
    let mut kind_names = plan.list_kind_names().into_iter();
    if let Some(name) = kind_names.find(|name| contract.find_client_kind(name).is_none()) {
        return Err(ContractMismatch::ClientKind(name.to_owned()));
    }
    let contracts = plan.resolve_contracts(contract.clone());
    plan.steps
        .iter()
        .try_for_each(|step| check_step(step, &contracts))?;
    plan.topology
        .iter()
        .try_for_each(|topology| check_process_counts(topology, &contracts))
}

fn check_process_counts(
    topology: &Topology,
    contracts: &NodeContracts,
) -> Result<(), ContractMismatch> {
    for device in (topology.devices.iter()).filter(|device| device.node != NodeId::Backend) {
        let max_count = contracts.get_contract(device.node).max_client_process_count;
        let processes = (0..).map(ProcessIndex).take(topology.processes.len());
        let process_count = processes
            .filter(|&process| topology.find_node(process) == Some(device.node))
            .count();
        if process_count > max_count.max(1) as usize {
            return Err(ContractMismatch::ProcessCount(
                device.node,
                process_count,
                max_count,
            ));
        }
    }
    Ok(())
}

fn check_step(step: &Step, contracts: &NodeContracts) -> Result<(), ContractMismatch> {
    match &step.action {
        Action::Edit(edit) | Action::BulkEdit(BulkEdit { edit, .. })
            if !contracts
                .get_contract(edit.client)
                .edit_kinds
                .contains(&edit.kind) =>
        {
            return Err(ContractMismatch::EditKind(step.id, edit.kind.clone()));
        }
        Action::FaultPoint(point) if !contracts.shared.fault_points.contains(&point.name) => {
            return Err(ContractMismatch::FaultPoint(step.id, point.name.clone()));
        }
        _ => {}
    }
    // The shrinker of a build without kinds moves a shift of a clock to time 0, and makes an offline
    // period silent, without asking its contract. Saved plans have such steps.
    let is_exact = contracts.has_kinds();
    let is_declared = |kind| {
        step.holds_for_nodes(contracts, |contract| {
            let faults = &contract.survived_faults;
            match kind {
                FaultKind::ClockOffset | FaultKind::ClockJump if !is_exact => {
                    faults.contains(&FaultKind::ClockOffset)
                        || faults.contains(&FaultKind::ClockJump)
                }
                _ => faults.contains(&kind),
            }
        })
    };
    let added_kind = step.find_added_fault_kind().filter(|_| {
        is_exact
            || !matches!(
                step.action,
                Action::Offline(_) | Action::Revoke(_) | Action::Upgrade(_)
            )
    });
    let mut kinds = added_kind.into_iter().chain(step.find_fault_kind());
    match kinds.find(|&kind| !is_declared(kind)) {
        Some(kind) => Err(ContractMismatch::Fault(step.id, kind)),
        None => Ok(()),
    }
}
