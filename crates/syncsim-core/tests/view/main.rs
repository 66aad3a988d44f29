//! The `view` oracle on generated plans: correct engines of different designs pass, and each kind of
//! wrong read fails.

mod backend_restore;
mod design;
mod engine;
mod invalid_reads;
mod shrinking;
mod tabs;

use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim_core::contract::{AcknowledgementLevel, Check, ConflictScope, RegisterPolicy};
use syncsim_core::id::Seed;
use syncsim_core::model::notebook::{NoteEdit, NotebookModel};
use syncsim_core::model::rows::{RowEdit, RowModel};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::NullObserver;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use crate::design::{Design, EditModel};
use crate::engine::PollingEngine;

const SEED_COUNT: usize = 150;
const ONE_CLIENT_SCENARIO: &str = r#"
    version = 1
    client_count = 1
    edit_count = 60
    duration = "30m"

    [[notebooks]]
    notebook_count = 1

    [connectivity]
    online_duration = "3m"
    offline_duration = "3m"

    [crashes]
    client_crash_count = 3
"#;
const RESTART_SCENARIO: &str = r#"
    version = 1
    client_count = 2
    edit_count = 60
    duration = "1h"

    [[notebooks]]
    notebook_count = 1

    [connectivity]
    online_duration = "5m"
    offline_duration = "5m"

    [crashes]
    client_crash_count = 6
"#;

fn load_quick_scenario() -> Scenario {
    Scenario::get_preset("quick").unwrap()
}

fn execute_seeds<M: EditModel>(
    design: Design<M>,
    scenario: Scenario,
) -> impl Iterator<Item = (Plan, ExecutionResult)> {
    let design = Rc::new(design);
    (0..).map(move |seed| {
        let plan = generate_plan(&scenario, &design.contract, Seed(seed)).unwrap();
        let engine = PollingEngine {
            design: Rc::clone(&design),
            barrier: VirtualDuration::from(plan.barrier).into(),
        };
        let result = execute_plan(&engine, &plan, Box::new(NullObserver));
        (plan, result)
    })
}

#[track_caller]
fn assert_seeds_pass<M: EditModel>(design: Design<M>, scenario: Scenario) {
    for (plan, result) in execute_seeds(design, scenario).take(SEED_COUNT) {
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
    }
}

#[track_caller]
fn assert_view_fails<M: EditModel>(design: Design<M>, scenario: Scenario, kind: &str, text: &str) {
    assert_view_fails_within(SEED_COUNT, design, scenario, kind, text);
}

#[track_caller]
fn assert_view_fails_within<M: EditModel>(
    seed_count: usize,
    design: Design<M>,
    scenario: Scenario,
    kind: &str,
    text: &str,
) {
    let mut other_messages = BTreeSet::new();
    for (_, result) in execute_seeds(design, scenario).take(seed_count) {
        if let Outcome::Fail(violation) = result.outcome {
            if violation.oracle.to_string() == "view"
                && violation.kind == kind
                && violation.message.contains(text)
            {
                return;
            }
            other_messages.insert(violation.message);
        }
    }
    panic!("expected `view: {kind}` with {text:?}, but got {other_messages:#?}");
}

/// Few plans of `quick` restart an offline client minutes after it has received an edit.
#[track_caller]
fn assert_late_checkpoint_fails(create_design: impl Fn() -> Design<RowModel>) {
    let kind = "read_regressed";
    let text = "`persistence_delay` of 2m";
    let restart_scenario = Scenario::parse(RESTART_SCENARIO).unwrap();
    assert_view_fails(create_design(), restart_scenario, kind, text);
    assert_view_fails_within(1_000, create_design(), load_quick_scenario(), kind, text);
}

fn create_row_design(change: impl FnOnce(&mut Design<RowModel>)) -> Design<RowModel> {
    let mut design = Design::default();
    change(&mut design);
    design
}

fn enable_rejections(design: &mut Design<RowModel>) {
    design.rejects_edits = true;
    design.contract.rejects_edits = true;
}

