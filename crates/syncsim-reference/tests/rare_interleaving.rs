//! A rare bug takes thousands of seeds to find, so these plans spell out their interleavings.

use syncsim::{
    ClientId, EditKind, Engine, EngineOptions, NodeId, NotebookId, Seed, VirtualDuration,
};
use syncsim_core::distribution::Distribution;
use syncsim_core::id::StepId;
use syncsim_core::plan::*;
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::{Bug, ReferenceEngine};

const WRITER: ClientId = ClientId(0);
const LATE_CLIENT: ClientId = ClientId(1);

fn create_edit(client: ClientId, kind: EditKind, size_bytes: u32) -> Action {
    Action::Edit(EditIntent {
        client,
        notebook: NotebookId(0),
        kind,
        target: None,
        selector: 0,
        size_bytes,
        non_ascii: false,
    })
}

fn create_fault(from: NodeId, to: NodeId, fault: MessageFault) -> Action {
    let message = MessageSelector::Next { skip_count: 0 };
    Action::MessageFault(MessageFaultPlan {
        from,
        to,
        message,
        fault,
    })
}

fn create_late_snapshot_plan() -> Plan {
    let backend = NodeId::Backend;
    let late_client = LATE_CLIENT.into();
    let to_duration = VirtualDuration::from_secs;
    let crash = Action::Crash(action::Crash {
        node: backend,
        trigger: None,
        unsynced_writes: UnsyncedWrites::Keep,
        downtime: to_duration(1),
    });
    let steps = [
        // The backend compacts and restarts, so it answers a pull from position 0 with a snapshot.
        (1, create_edit(WRITER, EditKind::CreateNote, 1)),
        (2, create_edit(WRITER, EditKind::InsertText, 500)),
        (10, crash),
        // A copy of the late client's first request is delayed, and a second request supersedes it.
        (
            99,
            create_fault(
                late_client,
                backend,
                MessageFault::Duplicate(to_duration(20)),
            ),
        ),
        (
            100,
            Action::JoinLate(action::JoinLate {
                client: LATE_CLIENT,
            }),
        ),
        (103, create_edit(LATE_CLIENT, EditKind::CreateNote, 1)),
        // The backend compacts again, and the late client waits for that page.
        (105, create_fault(backend, late_client, MessageFault::Drop)),
        (105, create_edit(WRITER, EditKind::InsertText, 8_000)),
        (107, create_edit(WRITER, EditKind::CreateNote, 1)),
        // The response to the copy arrives during the sync of an edit whose push is lost.
        (
            119,
            Action::SyncLatency(action::SyncLatency {
                latency: Distribution::Constant(to_duration(5)),
            }),
        ),
        (119, create_fault(late_client, backend, MessageFault::Drop)),
        (119, create_edit(LATE_CLIENT, EditKind::CreateNote, 1)),
    ];
    create_plan(steps)
}

fn create_repeated_creation_plan() -> Plan {
    let latency = Distribution::Constant(VirtualDuration::from_secs(4));
    let crash = Action::Crash(action::Crash {
        node: NodeId::Backend,
        trigger: Some(CrashTrigger {
            after_effect: EffectKind::FileStart,
            count: 1,
        }),
        unsynced_writes: UnsyncedWrites::Keep,
        downtime: VirtualDuration::from_secs(1),
    });
    // The backend crashes once it has written the creation. The client repeats its push while the
    // restarted backend syncs its logs, so both copies arrive at once.
    let mut plan = create_plan([
        (0, Action::SyncLatency(action::SyncLatency { latency })),
        (1, crash),
        (3, create_edit(WRITER, EditKind::CreateNote, 1)),
    ]);
    plan.clients[0].notebooks.push(NotebookId(1));
    plan
}

/// Each step has its time in seconds.
fn create_plan(steps: impl IntoIterator<Item = (u64, Action)>) -> Plan {
    let to_duration = VirtualDuration::from_secs;
    let steps = steps
        .into_iter()
        .zip(0..)
        .map(|((seconds, action), id)| Step {
            id: StepId(id),
            at: to_duration(seconds).into(),
            action,
            process: None,
        });
    let notebooks = vec![NotebookId(0)];
    let scenario = Scenario::get_preset("quick").unwrap();
    let contract = Default::default();
    Plan {
        clients: [WRITER, LATE_CLIENT]
            .map(|id| ClientPlan {
                id,
                notebooks: notebooks.clone(),
            })
            .into(),
        steps: steps.collect(),
        barrier: to_duration(200).into(),
        ..generate_plan(&scenario, &contract, Seed(0)).unwrap()
    }
}

#[test]
fn each_rare_bug_loses_an_acknowledged_edit() {
    for (bug, plan) in [
        (Bug::LateSnapshotDropsEdit, create_late_snapshot_plan()),
        (
            Bug::RepeatedCreationDeletesNote,
            create_repeated_creation_plan(),
        ),
    ] {
        let execute = |options: EngineOptions| {
            let engine = ReferenceEngine::configure(&options).unwrap();
            execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
        };
        assert_eq!(execute(EngineOptions::new()), Outcome::Pass);
        match execute([("bug".into(), bug.to_string())].into()) {
            Outcome::Fail(violation) => assert_eq!(violation.oracle, Oracle::Durability),
            outcome => panic!("expected a failure of {bug}, got {outcome:?}"),
        }
    }
}
