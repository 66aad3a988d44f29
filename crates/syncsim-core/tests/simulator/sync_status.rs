//! The check of the statuses that clients report.

use std::time::Duration;

use syncsim_core::contract::{AcknowledgementLevel, Check, Contract, TransportMode};
use syncsim_core::engine::Event;
use syncsim_core::engine::SyncStatus::{self, Synced, Syncing};
use syncsim_core::plan::action::{Offline, Suspend};
use syncsim_core::plan::{Action, UnsyncedWrites};

use crate::plans::*;
use crate::scripted_engine::*;

const PREMATURE: &str = "acknowledgement/synced_with_unconfirmed_edit";
const ENDLESS: &str = "acknowledgement/syncing_after_settlement";

/// Each status, with the milliseconds since the start of the plan at which the author reports it.
type Reports = &'static [(u64, SyncStatus)];

/// The author is offline from 5 s to 45 s, and makes an edit at 10 s. `fault` follows that edit.
fn execute_reports(contract: Contract, fault: Option<Action>, reports: Reports) -> String {
    let outage = Offline {
        client: AUTHOR,
        duration: to_duration(40_000),
        silent: false,
    };
    let steps = [(5_000, outage.into()), (10_000, create_edit(AUTHOR))];
    let plan = create_plan(steps.into_iter().chain(fault.map(|fault| (10_100, fault))));
    let execution = execute_with_contract(&plan, contract, move |state, context, call| {
        match call {
            Call::Start if context.get_node_id() == AUTHOR_NODE => {
                for (token, report) in (0..).zip(reports) {
                    let time = Duration::from_millis(report.0);
                    if let Some(delay) = time.checked_sub(context.get_simulator_time()) {
                        context.set_timer("status", token, delay);
                    }
                }
            }
            Call::Event(Event::Timer {
                name: "status",
                token,
                ..
            }) => context.report_sync_status(reports[token as usize].1),
            _ => {}
        }
        run_correct_engine(state, context, call);
    });
    execution.describe_outcome()
}

fn create_ordered_contract() -> Contract {
    create_contract(TransportMode::Ordered)
}

#[test]
fn status_must_follow_the_unconfirmed_edit() {
    let cases: [(Reports, &str); 7] = [
        (&[], "pass"),
        (
            &[(1_000, Synced), (10_500, Syncing), (60_000, Synced)],
            "pass",
        ),
        (&[(1_000, Synced)], PREMATURE),
        (
            &[(1_000, Synced), (12_000, Syncing), (60_000, Synced)],
            PREMATURE,
        ),
        (&[(1_000, Syncing), (40_000, Synced)], PREMATURE),
        (&[(1_000, Syncing)], ENDLESS),
        // Settlement ends at 1,300 s, during this poll.
        (
            &[(60_000, Synced), (1_290_000, Syncing), (1_310_000, Synced)],
            "pass",
        ),
    ];
    for (reports, expected) in cases {
        assert_eq!(
            execute_reports(create_ordered_contract(), None, reports),
            expected,
            "{reports:?}"
        );
    }
}

#[test]
fn suspended_client_need_not_update_its_status() {
    let suspension = Suspend {
        client: AUTHOR,
        duration: to_duration(20_000),
    };
    let reports = &[(1_000, Synced), (10_500, Syncing), (90_000, Synced)];
    assert_eq!(
        execute_reports(create_ordered_contract(), Some(suspension.into()), reports),
        "pass"
    );
}

#[test]
fn restart_ends_a_status_and_only_resumed_edits_count_after_it() {
    let cases: [(bool, Reports, &str); 4] = [
        (false, &[(1_000, Syncing)], "pass"),
        (true, &[(1_000, Synced)], "pass"),
        (false, &[(20_000, Synced)], "pass"),
        (true, &[(20_000, Synced)], PREMATURE),
    ];
    for (resumes_acknowledgements, reports, expected) in cases {
        let contract = Contract {
            resumes_acknowledgements,
            ..create_ordered_contract()
        };
        let crash = create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose);
        assert_eq!(
            execute_reports(contract, Some(crash), reports),
            expected,
            "{reports:?}"
        );
    }
}

#[test]
fn contract_decides_what_is_judged() {
    let mut contract = create_ordered_contract();
    contract.acknowledgement_levels = [AcknowledgementLevel::Local].into();
    assert_eq!(
        execute_reports(contract.clone(), None, &[(1_000, Synced)]),
        "pass"
    );
    assert_eq!(
        execute_reports(contract.clone(), None, &[(1_000, Syncing)]),
        ENDLESS
    );
    contract.disabled_checks.insert(Check::SyncStatus);
    assert_eq!(execute_reports(contract, None, &[(1_000, Syncing)]), "pass");
}
