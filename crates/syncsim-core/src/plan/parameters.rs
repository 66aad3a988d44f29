//! The values of faults that the simulator keeps after their steps have run.

use serde::{Deserialize, Serialize};

use super::limits::MAX_DURATION;
use crate::distribution::Distribution;
use crate::id::MessageKey;
use crate::random::Probability;
use crate::time::VirtualDuration;

/// Crashes a node inside a handler, right after its `count`-th effect of a kind from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrashTrigger {
    /// The kind of effect that is counted.
    pub after_effect: EffectKind,
    /// At least 1.
    pub count: u32,
}

/// The effects that a [`CrashTrigger`] can count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectKind {
    /// Any of the kinds below.
    Any,
    /// Any storage operation, including syncs.
    Storage,
    /// A creation of a file, or a write to a file or a key.
    Write,
    /// A deletion, rename or truncation of a file, or a deletion of a key.
    Delete,
    /// The start of a sync, which the crash interrupts.
    SyncStart,
    /// The completion of a sync, before the engine learns of it.
    SyncCompletion,
    /// A sent message.
    Send,
    /// A connection attempt.
    Connect,
    /// An acknowledgement or a rejection of an edit.
    Acknowledgement,
    /// A write at offset 0 of a file, as of a new snapshot or of a header. It is a `Write` too.
    FileStart,
}

/// What a crash does to writes that no completed sync covers. `Keep` is a process crash, and the
/// others are power losses, after which whatever remains is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnsyncedWrites {
    /// All of them are lost.
    Lose,
    /// They stay in the page cache: readable, and unsynced until a later sync covers them.
    Keep,
    /// A random prefix of them survives, each one whole.
    KeepPrefix,
    /// Each one is kept, lost or torn at random.
    Tear,
}

/// What a `Network` step does to the messages of its links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum NetworkCondition {
    /// Each message takes this long.
    Latency(Distribution<VirtualDuration>),
    /// Each message is lost with this probability.
    Loss(Probability),
    /// Each message is duplicated with this probability.
    Duplication(Probability),
    /// Some messages take longer, so that later ones overtake them.
    Reordering {
        /// The probability that a message is delayed.
        probability: Probability,
        /// The time that is added to its latency.
        delay: Distribution<VirtualDuration>,
    },
}

/// One direction of a client's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkDirection {
    /// What the client sends.
    Upload,
    /// What the client receives.
    Download,
}

/// Returns the time that `byte_count` bytes take at `bits_per_second`, but at most [`MAX_DURATION`].
pub(crate) fn compute_transfer_time(byte_count: u64, bits_per_second: u32) -> VirtualDuration {
    let micros = (u128::from(byte_count) * 8 * 1_000_000).div_ceil(bits_per_second.into());
    VirtualDuration(micros.min(MAX_DURATION.0.into()) as u64)
}

/// Which message of a link gets a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MessageSelector {
    /// The message with this causal path, whenever it is sent; the step's time is informative.
    Key(MessageKey),
    /// The first message on the link from the step's time on, after `skip_count` others. This form
    /// is readable and keeps its meaning on another build.
    Next {
        /// The number of messages that pass first.
        skip_count: u32,
    },
}

/// What happens to one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageFault {
    /// In ordered mode this resets the connection.
    Drop,
    /// A copy arrives this long after sending. It has no effect in ordered mode.
    Duplicate(VirtualDuration),
    /// The message takes this long. In ordered mode later messages wait for it.
    Delay(VirtualDuration),
}

/// The storage calls that a `StorageError` step makes fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StorageFailure {
    /// Creations, and writes that need more space.
    DiskFull,
    /// Reads of content.
    Read,
    /// Every change.
    Write,
    /// Syncs. The unsynced writes stay in the page cache.
    Sync,
    /// Syncs, which also undo the unsynced writes in their scope.
    SyncWithDataLoss,
    /// Syncs. The unsynced writes of the files in their scope stay readable, but no later sync saves them.
    SyncWithDelayedLoss,
}

/// Which storage calls of a device fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorageCondition {
    /// The kind of call.
    pub failure: StorageFailure,
    /// The number of such calls that succeed first.
    pub skip_count: u32,
    /// Whether only one call fails.
    pub is_transient: bool,
}

/// A group of system calls, or of instructions. A pause counts only those of one group, so the many calls of a
/// language's runtime neither hide a rare one nor change its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PausePointKind {
    /// Reads, writes and syncs of the device's files, and changes of its directories.
    Disk,
    /// Calls on sockets.
    Socket,
    /// Writes to stdout and stderr.
    Output,
    /// Futexes, pipes and event counters, with which threads wake each other.
    Synchronization,
    /// Reads of a clock.
    Clock,
    /// All other calls, such as polls, sleeps and mappings.
    Other,
    /// An atomic instruction on a word on which the thread has just executed two, as when it locks a mutex that it
    /// has locked and unlocked. It is found only shortly after a call on the disk or on a socket.
    Relock,
}

/// The beginning or the end of a system call, or the beginning of an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PausePoint {
    /// The group of the call.
    pub kind: PausePointKind,
    /// Whether the call has had no effect yet. Otherwise it is about to return. A `Relock` is always before.
    pub is_before: bool,
}
