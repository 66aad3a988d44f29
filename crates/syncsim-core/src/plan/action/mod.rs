//! The actions of steps: edits, reads and faults. Every fault ends at the barrier, whatever its
//! duration.
//!
//! Each kind is one module, with its fields, description, limits, effect and weaker forms. It
//! implements [`ActionKind`] and has one line in `define_actions!`.

mod altered_response;
mod backend_restore;
mod clock_drift;
mod clock_shift;
mod connection_reset;
mod crash;
mod edit;
mod environment;
mod error_response;
mod eviction;
mod fault_point;
mod grant;
mod half_open_connection;
mod kind;
mod late_join;
mod message_fault;
mod network;
mod offline;
mod permanent_error;
mod read;
mod read_only_member;
mod restore;
mod revoke;
mod service_crash;
mod stale_response;
mod storage_error;
mod suspension;
mod sync_latency;
mod tab;
mod upgrade;
mod values;
mod wipe;

use serde::{Deserialize, Serialize};

pub use self::environment::Environment;
pub use self::kind::{ActionKind, Fields, WeakerFault};
pub use self::service_crash::ServiceFailure;
pub use self::tab::TabChange;
use super::limits::{LimitError, check_duration};
use crate::id::{ClientId, NodeId};
use crate::time::VirtualDuration;

/// Defines [`Action`] and everything that lists its variants.
macro_rules! define_actions {
    ($($variant:ident($module:ident::$kind:ident),)+) => {
        $(pub use self::$module::$kind;)+

        /// What a step does.
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Action {
            $(
                #[doc = concat!("See [`", stringify!($kind), "`].")]
                $variant($kind),
            )+
        }

        $(impl From<$kind> for Action {
            fn from(action: $kind) -> Self {
                Self::$variant(action)
            }
        })+

        impl Action {
            /// Returns the behavior of this kind of action.
            pub fn as_kind(&self) -> &dyn ActionKind {
                match self {
                    $(Self::$variant(action) => action,)+
                }
            }

            /// Like [`Action::as_kind`], for changing the action.
            pub fn as_kind_mut(&mut self) -> &mut dyn ActionKind {
                match self {
                    $(Self::$variant(action) => action,)+
                }
            }
        }
    };
}

// Saved builds know a variant by its name and its index, so a new one goes last.
define_actions! {
    Edit(edit::EditIntent),
    Offline(offline::Offline),
    ResetConnections(connection_reset::ResetConnections),
    HalfOpenConnections(half_open_connection::HalfOpenConnections),
    Suspend(suspension::Suspend),
    JoinLate(late_join::JoinLate),
    Crash(crash::Crash),
    Wipe(wipe::Wipe),
    Restore(restore::Restore),
    ShiftClock(clock_shift::ShiftClock),
    DriftClock(clock_drift::DriftClock),
    Network(network::Network),
    MessageFault(message_fault::MessageFaultPlan),
    SyncLatency(sync_latency::SyncLatency),
    FaultPoint(fault_point::FaultPoint),
    Read(read::Read),
    Grant(grant::Grant),
    Revoke(revoke::Revoke),
    RestoreBackend(backend_restore::RestoreBackend),
    FailRequests(error_response::FailRequests),
    Upgrade(upgrade::Upgrade),
    ServiceCrash(service_crash::ServiceCrash),
    StorageError(storage_error::StorageError),
    Evict(eviction::Evict),
    Tab(tab::Tab),
    RefuseRequest(permanent_error::RefuseRequest),
    RepeatResponses(stale_response::RepeatResponses),
    AlterResponses(altered_response::AlterResponses),
    ReadOnlyMember(read_only_member::ReadOnlyMember),
}

impl Action {
    /// Returns `edit`, `read` or the kind of the fault.
    pub fn get_kind_name(&self) -> &'static str {
        self.as_kind().get_name()
    }

    /// Returns the node whose process or device the action changes.
    pub fn find_node(&self) -> Option<NodeId> {
        self.as_kind().find_node()
    }

    /// Returns `None` for a read or a fault.
    pub fn get_edit(&self) -> Option<&EditIntent> {
        let Self::Edit(edit) = self else {
            return None;
        };
        Some(edit)
    }

    /// Returns every client that the action names.
    pub fn list_clients(&self) -> impl Iterator<Item = ClientId> + use<> {
        let mut action = self.clone();
        let clients = action.as_kind_mut().get_fields().clients;
        clients.map(|client| client.copied()).into_iter().flatten()
    }

    /// Like [`Action::list_clients`], for changing them.
    pub fn list_clients_mut(&mut self) -> impl Iterator<Item = &mut ClientId> {
        self.as_kind_mut()
            .get_fields()
            .clients
            .into_iter()
            .flatten()
    }

    /// Returns the lengths of the action's periods. Each begins when the previous one ends.
    pub fn list_durations(&self) -> impl Iterator<Item = VirtualDuration> + use<> {
        let mut action = self.clone();
        let durations = action.as_kind_mut().get_fields().durations;
        durations
            .map(|duration| duration.copied())
            .into_iter()
            .flatten()
    }

    /// Like [`Action::list_durations`], for changing them.
    pub fn list_durations_mut(&mut self) -> impl Iterator<Item = &mut VirtualDuration> {
        self.as_kind_mut()
            .get_fields()
            .durations
            .into_iter()
            .flatten()
    }

    pub(super) fn check_limits(&self) -> Result<(), LimitError> {
        self.as_kind().check_values()?;
        self.list_durations()
            .try_for_each(|duration| check_duration("duration", duration))
    }
}
