//! Completion, cancellation, exhaustion, discards, limits and deletion.

use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::document::Document;
use syncsim_farm::id::{Digest, GateIndex, MachineId};
use syncsim_farm::limits::{MAX_ATTEMPT_COUNT, MAX_GATE_COUNT, MAX_JUDGEMENT_BYTES};
use syncsim_farm::message::*;
use syncsim_farm::record::{ConclusionClass, JudgementOutcome, TaskKind};

use super::fixture::*;
use crate::state::command::Operation;
use crate::state::key;

const GATE: GateIndex = GateIndex(0);
const FILE_CHECK: (TaskKind, Seed) = (TaskKind::CheckFiles(GATE), SEEDS.first);
const JUDGEMENT: (TaskKind, Seed) = (TaskKind::Judge(GATE), Seed(66));

fn get_states(fixture: &Fixture) -> (CampaignState, GateState) {
    let status = fixture.get_status();
    (status.overview.state, status.gates[0].state)
}

fn create_fixture_without(omitted_task: (TaskKind, Seed)) -> Fixture {
    let mut fixture = Fixture::new(Some(create_gate("gate")));
    fixture.run_tasks(HEALTHY_MACHINE, |kind, seed| (kind, seed) != omitted_task);
    fixture
}

fn exhaust_task(fixture: &mut Fixture, task: (TaskKind, Seed)) {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let batch = fixture.create_attempt(task, HEALTHY_MACHINE);
        fixture.save_batch(batch.clone());
        fixture.save_batch(batch);
    }
}

#[test]
fn a_campaign_is_complete_only_with_its_submitted_gate() {
    let mut fixture = create_fixture_without(JUDGEMENT);
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Running, GateState::Running)
    );
    assert_eq!(fixture.get_status().gates[0].counts.pending_count, 1);
    fixture.run_all_tasks();
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Complete, GateState::Complete)
    );
}

#[test]
fn a_later_gate_leaves_its_campaign_complete_even_if_it_is_canceled() {
    let mut fixture = Fixture::new(None);
    fixture.run_all_tasks();
    fixture.add_gate(create_gate("gate")).unwrap();
    fixture.run_tasks(HEALTHY_MACHINE, |kind, _| kind == FILE_CHECK.0);
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Complete, GateState::Running)
    );
    let late_batch = fixture.run_task(JUDGEMENT, HEALTHY_MACHINE, Vec::new());
    fixture.cancel_campaign();
    fixture.save_batch(late_batch);
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Complete, GateState::Canceled)
    );
    assert_eq!(fixture.list_judgements(0), []);
    assert!(!fixture.work.has_campaign);
    fixture.add_gate(create_gate("gate")).unwrap();
    fixture.run_all_tasks();
    fixture.check_complete_gate(0);
}

#[test]
fn a_gate_of_a_canceled_campaign_judges_its_shrunk_failures_and_runs_no_seed() {
    let mut fixture = Fixture::new(None);
    fixture.run_tasks(HEALTHY_MACHINE, |_, seed| seed == Seed(58));
    fixture.run_tasks(FAULTY_MACHINE, |_, seed| seed == Seed(59));
    fixture.cancel_campaign();
    fixture.add_gate(create_gate("gate")).unwrap();
    fixture.start_discard(FAULTY_MACHINE);
    fixture.finish_discards();
    assert_eq!(Vec::from_iter(fixture.work.tasks.keys()), [&FILE_CHECK]);
    fixture.run_all_tasks();
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Canceled, GateState::Complete)
    );
    let seeds = fixture
        .list_judgements(0)
        .into_iter()
        .map(|entry| entry.seed);
    assert_eq!(Vec::from_iter(seeds), [Seed(58)]);
}

#[test]
fn an_exhausted_judgement_is_unjudged_until_the_gate_is_requested_again() {
    let mut fixture = create_fixture_without(JUDGEMENT);
    exhaust_task(&mut fixture, JUDGEMENT);
    assert_eq!(
        get_states(&fixture),
        (CampaignState::Complete, GateState::Complete)
    );
    assert_eq!(fixture.get_status().gates[0].counts.unjudged_count, 1);
    let entries = fixture.list_judgements(0);
    let entry = entries.iter().find(|entry| entry.seed == JUDGEMENT.1);
    let reason = "3 attempts failed; the last one: killed".to_owned();
    assert_eq!(entry.unwrap().outcome, JudgementOutcome::Unjudged(reason));
    fixture.add_gate(create_gate("gate")).unwrap();
    fixture.run_all_tasks();
    fixture.check_complete_gate(0);
}

#[test]
fn an_exhausted_file_check_ends_the_gate_without_a_judgement() {
    let mut fixture = create_fixture_without(FILE_CHECK);
    exhaust_task(&mut fixture, FILE_CHECK);
    let gate = &fixture.get_status().gates[0];
    assert!(matches!(gate.file_check, FileCheckState::Failed(_)));
    assert_eq!(
        (gate.state, gate.counts),
        (GateState::Complete, GateCounts::default())
    );
    fixture.add_gate(create_gate("gate")).unwrap();
    fixture.run_all_tasks();
    fixture.check_complete_gate(0);
}

