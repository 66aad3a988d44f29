//! Which edits of another process of its device a read must show.

use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, NotebookId, StepId};
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::action::{Offline, Read, Tab, TabChange};
use syncsim_core::plan::{EditIntent, ProcessPlan, Step, Topology};

use super::*;

/// The main process makes an edit offline at 10 s. A second one opens, and is read at 100 s.
fn execute_with_tab(design: Design<RowModel>, opening_seconds: u64) -> Outcome {
    let client = ClientId(0);
    let tab = Some(ProcessIndex(2));
    let offline = Offline {
        client,
        duration: VirtualDuration::from_secs(200),
        silent: false,
    };
    let edit = EditIntent {
        client,
        notebook: NotebookId(0),
        kind: EditKind::InsertRow,
        target: None,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    };
    let steps: [(u64, Action, _); 4] = [
        (1, offline.into(), None),
        (10, edit.into(), None),
        (
            opening_seconds,
            Tab {
                client,
                change: TabChange::Open,
            }
            .into(),
            tab,
        ),
        (
            100,
            Read {
                client,
                message_count: 0,
            }
            .into(),
            tab,
        ),
    ];
    let scenario = Scenario::parse(ONE_CLIENT_SCENARIO).unwrap();
    let mut plan = generate_plan(&scenario, &design.contract, Seed(0)).unwrap();
    let create_step = |((seconds, action, process), id)| Step {
        id: StepId(id),
        at: VirtualDuration::from_secs(seconds).into(),
        action,
        process,
    };
    plan.steps = steps.into_iter().zip(1..).map(create_step).collect();
    plan.steps.sort_by_key(|step| step.at);
    let topology = plan.topology.insert(Topology::create_default([client]));
    topology.processes.push(ProcessPlan {
        device: DeviceIndex(1),
        name: "tab-2".into(),
        starts_closed: true,
    });
    let engine = PollingEngine {
        design: Rc::new(design),
        barrier: VirtualDuration::from(plan.barrier).into(),
    };
    execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
}

#[test]
fn process_must_show_only_the_edits_that_its_device_had_stored_when_it_started() {
    assert_eq!(execute_with_tab(Design::default(), 5), Outcome::Pass);
    assert_eq!(execute_with_tab(Design::default(), 20), Outcome::Pass);
    let design = create_row_design(|design| design.hides_pending_edit = |_| true);
    let Outcome::Fail(violation) = execute_with_tab(design, 20) else {
        panic!("a new process without the stored edit passed");
    };
    assert_eq!(violation.kind, "own_edit_missing");
    assert!(
        violation.message.contains("client 0 (tab-2) read"),
        "{}",
        violation.message
    );
}
