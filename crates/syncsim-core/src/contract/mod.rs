//! What an engine declares about itself. Plans and oracles stay within the contract.

mod client_kind;
mod client_share;
mod deployment;
mod edit_kind_table;
mod fault_kind;
mod node_contracts;
mod optional_edit_kind;
pub mod schema;
mod serialization;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::client_kind::ClientKind;
pub use self::client_share::{
    ClientShare, ClientShareError, ClientShareProblem, MAX_CLIENT_KIND_COUNT,
    MAX_CLIENT_KIND_NAME_BYTES, MAX_CLIENT_KIND_WEIGHT,
};
pub use self::deployment::{
    DeploymentError, MAX_PREVIOUS_VERSION_COUNT, PreviousVersion, Service, UpgradeOrder,
};
pub use self::edit_kind_table::{EditKindProperties, ItemEffect, SizeMeaning, get_item_effect};
pub use self::fault_kind::FaultKind;
pub use self::node_contracts::NodeContracts;
pub use self::optional_edit_kind::OptionalEditKind;
use self::schema::Schema;
use crate::time::VirtualDuration;

/// The guarantees that an engine gives and the environment that it needs.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Contract {
    /// The delivery guarantees that the engine needs.
    pub transport_mode: TransportMode,
    /// The time after which the transport's keepalive reports a silently broken connection as
    /// closed. An end that sends learns of it within 60 s. Both count towards `max_convergence_time`.
    pub transport_timeout: VirtualDuration,
    /// The edit kinds that the engine implements.
    pub edit_kinds: BTreeSet<EditKind>,
    /// The levels at which the engine acknowledges every edit that it does not reject.
    pub acknowledgement_levels: BTreeSet<AcknowledgementLevel>,
    /// Whether the engine may reject edits.
    pub rejects_edits: bool,
    /// Which outcomes of concurrent edits are right. A schema declares it for each collection instead.
    pub conflict_policy: ConflictPolicy,
    /// The collections of the schema model. Every other model needs `None`.
    pub schema: Option<Schema>,
    /// Whether two runs of text that are typed concurrently at one position each stay in one piece.
    pub forbids_interleaving: bool,
    /// The longest time from the last fault until all clients agree.
    pub max_convergence_time: VirtualDuration,
    /// How often a minute one timer may send or write once the engine has converged, for each
    /// notebook of a client and each membership of the backend. A timer that no edit has started
    /// and that leads to no write may do so ten times as often.
    pub idle_budget: u32,
    /// The faults that the engine claims to survive. No other fault is generated.
    pub survived_faults: BTreeSet<FaultKind>,
    /// The names passed to `Context::assert_sometimes`, so that unreached ones can be listed.
    pub sometimes_assertions: BTreeSet<String>,
    /// The names passed to `Context::should_inject_fault`. Plans enable only these.
    pub fault_points: BTreeSet<String>,
    /// The backend's processes, the main one first. Without any, it has one process without a name.
    pub services: Vec<Service>,
    /// The versions that devices may still run, the most recent first.
    pub previous_versions: Vec<PreviousVersion>,
    /// Whether a client may get a version before the backend.
    pub upgrade_order: UpgradeOrder,
    /// The most processes that the fault `tab` runs on one client's device.
    pub max_client_process_count: u32,
    /// The longest running time until a client has acknowledged an edit `local`, and until it has
    /// written what it shows to its storage.
    pub persistence_delay: VirtualDuration,
    /// Whether a client may leave out an item that it has not loaded from a read before settlement.
    pub partial_cache: bool,
    /// The checks that are switched off. Every output lists them.
    pub disabled_checks: BTreeSet<Check>,
    /// Whether a client that has restarted still acknowledges `backend` for, or rejects, each edit
    /// that it had acknowledged `local`. For that it must store the IDs of edits.
    pub resumes_acknowledgements: bool,
    /// Which edits survive a restore of the backend, if `survived_faults` has that fault.
    pub restore_policy: RestorePolicy,
    /// Whether a client receives values only from notebooks that it may read.
    pub isolates_notebooks: bool,
    /// Whether a client shows no item of a notebook that it has left. It is then read there too.
    pub hides_revoked_notebooks: bool,
    /// Whether a process may exit after a storage error or an eviction. It is then restarted.
    pub exits_on_storage_error: bool,
    /// In a build with `[[clients]]`, its kinds of client. The other keys are then what all of them
    /// promise together. The composite host sets it.
    #[doc(hidden)]
    pub client_kinds: Vec<ClientKind>,
    /// In a build of several parts, the `transport_timeout` of each: by the age of its version, and the
    /// name of its service or `None` for the client's part. The composite host sets it.
    #[doc(hidden)]
    #[serde(skip)]
    pub part_transport_timeouts: BTreeMap<(u32, Option<String>), VirtualDuration>,
}

