//! Engines that rely on a guarantee which Chromium does not give fail, and their corrections pass.

use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;

use crate::project::{Project, assert_contains, execute_seed};
use crate::typescript_platform::assert_edit_needs_writeback;

static ENGINE: Project = Project::new("hosts/javascript/test/browser-defects", BuildTarget::Native);

const SEED_COUNT: u64 = 4;
const CRASH_SETTINGS: &str = "edit_count = 30\ncrashes.client_crash_count = 4";
const POWER_LOSS_SETTINGS: &str = "edit_count = 30\ncrashes.client_crash_count = 6";

fn find_defect(feature: &str, settings: &str) -> Violation {
    find_defect_in(feature, &format!("duration = '3m'\n{settings}"))
}

/// Returns the first violation of the defective engine. The corrected one must pass every seed.
fn find_defect_in(feature: &str, scenario_text: &str) -> Violation {
    let text = format!("client_count = 1\n{scenario_text}");
    let scenario = Scenario::parse(&text).unwrap();
    let execute_seeds = |defect| -> Vec<Outcome> {
        let options = [("feature", feature), ("defect", defect)];
        let mut executor = ENGINE.start_executor(&options).unwrap();
        (0..SEED_COUNT)
            .map(|seed| execute_seed(&mut executor, &scenario, seed).outcome)
            .collect()
    };
    for (seed, outcome) in execute_seeds("off").into_iter().enumerate() {
        assert_eq!(outcome, Outcome::Pass, "seed {seed}");
    }
    match (execute_seeds("on").into_iter()).find(|outcome| *outcome != Outcome::Pass) {
        Some(Outcome::Fail(violation)) => *violation,
        outcome => panic!("expected a violation, but got {outcome:?}"),
    }
}

#[test]
fn closed_writable_stream_is_lost_in_a_power_loss() {
    let violation = find_defect("writable_stream", CRASH_SETTINGS);
    assert_eq!(violation.oracle, Oracle::Durability);
}

fn assert_power_loss_destroys(feature: &str) {
    let violation = find_defect(feature, POWER_LOSS_SETTINGS);
    assert_eq!(violation.oracle, Oracle::Durability, "{feature}");
}

#[test]
fn writable_stream_puts_the_old_content_at_risk() {
    assert_power_loss_destroys("replacement");
}

#[test]
fn flush_makes_no_new_name_durable() {
    assert_power_loss_destroys("new_file");
}

#[test]
fn strict_commit_saves_no_large_value_or_blob_of_another() {
    assert_power_loss_destroys("large_value");
    assert_power_loss_destroys("blob");
}

#[test]
fn default_commit_puts_the_old_large_value_at_risk() {
    assert_power_loss_destroys("overwrite");
}

#[test]
fn default_commit_needs_the_whole_writeback() {
    assert_power_loss_destroys("default_commit");
}

#[test]
fn upgrade_is_as_durable_as_a_strict_commit() {
    assert_power_loss_destroys("upgrade");
}

#[test]
fn commit_of_local_storage_is_not_synced() {
    assert_edit_needs_writeback(
        ENGINE
            .start_executor(&[("feature", "local_storage")])
            .unwrap(),
    );
}

#[test]
fn listings_are_not_sorted() {
    for feature in ["local_storage_listing", "opfs_listing"] {
        let violation = find_defect(feature, "edit_count = 1");
        assert_contains(&violation.message, "the names ascend");
    }
}

#[test]
fn timer_can_run_between_two_transactions() {
    let violation = find_defect("transactions", "edit_count = 1");
    assert_contains(&violation.message, "each increment counts");
}

#[test]
fn storage_call_throws_its_error() {
    let violation = find_defect("retry", "edit_count = 100\nstorage.client_error_count = 8");
    assert_contains(&violation.message, "each change succeeds");
}

#[test]
fn recent_cookie_is_lost_in_a_crash() {
    let violation = find_defect("cookie", CRASH_SETTINGS);
    assert_eq!(violation.oracle, Oracle::Durability);
}

#[test]
fn web_lock_does_not_protect_a_counter_in_local_storage() {
    let violation = find_defect("counter", "edit_count = 1\ndevices.tab_count = 2");
    assert_contains(&violation.message, "each ID is allocated once");
}

#[test]
fn browser_resends_a_post_after_a_reset_of_a_reused_connection() {
    let violation = find_defect("post", "edit_count = 1\nconnectivity.reset_count = 6");
    assert_contains(&violation.message, "each POST is applied once");
}

#[test]
fn page_that_reloads_itself_loses_its_memory() {
    let violation = find_defect("reload", "edit_count = 30");
    assert_eq!(violation.oracle, Oracle::Durability);
}

#[test]
fn edit_may_wait_for_the_web_lock_of_a_frozen_tab() {
    let settings = "duration = '1h'\nedit_count = 40\n\
        devices = { tab_count = 2, tab_change_count = 10, tab_freeze_duration = '20m' }";
    let violation = find_defect_in("frozen_lock", settings);
    assert_eq!(violation.kind, "late_acknowledgement");
}
