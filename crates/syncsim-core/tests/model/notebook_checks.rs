//! Each check of the notebook model under the default policy, on a history of a few edits.

use syncsim_core::contract::ConflictPolicy;
use syncsim_core::contract::EditKind::{self, *};
use syncsim_core::id::{ClientId, ItemId, NotebookId};
use syncsim_core::ledger::Requirement::{Optional, Rejected};
use syncsim_core::model::notebook::{Note, NoteEdit, NotebookModel};

use crate::harness::{Harness, create_intent};
use crate::replica::State;

const END: u32 = 0;
const START: u32 = 1;

/// Runs `edits` on note 0, each after the previous one. Entry `n` is the state after edit `n`, and
/// edit 0 creates the note.
pub fn run_sequence(
    policy: ConflictPolicy,
    edits: &[(EditKind, u32)],
) -> (Harness<NotebookModel>, Vec<State>) {
    let mut harness = Harness::new(policy);
    let mut states = vec![harness.make_edit(&State::new(), create_intent(0, CreateNote, 0, 0))];
    for (client, (kind, selector)) in (1..).zip(edits) {
        let intent = create_intent(client, kind.clone(), 0, *selector);
        states.push(harness.make_edit(states.last().unwrap(), intent));
    }
    (harness, states)
}

fn run_default_sequence(edits: &[(EditKind, u32)]) -> (Harness<NotebookModel>, Vec<State>) {
    run_sequence(ConflictPolicy::default(), edits)
}

pub fn change_note(state: &State, id: u32, change: impl FnOnce(&mut Note)) -> State {
    let mut state = state.clone();
    change(state.get_mut(&ItemId(id)).unwrap());
    state
}

fn set_body(state: &State, body: &str) -> State {
    change_note(state, 0, |note| note.body = body.into())
}

#[test]
fn an_update_is_required_optional_or_absent_as_the_ledger_says() {
    for kind in [SetTitle, SetTag, IncrementCounter, InsertText] {
        let (mut harness, states) = run_default_sequence(&[(kind, 0)]);
        assert_eq!(harness.check_state(&states[1]), Ok(2));
        assert_eq!(harness.get_outcome(&states[0]), "durability missing_edit 1");
        harness.set_requirement(1, Optional);
        assert_eq!(harness.check_state(&states[0]), Ok(1));
        assert_eq!(harness.check_state(&states[1]), Ok(1));
        harness.set_requirement(1, Rejected);
        assert_eq!(harness.get_outcome(&states[0]), "pass");
        assert_eq!(harness.get_outcome(&states[1]), "model rejected_edit 1");
    }
}

#[test]
fn a_deletion_is_required_optional_or_absent_as_the_ledger_says() {
    for (insertion, deletion, kind, inserting_edit) in [
        (InsertText, (DeleteText, END), "resurrected_value", 1),
        (SetTag, (SetTag, 2), "resurrected_value", 1),
        (SetTitle, (DeleteNote, 0), "resurrected_item", 0),
    ] {
        let (mut harness, states) = run_default_sequence(&[(insertion, 0), deletion]);
        assert_eq!(harness.get_outcome(&states[2]), "pass");
        assert_eq!(harness.get_outcome(&states[1]), format!("model {kind} 2"));
        harness.set_requirement(2, Optional);
        assert_eq!(harness.get_outcome(&states[1]), "pass");
        assert_eq!(harness.get_outcome(&states[2]), "pass");
        harness.set_requirement(2, Rejected);
        let expected = format!("durability missing_edit {inserting_edit}");
        assert_eq!(harness.get_outcome(&states[2]), expected);
    }
}

#[test]
fn a_violation_names_the_values_and_the_authors() {
    let (mut harness, states) = run_default_sequence(&[(SetTitle, 0), (SetTitle, 0)]);
    let violation = harness.check_state(&states[1]).unwrap_err();
    assert_eq!(
        violation.message,
        "All clients agree on a wrong state of note 0 in notebook 0: its title is \"title-1\" from \
         edit 1, but edit 2 set it to \"title-2\" causally later."
    );
    assert_eq!(violation.witness.clients, [ClientId(1), ClientId(2)]);
    assert_eq!(
        violation.details[0],
        "client 2 made edit 2 in notebook 0 at 2us"
    );
}

