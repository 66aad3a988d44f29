//! Short plans for two clients in one notebook.

use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, NodeId, NotebookId, Seed, StepId};
use syncsim_core::plan::*;
use syncsim_core::time::{VirtualDuration, VirtualTime};

pub const AUTHOR: ClientId = ClientId(0);
pub const AUTHOR_NODE: NodeId = NodeId::Client(AUTHOR);
pub const READER: ClientId = ClientId(1);
pub const READER_NODE: NodeId = NodeId::Client(READER);

pub const fn to_duration(milliseconds: u64) -> VirtualDuration {
    VirtualDuration::from_millis(milliseconds)
}

/// Times are in milliseconds, and each step's ID is its index. The barrier is at 100 s, and the
/// settlement timeout and the quiescence period are 10 minutes each.
pub fn create_plan(steps: impl IntoIterator<Item = (u64, Action)>) -> Plan {
    let create_step = |((at, action), id)| Step {
        id: StepId(id),
        at: VirtualTime::from(to_duration(at)),
        action,
        process: None,
    };
    let ten_minutes = VirtualDuration::from_secs(600);
    Plan {
        version: PLAN_VERSION,
        seed: Seed(1),
        clients: [AUTHOR, READER]
            .map(|id| ClientPlan {
                id,
                notebooks: vec![NotebookId(0)],
            })
            .into(),
        steps: steps.into_iter().zip(0..).map(create_step).collect(),
        barrier: to_duration(100_000).into(),
        settlement: SettlementPlan {
            timeout: ten_minutes,
            quiescence_period: ten_minutes,
        },
        event_limit: 10_000_000,
        topology: None,
    }
}

pub fn create_edit(client: ClientId) -> Action {
    let kind = EditKind::CreateNote;
    Action::Edit(EditIntent {
        client,
        notebook: NotebookId(0),
        kind,
        target: None,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    })
}

pub fn create_one_edit_plan() -> Plan {
    create_plan([(1_000, create_edit(AUTHOR))])
}

pub fn create_crash(
    node: NodeId,
    trigger: Option<(EffectKind, u32)>,
    unsynced_writes: UnsyncedWrites,
) -> Action {
    let trigger = trigger.map(|(after_effect, count)| CrashTrigger {
        after_effect,
        count,
    });
    Action::Crash(action::Crash {
        node,
        trigger,
        unsynced_writes,
        downtime: to_duration(2_000),
    })
}

pub fn create_condition(condition: NetworkCondition) -> Action {
    Action::Network(action::Network {
        from: None,
        to: None,
        duration: None,
        condition,
    })
}
