//! Each oracle and each harness error can occur.

use syncsim_core::contract::{AcknowledgementLevel, EditKind};
use syncsim_core::engine::{Context, Event};
use syncsim_core::id::{ClientId, EditId, NodeId};
use syncsim_core::plan::{Action, ClientPlan, action};

use crate::plans::*;
use crate::scripted_engine::*;

/// Runs the correct engine, except for the calls that `intercept` handles by returning true.
fn execute_with_bug(
    intercept: impl Fn(&mut State, &mut Context<'_>, Call<'_>) -> bool + 'static,
) -> Execution {
    execute_script(&create_one_edit_plan(), move |state, context, call| {
        if !intercept(state, context, call) {
            run_correct_engine(state, context, call);
        }
    })
}

#[test]
fn probe_repeats_the_last_edit_if_the_backend_has_lost_a_write() {
    for has_log in [false, true] {
        let mut update = create_edit(AUTHOR);
        if let syncsim_core::plan::Action::Edit(intent) = &mut update {
            intent.kind = syncsim_core::contract::EditKind::SetTitle;
        }
        let mut plan = create_plan([(1_000, create_edit(READER)), (2_000, update)]);
        let authors = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
        for seed in 0..16 {
            plan.seed = syncsim_core::id::Seed(seed);
            let authors = authors.clone();
            let execution = execute_unrecorded(&plan, move |state, context, call| {
                let node = context.get_node_id();
                if has_log && node == syncsim_core::id::NodeId::Backend {
                    let file = context.open_file("access.log");
                    context.append_file(file, b"request");
                }
                if matches!(call, Call::Edit(edit) if edit.0 == 2) {
                    authors.borrow_mut().push(node);
                }
                run_correct_engine(state, context, call);
            });
            assert_eq!(execution.describe_outcome(), "pass");
        }
        let mut authors = authors.take();
        authors.dedup();
        assert_eq!(authors, [if has_log { AUTHOR_NODE } else { READER_NODE }]);
    }
}

#[test]
fn unsynced_log_of_the_backend_does_not_replace_the_restart_of_a_client() {
    let count_failures = |has_log: bool| {
        let is_failing = |seed: &u64| {
            let mut plan = create_one_edit_plan();
            plan.seed = syncsim_core::id::Seed(*seed);
            let execution = execute_unrecorded(&plan, move |state, context, call| {
                let is_backend = context.get_node_id() == syncsim_core::id::NodeId::Backend;
                if is_backend && has_log {
                    let file = context.open_file("access.log");
                    context.append_file(file, b"request");
                }
                // The defect: the author does not start from a disk that holds its own edit.
                let is_restart = matches!(call, Call::Start) && context.get_value(b"own").is_some();
                if matches!(call, Call::Edit(_)) {
                    context.put_value(b"own", b"");
                }
                if !is_restart {
                    run_correct_engine(state, context, call);
                }
            });
            execution.describe_outcome() == "recovery/restarted_client_differs"
        };
        (0..32).filter(is_failing).count()
    };
    let failure_count = count_failures(false);
    assert!(failure_count >= 24, "{failure_count}");
    assert_eq!(count_failures(true), failure_count);
}

