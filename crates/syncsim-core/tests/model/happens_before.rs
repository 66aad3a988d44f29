//! Each edge of the happens-before relation, and each case that gives none.

use syncsim_core::contract::EditKind::{self, *};
use syncsim_core::contract::{
    ConflictPolicy, ConflictScope, DeletionPolicy, OptionalEditKind, RegisterPolicy,
};
use syncsim_core::id::ItemId;
use syncsim_core::ledger::Requirement::{Optional, Rejected};
use syncsim_core::model::notebook::{NoteEdit, NotebookModel, SHARED_TAG};

use crate::harness::{Harness, create_intent};
use crate::notebook_checks::{change_note, run_sequence};
use crate::replica::State;

/// The selector of a move to the top level.
const TOP_LEVEL: u32 = 7;

fn run_default_sequence(edits: &[(EditKind, u32)]) -> (Harness<NotebookModel>, Vec<State>) {
    run_sequence(ConflictPolicy::default(), edits)
}

fn create_scope_policies() -> [ConflictPolicy; 2] {
    [ConflictScope::PerField, ConflictScope::PerRow].map(|scope| ConflictPolicy {
        scope,
        ..ConflictPolicy::default()
    })
}

#[test]
fn program_order_crosses_a_restart_only_from_an_edit_on_the_disk() {
    for policy in create_scope_policies() {
        for (restart, is_acknowledged, expected) in [
            (None, false, "durability missing_edit 2"),
            (Some(false), true, "durability missing_edit 2"),
            (Some(false), false, "pass"),
            (Some(true), true, "pass"),
        ] {
            let (mut harness, states) = run_sequence(policy, &[]);
            let older = harness.make_edit(&states[0], create_intent(1, SetTitle, 0, 0));
            if is_acknowledged {
                harness.acknowledge_locally(1);
            }
            if let Some(is_wiped) = restart {
                harness.restart_client(1, is_wiped);
            }
            let newer = harness.make_edit(&states[0], create_intent(1, SetTitle, 0, 0));
            assert_eq!(harness.get_outcome(&older), expected, "{restart:?}");
            assert_eq!(harness.get_outcome(&newer), "pass");
        }
    }
}

#[test]
fn an_earlier_read_for_another_edit_is_an_edge_within_its_process() {
    for (is_restarted, expected) in [(false, "durability missing_edit 4"), (true, "pass")] {
        let (mut harness, states) = run_default_sequence(&[(SetTitle, 0)]);
        let concurrent = harness.make_edit(&states[0], create_intent(2, SetTitle, 0, 0));
        harness.make_edit(&states[1], create_intent(3, IncrementCounter, 0, 0));
        if is_restarted {
            harness.restart_client(3, false);
        }
        harness.make_edit(&concurrent, create_intent(3, SetTitle, 0, 0));
        let state = change_note(&states[1], 0, |note| note.counter = 1);
        assert_eq!(harness.get_outcome(&state), expected);
    }
}

#[test]
fn a_value_that_returns_supersedes_what_it_replaced() {
    for policy in create_scope_policies() {
        let (mut harness, mut states) = run_sequence(policy, &vec![(CreateNote, 0); 2]);
        // Two clients take turns: open, done, open, done, open.
        for turn in 0..5 {
            let intent = create_intent(5 + turn % 2, SetTitle, 2, 0);
            states.push(harness.make_edit(states.last().unwrap(), intent));
            let [.., previous, current] = &states[..] else {
                unreachable!()
            };
            assert_eq!(harness.get_outcome(current), "pass");
            assert_eq!(
                harness.get_outcome(previous),
                format!("durability missing_edit {}", 3 + turn)
            );
        }
    }
}

#[test]
fn a_read_that_two_concurrent_writes_explain_supersedes_neither() {
    let (mut harness, states) = run_default_sequence(&vec![(CreateNote, 0); 2]);
    let open = harness.make_edit(&states[2], create_intent(5, SetTitle, 2, 0));
    assert_eq!(
        harness.make_edit(&states[2], create_intent(6, SetTitle, 2, 0)),
        open
    );
    harness.make_edit(&open, create_intent(7, SetTitle, 2, 0));
    assert_eq!(harness.get_outcome(&open), "pass");
}