#[test]
fn supersession_is_transitive_through_a_lost_write() {
    let (mut harness, states) = run_default_sequence(&vec![(SetTitle, 0); 3]);
    harness.set_requirement(2, Optional);
    assert_eq!(harness.get_outcome(&states[1]), "durability missing_edit 3");
    let concurrent = harness.make_edit(&states[0], create_intent(0, SetTitle, 0, 0));
    assert_eq!(harness.get_outcome(&concurrent), "pass");
    assert_eq!(harness.get_outcome(&states[3]), "pass");
}

#[test]
fn a_repeated_title_is_valid_if_any_of_its_writes_is() {
    let (mut harness, states) = run_default_sequence(&vec![(CreateNote, 0); 2]);
    let set_title = create_intent(0, SetTitle, 2, 0);
    let first = harness.make_edit(&states[2], set_title.clone());
    let second = harness.make_edit(&first, set_title);
    assert_eq!(
        [&first, &second].map(|state| &state[&ItemId(2)].title),
        ["open", "done"]
    );
    assert_eq!(harness.get_outcome(&first), "durability missing_edit 4");
    let concurrent_write = create_intent(1, SetTitle, 2, 0);
    assert_eq!(harness.make_edit(&states[2], concurrent_write), first);
    assert_eq!(harness.check_state(&first), Ok(3));
    assert_eq!(harness.check_state(&second), Ok(4));
    assert_eq!(harness.get_outcome(&states[2]), "durability missing_edit 3");
}

#[test]
fn an_optional_edit_is_atomic() {
    let (mut harness, states) = run_default_sequence(&[(InsertText, END), (DeleteText, END)]);
    assert_eq!(states[1][&ItemId(0)].body, "1a 1b ");
    let partial = set_body(&states[1], "1a ");
    harness.set_requirement(2, Optional);
    assert_eq!(harness.get_outcome(&partial), "model partial_edit 2");
    harness.set_requirement(2, Rejected);
    let violation = harness.check_state(&partial).unwrap_err();
    assert_eq!(violation.kind, "missing_edit");
    assert!(
        violation
            .message
            .ends_with("its deletion by edit 2 was rejected."),
        "{violation:?}"
    );
    harness.set_requirement(1, Optional);
    assert_eq!(harness.get_outcome(&partial), "model partial_edit 1");
}

#[test]
fn a_deletion_that_is_lost_with_part_of_its_text_deletes_none_of_the_rest() {
    let (mut harness, states) = run_default_sequence(&[(InsertText, END), (InsertText, END)]);
    let mut deletion = create_intent(3, DeleteText, 0, END);
    deletion.size_bytes = 12;
    let deleted = harness.make_edit(&states[2], deletion);
    assert_eq!(deleted[&ItemId(0)].body, "");
    harness.set_requirement(2, Optional);
    for (body, expected) in [
        ("", "pass"),
        ("1a 1b ", "pass"),
        ("1a ", "model partial_edit 3"),
        ("1b ", "model partial_edit 3"),
    ] {
        let outcome = harness.get_outcome(&set_body(&deleted, body));
        assert_eq!(outcome, expected, "{body}");
    }
}

#[test]
fn a_duplicate_is_not_reported_as_the_deletion_that_it_escaped() {
    let (mut harness, states) = run_default_sequence(&[(InsertText, END), (DeleteText, END)]);
    let duplicated = set_body(&states[1], "1a 1a ");
    assert_eq!(harness.get_outcome(&duplicated), "model duplicated_value 1");
    harness.set_requirement(2, Optional);
    assert_eq!(harness.get_outcome(&duplicated), "model duplicated_value 1");
}

#[test]
fn a_resurrected_note_is_not_reported_for_the_moves_that_it_lost() {
    let (mut harness, states) =
        run_default_sequence(&[(CreateNote, 0), (MoveNote, 0), (DeleteNote, 0)]);
    assert_eq!(harness.get_outcome(&states[1]), "model resurrected_item 3");

    let (mut harness, states) = run_default_sequence(&[(CreateNote, 0), (MoveNote, 0)]);
    harness.make_edit(&states[2], create_intent(0, DeleteNote, 1, 0));
    assert_eq!(harness.get_outcome(&states[1]), "model resurrected_item 3");
}

