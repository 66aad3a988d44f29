//! Executes plans on the example in this process.

use std::sync::{Mutex, PoisonError};

use sqlite_rows::SqliteRows;
use syncsim::runtime::AsyncAdapter;
use syncsim::{ClientId, EditKind, Engine, NodeId, NotebookId, Seed, VirtualDuration};
use syncsim_core::id::StepId;
use syncsim_core::plan::*;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

const AUTHOR: ClientId = ClientId(0);
const CRASH_MODES: [UnsyncedWrites; 4] = [
    UnsyncedWrites::Lose,
    UnsyncedWrites::Keep,
    UnsyncedWrites::KeepPrefix,
    UnsyncedWrites::Tear,
];

fn create_engine(options: &[(&str, &str)]) -> AsyncAdapter<SqliteRows> {
    let options = options
        .iter()
        .map(|&(key, value)| (key.into(), value.into()));
    AsyncAdapter::configure(&options.collect()).unwrap()
}

/// SQLite's random number generator is process-global, so executions in one process take turns.
fn execute_exclusively(engine: &AsyncAdapter<SqliteRows>, plan: &Plan) -> ExecutionResult {
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    execute_plan(engine, plan, Box::new(NullObserver))
}

fn create_edit(kind: EditKind) -> Action {
    Action::Edit(EditIntent {
        client: AUTHOR,
        notebook: NotebookId(0),
        kind,
        target: None,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    })
}

fn create_crash(
    node: NodeId,
    trigger: Option<CrashTrigger>,
    unsynced_writes: UnsyncedWrites,
) -> Action {
    let downtime = VirtualDuration::from_secs(1);
    Action::Crash(action::Crash {
        node,
        trigger,
        unsynced_writes,
        downtime,
    })
}

/// Executes `actions`, one every 10 s, on two clients of one notebook.
fn execute_actions(engine: &AsyncAdapter<SqliteRows>, actions: Vec<Action>) -> ExecutionResult {
    let steps = actions.into_iter().zip(1..).map(|(action, id)| Step {
        id: StepId(id),
        at: VirtualDuration::from_secs(10 * u64::from(id)).into(),
        action,
        process: None,
    });
    let notebooks = vec![NotebookId(0)];
    let plan = Plan {
        version: PLAN_VERSION,
        seed: Seed(1),
        clients: [AUTHOR, ClientId(1)]
            .map(|id| ClientPlan {
                id,
                notebooks: notebooks.clone(),
            })
            .into(),
        steps: steps.collect(),
        barrier: VirtualDuration::from_secs(300).into(),
        settlement: SettlementPlan {
            timeout: VirtualDuration::from_secs(600),
            quiescence_period: VirtualDuration::from_secs(600),
        },
        event_limit: 100_000,
        topology: None,
    };
    execute_exclusively(engine, &plan)
}

fn get_failure(result: ExecutionResult) -> (Oracle, String) {
    match result.outcome {
        Outcome::Fail(violation) => (violation.oracle, violation.kind),
        outcome => panic!("expected a failure, got {outcome:?}"),
    }
}

/// Crashes `node` after each storage operation of an update in turn, and returns their number.
fn crash_at_every_operation(
    engine: &AsyncAdapter<SqliteRows>,
    node: NodeId,
    unsynced_writes: UnsyncedWrites,
) -> usize {
    let has_crashed = |&count: &u32| {
        let trigger = CrashTrigger {
            after_effect: EffectKind::Storage,
            count,
        };
        let crash = create_crash(node, Some(trigger), unsynced_writes);
        let actions = vec![
            create_edit(EditKind::InsertRow),
            crash,
            create_edit(EditKind::UpdateRow),
        ];
        let result = execute_actions(engine, actions);
        assert_eq!(
            result.outcome,
            Outcome::Pass,
            "{node}, {unsynced_writes:?}, operation {count}"
        );
        (result.coverage.fault_counts.iter())
            .any(|(kind, &count)| kind.ends_with("_crash") && count > 0)
    };
    (1..).take_while(has_crashed).count()
}

