//! The kinds of fault that a contract declares and that coverage counts.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Defines [`FaultKind`] and its lists.
macro_rules! define_fault_kinds {
    (
        default { $($(#[$default_documentation:meta])* $default:ident,)+ }
        optional { $($(#[$optional_documentation:meta])* $optional:ident,)* }
    ) => {
        /// A kind of fault that an engine may claim to survive.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum FaultKind {
            $($(#[$default_documentation])* $default,)+
            $($(#[$optional_documentation])* $optional,)*
        }

        impl FaultKind {
            /// The kinds of the default contract. No release adds to them.
            pub const ALL: [Self; 16] = [$(Self::$default),+];
            /// Every kind in the order of declaration, with those that a contract must name.
            pub const KNOWN: &[Self] = &[$(Self::$default,)+ $(Self::$optional),*];
        }
    };
}

// A new kind goes last in `optional`, so that no engine gets a fault that it has not declared.
define_fault_kinds! {
    default {
        /// A message is lost.
        MessageLoss,
        /// A message arrives twice.
        MessageDuplication,
        /// A message is delayed.
        MessageReordering,
        /// A client has no network for a while.
        Offline,
        /// A connection closes at both ends.
        ConnectionReset,
        /// A connection breaks, and an end learns of it only later.
        HalfOpenConnection,
        /// A client's process crashes, or its device loses power.
        ClientCrash,
        /// A service of the backend crashes, or its device loses power.
        BackendCrash,
        /// A crash keeps part of an unsynced write, or a later write without an earlier one.
        TornWrite,
        /// A client handles no event for a while.
        Suspension,
        /// A client starts for the first time after the others.
        LateJoin,
        /// A client restarts with an empty disk.
        Wipe,
        /// A client restarts from a backup of its disk.
        Restore,
        /// A wall clock is wrong from the start.
        ClockOffset,
        /// A wall clock runs fast or slow.
        ClockDrift,
        /// A wall clock moves after its device has started.
        ClockJump,
    }
    optional {
        /// A client becomes a member of a notebook.
        Grant,
        /// A client stops being a member of a notebook.
        Revoke,
        /// The backend restarts from an older backup, or without any data.
        BackendRestore,
        /// A proxy answers a request with an error, before or after the backend has handled it.
        ErrorResponse,
        /// A device runs a previous version, and restarts on its disk with the next one.
        Upgrade,
        /// One of several services crashes, or is partitioned from the others.
        ServiceCrash,
        /// The disk is full, or its reads, writes or syncs fail.
        StorageError,
        /// A client's storage is cleared while its processes run.
        Eviction,
        /// Further processes of a client open, freeze, reload and close on its device.
        Tab,
        /// A proxy refuses one request with 400, 401, 403 or 413.
        PermanentError,
        /// A cache repeats an earlier response, where HTTP's caching rules allow that.
        StaleResponse,
        /// A captive portal answers each request with status 200 and its own page.
        AlteredResponse,
        /// A member of a notebook may only read it.
        ReadOnlyMember,
        /// The writes of a failed sync stay readable, as on Linux, but the next power loss destroys them.
        DelayedWriteLoss,
        /// A client's app is told that it leaves the foreground, and is soon suspended or killed.
        Background,
        /// A client replicates only the items that match its query, and changes that query.
        Subscription,
        /// A client's link has a limited bandwidth in each direction, also after the barrier.
        BandwidthLimit,
        /// One thread of a program is paused at a system call. The process host declares it for its engines.
        ThreadPause,
        /// A new client starts from a copy of another's disk, while that one goes on.
        DeviceClone,
    }
}

impl FaultKind {
    /// Returns whether the fault happens only to the backend, so that every client meets it.
    pub fn is_backend_fault(self) -> bool {
        matches!(
            self,
            Self::BackendCrash | Self::BackendRestore | Self::ServiceCrash
        )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
