//! Commands on rows in memory. No sequence stops a node, or leaves a campaign that contradicts itself.

use std::sync::Arc;

use proptest::prelude::*;
use redb::backends::InMemoryBackend;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{Oracle, Outcome, Violation};
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId, MachineId, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::*;
use syncsim_farm::record::*;
use syncsim_farm::verdict::Verdict;
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{AttemptFailureCause, ContainmentLevel};

use super::admission::count_usable_bytes;
use super::checkpoint::{Checkpoint, StoredSize};
use super::command::{Command, Operation};
use super::rows::Rows;
use super::submission::Submission;
use super::transaction::Transaction;
use crate::raft::Reply;
use crate::scheduler::SchedulerEvent;
use crate::settings::Settings;

const MAX_CAMPAIGN_ID: u64 = 3;

fn generate_team() -> impl Strategy<Value = TeamName> {
    prop_oneof![5 => Just("a"), 1 => Just("b")].prop_map(|name| name.parse().unwrap())
}

fn generate_campaign() -> impl Strategy<Value = CampaignId> {
    (1..=MAX_CAMPAIGN_ID).prop_map(CampaignId)
}

/// Most are in a campaign, whose seeds cross the end of a block.
fn generate_seed() -> impl Strategy<Value = Seed> {
    prop_oneof![10 => 63..65u64, 1 => 0..200u64, 1 => Just(u64::MAX)].prop_map(Seed)
}

fn generate_machine() -> impl Strategy<Value = (MachineId, String)> {
    prop::sample::select(vec!["a/1", "a/2", "b", "c"])
        .prop_map(|name| (MachineId::from_name(name), name.to_owned()))
}

/// Two builds share a blob.
fn generate_build() -> impl Strategy<Value = Vec<BuildManifest>> {
    prop_oneof![4 => Just(&["a", "b"][..]), 1 => Just(&["c", "b"][..]), 1 => Just(&["b"][..])]
        .prop_map(|texts| {
            Vec::from_iter(
                texts
                    .iter()
                    .map(|text| BuildManifest::from_content(text.as_bytes())),
            )
        })
}

pub(super) fn create_submission(team: TeamName, key: u8, manifest: &BuildManifest) -> Submission {
    let build = BuildKey {
        digest: manifest.digest,
        environment: Environment {
            platform: String::new(),
            containment_level: ContainmentLevel::Full,
        },
    };
    let seeds = SeedRange {
        first: Seed(63),
        count: 2,
    };
    Submission {
        team,
        idempotency_key: key.to_string(),
        spec: CampaignSpec {
            seeds,
            ..CampaignSpec::for_queue(build)
        },
        limits: AdmissionConfig::default(),
        available_bytes: u64::MAX,
        random_number: None,
        gate: None,
    }
}

fn generate_submission() -> impl Strategy<Value = Operation> {
    let options = (1..=2u8, prop::option::of(0..3u64), 1..=3u8);
    (generate_team(), 0..5u8, generate_build(), options).prop_map(
        |(team, key, manifests, options)| {
            let mut submission = create_submission(team, key, &manifests[0]);
            let spec = &mut submission.spec;
            (
                spec.execution_count,
                spec.max_shrink_count,
                spec.protocol_version.0,
            ) = options;
            Operation::SubmitCampaign(Box::new(submission))
        },
    )
}

fn add_record(batch: &mut RecordBatch, seed: Seed, kind: u8, number: u8) {
    use AttemptFailureCause::{HandlerTimeout, Killed};
    let execution_id = ExecutionId(number.into());
    let create_result = |outcome| ResultRecord {
        seed,
        execution_id,
        outcome,
        trace_hash: TraceHash(number.saturating_sub(240).into()),
        client_count: 1,
        edit_count: 1,
        event_count: 1,
        checkpoints: Default::default(),
    };
    let create_attempt = |task, cause| AttemptRecord {
        seed,
        execution_id,
        task,
        cause,
        message: String::new(),
        location: None,
    };
    let create_shrink = |result| ShrinkRecord {
        helper_machines: Vec::new(),
        seed,
        execution_id,
        result,
    };
    let violation = Violation::new(Oracle::Model, "kind", "message".to_owned());
    match kind {
        0 => batch.results.push(create_result(Outcome::Pass)),
        1..4 => batch.results.push(create_result(Outcome::Fail(violation))),
        4 => batch
            .attempts
            .push(create_attempt(TaskKind::Execute, Killed)),
        5..7 => batch
            .attempts
            .push(create_attempt(TaskKind::Execute, HandlerTimeout)),
        7 => batch
            .attempts
            .push(create_attempt(TaskKind::Shrink, Killed)),
        8 => batch
            .shrinks
            .push(create_shrink(ShrinkResult::Nondeterminism {
                message: String::new(),
            })),
        _ => batch.shrinks.push(create_shrink(ShrinkResult::Shrunk {
            group: FailureGroupKey::new(&violation, &[]),
            step_count: number.into(),
            shrunk_failure: Document::from_value(&()),
        })),
    }
}

