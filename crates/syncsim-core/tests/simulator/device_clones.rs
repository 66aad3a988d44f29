//! A client that starts from a copy of another's disk, and the answers to the edits that both hold.

use std::cell::OnceCell;
use std::rc::Rc;

use syncsim_core::contract::{AcknowledgementLevel, Contract, TransportMode};
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::{EditId, NotebookId};
use syncsim_core::plan::*;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

const SHARED_EDIT: EditId = EditId(0);

/// The author edits at 1 s. Its disk is copied at 2 s, and the reader starts from that at 3 s.
fn create_clone_plan(later_steps: impl IntoIterator<Item = (u64, Action)>) -> Plan {
    let clone = action::CloneDevice {
        client: READER,
        source: AUTHOR,
        backup_age: to_duration(1_000),
    };
    let steps = [(1_000, create_edit(AUTHOR)), (2_000, clone.into())];
    create_plan(steps.into_iter().chain(later_steps))
}

/// The correct engine, except that an edit is sent only with the next connection. So the clone uploads it first.
fn run_with_silent_author(state: &mut State, context: &mut Context<'_>, call: Call<'_>) {
    let Call::Edit(edit) = call else {
        return run_correct_engine(state, context, call);
    };
    state.items.insert(edit.0 as u8);
    save_items(state, context);
    context.acknowledge_edit(edit, AcknowledgementLevel::Local);
}

fn create_rejecting_contract() -> Contract {
    Contract {
        rejects_edits: true,
        ..create_contract(TransportMode::Ordered)
    }
}

/// Returns the items on the disk of the reader at its first start, and the time of that in milliseconds.
fn observe_first_start(plan: &Plan) -> (Vec<u8>, u128) {
    let first_start = Rc::new(OnceCell::new());
    let script_start = first_start.clone();
    execute_script(plan, move |state, context, call| {
        run_correct_engine(state, context, call);
        if matches!(call, Call::Start) && context.get_node_id() == READER_NODE {
            let items = Vec::from_iter(state.items.iter().copied());
            script_start.get_or_init(|| (items, context.get_monotonic_time().as_millis()));
        }
    });
    first_start.get().unwrap().clone()
}

#[test]
fn clone_boots_with_the_data_of_the_time_of_the_copy() {
    let plan = create_clone_plan([(2_500, create_edit(AUTHOR))]);
    assert_eq!(observe_first_start(&plan), (vec![0], 0));
    let execution = execute_script(&plan, run_correct_engine);
    let is_start = |event: &TraceEvent<'_>| matches!(event, TraceEvent::Started);
    assert_eq!(execution.list_times(AUTHOR_NODE, is_start), [0]);
    assert_eq!(execution.list_times(READER_NODE, is_start), [3_000]);
    assert_eq!(execution.result.coverage.fault_counts["device_clone"], 1);
}

#[test]
fn client_with_other_access_gets_no_copy() {
    let mut plan = create_clone_plan([]);
    plan.clients[1].notebooks.push(NotebookId(1));
    assert!(observe_first_start(&plan).0.is_empty());
    let read_only = action::ReadOnlyMember {
        client: READER,
        notebook: NotebookId(0),
    };
    let plan = create_clone_plan([(50_000, read_only.into())]);
    assert!(observe_first_start(&plan).0.is_empty());
}

#[test]
fn author_may_acknowledge_an_edit_that_only_its_clone_has_uploaded() {
    let execution = execute_script(&create_clone_plan([]), run_with_silent_author);
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn clone_cannot_answer_for_the_author() {
    let plan = create_clone_plan([]);
    let execution = execute_with_contract(
        &plan,
        create_rejecting_contract(),
        |state, context, call| {
            run_correct_engine(state, context, call);
            if matches!(call, Call::Start) && context.get_node_id() == READER_NODE {
                context.reject_edit(SHARED_EDIT);
            }
        },
    );
    assert_eq!(execution.describe_outcome(), "pass");

    // Only the clone acknowledges `backend`.
    let execution = execute_script(&plan, |state, context, call| match call {
        Call::Event(Event::Message { payload, .. }) if context.get_node_id() == AUTHOR_NODE => {
            state.items.extend(payload);
        }
        _ => run_correct_engine(state, context, call),
    });
    assert_eq!(
        execution.describe_outcome(),
        "acknowledgement/unacknowledged_edit"
    );
}

#[test]
fn rejection_after_the_copy_is_excused_only_by_a_fault_of_the_author() {
    let storage_error = action::StorageError {
        node: AUTHOR_NODE,
        condition: StorageCondition {
            failure: StorageFailure::Sync,
            skip_count: 0,
            is_transient: true,
        },
        duration: to_duration(400),
    };
    for (steps, expected) in [
        (vec![(2_100, storage_error.into())], "pass"),
        (vec![], "engine_error/rejected_acknowledged_edit"),
    ] {
        let plan = create_clone_plan(steps);
        let execution = execute_with_contract(
            &plan,
            create_rejecting_contract(),
            |state, context, call| {
                run_with_silent_author(state, context, call);
                match call {
                    Call::Edit(SHARED_EDIT) => {
                        _ = context.set_timer("reject", 0, to_duration(1_200).into())
                    }
                    Call::Event(Event::Timer { name: "reject", .. }) => {
                        context.put_value(b"key", b"value");
                        _ = context.try_sync_blocking(SyncScope::KeyValueStore);
                        context.reject_edit(SHARED_EDIT);
                    }
                    _ => {}
                }
            },
        );
        assert_eq!(execution.describe_outcome(), expected);
    }
}
