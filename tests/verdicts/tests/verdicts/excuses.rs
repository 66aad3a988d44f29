//! What revocations, restores of the backend and frozen tabs excuse, on explicit plans.

use syncsim::FaultKind;
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::action::{Read, Restore, StorageError, Tab, TabChange};
use syncsim_core::plan::*;
use syncsim_core::result::Outcome;

use crate::access::*;
use crate::environment::outbox_engine::{OutboxDefect, OutboxEngine};

fn create_outbox_engine(defect: Option<OutboxDefect>) -> OutboxEngine {
    OutboxEngine {
        defect,
        optional_faults: &[
            FaultKind::Tab,
            FaultKind::Grant,
            FaultKind::Revoke,
            FaultKind::StorageError,
            FaultKind::BackendRestore,
        ],
    }
}

/// Returns a plan with `steps`, in which a second tab of the guest is frozen from 2 s to 600 s.
fn create_frozen_tab_plan(steps: impl IntoIterator<Item = (u64, Action)>) -> Plan {
    let changes = [
        (1, TabChange::Open),
        (2, TabChange::Freeze(to_duration(598))),
    ];
    let tab_steps = changes.map(|(time, change)| {
        (
            time,
            Tab {
                client: GUEST,
                change,
            }
            .into(),
        )
    });
    let mut plan = create_plan(tab_steps.into_iter().chain(steps));
    let topology = plan
        .topology
        .insert(Topology::create_default([OWNER, GUEST]));
    topology.processes.push(ProcessPlan {
        device: DeviceIndex(2),
        name: "tab-2".into(),
        starts_closed: true,
    });
    for step in &mut plan.steps[..changes.len()] {
        step.process = Some(ProcessIndex(3));
    }
    plan
}

fn create_write_error() -> Action {
    Action::StorageError(StorageError {
        node: GUEST.into(),
        condition: StorageCondition {
            failure: StorageFailure::Write,
            skip_count: 0,
            is_transient: true,
        },
        duration: to_duration(5),
    })
}

#[test]
fn edit_after_a_new_grant_is_required_although_a_frozen_tab_handles_the_revocation_later() {
    let plan = create_frozen_tab_plan([
        (10, create_revocation(Some(10))),
        (30, create_outage(700)),
        (40, create_note(GUEST)),
    ]);
    assert_passes(&create_outbox_engine(None), &plan, (1, 0));
    let engine = create_outbox_engine(Some(OutboxDefect::StaleRevocationPurges));
    assert_fails(&engine, &plan, "durability: missing_edit");
}

#[test]
fn frozen_tab_without_a_lock_delays_an_acknowledgement_only_for_a_limited_time() {
    let plan = create_frozen_tab_plan([
        (3, create_outage(550)),
        (10, create_write_error()),
        (11, create_note(GUEST)),
    ]);
    assert_passes(&create_outbox_engine(None), &plan, (1, 0));
    let engine = create_outbox_engine(Some(OutboxDefect::WriteNotRetried));
    assert_fails(&engine, &plan, "acknowledgement: late_acknowledgement");
}

#[test]
fn revocation_may_cancel_the_retry_of_an_edit_that_is_uploaded_after_a_new_grant() {
    let plan = create_plan([
        (5, create_outage(8)),
        (10, create_write_error()),
        (11, create_note(GUEST)),
        (12, create_revocation(Some(600))),
    ]);
    assert_passes(&create_outbox_engine(None), &plan, (1, 0));
}

#[test]
fn reset_must_reject_the_edits_that_it_discards_and_may_reject_all() {
    let mut steps = vec![(1, create_note(GUEST)), (10, create_restore(None))];
    steps.extend((0..30).map(|_| (10, create_note(GUEST))));
    let plan = create_plan(steps);
    let result = execute(&create_design("client_reset", Defect::None), &plan);
    assert_eq!(result.outcome, Outcome::Pass);
    assert_eq!(result.coverage.required_edit_count, 0);
    assert_eq!(
        result.coverage.excused_edit_counts,
        [("backend_restore".into(), 1)].into()
    );
    let engine = create_outbox_engine(Some(OutboxDefect::SilentReset));
    assert_fails(&engine, &plan, "acknowledgement: unacknowledged_edit");
}

#[test]
fn client_that_has_lost_an_acknowledgement_may_reject_the_edit_after_a_reset() {
    let restore = Restore {
        client: GUEST,
        backup_age: to_duration(100),
        downtime: to_duration(1),
    };
    let plan = create_plan([
        (1, create_note(GUEST)),
        (10, create_outage(10)),
        (11, create_note(GUEST)),
        (12, restore.into()),
        (100, create_restore(None)),
    ]);
    assert_passes(&create_design("client_reset", Defect::None), &plan, (0, 2));
}

#[test]
fn storage_error_does_not_excuse_a_cache_that_lacks_later_edits() {
    let read = Action::Read(Read {
        client: GUEST,
        message_count: 0,
    });
    let reload = Tab {
        client: GUEST,
        change: TabChange::Reload(to_duration(1)),
    };
    let plan = create_plan([
        (10, create_write_error()),
        (11, create_note(GUEST)),
        (30, create_note(OWNER)),
        (40, read.clone()),
        (400, create_outage(100)),
        (410, reload.into()),
        (450, read),
    ]);
    assert_passes(&create_outbox_engine(None), &plan, (2, 0));
    let engine = create_outbox_engine(Some(OutboxDefect::CacheDisabledByError));
    assert_fails(&engine, &plan, "view: read_regressed");
}

#[test]
fn tab_that_is_frozen_during_a_sync_may_acknowledge_its_edit_when_it_resumes() {
    let mut plan = create_frozen_tab_plan([(1, create_outage(900)), (2, create_note(GUEST))]);
    plan.steps[1].at.0 += 1;
    plan.steps[3].process = plan.steps[1].process;
    plan.steps.sort_by_key(|step| step.at);
    assert_passes(&create_design("rebase", Defect::None), &plan, (1, 0));
}