#[test]
fn log_line_is_formatted_once_with_and_without_a_trace() {
    let execution = execute_script(&create_one_edit_plan(), |state, context, call| {
        let format_count = std::cell::Cell::new(0);
        let value = std::fmt::from_fn(|_| {
            format_count.set(format_count.get() + 1);
            Ok(())
        });
        context.log(format_args!("{value}"));
        context.assert_always("formatted_once", format_count.get() == 1);
        run_correct_engine(state, context, call);
    });
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn misuse_of_the_context_is_an_engine_error() {
    type Misuse = fn(&mut Context<'_>);
    let cases: [(Misuse, &str); 7] = [
        (
            |context| context.assert_always("sorted", false),
            "assertion sorted",
        ),
        (
            |context| context.acknowledge_edit(EditId(99), AcknowledgementLevel::Local),
            "unknown_edit",
        ),
        (
            |context| context.reject_edit(EditId(0)),
            "undeclared_rejection",
        ),
        (|context| _ = context.connect(AUTHOR_NODE), "invalid_peer"),
        (
            |context| context.rename_file("absent", "other"),
            "missing_file",
        ),
        (
            |context| {
                let connection = context.connect(NodeId::Backend);
                context.send(connection, b"early");
            },
            "send_before_open",
        ),
        (
            |context| {
                let file = context.open_file("file");
                context.write_file(file, u64::MAX, b"far");
            },
            "file_too_large",
        ),
    ];
    for (misuse, kind) in cases {
        let execution = execute_bug_on_edit(misuse);
        assert_eq!(execution.describe_outcome(), format!("engine_error/{kind}"));
    }
}

fn execute_bug_on_edit(on_edit: fn(&mut Context<'_>)) -> Execution {
    execute_with_bug(move |_, context, call| {
        let is_edit = matches!(call, Call::Edit(_));
        if is_edit {
            on_edit(context);
        }
        is_edit
    })
}

#[test]
fn convergence_names_the_edit_and_the_clients() {
    let execution = execute_with_bug(|_, context, call| {
        context.get_node_id() == READER_NODE && matches!(call, Call::Event(Event::Message { .. }))
    });
    assert_eq!(execution.describe_outcome(), "convergence/different_states");
    let violation = execution.get_violation();
    assert_eq!(
        (violation.witness.edit, &violation.witness.clients[..]),
        (Some(EditId(0)), &[AUTHOR, READER][..])
    );
    assert!(
        (violation.message).ends_with("; the first difference is in item 0"),
        "{}",
        violation.message
    );
    assert!(
        violation.details[0].contains("acknowledged `local` at 1s 5ms"),
        "{:?}",
        violation.details
    );
}

#[test]
fn ignored_edit_fails_durability_although_clients_agree() {
    assert_eq!(
        execute_bug_on_edit(|_| {}).describe_outcome(),
        "durability/missing"
    );
}

#[test]
fn invented_item_fails_the_model() {
    let execution = execute_script(&create_one_edit_plan(), |state, _, _| {
        state.items.extend([0, 77])
    });
    assert_eq!(execution.describe_outcome(), "model/unknown");
}

#[test]
fn unanswered_edit_fails_acknowledgement() {
    let execution = execute_script(&create_one_edit_plan(), |state, _, _| {
        _ = state.items.insert(0)
    });
    assert_eq!(
        execution.describe_outcome(),
        "acknowledgement/unacknowledged_edit"
    );
}

#[test]
fn recovery_checks_new_clients_among_many() {
    let mut plan = create_one_edit_plan();
    let notebooks = plan.clients[0].notebooks.clone();
    plan.clients.extend((2..40).map(|id| ClientPlan {
        id: ClientId(id),
        notebooks: notebooks.clone(),
    }));
    assert_eq!(
        execute_script(&plan, run_correct_engine).describe_outcome(),
        "pass"
    );
    let execution = execute_script(&plan, |state, context, call| {
        let is_late = context.get_simulator_time().as_secs() > 700;
        if !is_late || context.get_value(b"items").is_some() {
            run_correct_engine(state, context, call);
        }
    });
    assert_eq!(execution.describe_outcome(), "recovery/new_client_differs");
}

#[test]
fn recovery_checks_new_and_restarted_clients() {
    for (is_new_client, expected) in [
        (true, "recovery/new_client_differs"),
        (false, "recovery/restarted_client_differs"),
    ] {
        let execution = execute_with_bug(move |_, context, _| {
            let is_affected = if is_new_client {
                context.get_value(b"items").is_none()
            } else {
                context.get_node_id() == READER_NODE
            };
            is_affected && context.get_simulator_time().as_secs() > 700
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn rejecting_every_edit_is_vacuous_unless_the_engine_keeps_a_later_one() {
    let offline = Action::Offline(action::Offline {
        client: AUTHOR,
        duration: to_duration(60_000),
        silent: false,
    });
    for (edit_count, fault, first_kept_id, expected) in [
        (0, None, 0, "vacuous_execution"),
        (1, None, u32::MAX, "vacuous_execution"),
        (19, None, u32::MAX, "vacuous_execution"),
        (20, None, u32::MAX, "vacuous_execution"),
        (
            20,
            Some((500, offline.clone())),
            u32::MAX,
            "vacuous_execution",
        ),
        (19, None, 19, "pass"),
        (30, None, 45, "pass"),
        (20, Some((500, offline)), 21, "pass"),
    ] {
        let edits = (0..edit_count).map(|index| (1_000 + index, create_edit(AUTHOR)));
        let plan = create_plan(fault.into_iter().chain(edits));
        let mut contract = create_contract(syncsim_core::contract::TransportMode::Ordered);
        contract.rejects_edits = true;
        let execution =
            execute_with_contract(&plan, contract, move |state, context, call| match call {
                Call::Edit(edit) if edit.0 < first_kept_id => context.reject_edit(edit),
                _ => run_correct_engine(state, context, call),
            });
        assert_eq!(execution.describe_outcome(), expected, "{edit_count} edits");
        // So a campaign of only such passes has checked nothing, and does not pass.
        assert_eq!(execution.result.coverage.required_edit_count, 0);
        assert_eq!(execution.result.coverage.checked_edit_count, 0);
    }
}

#[test]
fn plan_of_only_undo_edits_is_vacuous_only_if_no_declared_kind_has_an_effect() {
    let undo_kind = EditKind::Custom(UNDO_KIND.to_owned());
    let mut undo = create_edit(AUTHOR);
    if let Action::Edit(intent) = &mut undo {
        intent.kind = undo_kind.clone();
    }
    let plan = create_plan([(1_000, undo.clone()), (2_000, undo)]);
    for (applies_other_kinds, expected) in [(true, "pass"), (false, "vacuous_execution")] {
        let mut contract = create_contract(syncsim_core::contract::TransportMode::Ordered);
        contract.edit_kinds = [undo_kind.clone(), EditKind::Custom("write".to_owned())].into();
        let execution = execute_with_contract(&plan, contract, move |state, context, call| {
            let has_effect = applies_other_kinds && EDIT_KIND.with_borrow(|kind| kind != UNDO_KIND);
            match call {
                Call::Edit(edit) if !has_effect => {
                    context.acknowledge_edit(edit, AcknowledgementLevel::Local);
                    context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
                }
                _ => run_correct_engine(state, context, call),
            }
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn client_that_never_finishes_starting_is_named_as_the_cause() {
    // The node that stays loading, the second from which its starts do so, and the replaced kind.
    for (loading_node, first_second, consequence) in [
        (AUTHOR_NODE, 0, "durability/missing"),
        (READER_NODE, 0, "convergence/different_states"),
        (READER_NODE, 600, "recovery/"),
    ] {
        let execution = execute_with_bug(move |_, context, call| {
            let is_loading = context.get_node_id() == loading_node
                && context.get_simulator_time().as_secs() >= first_second;
            match call {
                Call::Start if is_loading => context.report_loading(true),
                Call::Edit(edit) if is_loading => context.report_queued_edit(edit),
                _ => return false,
            }
            true
        });
        assert_eq!(execution.describe_outcome(), "settlement/unfinished_start");
        let violation = execution.get_violation();
        let expected_message = format!("{loading_node} began to start at");
        assert!(
            violation.message.starts_with(&expected_message),
            "{violation:?}"
        );
        assert!(violation.details[0].contains(consequence), "{violation:?}");
    }
}

#[test]
fn finished_start_does_not_replace_the_kind_of_a_failure() {
    let execution = execute_with_bug(|_, context, call| {
        let is_reader_start = matches!(call, Call::Start) && context.get_node_id() == READER_NODE;
        if is_reader_start {
            context.report_loading(true);
            context.report_loading(false);
        }
        is_reader_start
    });
    assert_eq!(execution.describe_outcome(), "convergence/different_states");
}

#[test]
fn rejecting_the_only_edit_for_its_size_is_not_vacuous() {
    let mut edit = create_edit(AUTHOR);
    if let Action::Edit(intent) = &mut edit {
        intent.size_bytes = 100;
    }
    let mut contract = create_contract(syncsim_core::contract::TransportMode::Ordered);
    contract.rejects_edits = true;
    let plan = create_plan([(1_000, edit)]);
    let execution = execute_with_contract(&plan, contract, |state, context, call| match call {
        Call::Edit(edit) if EDIT_SIZE_BYTES.get() > 20 => context.reject_edit(edit),
        _ => run_correct_engine(state, context, call),
    });
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn acknowledgements_without_any_write_fail_in_a_custom_model() {
    let execution = execute_script(&create_one_edit_plan(), |state, context, call| {
        if let Call::Edit(edit) = call {
            context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        }
        run_correct_engine(state, context, call);
    });
    assert_eq!(
        execution.describe_outcome(),
        "acknowledgement/impossible_acknowledgement"
    );
}

#[test]
fn event_limit_and_invalid_plan_are_harness_errors() {
    let mut plan = create_one_edit_plan();
    plan.event_limit = 5;
    assert_eq!(
        execute_script(&plan, run_correct_engine).describe_outcome(),
        "event_limit"
    );
    plan.clients.remove(0);
    assert_eq!(
        execute_script(&plan, run_correct_engine).describe_outcome(),
        "invalid_plan"
    );
}

#[test]
fn deferral_outside_an_operation_and_completion_without_one_are_engine_errors() {
    let misuses: [fn(&mut Context<'_>); 2] = [
        |context| context.defer_operation("a start"),
        |context| context.complete_operation(),
    ];
    for misuse in misuses {
        let execution = execute_script(&create_one_edit_plan(), move |_, context, _| {
            misuse(context)
        });
        assert_eq!(
            execution.describe_outcome(),
            "engine_error/invalid_deferral"
        );
    }
}
