//! What a client shows of a notebook that it has left.

use syncsim_core::contract::TransportMode;
use syncsim_core::engine::Event;
use syncsim_core::id::NotebookId;
use syncsim_core::plan::action::{Revoke, Suspend};
use syncsim_core::time::VirtualDuration;

use crate::plans::*;
use crate::scripted_engine::*;

/// The reader receives an item, and is revoked at 10 s. With `removes_items`, it clears its replica at 20 s.
fn execute_revocation(
    hides_revoked_notebooks: bool,
    duration: Option<VirtualDuration>,
    removes_items: bool,
) -> String {
    let revocation = Revoke {
        client: READER,
        notebook: NotebookId(0),
        duration,
        is_notification_late: false,
    };
    let plan = create_plan([(1_000, create_edit(AUTHOR)), (10_000, revocation.into())]);
    let mut contract = create_contract(TransportMode::Ordered);
    contract.hides_revoked_notebooks = hides_revoked_notebooks;
    let execution = execute_with_contract(&plan, contract, move |state, context, call| {
        if matches!(call, Call::Start) && removes_items && context.get_node_id() == READER_NODE {
            context.set_timer("remove", 0, to_duration(20_000).into());
        }
        match call {
            Call::Event(Event::Timer { name: "remove", .. }) => state.items.clear(),
            call => run_correct_engine(state, context, call),
        }
    });
    execution.describe_outcome()
}

#[test]
fn revoked_client_must_show_no_item_at_settlement() {
    assert_eq!(
        execute_revocation(true, None, false),
        "isolation/revoked_item"
    );
    assert_eq!(execute_revocation(true, None, true), "pass");
}

#[test]
fn items_may_stay_after_a_new_grant_or_without_the_contract_key() {
    assert_eq!(
        execute_revocation(true, Some(to_duration(5_000)), false),
        "pass"
    );
    assert_eq!(execute_revocation(false, None, false), "pass");
}

#[test]
fn edits_that_a_revocation_forbids_do_not_count_as_rejections() {
    let suspension = Suspend {
        client: AUTHOR,
        duration: to_duration(20_000),
    };
    let revocation = Revoke {
        client: AUTHOR,
        notebook: NotebookId(0),
        duration: None,
        is_notification_late: false,
    };
    let mut steps = vec![(500, suspension.into())];
    steps.extend((0..30).map(|index| (1_000 + index, create_edit(AUTHOR))));
    steps.push((10_000, revocation.into()));
    let execution = execute_script(&create_plan(steps), |state, _, call| {
        if let Call::Edit(edit) = call {
            state.items.insert(edit.0 as u8);
        }
    });
    assert_eq!(execution.describe_outcome(), "pass");
}