#[test]
fn synchronous_full_survives_a_crash_at_every_storage_operation() {
    for journal_mode in ["wal", "truncate"] {
        let engine = create_engine(&[("synchronous", "full"), ("journal_mode", journal_mode)]);
        for node in [AUTHOR.into(), NodeId::Backend] {
            for unsynced_writes in CRASH_MODES {
                let operation_count = crash_at_every_operation(&engine, node, unsynced_writes);
                println!(
                    "{journal_mode}, {node}, {unsynced_writes:?}: {operation_count} operations"
                );
                assert!(
                    operation_count >= 5,
                    "only {operation_count} operations on {node}"
                );
            }
        }
    }
}

#[test]
fn commit_that_a_process_crash_left_unsynced_survives_a_later_power_loss() {
    for journal_mode in ["wal", "truncate"] {
        let engine = create_engine(&[("journal_mode", journal_mode)]);
        for count in 1..=4 {
            let trigger = CrashTrigger {
                after_effect: EffectKind::SyncStart,
                count,
            };
            let actions = vec![
                create_edit(EditKind::InsertRow),
                create_crash(NodeId::Backend, Some(trigger), UnsyncedWrites::Keep),
                create_edit(EditKind::UpdateRow),
                create_crash(NodeId::Backend, None, UnsyncedWrites::Lose),
            ];
            let outcome = execute_actions(&engine, actions).outcome;
            assert_eq!(outcome, Outcome::Pass, "{journal_mode}, sync {count}");
        }
    }
}

#[test]
fn synchronous_off_loses_an_acknowledged_edit() {
    let offline = Action::Offline(action::Offline {
        client: AUTHOR,
        duration: VirtualDuration::from_secs(100),
        silent: false,
    });
    let insertion = create_edit(EditKind::InsertRow);
    let actions = vec![
        offline,
        insertion,
        create_crash(AUTHOR.into(), None, UnsyncedWrites::Lose),
    ];
    let result = execute_actions(&create_engine(&[("synchronous", "off")]), actions.clone());
    assert_eq!(
        get_failure(result),
        (Oracle::Durability, "missing_edit".into())
    );
    assert_eq!(
        execute_actions(&create_engine(&[]), actions).outcome,
        Outcome::Pass
    );
}

#[test]
fn lost_response_exposes_missing_deduplication() {
    let lost_response = Action::MessageFault(MessageFaultPlan {
        from: NodeId::Backend,
        to: AUTHOR.into(),
        message: MessageSelector::Next { skip_count: 0 },
        fault: MessageFault::Drop,
    });
    let actions = vec![
        create_edit(EditKind::InsertRow),
        lost_response,
        create_edit(EditKind::UpdateRow),
    ];
    let result = execute_actions(
        &create_engine(&[("bug", "retry_not_deduplicated")]),
        actions.clone(),
    );
    assert_eq!(get_failure(result), (Oracle::Model, "rejected_edit".into()));
    assert_eq!(
        execute_actions(&create_engine(&[]), actions).outcome,
        Outcome::Pass
    );
}

#[test]
fn generated_plans_pass() {
    let engine = create_engine(&[]);
    let scenario = Scenario::get_preset("quick").unwrap();
    for seed in (0..40).map(Seed) {
        let plan = generate_plan(&scenario, &engine.get_contract(), seed).unwrap();
        let result = execute_exclusively(&engine, &plan);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
}

#[test]
fn rare_plans_with_two_processes_pass() {
    for text in [
        include_str!("plans/failed_sync_of_the_journal_mode.json"),
        include_str!("plans/rejection_by_another_tab.json"),
    ] {
        let plan = serde_json::from_str(text).unwrap();
        let result = execute_exclusively(&create_engine(&[]), &plan);
        assert_eq!(result.outcome, Outcome::Pass, "{text}");
    }
}

/// The WAL must have wrapped around, which takes hundreds of edits.
#[test]
fn failed_sync_that_drops_recovered_frames_is_not_followed_by_a_checkpoint() {
    let scenario = r#"
        client_count = 2
        edit_count = 600
        duration = "10m"
        notebooks = [{ notebook_count = 1, member_count = 2 }]
        storage = { client_error_count = 60, backend_error_count = 30, error_duration = "2s" }
    "#;
    let engine = create_engine(&[]);
    let scenario = Scenario::parse(scenario).unwrap();
    let plan = generate_plan(&scenario, &engine.get_contract(), Seed(161)).unwrap();
    assert_eq!(execute_exclusively(&engine, &plan).outcome, Outcome::Pass);
}