#[test]
fn a_judgement_beyond_a_limit_is_unjudged() {
    let large_conclusion = Document::from_value(&"a".repeat(MAX_JUDGEMENT_BYTES));
    for (conclusion, key_count) in [(large_conclusion, 0), (Document::from_value(&()), 5)] {
        let mut fixture = create_fixture_without(JUDGEMENT);
        let mut batch = fixture.run_task(JUDGEMENT, HEALTHY_MACHINE, Vec::new());
        let class = ConclusionClass::Known;
        batch.judgements[0].outcome = JudgementOutcome::Concluded { class, conclusion };
        batch.judgements[0].sample_keys = vec![Digest::default(); key_count];
        fixture.save_batch(batch);
        assert_eq!(fixture.get_status().gates[0].counts.unjudged_count, 1);
    }
}

#[test]
fn a_discard_repeats_only_the_tasks_of_its_machine() {
    for task in [FILE_CHECK, JUDGEMENT] {
        let mut fixture = create_fixture_without(task);
        let batch = fixture.run_task(task, HEALTHY_MACHINE, vec![MachineId(2)]);
        fixture.save_batch(batch);
        fixture.run_all_tasks();
        let entry_count = fixture.list_judgements(0).len();
        fixture.start_discard(MachineId(2));
        fixture.finish_discards();
        assert_eq!(
            get_states(&fixture),
            (CampaignState::Running, GateState::Running)
        );
        assert_eq!(fixture.get_status().overview.revision, 1);
        assert_eq!(Vec::from_iter(fixture.work.tasks.keys()), [&task]);
        let expected_count = if task == FILE_CHECK {
            0
        } else {
            entry_count - 1
        };
        assert_eq!(fixture.list_judgements(0).len(), expected_count);
        fixture.run_tasks(HEALTHY_MACHINE, |kind, seed| (kind, seed) == task);
        fixture.check_complete_gate(0);
    }
}

#[test]
fn one_command_of_a_discard_resets_one_large_conclusion() {
    let mut fixture = Fixture::new(Some(create_gate("gate")));
    let seeds = [Seed(66), Seed(69)];
    fixture.run_tasks(HEALTHY_MACHINE, |kind, seed| {
        kind != JUDGEMENT.0 || !seeds.contains(&seed)
    });
    for seed in seeds {
        let mut batch = fixture.run_task((JUDGEMENT.0, seed), MachineId(2), Vec::new());
        batch.judgements[0].outcome = JudgementOutcome::Concluded {
            class: ConclusionClass::Known,
            conclusion: Document::from_value(&"a".repeat(MAX_JUDGEMENT_BYTES - 2)),
        };
        fixture.save_batch(batch);
    }
    fixture.start_discard(MachineId(2));
    let mut pending_counts = Vec::new();
    while fixture.rows.has_pending_discard().unwrap() {
        fixture.apply_operation(Operation::ContinueDiscard);
        pending_counts.push(fixture.get_status().gates[0].counts.pending_count);
    }
    pending_counts.dedup();
    assert_eq!(pending_counts, [0, 1, 2]);
}

#[test]
fn a_campaign_has_a_bounded_number_of_gates() {
    let mut fixture = Fixture::new(None);
    for number in 0..MAX_GATE_COUNT {
        fixture.add_gate(create_gate(&number.to_string())).unwrap();
    }
    let reply = fixture.add_gate(create_gate("last"));
    assert!(matches!(reply, Err(FarmError::Refused(_))), "{reply:?}");
    fixture.add_gate(create_gate("0")).unwrap();
}

#[test]
fn a_deletion_during_a_scan_leaves_no_row_or_build_of_the_gate() {
    let mut fixture = Fixture::new(Some(create_gate("submitted")));
    fixture.run_all_tasks();
    let manifest = BuildManifest::from_content(b"baseline");
    let baseline = manifest.digest;
    let mut gate = create_gate("later");
    gate.spec.baseline = Some(BuildKey {
        digest: baseline,
        environment: fixture.get_status().spec.environment,
    });
    let reply = fixture.add_gate(gate.clone());
    assert!(matches!(reply, Err(FarmError::NotFound(_))), "{reply:?}");
    let team = get_team();
    fixture.apply_operation(Operation::AddBuild { team, manifest });
    fixture.add_gate(gate).unwrap();
    fixture.apply_operation(Operation::RemoveUnusedBuild {
        team: get_team(),
        build: baseline,
    });
    assert!(
        fixture
            .rows
            .find_team_build(&get_team(), baseline)
            .unwrap()
            .is_some()
    );
    let task = (TaskKind::CheckFiles(GateIndex(1)), SEEDS.first);
    let batch = fixture.run_task(task, HEALTHY_MACHINE, Vec::new());
    fixture.save_batch(batch);
    assert!(fixture.rows.has_gate_scan().unwrap());
    fixture.apply_operation(Operation::DeleteCampaign {
        team: get_team(),
        campaign: CAMPAIGN,
    });
    assert!(!fixture.work.has_campaign);
    let data_prefix = key::encode_data_prefix(CAMPAIGN);
    for prefix in [
        key::BUILDS,
        key::GATED_CAMPAIGNS,
        key::GATE_SCANS,
        &data_prefix,
    ] {
        let scan = fixture
            .rows
            .scan(prefix, prefix, |row| -> Result<ControlFlow<()>, _> {
                panic!("the row {:?} is left", row.key)
            });
        scan.unwrap();
    }
}