#[test]
fn server_ordered_engine_passes_with_and_without_rejections() {
    assert_seeds_pass(create_row_design(|_| {}), load_quick_scenario());
    assert_seeds_pass(create_row_design(enable_rejections), load_quick_scenario());
}

#[test]
fn engines_that_keep_whole_versions_pass() {
    for scope in [ConflictScope::PerRow, ConflictScope::ServerWins] {
        let design = create_row_design(|design| design.contract.conflict_policy.scope = scope);
        assert_seeds_pass(design, load_quick_scenario());
    }
}

#[test]
fn last_writer_wins_engines_pass() {
    for scope in [ConflictScope::PerField, ConflictScope::PerRow] {
        let design = create_row_design(|design| {
            design.contract.conflict_policy.registers = RegisterPolicy::WallClock;
            design.contract.conflict_policy.scope = scope;
        });
        assert_seeds_pass(design, load_quick_scenario());
    }
}

#[test]
fn engine_that_loads_and_saves_with_a_delay_passes() {
    let design = create_row_design(|design| {
        design.load_seconds = 5;
        design.checkpoint_seconds = 90;
    });
    assert_seeds_pass(design, load_quick_scenario());
}

#[test]
fn checkpoint_interval_must_be_within_the_persistence_delay() {
    let create_design = |delay_seconds| {
        create_row_design(|design| {
            design.checkpoint_seconds = 1_800;
            design.contract.persistence_delay = VirtualDuration::from_secs(delay_seconds);
        })
    };
    assert_late_checkpoint_fails(|| create_design(120));
    assert_seeds_pass(create_design(1_800), load_quick_scenario());
    assert_seeds_pass(
        create_design(1_800),
        Scenario::parse(RESTART_SCENARIO).unwrap(),
    );
}

#[test]
fn partial_cache_must_be_declared() {
    let create_design = |is_declared| {
        create_row_design(|design| {
            design.evicts_items = true;
            design.contract.partial_cache = is_declared;
        })
    };
    assert_view_fails(
        create_design(false),
        load_quick_scenario(),
        "own_edit_missing",
        "it is absent",
    );
    assert_seeds_pass(create_design(true), load_quick_scenario());
}

#[test]
fn rejected_edit_that_stays_visible_fails() {
    let design = create_row_design(|design| {
        enable_rejections(design);
        design.keeps_rejected_edits = true;
    });
    assert_view_fails(
        design,
        load_quick_scenario(),
        "rejected_edit",
        "has rejected",
    );
}

#[test]
fn edit_that_disappears_between_its_confirmation_and_its_echo_fails() {
    let design = create_row_design(|design| design.confirms_before_echo = true);
    assert_view_fails(
        design,
        load_quick_scenario(),
        "read_regressed",
        "showed that edit",
    );
}

#[test]
fn hidden_row_updates_fail_under_every_conflict_scope() {
    for scope in [
        ConflictScope::PerField,
        ConflictScope::PerRow,
        ConflictScope::ServerWins,
    ] {
        let design = create_row_design(|design| {
            design.contract.conflict_policy.scope = scope;
            design.hides_pending_edit = |edit| matches!(edit, RowEdit::UpdateRow { .. });
        });
        assert_view_fails(
            design,
            load_quick_scenario(),
            "own_edit_missing",
            "instead of",
        );
    }
}

#[test]
fn engine_without_local_acknowledgements_shows_all_pending_edits_or_none() {
    let create_design = |hides_pending_edit| {
        create_row_design(|design| {
            design.contract.acknowledgement_levels = [AcknowledgementLevel::Backend].into();
            design.hides_pending_edit = hides_pending_edit;
        })
    };
    assert_seeds_pass(create_design(|_| true), load_quick_scenario());
    let design = create_design(|edit| matches!(edit, RowEdit::UpdateRow { .. }));
    assert_view_fails(
        design,
        load_quick_scenario(),
        "own_edit_missing",
        "instead of",
    );
}

