//! Defects from public bug reports that need a proxy's response, a read-only member or a sync status.

use syncsim::*;
use syncsim_core::plan::Plan;
use syncsim_core::plan::action::{
    AlterResponses, FaultPoint, ReadOnlyMember, RefuseRequest, RepeatResponses,
};
use syncsim_core::random::Probability;
use syncsim_reference::{Bug, ReferenceEngine};

use crate::access::{
    GUEST, NOTEBOOK, OWNER, assert_fails, assert_passes, create_edit, create_note, create_outage,
    create_plan, create_revocation,
};
use crate::environment::outbox_engine::{OutboxDefect, OutboxEngine};

/// Expects that `bug` fails `plan`, which the correct engine passes with `edit_count` required edits.
#[track_caller]
fn assert_bug_fails(bug: Bug, plan: &Plan, edit_count: u64, expected: &str) {
    assert_passes(&ReferenceEngine::default(), plan, (edit_count, 0));
    assert_fails(&create_engine(bug), plan, expected);
}

fn create_engine(bug: Bug) -> ReferenceEngine {
    ReferenceEngine::configure(&[("bug".into(), bug.to_string())].into()).unwrap()
}

/// Like `assert_bug_fails`, and expects that `bug` passes without the first step of `plan`.
#[track_caller]
fn assert_first_step_reveals(bug: Bug, mut plan: Plan, edit_count: u64, expected: &str) {
    assert_bug_fails(bug, &plan, edit_count, expected);
    plan.steps.remove(0);
    assert_passes(&create_engine(bug), &plan, (edit_count, 0));
}

#[test]
fn edit_that_overtakes_a_refused_one_is_missing() {
    let refusal = RefuseRequest {
        client: GUEST,
        status: ErrorStatus::BadRequest,
        skip_count: 0,
    };
    let mut plan = create_plan([
        (1, refusal.into()),
        (1, create_note(GUEST)),
        (2, create_edit(GUEST, EditKind::SetTitle, Some(ItemId(2)))),
    ]);
    let create_engine = |defect| OutboxEngine {
        defect,
        optional_faults: &[FaultKind::PermanentError],
    };
    assert_passes(&create_engine(None), &plan, (2, 0));
    let engine = create_engine(Some(OutboxDefect::RefusedEditOvertaken));
    assert_fails(&engine, &plan, "durability: missing_edit");
    plan.steps.remove(0);
    assert_passes(&engine, &plan, (2, 0));
}

#[test]
fn note_that_a_cached_response_removes_is_missing_from_its_author() {
    let cache = RepeatResponses {
        client: GUEST,
        duration: VirtualDuration::from_secs(60),
    };
    let polling = FaultPoint {
        name: "poll_head".into(),
        probability: Probability::from_percent(100),
    };
    let plan = create_plan([
        (0, cache.into()),
        (0, polling.into()),
        (1, create_note(GUEST)),
        (10, create_note(GUEST)),
        (100, create_edit(GUEST, EditKind::SetTitle, None)),
    ]);
    assert_first_step_reveals(
        Bug::StaleResponseHidesNote,
        plan,
        3,
        "view: own_edit_missing",
    );
}

#[test]
fn retry_of_a_portal_page_without_a_pause_is_a_loop() {
    let portal = AlterResponses {
        client: GUEST,
        duration: VirtualDuration::from_secs(300),
    };
    let plan = create_plan([(1, portal.into()), (2, create_note(GUEST))]);
    assert_first_step_reveals(
        Bug::PortalPageSkipsBackoff,
        plan,
        1,
        "settlement: reconnect_loop",
    );
}

const READ_ONLY_GUEST: ReadOnlyMember = ReadOnlyMember {
    client: GUEST,
    notebook: NOTEBOOK,
};

#[test]
fn read_only_member_that_refuses_its_download_differs() {
    let plan = create_plan([(0, READ_ONLY_GUEST.into()), (1, create_note(OWNER))]);
    assert_first_step_reveals(
        Bug::ReadOnlyDropsDownloads,
        plan,
        1,
        "convergence: different_states",
    );
}

#[test]
fn edit_of_a_read_only_member_is_skipped() {
    let plan = create_plan([
        (1, create_note(OWNER)),
        (2, create_note(GUEST)),
        (3, READ_ONLY_GUEST.into()),
    ]);
    assert_passes(&ReferenceEngine::default(), &plan, (1, 0));
}

#[test]
fn client_with_an_empty_outbox_must_not_stay_syncing() {
    let plan = create_plan([(1, create_note(OWNER))]);
    assert_bug_fails(
        Bug::StatusStaysSyncing,
        &plan,
        1,
        "acknowledgement: syncing_after_settlement",
    );
    let uploads = create_plan([
        (1, create_note(OWNER)),
        (1, create_outage(5)),
        (2, create_note(GUEST)),
    ]);
    assert_passes(&create_engine(Bug::StatusStaysSyncing), &uploads, (2, 0));
}

#[test]
fn client_without_a_notebook_may_stay_syncing() {
    let plan = create_plan([(1, create_note(OWNER)), (2, create_revocation(None))]);
    assert_passes(&create_engine(Bug::StatusStaysSyncing), &plan, (1, 0));
}
