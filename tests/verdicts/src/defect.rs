//! The values of the engine option `defect`. Each is one condition in otherwise correct code.

use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::Error;

/// A defect of the engine. Its option value is its name in snake case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// The correct engine.
    #[default]
    None,

    // Conflict resolution and the form of reads.
    /// The backend appends an operation again when a client retries it.
    RetryAppliedTwice,
    /// The backend appends a retried creation again, and clients list its note twice.
    RetriedNoteListedTwice,
    /// The addition of a tag does not look whether the note has it.
    TagShownTwice,
    /// A deletion leaves its note in the list.
    DeletedNoteListed,
    /// A deletion only removes its note from the list.
    DeletedNoteReadable,
    /// A client shows a title only once it is confirmed, and pushes its waiting titles newest first.
    OlderTitleWins,
    /// A title that the note has had before counts as a retry.
    RepeatedTitleDropped,
    /// The check for cycles never forgets a parent.
    FormerChildRefusedAsParent,
    /// The tombstone of a tag wins over every later addition.
    RemovedTagNeverReturns,
    /// A client returns early from a write of the title that the note has.
    UnchangedTitleNotAcknowledged,
    /// The deletion of a note that is not visible is an error.
    AbsentNoteDeletionFails,
    /// An update that the backend orders after a deletion brings the note back.
    UpdateRevivesNote,
    /// No defect: the same behavior under a contract that declares it.
    DeclaredLastWriterWins,
    //
    // Acknowledgements and reads before settlement.
    /// The outbox is never stored, and no edit is acknowledged `local`.
    LocalNeverAcknowledged,
    /// An edit that is recovered from the outbox is never acknowledged `backend`.
    RecoveredEditsNotAcknowledged,
    /// An edit is acknowledged `local` only if the client is connected.
    LocalNeedsConnection,
    /// No defect: an edit is synced, and acknowledged `local` after the edits that wait behind it.
    AcknowledgedAfterBurst,
    /// Each edit is shown at first, and rejected a second later.
    EveryEditRejected,
    /// A rejection removes its edit from the outbox only in memory.
    RejectionNotStored,
    /// No defect: the same edits are rejected, and the rejections are written.
    StoredRejections,
    /// An edit is acknowledged `backend` as soon as it is in the outbox.
    BackendAcknowledgedEarly,
    /// The clients keep their journals in a static, and never write.
    ClientStateInStatic,
    /// The clients write and read their journals, but use the copy in a static.
    ClientPrefersStatic,
    /// The backend keeps its journal in a static, and never writes.
    BackendStateInStatic,
    /// The backend writes its journal, but reads the copy in a static.
    BackendPrefersStatic,
    /// The backend writes and reads its journal, but serves the copy in a static.
    BackendServesStatic,
    /// Only the outbox is stored, so a restarted client shows no synced note until it connects.
    SyncedNotesNotStored,
    /// A note whose creation is unconfirmed is shown without its tags and counter.
    UnconfirmedNoteLacksFields,
    /// A restarted client sends its stored outbox, but does not show it.
    RecoveredOutboxHidden,
    /// An unconfirmed increment is shown twice.
    UnconfirmedIncrementDoubled,
    /// An unconfirmed move is shown without the check for cycles.
    UnconfirmedMoveUnchecked,
    /// An unconfirmed title is shown with a suffix.
    UnconfirmedTitleMarked,
    //
    // Storage, crashes and settlement.
    /// The backend serves the records that a process crash left in the page cache without a sync.
    RecoveredLogNotSynced,
    /// A compaction of the backend's log appends to the temporary file that a crash left behind.
    TornTemporaryFileReused,
    /// No defect: the same compaction truncates that file first.
    TemporaryFileTruncated,
    /// There is no heartbeat, and the transport reports a dead connection only after 300 days.
    NoKeepalive,
    /// A client answers each of its own operations with another one after 20 ms.
    FastEcho,
    /// The same after 500 ms.
    SlowEcho,
    /// The same after 2 s, which is within the idle budget.
    EchoWithinIdleBudget,
    /// A client answers every operation with another one after 20 ms.
    EchoOfEveryOperation,
    //
    // Values.
    /// An empty title counts as no change.
    EmptyTitleSkipped,
    /// A title is cut after 255 characters.
    TitleTruncated,
    /// A title is cut after 65,535 characters.
    LargeTitleTruncated,
    /// A title that differs from the current one only in case counts as no change.
    TitleComparisonIgnoresCase,
    /// The same for trailing spaces.
    TitleComparisonIgnoresPadding,
    /// A title ends at its first NUL.
    TitleEndsAtNul,
    /// A title is stored without its outer whitespace.
    TitleTrimmed,
    /// Recovery skips a record whose edit has a line end.
    MultilineRecordSkipped,
    /// Tags are stored as one text with commas between them.
    TagsSplitAtCommas,
    /// An increment by an amount that the note has had before counts as a retry.
    EqualIncrementDropped,
    //
    // Connections.
    /// A client reconnects after 10 ms, also while it is offline.
    ReconnectWithoutBackoff,
    /// No defect: the same after 100 ms.
    ShortReconnectDelay,
    /// A client opens another connection every minute, and closes none.
    ConnectionLeak,
    /// No defect: it closes each of these connections after 40 minutes.
    ExpiringConnections,
    /// The backend sends no operation on a connection that is older than a day.
    SubscriptionExpires,
    /// A client pushes its outbox as one request, which fails above 1 MiB.
    OutboxExceedsRequestLimit,
    /// The same under a contract without text edits.
    TitlesExceedRequestLimit,
    /// No defect: the client disconnects when its app leaves the foreground.
    PausesInBackground,
    /// Back in the foreground, it connects only if it was connected when it left.
    ResumesOnlyIfConnected,
    /// A process that has started in the background does not connect in the foreground either.
    BackgroundStartNeverSyncs,
    //
    // Hangs.
}

impl Defect {
    /// Parses the value of the engine option.
    pub fn parse(name: &str) -> Result<Self, Error> {
        Self::deserialize(name.into_deserializer())
    }
}