#[test]
fn engine_without_local_acknowledgements_must_save_in_time_if_it_has_storage() {
    assert_late_checkpoint_fails(|| {
        create_row_design(|design| {
            design.contract.acknowledgement_levels = [AcknowledgementLevel::Backend].into();
            design.checkpoint_seconds = 1_800;
        })
    });
}

#[test]
fn confirmed_updates_of_peers_must_stay_visible() {
    let design = create_row_design(|design| {
        design.hides_confirmed_edit = |edit| matches!(edit, RowEdit::UpdateRow { .. });
        design
            .contract
            .disabled_checks
            .insert(Check::OwnEditMissing);
    });
    assert_view_fails(
        design,
        load_quick_scenario(),
        "read_regressed",
        "instead of",
    );
}

#[test]
fn every_kind_of_note_edit_must_be_visible_on_its_author() {
    type EditFilter = fn(&NoteEdit) -> bool;
    let scenario = Scenario::parse(ONE_CLIENT_SCENARIO).unwrap();
    assert_seeds_pass(Design::<NotebookModel>::default(), scenario.clone());
    let cases: [(EditFilter, &str); 9] = [
        (
            |edit| matches!(edit, NoteEdit::CreateNote { .. }),
            "its creation",
        ),
        (
            |edit| matches!(edit, NoteEdit::DeleteNote { .. }),
            "its deletion",
        ),
        (
            |edit| matches!(edit, NoteEdit::MoveNote { .. }),
            "the parent",
        ),
        (
            |edit| matches!(edit, NoteEdit::SetTitle { .. }),
            "the title",
        ),
        (
            |edit| matches!(edit, NoteEdit::AddTag { .. }),
            "the tag that",
        ),
        (
            |edit| matches!(edit, NoteEdit::RemoveTag { .. }),
            "the removal of a tag",
        ),
        (
            |edit| matches!(edit, NoteEdit::IncrementCounter { .. }),
            "the increment",
        ),
        (
            |edit| matches!(edit, NoteEdit::InsertText { .. }),
            "the text that",
        ),
        (
            |edit| matches!(edit, NoteEdit::DeleteText { .. }),
            "the deletion of text",
        ),
    ];
    for (hides_pending_edit, text) in cases {
        let design = Design::<NotebookModel> {
            hides_pending_edit,
            ..Design::default()
        };
        assert_view_fails(design, scenario.clone(), "own_edit_missing", text);
    }
}

#[test]
fn disabled_check_reports_and_counts_nothing() {
    let design = create_row_design(|design| {
        design.hides_pending_edit = |edit| matches!(edit, RowEdit::InsertRow { .. });
        design
            .contract
            .disabled_checks
            .insert(Check::OwnEditMissing);
    });
    for (plan, result) in execute_seeds(design, load_quick_scenario()).take(30) {
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
        let counts = result.coverage.check_counts;
        assert!(!counts.contains_key("own_edit_missing") && counts.contains_key("read_regressed"));
    }
}

#[test]
fn about_half_of_the_plans_have_reads() {
    let scenario = load_quick_scenario();
    let contract = Design::<RowModel>::default().contract;
    let has_read = |seed: &u64| {
        let plan = generate_plan(&scenario, &contract, Seed(*seed)).unwrap();
        plan.steps
            .iter()
            .any(|step| matches!(step.action, Action::Read(_)))
    };
    let plan_count = (0..400).filter(has_read).count();
    assert!((160..=240).contains(&plan_count), "{plan_count}");
}

#[test]
fn client_may_show_an_unsynced_edit_that_was_written_back_before_a_power_loss() {
    let mut design = Design::<RowModel> {
        syncs_edits: false,
        ..Design::default()
    };
    design.contract.acknowledgement_levels = [AcknowledgementLevel::Backend].into();
    assert_seeds_pass(design, Scenario::parse(RESTART_SCENARIO).unwrap());
}
