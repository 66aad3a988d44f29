//! What each conflict policy allows and forbids.

use syncsim_core::contract::EditKind::*;
use syncsim_core::contract::{ConflictPolicy, ConflictScope, DeletionPolicy, RegisterPolicy};
use syncsim_core::ledger::Requirement::{Optional, Rejected};

use crate::harness::create_intent;
use crate::notebook_checks::{change_note, run_sequence};
use crate::replica::State;

fn create_policy(scope: ConflictScope, deletion: DeletionPolicy) -> ConflictPolicy {
    ConflictPolicy {
        scope,
        deletion,
        registers: RegisterPolicy::Causal,
    }
}

#[test]
fn the_highest_wall_clock_wins_even_over_a_write_that_saw_it() {
    for scope in [ConflictScope::PerField, ConflictScope::PerRow] {
        let policy = ConflictPolicy {
            registers: RegisterPolicy::WallClock,
            scope,
            ..ConflictPolicy::default()
        };
        let (mut harness, states) = run_sequence(policy, &[(SetTitle, 0)]);
        harness.wall_clock_millis -= 2;
        let earlier = harness.make_edit(&states[1], create_intent(0, SetTitle, 0, 0));
        assert_eq!(harness.get_outcome(&states[1]), "pass");
        assert_eq!(harness.get_outcome(&earlier), "durability missing_edit 1");
        let tied = harness.make_edit(&states[0], create_intent(0, SetTitle, 0, 0));
        assert_eq!(harness.get_outcome(&states[1]), "pass");
        assert_eq!(harness.get_outcome(&tied), "pass");
    }
}

#[test]
fn a_tag_outlives_a_removal_with_a_lower_wall_clock() {
    let policy = ConflictPolicy {
        registers: RegisterPolicy::WallClock,
        ..ConflictPolicy::default()
    };
    let (mut harness, states) = run_sequence(policy, &[(SetTag, 0)]);
    harness.wall_clock_millis -= 10;
    harness.make_edit(&states[1], create_intent(0, SetTag, 0, 2));
    assert_eq!(harness.get_outcome(&states[1]), "pass");
    harness.wall_clock_millis += 20;
    harness.make_edit(&states[1], create_intent(0, SetTag, 0, 2));
    assert_eq!(harness.get_outcome(&states[1]), "model resurrected_value 3");
}

#[test]
fn concurrent_fields_merge_or_conflict_as_the_scope_says() {
    for (scope, one_side, merged) in [
        (ConflictScope::PerField, "durability missing_edit 2", "pass"),
        (ConflictScope::PerRow, "pass", "model unknown_value"),
        (ConflictScope::ServerWins, "pass", "model unknown_value"),
    ] {
        let policy = create_policy(scope, DeletionPolicy::DeleteWins);
        let (mut harness, states) = run_sequence(policy, &[(SetTitle, 0)]);
        harness.make_edit(&states[0], create_intent(0, IncrementCounter, 0, 0));
        assert_eq!(harness.get_outcome(&states[1]), one_side);
        let both = change_note(&states[1], 0, |note| note.counter = 1);
        assert_eq!(harness.get_outcome(&both), merged);
        assert_eq!(harness.get_outcome(&states[0]), "durability missing_edit 1");
    }
}

#[test]
fn the_backend_may_drop_an_edit_of_a_version_that_it_never_received() {
    for (scope, expected) in [
        (ConflictScope::PerRow, "durability missing_edit 2"),
        (ConflictScope::ServerWins, "pass"),
    ] {
        let policy = create_policy(scope, DeletionPolicy::DeleteWins);
        let (mut harness, states) = run_sequence(policy, &[(SetTitle, 0), (SetTag, 0)]);
        harness.set_requirement(1, Optional);
        assert_eq!(harness.get_outcome(&states[0]), expected);
    }
}

#[test]
fn a_version_that_recurs_is_not_stale() {
    let policy = create_policy(ConflictScope::PerRow, DeletionPolicy::DeleteWins);
    let (mut harness, states) = run_sequence(policy, &[(InsertText, 0), (DeleteText, 0)]);
    assert_eq!(states[0], states[2]);
    assert_eq!(harness.get_outcome(&states[0]), "pass");
    assert_eq!(harness.get_outcome(&states[1]), "durability missing_edit 2");
}