fn generate_records() -> impl Strategy<Value = Operation> {
    let records = prop::collection::vec((generate_seed(), 0..11u8, any::<u8>()), 1..4);
    (generate_campaign(), generate_machine(), records, 0..2u64).prop_map(
        |(campaign, (machine, name), records, checked_edit_count)| {
            let mut batch = RecordBatch::new(campaign, machine);
            batch.machine_name = Some(name);
            batch.coverage.checked_edit_count = checked_edit_count;
            for (seed, kind, number) in records {
                add_record(&mut batch, seed, kind, number);
            }
            Operation::SaveRecords(vec![batch])
        },
    )
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let team_campaign = || (generate_team(), generate_campaign());
    prop_oneof![
        40 => generate_records(),
        8 => generate_submission(),
        8 => (generate_team(), generate_build())
            .prop_map(|(team, manifests)| Operation::AddBlobList { team, manifests }),
        1 => (generate_team(), generate_build()).prop_map(|(team, manifests)| {
            Operation::RemoveUnusedBuild { team, build: manifests[0].digest }
        }),
        1 => team_campaign().prop_map(|(team, campaign)| Operation::CancelCampaign { team, campaign }),
        1 => team_campaign().prop_map(|(team, campaign)| Operation::DeleteCampaign { team, campaign }),
        3 => (team_campaign(), generate_seed()).prop_map(|((team, campaign), seed)| {
            let conclusion = Document::from_value(&());
            let entries = vec![ConclusionEntry { seed, key: Digest::default(), conclusion }];
            Operation::SaveConclusions { team, campaign, entries }
        }),
        1 => (generate_team(), generate_machine()).prop_map(|(team, (machine, name))| {
            Operation::AddQueueMachine { team, machine, name: Some(name) }
        }),
        2 => (generate_machine(), any::<u8>()).prop_map(|((machine, name), key)| Operation::StartDiscard {
            idempotency_key: key.to_string(),
            machines: vec![machine],
            name: name.split('/').next().map(str::to_owned),
        }),
        8 => prop::strategy::LazyJust::new(|| Operation::ContinueDiscard),
        1 => prop::strategy::LazyJust::new(|| Operation::CollectGarbage),
        4 => prop::strategy::LazyJust::new(|| Operation::ContinueCursors),
    ]
}

pub(super) fn create_rows(version: ProtocolVersion) -> Rows {
    let database = redb::Database::builder().create_with_backend(InMemoryBackend::new());
    let mut rows = Rows::new(Checkpoint::load(Arc::new(database.unwrap())).unwrap());
    rows.enable_version(version);
    rows
}

fn apply_operation(rows: &mut Rows, operation: Operation) -> Reply {
    apply_operation_with_events(rows, operation).0
}

pub(super) fn apply_operation_with_events(
    rows: &mut Rows,
    operation: Operation,
) -> (Reply, Vec<SchedulerEvent>) {
    let command = Command {
        operation,
        unix_millis: 0,
    };
    // Like the leader, it refuses an operation that the enabled version lacks.
    let encoded = match command.encode(rows.enabled_version) {
        Ok(encoded) => encoded,
        Err(error) => return (Err(FarmError::Unavailable(error.to_string())), Vec::new()),
    };
    let command = Command::decode(&encoded).unwrap();
    let mut transaction = Transaction {
        rows,
        events: Vec::new(),
        unix_millis: 0,
        settings: &Settings::default(),
        result_count: 0,
    };
    let reply = transaction.apply_command(command).unwrap();
    (reply, transaction.events)
}

