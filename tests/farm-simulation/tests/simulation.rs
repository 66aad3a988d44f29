//! The farm keeps its guarantees under faults, and the simulation notices when it does not.

use std::collections::BTreeSet;
use std::time::Duration;

use syncsim_farm_simulation::{
    Defect, FleetCampaign, LeaderFault, Race, RunReport, count_distant_elections,
    count_expired_leases, measure_failover, measure_verdict_time, run_race, run_seed,
    run_seed_with_code_sharing, run_seed_with_durations, run_seed_with_faulty_machine,
    run_seed_with_gates, run_seed_with_long_seeds, run_seed_with_task_queues, run_seeds,
};

const JOB_COUNT: usize = 2;

#[test]
fn no_seed_has_a_violation() {
    let mut violations = Vec::new();
    let mut events = BTreeSet::new();
    run_seeds(0..100, JOB_COUNT, None, |seed, report| {
        violations.extend(report.violation.map(|violation| (seed, violation)));
        let counts = report.event_counts.into_iter();
        events.extend(counts.filter(|&(_, count)| count > 0).map(|(name, _)| name));
        true
    });
    assert_eq!(violations, []);
    for event in [
        "EmptyDisk",
        "NewAddress",
        "NewAddressDuringRecovery",
        "OldDisk",
        "PowerLossOfAll",
        "corruption_stop",
        "deleted_campaign",
        "full_disk_stop",
        "replaced_machine_start",
        "replaced_stop",
        "revision",
        "shared_slot",
        "snapshot_download",
        "superseded_stop",
    ] {
        assert!(events.contains(event), "no seed had the event {event}");
    }
}

#[test]
fn discard_leaves_no_effect_of_a_faulty_machine() {
    let reports = Vec::from_iter((0..60).map(|seed| run_seed_with_faulty_machine(seed, None)));
    let violations = (0..)
        .zip(&reports)
        .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(violations), []);
    let counts = reports
        .iter()
        .filter_map(|report| report.event_counts.get("discarded_result"));
    assert_eq!(counts.clone().count(), reports.len());
    assert!(counts.filter(|&&count| count > 0).count() > reports.len() / 2);
    let run_without_discard = |seed| run_seed_with_faulty_machine(seed, Some(Defect::SkipDiscard));
    assert!((0..10).any(|seed| run_without_discard(seed).violation.is_some()));
}

#[test]
fn faults_and_discards_change_no_conclusion_and_every_gate_ends() {
    for has_faulty_machine in [false, true] {
        let run_seed = |seed| run_seed_with_gates(seed, has_faulty_machine, None);
        let reports = Vec::from_iter((0..40).map(run_seed));
        let violations = (0..)
            .zip(&reports)
            .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
        assert_eq!(Vec::from_iter(violations), [], "{has_faulty_machine}");
        for event in [
            "conclusion",
            "thorough_conclusion",
            "later_gate",
            "canceled_gate",
        ] {
            let has_event = |report: &RunReport| report.event_counts.contains_key(event);
            assert!(
                reports.iter().any(has_event),
                "no seed had the event {event}"
            );
        }
        assert_eq!(run_seed(0), reports[0]);
    }
}

#[test]
fn precomputations_change_no_conclusion_even_on_a_machine_that_is_discarded() {
    for (has_faulty_machine, event) in [
        (false, "precomputed_result"),
        (true, "wrong_precomputed_result"),
    ] {
        let run_seed = |seed| run_seed_with_long_seeds(seed, has_faulty_machine);
        let reports = Vec::from_iter((0..8).map(run_seed));
        let violations = (0..)
            .zip(&reports)
            .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
        assert_eq!(Vec::from_iter(violations), [], "{has_faulty_machine}");
        let has_event = |report: &RunReport| report.event_counts.contains_key(event);
        assert!(
            reports.iter().any(has_event),
            "no seed had the event {event}"
        );
    }
}

#[test]
fn final_range_has_every_leased_seed_and_each_gets_its_verdict_and_triage() {
    let reports = Vec::from_iter((0..24).map(run_seed_with_durations));
    let violations = (0..)
        .zip(&reports)
        .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(violations), []);
    let has_grown = |report: &&RunReport| report.event_counts.get("appended_seed") > Some(&0);
    assert!(reports.iter().filter(has_grown).count() > reports.len() / 4);
    assert_eq!(run_seed_with_durations(0), reports[0]);
}

#[test]
fn failed_audit_leaves_only_verdicts_of_separate_contexts() {
    let reports = Vec::from_iter((0..60).map(run_seed_with_code_sharing));
    let violations = (0..)
        .zip(&reports)
        .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(violations), []);
    for event in ["shared_pass", "audited_seed", "failed_audit"] {
        let has_event = |report: &RunReport| report.event_counts.get(event) > Some(&0);
        assert!(
            reports.iter().any(has_event),
            "no seed had the event {event}"
        );
    }
}

#[test]
fn every_task_of_a_queue_ends_with_its_own_output() {
    let reports = Vec::from_iter((0..60).map(|seed| run_seed_with_task_queues(seed, None)));
    let violations = (0..)
        .zip(&reports)
        .filter_map(|(seed, report)| Some((seed, report.violation.as_ref()?)));
    assert_eq!(Vec::from_iter(violations), []);
    for event in ["task_output", "canceled_task", "exhausted_task"] {
        let has_event = (reports.iter()).any(|report| report.event_counts.contains_key(event));
        assert!(has_event, "no seed had the event {event}");
    }
    assert_eq!(run_seed_with_task_queues(0, None), reports[0]);
}

