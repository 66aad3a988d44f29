//! What a read must show of the items from before a restore of the backend.

use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, NotebookId, StepId};
use syncsim_core::plan::action::{Offline, Read, RestoreBackend};
use syncsim_core::plan::{EditIntent, Step};

use super::*;

const READER: ClientId = ClientId(0);
const PEER: ClientId = ClientId(1);

/// `PEER` inserts row 1, and the backend is restored from a backup that has it. `author` inserts a
/// row at each of `edit_seconds`. `READER` is read every 100 s, and is offline from 1,350 s.
fn execute_with_restore(
    design: Design<RowModel>,
    author: ClientId,
    edit_seconds: &[u64],
) -> Outcome {
    let create_edit = |client| {
        Action::Edit(EditIntent {
            client,
            notebook: NotebookId(0),
            kind: EditKind::InsertRow,
            target: None,
            selector: 0,
            size_bytes: 1,
            non_ascii: false,
        })
    };
    let restore = RestoreBackend {
        backup_age: Some(VirtualDuration::from_secs(5)),
        downtime: VirtualDuration::from_secs(1),
    };
    let offline = Offline {
        client: READER,
        duration: VirtualDuration::from_secs(200),
        silent: false,
    };
    let read = Read {
        client: READER,
        message_count: 0,
    };
    let mut steps = vec![
        (10, create_edit(PEER)),
        (50, restore.into()),
        (1_350, offline.into()),
    ];
    steps.extend(
        edit_seconds
            .iter()
            .map(|&seconds| (seconds, create_edit(author))),
    );
    steps.extend((1..=14).map(|index| (index * 100, read.into())));
    steps.sort_by_key(|step| step.0);
    let scenario = Scenario::parse(RESTART_SCENARIO).unwrap();
    let mut plan = generate_plan(&scenario, &design.contract, Seed(0)).unwrap();
    let create_step = |((seconds, action), id)| Step {
        id: StepId(id),
        at: VirtualDuration::from_secs(seconds).into(),
        action,
        process: None,
    };
    plan.steps = steps.into_iter().zip(1..).map(create_step).collect();
    let engine = PollingEngine {
        design: Rc::new(design),
        barrier: VirtualDuration::from(plan.barrier).into(),
    };
    execute_plan(&engine, &plan, Box::new(NullObserver)).outcome
}

fn create_design_that_hides_first_row() -> Design<RowModel> {
    create_row_design(|design| design.hides_confirmed_edit = |edit| edit.get_row_id().0 == 1)
}

#[test]
fn backed_up_row_must_stay_visible_after_two_distant_exchanges() {
    for author in [READER, PEER] {
        let edit_seconds = [210, 1_010];
        let outcome = execute_with_restore(Design::default(), author, &edit_seconds);
        assert_eq!(outcome, Outcome::Pass);
        let design = create_design_that_hides_first_row();
        let Outcome::Fail(violation) = execute_with_restore(design, author, &edit_seconds) else {
            panic!("a client that hides row 1 passed with the edits of {author}");
        };
        assert_eq!(violation.kind, "read_regressed");
    }
}

#[test]
fn client_may_discard_its_replica_without_two_distant_exchanges() {
    for author in [READER, PEER] {
        for edit_seconds in [&[][..], &[210], &[210, 810]] {
            let design = create_design_that_hides_first_row();
            assert_eq!(
                execute_with_restore(design, author, edit_seconds),
                Outcome::Pass
            );
        }
    }
}
