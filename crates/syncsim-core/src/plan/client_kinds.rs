//! The kinds of a plan's clients, and the faults that a step needs its node to have declared.

use std::collections::BTreeSet;

use super::action::{Background, LaunchInBackground};
use super::{Action, NetworkCondition, Plan, Step, StorageFailure, UnsyncedWrites};
use crate::contract::{Contract, FaultKind, NodeContracts};
use crate::id::{ClientId, NodeId};
use crate::time::VirtualTime;

impl Plan {
    /// Returns each client whose device names a kind, with that name.
    pub fn list_client_kinds(&self) -> impl Iterator<Item = (ClientId, &str)> {
        let devices = self.topology.iter().flat_map(|topology| &topology.devices);
        devices.filter_map(|device| match device.node {
            NodeId::Client(client) => Some((client, device.client_kind.as_deref()?)),
            NodeId::Backend => None,
        })
    }

    /// Returns the names of the kinds that have a client.
    pub fn list_kind_names(&self) -> BTreeSet<&str> {
        self.list_client_kinds().map(|(_, name)| name).collect()
    }

    /// Returns the contract of each node under `contract`. A client gets the first kind unless its
    /// device names another that `contract` has.
    pub fn resolve_contracts(&self, contract: Contract) -> NodeContracts {
        if contract.client_kinds.is_empty() {
            return NodeContracts::new(contract, []);
        }
        let mut client_kinds: Vec<_> = self.clients.iter().map(|client| (client.id, 0)).collect();
        for (client, name) in self.list_client_kinds() {
            if let Ok(index) = client_kinds.binary_search_by_key(&client, |entry| entry.0) {
                client_kinds[index].1 = contract.find_client_kind(name).unwrap_or(0);
            }
        }
        NodeContracts::new(contract, client_kinds)
    }
}

impl Step {
    /// Returns the kind of the step's fault, or `None` if every engine may get the step.
    pub fn find_fault_kind(&self) -> Option<FaultKind> {
        Some(match &self.action {
            Action::Edit(_)
            | Action::BulkEdit(_)
            | Action::FaultPoint(_)
            | Action::Read(_)
            | Action::SyncLatency(_) => {
                return None;
            }
            Action::Network(network)
                if matches!(network.condition, NetworkCondition::Latency(_)) =>
            {
                return None;
            }
            Action::Network(_) | Action::MessageFault(_) => {
                return self.action.as_kind().find_message_fault_kind();
            }
            Action::ShiftClock(_) if self.at == VirtualTime(0) => FaultKind::ClockOffset,
            Action::ShiftClock(_) => FaultKind::ClockJump,
            Action::Crash(crash) if crash.node == NodeId::Backend => FaultKind::BackendCrash,
            Action::Crash(_) => FaultKind::ClientCrash,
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
            Action::StorageError(_) => FaultKind::StorageError,
            Action::Evict(_) => FaultKind::Eviction,
            Action::Tab(_) => FaultKind::Tab,
            Action::RefuseRequest(_) => FaultKind::PermanentError,
            Action::RepeatResponses(_) => FaultKind::StaleResponse,
            Action::AlterResponses(_) => FaultKind::AlteredResponse,
            Action::ReadOnlyMember(_) => FaultKind::ReadOnlyMember,
            Action::Background(_) | Action::LaunchInBackground(_) => FaultKind::Background,
            Action::Subscribe(_) => FaultKind::Subscription,
            Action::LimitBandwidth(_) => FaultKind::BandwidthLimit,
            Action::PauseThread(_) => FaultKind::ThreadPause,
            Action::CloneDevice(_) => FaultKind::DeviceClone,
        })
    }

    /// Returns the second kind of fault that a field of the step's action adds to its own.
    pub fn find_added_fault_kind(&self) -> Option<FaultKind> {
        match &self.action {
            Action::Crash(crash) if crash.unsynced_writes == UnsyncedWrites::Tear => {
                Some(FaultKind::TornWrite)
            }
            Action::StorageError(error)
                if error.condition.failure == StorageFailure::SyncWithDelayedLoss =>
            {
                Some(FaultKind::DelayedWriteLoss)
            }
            Action::Background(Background { time, .. })
            | Action::LaunchInBackground(LaunchInBackground { time, .. })
                if time.is_killed =>
            {
                Some(FaultKind::ClientCrash)
            }
            Action::Offline(offline) if offline.silent => Some(FaultKind::HalfOpenConnection),
            Action::Revoke(revoke) if revoke.duration.is_some() => Some(FaultKind::Grant),
            Action::Upgrade(upgrade)
                if upgrade.node != NodeId::Backend && !upgrade.is_postponed =>
            {
                Some(FaultKind::ClientCrash)
            }
            _ => None,
        }
    }

    /// Removes what [`Step::find_added_fault_kind`] returns.
    pub fn remove_added_fault(&mut self) {
        debug_assert!(self.find_added_fault_kind().is_some());
        match &mut self.action {
            Action::Crash(crash) => crash.unsynced_writes = UnsyncedWrites::Lose,
            Action::StorageError(error) => {
                error.condition.failure = StorageFailure::SyncWithDataLoss;
            }
            Action::Background(Background { time, .. })
            | Action::LaunchInBackground(LaunchInBackground { time, .. }) => time.is_killed = false,
            Action::Offline(offline) => offline.silent = false,
            Action::Revoke(revoke) => revoke.duration = None,
            Action::Upgrade(upgrade) => upgrade.is_postponed = true,
            _ => {}
        }
    }

    /// Returns whether `predicate` holds for the contract of each node that the step concerns. A
    /// condition of all links applies only to those that allow it, so one client suffices for it.
    pub fn holds_for_nodes(
        &self,
        contracts: &NodeContracts,
        predicate: impl Fn(&Contract) -> bool,
    ) -> bool {
        let mut clients = self.action.list_clients().peekable();
        if clients.peek().is_some() {
            clients.all(|client| predicate(contracts.get_contract(client)))
        } else if matches!(self.action, Action::Network(_)) {
            contracts.has_any_client(predicate)
        } else {
            predicate(&contracts.shared)
        }
    }
}