#[test]
fn a_seed_repeats_its_history() {
    for seed in 0..4 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None), "seed {seed}");
    }
}

#[test]
fn saving_resumes_within_three_virtual_seconds_of_a_leader_fault() {
    let mut slow_failovers = Vec::new();
    for fault in [
        LeaderFault::PowerLoss,
        LeaderFault::InboundBlocked,
        LeaderFault::OutboundBlocked,
    ] {
        let outages = (0..40).map(|seed| (fault, seed, measure_failover(seed, fault)));
        slow_failovers.extend(outages.filter(|&(_, _, outage)| outage > Duration::from_secs(3)));
    }
    assert_eq!(slow_failovers, []);
}

#[test]
fn farm_with_slow_fsyncs_ends_a_campaign_and_loses_no_worker() {
    let run = |seconds| [0, 1].map(|seed| count_expired_leases(seed, Duration::from_secs(seconds)));
    assert_eq!([2, 9].map(run), [[Some(0); 2]; 2]);
}

#[test]
fn distant_store_nodes_keep_and_replace_their_leader_with_a_longer_election_timeout() {
    for millis in [[700, 1500], [2000, 4000]] {
        let [round_trip, election_timeout] = millis.map(Duration::from_millis);
        for seed in 0..2 {
            let counts = count_distant_elections(seed, round_trip, election_timeout);
            assert!(
                matches!(counts, Some([0, (1..)])),
                "{millis:?} {seed}: {counts:?}"
            );
        }
    }
}

/// Returns how much later the last verdict is saved if the campaign's failures are shrunk, beyond
/// the delay from a quarter of the job slots.
fn measure_shrink_delay(seed: u64, outage: Duration, has_successor: bool) -> Duration {
    let [without_shrinks, with_shrinks] = [false, true].map(|shrinks_failures| {
        let campaign = FleetCampaign {
            worker_count: 50,
            outage,
            shrinks_failures,
            has_successor,
        };
        measure_verdict_time(seed, campaign)
    });
    with_shrinks.saturating_sub(without_shrinks + (without_shrinks - outage) / 3)
}

/// A heartbeat interval, and the share's rounding up to 13 slots of 50.
const MAX_SHRINK_DELAY: Duration = Duration::from_millis(2500);

#[test]
fn shrinking_takes_only_its_share_from_the_verdicts_after_an_outage_of_all_nodes() {
    for seed in 0..2 {
        let delay = measure_shrink_delay(seed, Duration::from_secs(16), false);
        assert!(delay <= MAX_SHRINK_DELAY, "seed {seed}: {delay:?}");
    }
}

#[test]
fn shrinking_takes_only_its_share_from_the_verdicts_of_a_later_campaign() {
    let delay = measure_shrink_delay(0, Duration::ZERO, true);
    assert!(delay <= MAX_SHRINK_DELAY, "{delay:?}");
}

fn assert_defect_is_found(defect: Defect, symptoms: &[&str]) {
    let mut is_found = false;
    run_seeds(0..300, JOB_COUNT, Some(defect), |_, report| {
        let violation = report.violation.unwrap_or_default();
        is_found |= symptoms.iter().any(|symptom| violation.contains(symptom));
        !is_found
    });
    assert!(is_found, "no seed shows any of {symptoms:?}");
}

const DATA_LOSS_SYMPTOMS: &[&str] = &["lost confirmed data", "results are lost"];

#[test]
fn skipping_recovery_loses_confirmed_data() {
    assert_defect_is_found(Defect::SkipRecovery, DATA_LOSS_SYMPTOMS);
}

#[test]
fn skipping_fsync_loses_confirmed_data() {
    assert_defect_is_found(Defect::SkipFsync, DATA_LOSS_SYMPTOMS);
}

#[test]
fn skipping_the_duplicate_check_counts_results_twice() {
    assert_defect_is_found(Defect::SkipDuplicateCheck, &["counted twice"]);
}

fn list_race_violations(race: Race, defect: Option<Defect>) -> Vec<(u64, String)> {
    let run_seed = |seed| Some((seed, run_race(seed, race, defect)?));
    (0..40).filter_map(run_seed).collect()
}

fn assert_race_needs_safeguard(race: Race, defect: Defect) {
    assert_eq!(list_race_violations(race, None), []);
    let violations = list_race_violations(race, Some(defect));
    let is_data_loss = |violation: &str| {
        violation.contains("lost confirmed data") || violation.contains("not found: campaign")
    };
    assert!(
        violations.iter().any(|(_, message)| is_data_loss(message)),
        "{violations:?}"
    );
}

#[test]
fn skipping_the_quorum_check_gives_a_stale_read() {
    assert_race_needs_safeguard(Race::StaleRead, Defect::SkipReadQuorum);
}

#[test]
fn skipping_the_second_recovery_round_loses_confirmed_data() {
    assert_race_needs_safeguard(Race::LateStatus, Defect::SkipSecondRound);
}

#[test]
fn replaced_machine_rejoins_only_without_the_generation_check() {
    assert_eq!(list_race_violations(Race::ReturningMachine, None), []);
    let violations =
        list_race_violations(Race::ReturningMachine, Some(Defect::SkipGenerationCheck));
    assert!(
        violations
            .iter()
            .any(|(_, message)| message.contains("has rejoined")),
        "{violations:?}"
    );
    assert_defect_is_found(Defect::SkipGenerationCheck, &["has rejoined"]);
}