#[test]
fn only_a_concurrent_update_may_keep_a_deleted_note() {
    use ConflictScope::*;
    use DeletionPolicy::*;
    for (scope, deletion, may_keep) in [
        (PerField, DeleteWins, false),
        (PerField, UpdateWins, true),
        (PerRow, DeleteWins, false),
        (PerRow, UpdateWins, true),
        (ServerWins, DeleteWins, true),
    ] {
        for kind in [SetTitle, SetTag, IncrementCounter, InsertText] {
            let edits = [(kind.clone(), 0), (DeleteNote, 0)];
            let (mut harness, states) = run_sequence(create_policy(scope, deletion), &edits);
            assert_eq!(harness.get_outcome(&states[1]), "model resurrected_item 2");
            let updated = harness.make_edit(&states[1], create_intent(0, kind, 0, 0));
            let expected = if may_keep {
                "pass"
            } else {
                "model resurrected_item 2"
            };
            assert_eq!(
                harness.get_outcome(&updated),
                expected,
                "{scope:?} {deletion:?}"
            );
            let expected = if deletion == UpdateWins {
                "durability missing_edit 3"
            } else {
                "pass"
            };
            assert_eq!(harness.get_outcome(&states[2]), expected);
            harness.set_requirement(3, Rejected);
            assert_eq!(harness.get_outcome(&states[1]), "model resurrected_item 2");
        }
    }
}

#[test]
fn a_deletion_must_not_win_over_a_concurrent_update() {
    use ConflictScope::*;
    use DeletionPolicy::*;
    for (scope, deletion, must_keep) in [
        (PerField, DeleteWins, false),
        (PerField, UpdateWins, true),
        (PerRow, DeleteWins, false),
        (PerRow, UpdateWins, true),
        (ServerWins, UpdateWins, false),
    ] {
        for kind in [SetTitle, SetTag, IncrementCounter, InsertText, DeleteText] {
            for update_edit in [3, 4] {
                let edits = [(InsertText, 0), (InsertText, 0)];
                let (mut harness, states) = run_sequence(create_policy(scope, deletion), &edits);
                for edit in [3, 4] {
                    let intent = if edit == update_edit {
                        create_intent(1, kind.clone(), 0, 0)
                    } else {
                        create_intent(2, DeleteNote, 0, 0)
                    };
                    harness.make_edit(&states[2], intent);
                }
                let expected = if must_keep {
                    format!("durability missing_edit {update_edit}")
                } else {
                    "pass".into()
                };
                let actual = harness.get_outcome(&State::new());
                assert_eq!(actual, expected, "{scope:?} {deletion:?} {kind:?}");
                harness.set_requirement(update_edit, Optional);
                assert_eq!(harness.get_outcome(&State::new()), "pass");
            }
        }
    }
}

#[test]
fn any_deletion_that_saw_the_update_may_win() {
    let policy = create_policy(ConflictScope::PerField, DeletionPolicy::UpdateWins);
    let (mut harness, states) = run_sequence(policy, &[(SetTitle, 0)]);
    harness.make_edit(&states[0], create_intent(2, DeleteNote, 0, 0));
    harness.make_edit(&states[1], create_intent(3, DeleteNote, 0, 0));
    harness.set_requirement(3, Optional);
    assert_eq!(harness.get_outcome(&State::new()), "pass");
    harness.set_requirement(3, Rejected);
    assert_eq!(
        harness.get_outcome(&State::new()),
        "durability missing_edit 1"
    );
}

#[test]
fn a_deletion_with_a_later_wall_clock_may_win() {
    for (deletion_millis, expected) in [(0, "durability missing_edit 1"), (2_000_000, "pass")] {
        let policy = ConflictPolicy {
            registers: RegisterPolicy::WallClock,
            ..create_policy(ConflictScope::PerField, DeletionPolicy::UpdateWins)
        };
        let (mut harness, states) = run_sequence(policy, &[(SetTitle, 0)]);
        harness.wall_clock_millis = deletion_millis;
        harness.make_edit(&states[0], create_intent(2, DeleteNote, 0, 0));
        assert_eq!(harness.get_outcome(&State::new()), expected);
    }
}