#[test]
fn the_backend_must_accept_an_edit_of_a_version_that_returned() {
    let policy = ConflictPolicy {
        scope: ConflictScope::ServerWins,
        ..ConflictPolicy::default()
    };
    let (mut harness, mut states) = run_sequence(policy, &vec![(CreateNote, 0); 2]);
    for _ in 0..4 {
        states.push(harness.make_edit(states.last().unwrap(), create_intent(5, SetTitle, 2, 0)));
    }
    assert_eq!(harness.get_outcome(&states[6]), "pass");
    assert_eq!(harness.get_outcome(&states[5]), "durability missing_edit 6");
}

#[test]
fn a_move_that_its_author_knew_to_be_undone_excuses_no_cycle() {
    for policy in create_scope_policies() {
        for (last_author, undo_requirement, expected) in [
            (5, None, "durability missing_edit 4"),
            (5, Some(Optional), "pass"),
            // This author may not have received either move.
            (6, None, "pass"),
        ] {
            let (mut harness, states) = run_sequence(policy, &[(CreateNote, 0)]);
            let nested = harness.make_edit(&states[1], create_intent(5, MoveNote, 0, 0));
            let undone = harness.make_edit(&nested, create_intent(5, MoveNote, 0, TOP_LEVEL));
            let reversed = harness.make_edit(&undone, create_intent(last_author, MoveNote, 1, 0));
            assert_eq!(reversed[&ItemId(1)].parent, Some(ItemId(0)));
            if let Some(requirement) = undo_requirement {
                harness.set_requirement(3, requirement);
            }
            assert_eq!(harness.get_outcome(&reversed), "pass");
            assert_eq!(harness.get_outcome(&undone), expected, "{policy:?}");
        }
    }
}

#[test]
fn a_move_that_its_author_saw_another_client_undo_excuses_no_cycle() {
    for (last_author, undo_requirement, expected) in [
        (5, None, "durability missing_edit 4"),
        (5, Some(Optional), "pass"),
        // This author may not have received either move.
        (7, None, "pass"),
    ] {
        let (mut harness, states) = run_default_sequence(&[(CreateNote, 0)]);
        let nested = harness.make_edit(&states[1], create_intent(5, MoveNote, 0, 0));
        let undone = harness.make_edit(&nested, create_intent(6, MoveNote, 0, TOP_LEVEL));
        let reversed = harness.make_edit(&undone, create_intent(last_author, MoveNote, 1, 0));
        if let Some(requirement) = undo_requirement {
            harness.set_requirement(3, requirement);
        }
        assert_eq!(harness.get_outcome(&reversed), "pass");
        assert_eq!(harness.get_outcome(&undone), expected);
    }
}

#[test]
fn a_move_is_lost_with_its_version_only_in_a_conflict() {
    for scope in [ConflictScope::PerRow, ConflictScope::ServerWins] {
        let policy = ConflictPolicy {
            scope,
            ..ConflictPolicy::default()
        };
        let (mut harness, states) =
            run_sequence(policy, &[(CreateNote, 0), (MoveNote, 0), (SetTitle, 0)]);
        let unmoved = change_note(&states[3], 0, |note| note.parent = None);
        assert_eq!(harness.get_outcome(&unmoved), "durability missing_edit 2");
        let concurrent = harness.make_edit(&states[1], create_intent(7, SetTitle, 0, 0));
        assert_eq!(harness.get_outcome(&concurrent), "pass");
    }
}

#[test]
fn an_effective_move_keeps_a_note_under_update_wins() {
    let policy = ConflictPolicy {
        deletion: DeletionPolicy::UpdateWins,
        ..ConflictPolicy::default()
    };
    let (mut harness, states) = run_sequence(policy, &[(CreateNote, 0), (DeleteNote, 0)]);
    let moved = harness.make_edit(&states[1], create_intent(5, MoveNote, 0, 0));
    assert_eq!(harness.get_outcome(&moved), "pass");
    assert_eq!(harness.get_outcome(&states[2]), "durability missing_edit 3");
    harness.make_edit(&states[1], create_intent(6, MoveNote, 1, 0));
    assert_eq!(harness.get_outcome(&states[2]), "pass");
}