impl Contract {
    /// Returns the default contract for the schema model, with every edit kind of `schema`.
    pub fn from_schema(schema: Schema) -> Self {
        Self {
            edit_kinds: schema.list_edit_kinds(),
            schema: Some(schema),
            ..Self::default()
        }
    }

    /// Like [`Self::from_schema`], for the rich text model: each text also has marks and undo.
    pub fn from_rich_text_schema(schema: Schema) -> Self {
        Self {
            edit_kinds: schema.list_rich_text_edit_kinds(),
            ..Self::from_schema(schema)
        }
    }

    /// Returns false if `check` is one of `disabled_checks`.
    pub fn is_check_enabled(&self, check: Check) -> bool {
        !self.disabled_checks.contains(&check)
    }

    /// Returns whether messages may have a latency. That reorders unordered messages, and even a
    /// constant one does, when delivery becomes prompt at the barrier.
    pub fn allows_latency(&self) -> bool {
        self.transport_mode == TransportMode::Ordered
            || is_fault_allowed(self, FaultKind::MessageReordering)
    }
}

impl Default for Contract {
    /// The strictest contract for the notebook model.
    fn default() -> Self {
        Self {
            transport_mode: TransportMode::Unordered,
            transport_timeout: VirtualDuration::from_secs(60),
            edit_kinds: EditKind::NOTEBOOK_KINDS.into(),
            acknowledgement_levels: [AcknowledgementLevel::Local, AcknowledgementLevel::Backend]
                .into(),
            rejects_edits: false,
            conflict_policy: ConflictPolicy::default(),
            schema: None,
            forbids_interleaving: false,
            max_convergence_time: VirtualDuration::from_secs(600),
            idle_budget: 90,
            survived_faults: FaultKind::ALL.into(),
            sometimes_assertions: BTreeSet::new(),
            fault_points: BTreeSet::new(),
            services: Vec::new(),
            previous_versions: Vec::new(),
            upgrade_order: UpgradeOrder::default(),
            max_client_process_count: 3,
            persistence_delay: VirtualDuration::from_secs(120),
            partial_cache: false,
            resumes_acknowledgements: false,
            restore_policy: RestorePolicy::default(),
            isolates_notebooks: false,
            hides_revoked_notebooks: false,
            exits_on_storage_error: false,
            disabled_checks: BTreeSet::new(),
            client_kinds: Vec::new(),
            part_transport_timeouts: BTreeMap::new(),
        }
    }
}

/// The delivery guarantees of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransportMode {
    /// Any message may be dropped, duplicated, delayed or reordered.
    Unordered,
    /// FIFO within a connection, as WebSocket is. Loss stalls or resets the connection.
    Ordered,
}

/// What clients do when the backend has lost edits in a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestorePolicy {
    /// Each author uploads its edits again.
    #[default]
    Reupload,
    /// Clients may discard their replicas, with the edits that the backend lacks.
    Reset,
}

/// How far an edit has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AcknowledgementLevel {
    /// The edit survives a crash of its device.
    Local,
    /// The edit survives the loss of its device.
    Backend,
}

impl fmt::Display for AcknowledgementLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A check that a contract may switch off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Check {
    /// A read reflects its client's own edits.
    OwnEditMissing,
    /// A read reflects what its client has shown before.
    ReadRegressed,
    /// A read before settlement shows no unknown, duplicated or rejected value.
    InvalidRead,
    /// A read shows only what its process has made, received or loaded.
    LeakedState,
    /// Every edit is acknowledged `local` within the persistence delay.
    LateAcknowledgement,
    /// An acknowledgement follows the write or the delivery that it reports.
    ImpossibleAcknowledgement,
    /// No timer keeps sending or writing above the idle budget.
    EndlessActivity,
    /// An edit from before a restart reaches `backend`, if the contract says so.
    ResumedAcknowledgement,
    /// A client receives no value that it may not read, if the contract says so.
    Isolation,
    /// Concurrent runs of text do not interleave, if the contract says so.
    InterleavedText,
    /// A status that a client reports is true.
    SyncStatus,
}

