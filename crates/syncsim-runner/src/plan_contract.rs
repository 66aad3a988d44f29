//! Checks a plan against the contract of a build that did not generate it.
//!
//! Such a build would ignore an undeclared step, or be blamed for it.

use syncsim_core::contract::{Contract, EditKind, FaultKind};
use syncsim_core::id::{NodeId, StepId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::plan::{
    Action, NetworkCondition, Plan, Step, StorageFailure, Topology, UnsyncedWrites,
};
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
    (plan.steps.iter()).try_for_each(|step| check_step(step, contract))?;
    (plan.topology.iter()).try_for_each(|topology| check_process_counts(topology, contract))
}

fn check_process_counts(topology: &Topology, contract: &Contract) -> Result<(), ContractMismatch> {
    let max_count = contract.max_client_process_count;
    for device in (topology.devices.iter()).filter(|device| device.node != NodeId::Backend) {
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

fn check_step(step: &Step, contract: &Contract) -> Result<(), ContractMismatch> {
    let require_any = |kinds: &[FaultKind]| match (kinds.iter())
        .any(|kind| contract.survived_faults.contains(kind))
    {
        true => Ok(()),
        false => Err(ContractMismatch::Fault(step.id, kinds[0])),
    };
    let kind = match &step.action {
        Action::Edit(edit) if !contract.edit_kinds.contains(&edit.kind) => {
            return Err(ContractMismatch::EditKind(step.id, edit.kind.clone()));
        }
        Action::FaultPoint(point) if !contract.fault_points.contains(&point.name) => {
            return Err(ContractMismatch::FaultPoint(step.id, point.name.clone()));
        }
        Action::Edit(_) | Action::FaultPoint(_) | Action::Read(_) | Action::SyncLatency(_) => {
            return Ok(());
        }
        Action::Network(network) if matches!(network.condition, NetworkCondition::Latency(_)) => {
            return Ok(());
        }
        Action::Network(_) | Action::MessageFault(_) => {
            let kind = step.action.as_kind().find_message_fault_kind();
            return kind.map_or(Ok(()), |kind| require_any(&[kind]));
        }
        Action::ShiftClock(_) => {
            return require_any(&[FaultKind::ClockJump, FaultKind::ClockOffset]);
        }
        Action::Crash(crash) => {
            if crash.unsynced_writes == UnsyncedWrites::Tear {
                require_any(&[FaultKind::TornWrite])?;
            }
            match crash.node {
                NodeId::Backend => FaultKind::BackendCrash,
                NodeId::Client(_) => FaultKind::ClientCrash,
            }
        }
        Action::Offline(_) => FaultKind::Offline,
        Action::ResetConnections(_) => FaultKind::ConnectionReset,
        Action::HalfOpenConnections(_) => FaultKind::HalfOpenConnection,
        Action::Suspend(_) => FaultKind::Suspension,
        Action::JoinLate(_) => FaultKind::LateJoin,
        Action::Wipe(_) => FaultKind::Wipe,
        Action::Restore(_) => FaultKind::Restore,
        Action::DriftClock(_) => FaultKind::ClockDrift,
        Action::Grant(_) => FaultKind::Grant,
        Action::Revoke(_) => FaultKind::Revoke,
        Action::RestoreBackend(_) => FaultKind::BackendRestore,
        Action::FailRequests(_) => FaultKind::ErrorResponse,
        Action::Upgrade(_) => FaultKind::Upgrade,
        Action::ServiceCrash(_) => FaultKind::ServiceCrash,
        Action::StorageError(error) => {
            if error.condition.failure == StorageFailure::SyncWithDelayedLoss {
                require_any(&[FaultKind::DelayedWriteLoss])?;
            }
            FaultKind::StorageError
        }
        Action::Evict(_) => FaultKind::Eviction,
        Action::Tab(_) => FaultKind::Tab,
        Action::RefuseRequest(_) => FaultKind::PermanentError,
        Action::RepeatResponses(_) => FaultKind::StaleResponse,
        Action::AlterResponses(_) => FaultKind::AlteredResponse,
        Action::ReadOnlyMember(_) => FaultKind::ReadOnlyMember,
    };
    require_any(&[kind])
}