#[test]
fn a_required_edit_may_be_lost_with_the_optional_edit_that_it_depends_on() {
    let (mut harness, states) = run_default_sequence(&vec![(InsertText, END); 3]);
    harness.set_requirement(1, Optional);
    assert_eq!(harness.get_outcome(&states[0]), "pass");
    assert_eq!(harness.get_outcome(&states[1]), "durability missing_edit 2");
    assert_eq!(harness.get_outcome(&states[2]), "durability missing_edit 3");
    assert_eq!(
        harness.get_outcome(&State::new()),
        "durability missing_edit 0"
    );
    harness.set_requirement(0, Optional);
    assert_eq!(harness.get_outcome(&State::new()), "pass");
    harness.set_requirement(0, Rejected);
    assert_eq!(harness.get_outcome(&states[3]), "model rejected_edit 0");
}

#[test]
fn only_the_order_that_an_author_saw_is_required() {
    let (mut harness, states) = run_default_sequence(&[(InsertText, END), (InsertText, START)]);
    harness.make_edit(&states[1], create_intent(0, InsertText, 0, START));
    for (body, expected) in [
        ("2a 2b 3a 3b 1a 1b ", "pass"),
        ("3a 2a 3b 2b 1a 1b ", "pass"),
        ("2a 2b 1a 1b 3a 3b ", "model misordered_text 3"),
        ("2a 2b 3a 3b 1a 1b 3c ", "model unknown_value 3"),
        ("2a 2b 3a 3b 1a 1b 01a ", "model unknown_value 1"),
        ("2a 2b 3a 3b 1a 1b 1aé ", "model unknown_value 1"),
        ("2a 2b 3a 3b 1a 1b \u{fffd}", "model unknown_value"),
        ("2a 2b 3a 3b 1a 1b", "durability missing_edit 1"),
    ] {
        assert_eq!(
            harness.get_outcome(&set_body(&states[0], body)),
            expected,
            "{body}"
        );
    }
}

#[test]
fn order_is_checked_across_a_deletion_that_is_longer_than_the_window() {
    let (mut harness, states) = run_default_sequence(&[(InsertText, END)]);
    let mut intents = [(InsertText, END), (InsertText, END), (DeleteText, START)]
        .map(|(kind, selector)| create_intent(0, kind, 0, selector));
    intents[0].size_bytes = 1_000;
    let state = harness.make_edit(&states[1], intents[0].clone());
    let run_bytes = state[&ItemId(0)].body.len() - "1a 1b ".len();
    let state = harness.make_edit(&state, intents[1].clone());
    // Two authors delete run 2: one who sees it alone, and one who sees the result.
    intents[2].size_bytes = run_bytes as u32;
    let run = &state[&ItemId(0)].body[6..6 + run_bytes];
    harness.make_edit(&set_body(&state, run), intents[2].clone());
    let state = harness.make_edit(&set_body(&state, "1a 1b 3a 3b "), intents[1].clone());
    assert_eq!(harness.get_outcome(&state), "pass");
    let swapped = set_body(&state, "3a 3b 1a 1b 5a 5b ");
    assert_eq!(harness.get_outcome(&swapped), "model misordered_text 5");
}

#[test]
fn edits_of_a_corrupt_body_stay_on_character_boundaries() {
    for selector in 0..64 {
        for kind in [InsertText, DeleteText] {
            let (mut harness, states) = run_default_sequence(&[]);
            let corrupt = set_body(&states[0], "😀😀  é 99999999999a 世世世");
            let state = harness.make_edit(&corrupt, create_intent(0, kind, 0, selector));
            assert_ne!(state, corrupt);
        }
    }
}

