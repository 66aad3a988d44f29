//! The actions of steps: edits, reads and faults. Every fault ends at the barrier, whatever its
//! duration, except a bandwidth limit.
//!
//! Each kind is one module, with its fields, description, limits, effect and weaker forms. It
//! implements [`ActionKind`] and has one line in `define_actions!`.

mod access;
mod backend;
mod bulk_edit;
mod device;
mod edit;
mod environment;
mod fault_point;
mod kind;
mod link;
mod proxy;
mod read;
mod values;

use serde::{Deserialize, Serialize};

pub use self::access::subscribe::VALUE_PREFIXES;
pub use self::backend::service_crash::ServiceFailure;
pub use self::device::background::BackgroundTime;
pub use self::device::tab::TabChange;
pub use self::environment::Environment;
pub use self::kind::{ActionKind, Fields, WeakerFault};
use super::limits::{LimitError, check_duration};
use crate::id::{ClientId, NodeId};
use crate::time::VirtualDuration;

/// Defines [`Action`] and everything that lists its variants.
macro_rules! define_actions {
    ($($variant:ident($kind:ident in $($module:ident)::+),)+) => {
        $(pub use self::$($module::)+$kind;)+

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
    Edit(EditIntent in edit),
    Offline(Offline in link::offline),
    ResetConnections(ResetConnections in link::connection_reset),
    HalfOpenConnections(HalfOpenConnections in link::half_open_connection),
    Suspend(Suspend in device::suspension),
    JoinLate(JoinLate in device::late_join),
    Crash(Crash in device::crash),
    Wipe(Wipe in device::wipe),
    Restore(Restore in device::restore),
    ShiftClock(ShiftClock in device::clock_shift),
    DriftClock(DriftClock in device::clock_drift),
    Network(Network in link::network),
    MessageFault(MessageFaultPlan in link::message_fault),
    SyncLatency(SyncLatency in device::sync_latency),
    FaultPoint(FaultPoint in fault_point),
    Read(Read in read),
    Grant(Grant in access::grant),
    Revoke(Revoke in access::revoke),
    RestoreBackend(RestoreBackend in backend::backend_restore),
    FailRequests(FailRequests in proxy::error_response),
    Upgrade(Upgrade in device::upgrade),
    ServiceCrash(ServiceCrash in backend::service_crash),
    StorageError(StorageError in device::storage_error),
    Evict(Evict in device::eviction),
    Tab(Tab in device::tab),
    RefuseRequest(RefuseRequest in proxy::permanent_error),
    RepeatResponses(RepeatResponses in proxy::stale_response),
    AlterResponses(AlterResponses in proxy::altered_response),
    ReadOnlyMember(ReadOnlyMember in access::read_only_member),
    Background(Background in device::background),
    LaunchInBackground(LaunchInBackground in device::background),
    Subscribe(Subscribe in access::subscribe),
    LimitBandwidth(LimitBandwidth in link::bandwidth_limit),
    PauseThread(PauseThread in device::thread_pause),
    CloneDevice(CloneDevice in device::clone),
    BulkEdit(BulkEdit in bulk_edit),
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

    /// Returns the edit, which a bulk step repeats, or `None` for a read or a fault.
    pub fn get_edit(&self) -> Option<&EditIntent> {
        match self {
            Self::Edit(edit) | Self::BulkEdit(BulkEdit { edit, .. }) => Some(edit),
            _ => None,
        }
    }

    /// Like [`Action::get_edit`], for changing it.
    pub fn get_edit_mut(&mut self) -> Option<&mut EditIntent> {
        match self {
            Self::Edit(edit) | Self::BulkEdit(BulkEdit { edit, .. }) => Some(edit),
            _ => None,
        }
    }

    /// Returns the client whose access or query the action makes differ from that of other members.
    pub fn find_restricted_client(&self) -> Option<ClientId> {
        match self {
            Self::Grant(_) | Self::Revoke(_) | Self::ReadOnlyMember(_) | Self::Subscribe(_) => {
                self.list_clients().next()
            }
            _ => None,
        }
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