/// Reads all that a client can, and compares the counts with the seeds.
fn check_campaign(rows: &Rows, id: CampaignId) {
    let Some(campaign) = rows.get_campaign(id).unwrap() else {
        return;
    };
    let verdicts = rows.list_verdicts(&campaign, Seed(0), 10).unwrap().entries;
    let failures = rows.list_failures(&campaign, Seed(0), 10).unwrap().entries;
    rows.list_machines(&campaign, Seed(0)).unwrap();
    rows.list_revisions(&campaign, Seed(0)).unwrap();
    assert!(rows.get_manifest(campaign.build).unwrap().is_some());
    // A cursor moves by one block in each command here, so it may be behind the last verdict.
    let is_cursor_lagging = campaign.has_shrink_cursor() && rows.has_lagging_cursor().unwrap();
    let status = rows.get_campaign_status(campaign).unwrap();
    let CampaignOverview { state, counts, .. } = status.overview;
    let count_seeds = |expected| {
        verdicts
            .iter()
            .filter(|entry| entry.verdict == expected)
            .count() as u64
    };
    assert_eq!(counts.pending_count, count_seeds(None));
    assert_eq!(counts.pass_count, count_seeds(Some(Verdict::Pass)));
    assert_eq!(
        counts.fail_count + counts.harness_error_count,
        failures.len() as u64
    );
    let error_counts = status
        .harness_error_groups
        .iter()
        .map(|group| group.seed_count);
    assert_eq!(counts.harness_error_count, error_counts.sum::<u64>());
    let pending_shrinks = failures
        .iter()
        .filter(|entry| entry.shrink == ShrinkState::Pending);
    assert_eq!(counts.pending_shrink_count, pending_shrinks.count() as u64);
    let has_work = counts.pending_count + counts.pending_shrink_count > 0 || is_cursor_lagging;
    assert!(state == CampaignState::Canceled || has_work != (state == CampaignState::Complete));
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_commands_leave_readable_and_consistent_campaigns(
        operations in prop::collection::vec(generate_operation(), 0..200),
        upgrade_index in prop_oneof![Just(0), 0..200usize],
    ) {
        let mut rows = create_rows(ProtocolVersion(3));
        for (index, operation) in operations.into_iter().enumerate() {
            if index == upgrade_index {
                rows.enable_version(ProtocolVersion::CURRENT);
            }
            // A refusal is a valid reply.
            _ = apply_operation(&mut rows, operation);
            rows.list_scheduler_events().unwrap();
            // A discard of version 3 can remove the evidence of a verdict.
            if upgrade_index == 0 {
                (1..=MAX_CAMPAIGN_ID).for_each(|id| check_campaign(&rows, CampaignId(id)));
            }
        }
    }
}

#[test]
fn an_operation_is_encoded_only_in_a_version_that_has_it() {
    let command = Command {
        operation: Operation::ContinueDiscard,
        unix_millis: 0,
    };
    assert!(command.encode(ProtocolVersion(2)).is_err());
    assert!(command.encode(ProtocolVersion(3)).is_ok());
}

#[test]
fn a_team_reserves_at_most_half_of_the_free_space() {
    const RESERVED_BYTES: u64 = 2 * (160 + 4096);
    for (version, free_bytes, expected_count) in [
        (4, 2 * RESERVED_BYTES - 1, 0),
        (4, 2 * RESERVED_BYTES, 1),
        (4, 6 * RESERVED_BYTES, 3),
        // A node of this version must decide alike.
        (3, RESERVED_BYTES, 1),
    ] {
        let mut rows = create_rows(ProtocolVersion(version));
        let team: TeamName = "a".parse().unwrap();
        let manifest = BuildManifest::from_content(b"build");
        let submissions = [0, 1, 2, 3].map(|key| create_submission(team.clone(), key, &manifest));
        apply_operation(&mut rows, Operation::AddBuild { team, manifest }).unwrap();
        let replies = submissions.map(|mut submission| {
            submission.available_bytes = submission.limits.min_free_disk_bytes + free_bytes;
            apply_operation(&mut rows, Operation::SubmitCampaign(Box::new(submission)))
        });
        assert_eq!(
            replies.iter().flatten().count(),
            expected_count,
            "{free_bytes}"
        );
    }
}

#[test]
fn the_free_pages_of_the_state_file_count_while_the_disk_has_room() {
    let limits = AdmissionConfig {
        min_free_disk_bytes: 400,
        ..AdmissionConfig::default()
    };
    let size = StoredSize {
        current_bytes: 2000,
        peak_bytes: 3000,
    };
    let usable = [400, 100, 99].map(|available| count_usable_bytes(available, size, &limits));
    assert_eq!(usable, [1400, 1100, 99]);
}

fn create_version_3_campaign() -> (Rows, CampaignId) {
    let mut rows = create_rows(ProtocolVersion(3));
    let team: TeamName = "a".parse().unwrap();
    let manifest = BuildManifest::from_content(b"build");
    let submission = Box::new(create_submission(team.clone(), 0, &manifest));
    apply_operation(&mut rows, Operation::AddBuild { team, manifest }).unwrap();
    let id = apply_operation(&mut rows, Operation::SubmitCampaign(submission));
    (rows, id.unwrap().unwrap())
}

fn discard_machine(rows: &mut Rows, machine: u64) {
    let discard = Operation::StartDiscard {
        idempotency_key: rows.enabled_version.to_string(),
        machines: vec![MachineId(machine)],
        name: None,
    };
    apply_operation(rows, discard).unwrap();
    while rows.has_pending_discard().unwrap() {
        apply_operation(rows, Operation::ContinueDiscard).unwrap();
    }
}

