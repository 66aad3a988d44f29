//! The steps of a plan. Every fault ends at the barrier, whatever its duration.

use serde::{Deserialize, Serialize};

use crate::contract::EditKind;
use crate::distribution::Distribution;
use crate::id::{ClientId, ItemId, MessageKey, NodeId, NotebookId, StepId};
use crate::index::ProcessIndex;
use crate::random::Probability;
use crate::time::{ClockOffset, VirtualDuration, VirtualTime};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub id: StepId,
    pub at: VirtualTime,
    pub action: Action,
    /// A process of the node that `action` names. It makes the edit or the read, or crashes, and any
    /// other fault applies to its device. `None` means the node's main process.
    #[serde(default)]
    pub process: Option<ProcessIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Edit(EditIntent),
    /// The client has no network. It sees its connections close at once; if `silent`, its peers
    /// see that only after the transport timeout.
    Offline {
        client: ClientId,
        duration: VirtualDuration,
        silent: bool,
    },
    /// The client's connections close at both ends.
    ResetConnections {
        client: ClientId,
    },
    /// The client's connections stop delivering. `notified` sees them close at once, and any other
    /// end after the transport timeout.
    HalfOpenConnections {
        client: ClientId,
        notified: Option<NodeId>,
    },
    /// The client handles no event and has no network. While every client is suspended, the backend
    /// pauses after 1,000 timers.
    Suspend {
        client: ClientId,
        duration: VirtualDuration,
    },
    /// The client starts for the first time now, not at time 0.
    JoinLate {
        client: ClientId,
    },
    /// The node crashes, now or at `trigger`, and starts again after `downtime`.
    Crash {
        node: NodeId,
        trigger: Option<CrashTrigger>,
        unsynced_writes: UnsyncedWrites,
        downtime: VirtualDuration,
    },
    /// The client stops and starts again after `downtime` with an empty disk.
    Wipe {
        client: ClientId,
        downtime: VirtualDuration,
    },
    /// The client's synced data is backed up now. After `backup_age` (or at the barrier) the client
    /// stops, and it starts again from the backup after `downtime`.
    Restore {
        client: ClientId,
        backup_age: VirtualDuration,
        downtime: VirtualDuration,
    },
    /// The node's wall clock moves by `offset`. At time 0 this precedes the node's first start.
    ShiftClock {
        node: NodeId,
        offset: ClockOffset,
    },
    /// From now on the node's wall clock gains this many microseconds a second.
    DriftClock {
        node: NodeId,
        parts_per_million: i32,
    },
    /// A random network condition on the matching links (`None` matches every node), for `duration`
    /// or until the barrier. Of several active steps of one condition kind, the latest applies.
    Network {
        from: Option<NodeId>,
        to: Option<NodeId>,
        duration: Option<VirtualDuration>,
        condition: NetworkCondition,
    },
    /// A fault for exactly one message. The shrinker replaces `Network` steps with these.
    MessageFault(MessageFaultPlan),
    /// From now on syncs take this long.
    SyncLatency {
        latency: Distribution<VirtualDuration>,
    },
    /// From now on the engine's fault point `name` fires with this probability.
    FaultPoint {
        name: String,
        probability: Probability,
    },
    /// The client's user looks at all its notebooks, now and after each of its next `message_count`
    /// messages. A client that is stopped or suspended is read when it runs again.
    Read {
        client: ClientId,
        message_count: u32,
    },
}

/// An edit as the plan states it. The model resolves it against what the author sees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EditIntent {
    pub client: ClientId,
    pub notebook: NotebookId,
    pub kind: EditKind,
    /// The item to change, which has the number of the step that creates it. If the author does not
    /// see it, the model picks a visible item, or creates one.
    pub target: Option<ItemId>,
    /// Selects the position, tag, column or parent. 0 is the simplest choice.
    pub selector: u32,
    /// The approximate size of the inserted or deleted content.
    pub size_bytes: u32,
    pub non_ascii: bool,
}

/// Crashes a node inside a handler, right after its `count`-th effect of a kind from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrashTrigger {
    pub after_effect: EffectKind,
    /// At least 1.
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectKind {
    /// Any of the kinds below.
    Any,
    /// Any storage operation, including syncs.
    Storage,
    Write,
    /// A deletion, rename or truncation of a file, or a deletion of a key.
    Delete,
    /// The start of a sync, which the crash interrupts.
    SyncStart,
    SyncCompletion,
    Send,
    Connect,
    Acknowledgement,
}

/// What a crash does to writes that no completed sync covers. `Keep` is a process crash, and the
/// others are power losses, after which whatever remains is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnsyncedWrites {
    Lose,
    /// They stay in the page cache: readable, and unsynced until a later sync covers them.
    Keep,
    /// A random prefix of them survives, each one whole.
    KeepPrefix,
    /// Each one is kept, lost or torn at random.
    Tear,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum NetworkCondition {
    Latency(Distribution<VirtualDuration>),
    Loss(Probability),
    Duplication(Probability),
    Reordering {
        probability: Probability,
        delay: Distribution<VirtualDuration>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MessageFaultPlan {
    pub from: NodeId,
    pub to: NodeId,
    pub message: MessageSelector,
    pub fault: MessageFault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MessageSelector {
    /// The message with this causal path, whenever it is sent; the step's time is informative.
    Key(MessageKey),
    /// The first message on the link from the step's time on, after `skip_count` others. This form
    /// is readable and keeps its meaning on another build.
    Next { skip_count: u32 },
}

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