#[test]
fn a_move_may_be_ineffective_only_in_a_cycle_or_under_an_absent_parent() {
    let (mut harness, states) = run_default_sequence(&[(CreateNote, 0)]);
    let first_move = harness.make_edit(&states[1], create_intent(0, MoveNote, 0, 0));
    assert_eq!(first_move[&ItemId(0)].parent, Some(ItemId(1)));
    assert_eq!(harness.get_outcome(&states[1]), "durability missing_edit 2");
    let unknown_parent = change_note(&first_move, 0, |note| note.parent = Some(ItemId(7)));
    assert_eq!(harness.get_outcome(&unknown_parent), "model unknown_value");

    let second_move = harness.make_edit(&states[1], create_intent(1, MoveNote, 1, 0));
    assert_eq!(harness.get_outcome(&first_move), "pass");
    assert_eq!(harness.get_outcome(&second_move), "pass");
    let cycle = change_note(&first_move, 1, |note| note.parent = Some(ItemId(0)));
    assert_eq!(harness.get_outcome(&cycle), "model parent_cycle 2");

    let orphan = harness.make_edit(&first_move, create_intent(1, DeleteNote, 1, 0));
    assert_eq!(harness.get_outcome(&orphan), "pass");
    assert_eq!(harness.get_outcome(&states[0]), "pass");
}

#[test]
fn items_of_no_edit_or_of_another_notebook_fail() {
    let (mut harness, mut states) = run_default_sequence(&[]);
    let mut intent = create_intent(0, CreateNote, 0, 0);
    intent.notebook = NotebookId(1);
    let foreign = harness.make_edit(&states[0], intent);
    assert_eq!(harness.get_outcome(&foreign), "model foreign_item 1");
    states[0].insert(ItemId(9), Note::default());
    assert_eq!(harness.get_outcome(&states[0]), "model unknown_item");
}

#[test]
fn an_increment_that_is_applied_four_times_is_not_missing() {
    let (mut harness, states) = run_default_sequence(&vec![(IncrementCounter, 0); 3]);
    let carried = change_note(&states[3], 0, |note| note.counter += 3);
    assert_eq!(harness.get_outcome(&carried), "model duplicated_value 2");
    let with_loss = change_note(&carried, 0, |note| note.counter -= 16);
    assert_eq!(harness.get_outcome(&with_loss), "durability missing_edit 3");

    harness.set_requirement(2, Optional);
    let ambiguous = change_note(&states[3], 0, |note| note.counter -= 1);
    let violation = harness.check_state(&ambiguous).unwrap_err();
    assert!(
        violation
            .message
            .ends_with("or was applied 4 times while edit 2 is absent."),
        "{violation:?}"
    );
}

#[test]
fn a_full_counter_fits_a_json_number_and_takes_no_further_increment() {
    let (mut harness, states) = run_default_sequence(&vec![(IncrementCounter, 0); 27]);
    let note = &states[27][&ItemId(0)];
    assert_eq!(note.counter, ((1 << 52) - 1) / 3);
    assert_eq!(note.body, "27a 27b ");
    assert_eq!(harness.check_state(&states[27]), Ok(28));
    let overflow = change_note(&states[27], 0, |note| note.counter = u64::MAX);
    assert_eq!(harness.get_outcome(&overflow), "model unknown_value");
}

#[test]
fn a_fallback_target_does_not_depend_on_other_items() {
    let (mut harness, states) = run_default_sequence(&vec![(CreateNote, 0); 8]);
    let intent = create_intent(0, SetTitle, 99, 0);
    let fallback = harness.prepare_edit(&intent, &states[8]).get_note_id();
    let mut state = states[8].clone();
    for id in (0..=8).map(ItemId).filter(|&id| id != fallback) {
        state.remove(&id);
        assert_eq!(
            harness.prepare_edit(&intent, &state).get_note_id(),
            fallback
        );
    }
    let edit = harness.prepare_edit(&intent, &State::new());
    assert!(matches!(edit, NoteEdit::CreateNote { .. }));
}

#[test]
fn a_deletion_never_falls_back_to_a_note_that_the_plan_keeps() {
    let intents = [CreateNote, CreateNote, DeleteNote].map(|kind| create_intent(0, kind, 1, 0));
    let mut harness = Harness::<NotebookModel>::with_plan(ConflictPolicy::default(), &intents);
    let state = harness.make_edit(&State::new(), intents[0].clone());
    harness.make_edit(&state, intents[1].clone());
    assert!(
        harness
            .make_edit(&state, intents[2].clone())
            .contains_key(&ItemId(0))
    );
}