#[test]
fn a_repeated_discard_reruns_a_seed_that_version_3_left_without_evidence() {
    const FAILURE: u8 = 1;
    const MISMATCH: u8 = 8;
    let (mut rows, id) = create_version_3_campaign();
    for (machine, kind, number) in [(1, FAILURE, 1), (1, FAILURE, 2), (2, MISMATCH, 3)] {
        let mut batch = RecordBatch::new(id, MachineId(machine));
        add_record(&mut batch, Seed(63), kind, number);
        apply_operation(&mut rows, Operation::SaveRecords(vec![batch])).unwrap();
    }
    for (version, expected_error_count) in [(3, 1), (4, 0)] {
        rows.enable_version(ProtocolVersion(version));
        discard_machine(&mut rows, 1);
        let counts = rows.get_campaign(id).unwrap().unwrap().overview.counts;
        assert_eq!(counts.harness_error_count, expected_error_count);
    }
    check_campaign(&rows, id);
}

fn save_pass(rows: &mut Rows, id: CampaignId, seed: u64, machine: u8, checked_edit_count: u64) {
    const PASS: u8 = 0;
    let mut batch = RecordBatch::new(id, MachineId(machine.into()));
    add_record(&mut batch, Seed(seed), PASS, machine);
    batch.coverage.checked_edit_count = checked_edit_count;
    apply_operation(rows, Operation::SaveRecords(vec![batch])).unwrap();
}

#[test]
fn a_discard_replaces_the_coverage_from_version_3_with_that_of_reruns() {
    // The machines of seed 63, and the checked edits and pending seeds after the discard of machine 1.
    let cases: [(&[u8], _); 3] = [
        (&[1, 2], (10, 1)),
        (&[1, 2, 3], (10, 1)),
        (&[2, 3], (11, 0)),
    ];
    for (machines, expected) in cases {
        let (mut rows, id) = create_version_3_campaign();
        for (index, &machine) in machines.iter().enumerate() {
            save_pass(&mut rows, id, 63, machine, u64::from(index == 0));
        }
        rows.enable_version(ProtocolVersion(4));
        save_pass(&mut rows, id, 64, 2, 10);
        save_pass(&mut rows, id, 64, 3, 0);
        let get_counts = |rows: &Rows| {
            let counts = rows.get_campaign(id).unwrap().unwrap().overview.counts;
            (
                rows.get_coverage(id).unwrap().checked_edit_count,
                counts.pending_count,
            )
        };
        discard_machine(&mut rows, 1);
        assert_eq!(get_counts(&rows), expected, "{machines:?}");
        check_campaign(&rows, id);
        let campaign = rows.get_campaign(id).unwrap().unwrap();
        let slot = rows
            .get_block(&campaign, 0)
            .unwrap()
            .get_slot(Seed(63))
            .clone();
        assert_eq!(slot.has_coverage(), expected.1 == 0);

        save_pass(&mut rows, id, 63, 4, 100);
        save_pass(&mut rows, id, 63, 5, 0);
        assert_eq!(get_counts(&rows), (expected.0 + 100, 0));
    }
}

#[test]
fn discards_in_a_campaign_from_version_3_count_each_seed_once() {
    for discarded_machines in [[1, 2, 3], [2, 1, 4], [1, 3, 2], [2, 4, 1]] {
        let (mut rows, id) = create_version_3_campaign();
        save_pass(&mut rows, id, 63, 1, 1);
        save_pass(&mut rows, id, 63, 2, 0);
        rows.enable_version(ProtocolVersion(4));
        save_pass(&mut rows, id, 64, 1, 10);
        save_pass(&mut rows, id, 64, 2, 0);
        let mut next_machine = 3;
        for machine in discarded_machines {
            discard_machine(&mut rows, machine);
            for (seed, edit_count) in [(63, 1), (64, 10)] {
                for machine in next_machine..next_machine + 2 {
                    let campaign = rows.get_campaign(id).unwrap().unwrap();
                    let block = rows.get_block(&campaign, seed / 64).unwrap();
                    let slot = block.get_slot(Seed(seed));
                    // As in the scheduler, an execution reports coverage unless a result has.
                    if slot.verdict.is_none() {
                        let edit_count = edit_count * u64::from(!slot.has_coverage());
                        save_pass(&mut rows, id, seed, machine, edit_count);
                    }
                }
            }
            next_machine += 2;
            let edit_count = rows.get_coverage(id).unwrap().checked_edit_count;
            assert_eq!(edit_count, 11, "{discarded_machines:?}, {machine}");
            check_campaign(&rows, id);
        }
    }
}