impl Check {
    /// Every check, in the order of declaration.
    pub const ALL: &[Self] = &[
        Self::OwnEditMissing,
        Self::ReadRegressed,
        Self::InvalidRead,
        Self::LeakedState,
        Self::LateAcknowledgement,
        Self::ImpossibleAcknowledgement,
        Self::EndlessActivity,
        Self::ResumedAcknowledgement,
        Self::Isolation,
        Self::InterleavedText,
        Self::SyncStatus,
    ];
}

impl fmt::Display for Check {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// How the engine resolves concurrent edits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConflictPolicy {
    /// Which write of a register wins.
    pub registers: RegisterPolicy,
    /// The unit in which writes conflict.
    pub scope: ConflictScope,
    /// What wins between a deletion and a concurrent update.
    pub deletion: DeletionPolicy,
}

/// Which of several writes of a register must win.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RegisterPolicy {
    /// A write wins over every write that its author saw.
    #[default]
    Causal,
    /// The write with the highest wall-clock time wins, even over one whose author saw it.
    WallClock,
}

/// The unit of data in which writes conflict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictScope {
    /// Concurrent writes to different fields of an item both survive.
    #[default]
    PerField,
    /// One of several concurrent versions of an item survives as a whole.
    PerRow,
    /// The backend keeps its version and drops a concurrent edit.
    ServerWins,
}

/// The outcome of a deletion and a concurrent update.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeletionPolicy {
    /// The item is deleted.
    #[default]
    DeleteWins,
    /// An update that is concurrent with a deletion keeps the item.
    UpdateWins,
    /// A deletion and an update are ordered as two writes to a register are: by logical timestamps,
    /// by the backend's order or, under [`RegisterPolicy::WallClock`], by the wall clock.
    LastWriterWins,
}

/// A kind of edit that a plan can contain.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditKind {
    /// Creates a note.
    CreateNote,
    /// Deletes a note.
    DeleteNote,
    /// Changes a note's parent.
    MoveNote,
    /// Replaces a note's title.
    SetTitle,
    /// Adds or removes a tag.
    SetTag,
    /// Adds to a note's counter.
    IncrementCounter,
    /// Inserts text into a note's body.
    InsertText,
    /// Deletes text from a note's body.
    DeleteText,
    /// Inserts a row.
    InsertRow,
    /// Replaces one column of a row.
    UpdateRow,
    /// Deletes a row.
    DeleteRow,
    /// An edit kind of a [`Schema`] or of an engine's own model, or an [`OptionalEditKind`].
    Custom(String),
}

impl EditKind {
    /// The default kinds of the notebook model.
    pub const NOTEBOOK_KINDS: [Self; 8] = [
        Self::CreateNote,
        Self::DeleteNote,
        Self::MoveNote,
        Self::SetTitle,
        Self::SetTag,
        Self::IncrementCounter,
        Self::InsertText,
        Self::DeleteText,
    ];
    /// The default kinds of the row model.
    pub const ROW_KINDS: [Self; 3] = [Self::InsertRow, Self::UpdateRow, Self::DeleteRow];
}

impl fmt::Display for EditKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_properties().name)
    }
}

/// Returns whether a plan for `contract` may contain faults of `kind`.
pub fn is_fault_allowed(contract: &Contract, kind: FaultKind) -> bool {
    let is_survived = |kind| contract.survived_faults.contains(&kind);
    is_survived(kind)
        && contract.find_missing_declaration(kind).is_none()
        && (contract.transport_mode == TransportMode::Unordered
// An ordered connection has no duplicates, and a loss resets it.
|| kind != FaultKind::MessageDuplication && (kind != FaultKind::MessageLoss || is_survived(FaultKind::ConnectionReset)))
}
