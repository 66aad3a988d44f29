//! Expiry keeps what the policy says, under faults and on a bounded disk.

use syncsim_farm_simulation::{RunReport, run_seed_with_expiry, run_year};

#[test]
fn year_on_a_bounded_disk_exports_every_retained_night_unchanged() {
    let report = run_year(0, true);
    assert_eq!(report.violation, None);
    for event in [
        "power_loss",
        "restore",
        "checked_export",
        "checked_example",
        "checked_summary",
    ] {
        assert!(
            report.event_counts.contains_key(event),
            "the year had no event {event}"
        );
    }
}

#[test]
fn nothing_expires_without_a_policy_so_the_same_disk_fills() {
    let violation = run_year(0, false).violation.unwrap();
    assert!(
        violation.contains("the farm refused the request"),
        "{violation}"
    );
}

#[test]
fn expiry_under_faults_and_discards_keeps_each_summary() {
    let reports = Vec::from_iter((0..30).map(|seed| run_seed_with_expiry(seed, seed % 3 > 0)));
    let violations = (0..)
        .zip(&reports)
        .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(violations), []);
    for event in ["expiry", "revised_expiry", "expired_read"] {
        let has_event = |report: &RunReport| report.event_counts.contains_key(event);
        assert!(
            reports.iter().any(has_event),
            "no seed had the event {event}"
        );
    }
    assert_eq!(run_seed_with_expiry(0, false), reports[0]);
}