#[test]
fn a_deletion_wins_over_the_removals_and_repeated_values_that_its_author_saw() {
    for deletion in [DeletionPolicy::UpdateWins, DeletionPolicy::LastWriterWins] {
        let policy = ConflictPolicy {
            deletion,
            ..ConflictPolicy::default()
        };
        let (mut harness, states) = run_sequence(policy, &vec![(CreateNote, 0); 2]);
        let mut state = states[2].clone();
        for (client, kind) in [
            (5, SetTitle),
            (6, SetTitle),
            (5, SetTitle),
            (6, InsertText),
            (5, DeleteText),
        ] {
            let mut intent = create_intent(client, kind.clone(), 2, 0);
            intent.size_bytes = if kind == DeleteText { 1 } else { 6 };
            state = harness.make_edit(&state, intent);
        }
        harness.make_edit(&state, create_intent(6, DeleteNote, 2, 0));
        assert_eq!(harness.get_outcome(&state), "model resurrected_item 8");
    }
}

#[test]
fn either_of_a_concurrent_update_and_deletion_may_be_the_last_writer() {
    for policy in create_scope_policies() {
        let policy = ConflictPolicy {
            deletion: DeletionPolicy::LastWriterWins,
            ..policy
        };
        let (mut harness, states) = run_sequence(policy, &[(DeleteNote, 0)]);
        assert_eq!(harness.get_outcome(&states[0]), "model resurrected_item 1");
        let updated = harness.make_edit(&states[0], create_intent(2, SetTitle, 0, 0));
        assert_eq!(harness.get_outcome(&updated), "pass");
        assert_eq!(harness.get_outcome(&states[1]), "pass");
        // The deleting client sees the note return, and updates it.
        let revised = harness.make_edit(&updated, create_intent(1, SetTitle, 0, 0));
        assert_eq!(harness.get_outcome(&revised), "pass");
        assert_eq!(harness.get_outcome(&states[1]), "durability missing_edit 3");
    }
}

#[test]
fn the_wall_clock_decides_the_last_writer() {
    for policy in create_scope_policies() {
        for (update_millis, outcomes) in [
            (2_000_000, ["pass", "durability missing_edit 2"]),
            (1_000_000, ["model resurrected_item 1", "pass"]),
        ] {
            let policy = ConflictPolicy {
                registers: RegisterPolicy::WallClock,
                deletion: DeletionPolicy::LastWriterWins,
                ..policy
            };
            let (mut harness, states) = run_sequence(policy, &[(DeleteNote, 0)]);
            harness.wall_clock_millis = update_millis;
            let updated = harness.make_edit(&states[0], create_intent(2, SetTitle, 0, 0));
            assert_eq!(
                [&updated, &states[1]].map(|state| harness.get_outcome(state)),
                outcomes
            );
        }
    }
}

#[test]
fn a_tag_that_is_added_again_must_return() {
    let (mut harness, mut states) = run_default_sequence(&[]);
    for client in [1, 2, 1] {
        let intent = create_intent(client, OptionalEditKind::ReaddTag.into(), 0, 0);
        states.push(harness.make_edit(states.last().unwrap(), intent));
    }
    assert!(states[3][&ItemId(0)].tags.contains(SHARED_TAG));
    assert_eq!(harness.get_outcome(&states[3]), "pass");
    assert_eq!(harness.get_outcome(&states[2]), "durability missing_edit 3");
    harness.set_requirement(3, Optional);
    assert_eq!(harness.get_outcome(&states[2]), "pass");
    harness.set_requirement(3, Rejected);
    assert_eq!(harness.get_outcome(&states[3]), "model resurrected_value 2");
}

#[test]
fn an_engine_may_apply_or_skip_an_edit_that_changes_nothing_for_its_author() {
    let (mut harness, states) = run_default_sequence(&[(SetTitle, 0), (SetTitle, 0)]);
    let rewrite = create_intent(5, OptionalEditKind::RewriteValue.into(), 0, 0);
    assert_eq!(harness.make_edit(&states[1], rewrite), states[1]);
    assert_eq!(harness.get_outcome(&states[1]), "pass");
    assert_eq!(harness.get_outcome(&states[2]), "pass");

    let (mut harness, states) = run_default_sequence(&[(DeleteNote, 0)]);
    let deletion = create_intent(5, OptionalEditKind::DeleteAbsent.into(), 0, 0);
    assert_eq!(
        harness.prepare_edit(&deletion, &states[1]),
        NoteEdit::DeleteNote { note: ItemId(0) }
    );
    assert_eq!(harness.get_outcome(&states[0]), "model resurrected_item 1");
    harness.set_requirement(1, Rejected);
    assert_eq!(harness.get_outcome(&states[0]), "pass");
    assert_eq!(harness.get_outcome(&states[1]), "pass");
}
