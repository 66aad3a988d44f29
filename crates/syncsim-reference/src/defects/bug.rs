//! The injectable bugs.

use strum::{Display, EnumString, VariantArray, VariantNames};
use syncsim::EngineOptions;

/// A value of the engine option `bug`. `Display` and `FromStr` use the name in snake case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, VariantArray, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Bug {
    /// A client acknowledges an edit before its write is synced.
    AckBeforeSync,
    /// Of concurrent titles, each client keeps the one that arrives last.
    ArrivalOrderTiebreak,
    /// The backend confirms and broadcasts operations before they are synced.
    BackendAckBeforeWrite,
    /// A client acknowledges only the first of the edits that one page confirms.
    BatchAcknowledgedOnce,
    /// A client's compaction deletes the old snapshot before the new one is durable.
    CompactionDeletesSnapshot,
    /// The backend applies a retried push twice.
    DuplicateApplied,
    /// The echo of a note's creation undoes its local deletion, on all clients.
    EchoResurrectsNote,
    /// A client takes a 503 response for a permanent rejection, and drops the batch that it has pushed.
    ErrorResponseDropsBatch,
    /// A client that is granted access starts at the head of the log, and gets only newer operations.
    GrantSkipsBackfill,
    /// A client that is retrying a request or waiting for a missing page gets a late snapshot, in
    /// response to an earlier request, and discards the edit that it is syncing. This is rare.
    LateSnapshotDropsEdit,
    /// An insertion of more than 128 bytes does not fit a client's buffer. The error is ignored, so
    /// an operation without the text is stored, sent and acknowledged.
    LongInsertionDropped,
    /// Clients do not break the cycle that concurrent moves form.
    MoveCycle,
    /// When a gap closes, a client applies only the first of the pages that waited for it.
    PendingUpdateStuck,
    /// A client caches the notes that it has deleted, and hides a later creation of the same ID.
    RecreatedItemStaysDeleted,
    /// After a restore of the backend, clients keep their cursors and upload nothing again.
    RestoreNotReuploaded,
    /// A client takes a failed load for an empty notebook, which it then saves.
    ReadErrorOverwrites,
    /// A client's retry timer survives the end of its connection.
    RetryAfterClose,
    /// After a retried push, a client treats every response as a reason to retry again.
    RetryLoop,
    /// A client skips one operation too many in a page that overlaps what it has.
    SkippedBatchItem,
    /// The backend's compaction omits the operation that follows the previous snapshot.
    SnapshotOmitsGap,
    /// A request that was outstanding on an earlier connection blocks all later ones.
    StaleConnectionState,
    /// A tab learns of another's operations only by notification, and until then reuses their IDs.
    TabsShareSequence,
    /// A pull skips operations with a timestamp older than the newest one that the client has.
    TimestampCursor,
    /// A client takes an insertion's offset in UTF-16 code units for an offset in characters.
    #[strum(serialize = "utf16_index")]
    Utf16Index,
    /// With API instances, a pull reports the latest assigned position as its end, although the
    /// commit of another connection's push is still open. The cursor passes those operations.
    CursorPassesOpenCommit,
    /// The previous version skips the operations of the counter, which it does not know, and the
    /// newer one does not fetch them again.
    UpgradeSkipsBackfill,
    /// A client ignores that the write of an edit has failed, and acknowledges it.
    WriteErrorAcknowledged,
    /// After a permanent error, a client moves the first edit to the end of its outbox, so that the
    /// later ones overtake it.
    RefusedEditOvertaken,
    /// A client takes a cached head, which precedes its cursor, for proof that its latest note does not
    /// exist, and hides that note for a while.
    StaleResponseHidesNote,
    /// A client takes a captive portal's page for proof that the backend is reachable, and reconnects
    /// without a backoff.
    PortalPageSkipsBackoff,
    /// A read-only member applies the permission check of local edits to the operations that it downloads.
    ReadOnlyDropsDownloads,
    /// A client reports `synced` only when an upload ends, so not after it connects with an empty outbox.
    StatusStaysSyncing,
    /// A client reports `synced` once it has sent its outbox, without waiting for the confirmation.
    SyncedBeforeConfirmation,
    /// If the backend's recovered log ends with a creation, and the push that repeats it arrives twice
    /// at once, it takes the copy for another note with the same ID, and deletes the note. This is rare, and has
    /// the symptom of [`Self::AckBeforeSync`].
    RepeatedCreationDeletesNote,
    /// The catch-up after a reconnection has no removal for a note that has stopped matching the query.
    CatchUpOmitsRemoval,
    /// A client keeps its cursor when its query changes, so a note that newly matches appears only once it
    /// changes again.
    WiderQuerySkipsBackfill,
    /// A client that evicts a note outside its query removes that note's operations from the outbox too.
    EvictionDropsPendingEdit,
    /// A client reconnects if a response takes more than a fixed time, so a download that needs longer on a slow
    /// link restarts forever.
    DownloadRestartsForever,
    /// A client takes each broadcast operation of an author that its storage names as its own for an echo, and skips
    /// it. A clone thus ignores the later edits of the device that it was copied from.
    CloneIgnoresSource,
    /// A client selects its outbox with one SQL variable for each entry. With more than 999 the statement fails,
    /// so the client never uploads again.
    LargeOutboxNeverUploads,
    /// A client stores a snapshot with one parameter for each note, which fails beyond 65,535.
    LargeSnapshotFailsInsert,
}

impl Bug {
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;

    /// Returns true if only a client with a query has this bug. It then implies `subscriptions=true`.
    pub fn needs_subscriptions(self) -> bool {
        matches!(
            self,
            Self::CatchUpOmitsRemoval
                | Self::WiderQuerySkipsBackfill
                | Self::EvictionDropsPendingEdit
        )
    }

    /// Returns true if only a slow link shows this bug. It then implies `bandwidth=true`.
    pub fn needs_bandwidth_limits(self) -> bool {
        self == Self::DownloadRestartsForever
    }

    /// Returns the options of the engine that has the same contract, but not the bug.
    pub fn create_fixed_options(self) -> EngineOptions {
        let options = [
            ("subscriptions", self.needs_subscriptions()),
            ("bandwidth", self.needs_bandwidth_limits()),
            ("clones", self == Self::CloneIgnoresSource),
        ];
        options
            .map(|(key, value)| (key.to_owned(), value.to_string()))
            .into()
    }

    /// Returns true if this bug needs more edits than a plan of `quick` has. The preset `bulk` finds it.
    pub fn needs_bulk_steps(self) -> bool {
        matches!(
            self,
            Self::LargeOutboxNeverUploads | Self::LargeSnapshotFailsInsert
        )
    }

    /// Returns true if a few thousand seeds of `quick` may all pass with this bug.
    pub fn is_rare(self) -> bool {
        matches!(
            self,
            Self::LateSnapshotDropsEdit | Self::RepeatedCreationDeletesNote
        ) || self.needs_bulk_steps()
    }
}
