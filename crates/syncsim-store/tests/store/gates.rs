//! Gates through the farm's client, with a worker whose records the test chooses.

use std::time::Duration;

use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::document::Document;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId, GateIndex};
use syncsim_farm::limits::{MAX_PAYLOAD_BYTES, MAX_SAMPLE_COUNT};
use syncsim_farm::message::{
    BuildKey, CampaignState, FarmError, GateSpec, GateState, GateSubmission, GateTaskInput,
    JudgementInput, Payload, PrecomputedResult, Request,
};
use syncsim_farm::record::{
    ConclusionClass, FileCheckRecord, JudgementOutcome, JudgementRecord, ShrinkRecord, ShrinkResult,
};
use syncsim_runner::failure::FailureGroupKey;

use crate::exchange::{create_worker, take_leases};
use crate::farm::{TestFarm, create_client, create_spec, get_farm_error, wait_until};
use crate::verdicts::create_failure;

const GATE: GateIndex = GateIndex(0);
const FILE_CHECKS: &[u8] = b"file checks";

fn create_gate(inputs: &[u8]) -> GateSubmission {
    GateSubmission {
        spec: GateSpec {
            inputs: Digest::from_content(inputs),
            triage_version: 1,
            baseline: None,
            fixed_build: None,
            sample_count: 0,
        },
        inputs: Payload(inputs.to_vec().into()),
    }
}

async fn save_shrunk_failures(farm: &TestFarm, campaign: CampaignId, seed_count: u64) {
    let results = (0..seed_count).flat_map(|seed| [1, 2].map(|id| create_failure(seed, id)));
    farm.save_results(campaign, results).await;
    let Outcome::Fail(violation) = create_failure(0, 0).outcome else {
        unreachable!("the result is a failure")
    };
    let shrinks = (0..seed_count).map(|seed| ShrinkRecord {
        seed: Seed(seed),
        execution_id: ExecutionId(3),
        result: ShrinkResult::Shrunk {
            group: FailureGroupKey::new(&violation, &[]),
            step_count: 1,
            shrunk_failure: Document::from_value(&()),
        },
        helper_machines: Vec::new(),
    });
    farm.save_records(campaign, |batch| batch.shrinks.extend(shrinks))
        .await;
}

async fn save_file_check(farm: &TestFarm, campaign: CampaignId) {
    let file_check = FileCheckRecord {
        gate: GATE,
        file_checks: Payload(FILE_CHECKS.into()),
        helper_machines: Vec::new(),
    };
    farm.save_records(campaign, |batch| batch.file_checks.push(file_check))
        .await;
}

fn create_judgement(seed: u64) -> JudgementRecord {
    let file_checks = Digest::from_content(FILE_CHECKS);
    JudgementRecord {
        gate: GATE,
        seed: Seed(seed),
        is_thorough: false,
        token: JudgementInput::compute_token(
            file_checks,
            &create_failure(seed, 0),
            &Document::from_value(&()),
        ),
        outcome: JudgementOutcome::Concluded {
            class: ConclusionClass::Known,
            conclusion: Document::from_value(&seed),
        },
        sample_keys: Vec::new(),
        helper_machines: Vec::new(),
    }
}

#[tokio::test]
async fn a_gate_of_several_scans_and_pages_survives_the_restart_of_each_node() {
    const SEED_COUNT: u64 = 2500;
    let mut farm = TestFarm::start(3);
    let spec = farm.create_spec(0, SEED_COUNT).await;
    let gate = create_gate(b"inputs");
    let submission = farm
        .client
        .upload_and_submit_with_gate("key", &spec, &gate, &[]);
    let campaign = submission.await.unwrap().overview.id;
    save_shrunk_failures(&farm, campaign, SEED_COUNT).await;
    save_file_check(&farm, campaign).await;
    for id in 1..=3 {
        farm.stop_node(id).await;
        farm.start_node(id);
        farm.wait_for_recovery(id).await;
    }
    wait_until(async || {
        let status = farm.client.get_campaign(campaign).await.unwrap();
        assert_eq!(status.overview.state, CampaignState::Running);
        status.gates[0].counts.pending_count == SEED_COUNT
    })
    .await;
    let inputs = farm.worker.get_gate_data(campaign, gate.spec.inputs).await;
    assert_eq!(inputs.unwrap(), gate.inputs);
    let records = Vec::from_iter((0..SEED_COUNT).map(create_judgement));
    let (status, ()) = tokio::join!(
        farm.client.wait_for_gate(campaign, GATE, Duration::MAX),
        farm.save_records(campaign, |batch| batch.judgements = records.clone()),
    );
    assert_eq!(status.unwrap().overview.state, CampaignState::Complete);
    let export = farm.client.export_gate(campaign, GATE).await.unwrap();
    assert_eq!(export.status.state, GateState::Complete);
    assert_eq!(export.file_checks.unwrap().0, FILE_CHECKS);
    let outcomes = export.judgements.into_iter().map(|entry| entry.outcome);
    assert!(outcomes.eq(records.into_iter().map(|record| record.outcome)));
}

#[tokio::test]
async fn a_judgement_gets_the_precomputed_result_of_its_seed_unless_that_machine_is_discarded() {
    let farm = TestFarm::start(1);
    let spec = farm.create_spec(0, 1).await;
    let gate = create_gate(b"inputs");
    let submission = farm
        .client
        .upload_and_submit_with_gate("key", &spec, &gate, &[]);
    let campaign = submission.await.unwrap().overview.id;
    save_shrunk_failures(&farm, campaign, 1).await;
    save_file_check(&farm, campaign).await;
    let results = [0, 1].map(|seed| PrecomputedResult {
        campaign,
        seed: Seed(seed),
        build: BuildKey::from(&spec),
        result: Some(Payload(vec![seed as u8].into())),
    });
    // It has no triage version, so it gets no judgement. It has saved no record under its name.
    let mut helper = create_worker("helper", &spec, 1);
    helper.machine_name = Some("helper".to_owned());
    helper.precomputed_results = results.to_vec();
    take_leases(&farm, &mut helper).await;

    let mut judge = create_worker("judge", &spec, 1);
    judge.triage_version = gate.spec.triage_version;
    let mut read_attached_results = async || {
        let mut inputs = Vec::new();
        wait_until(async || {
            judge.leases.clear();
            inputs = take_leases(&farm, &mut judge).await.task_inputs;
            !inputs.is_empty()
        })
        .await;
        let input: GateTaskInput = inputs[0].1.decode().unwrap();
        input.precomputed_results
    };
    assert_eq!(
        read_attached_results().await,
        [(helper.machine, results[0].clone())]
    );
    let operator = farm.create_operator_client();
    operator.discard_results("key", "helper").await.unwrap();
    assert_eq!(read_attached_results().await, []);
}

#[tokio::test]
async fn a_repeated_submission_adds_no_gate() {
    let farm = TestFarm::start(1);
    let spec = farm.create_spec(0, 1).await;
    for inputs in [b"a", b"a", b"b"] {
        let gate = create_gate(inputs);
        let submission = farm
            .client
            .upload_and_submit_with_gate("key", &spec, &gate, &[]);
        let gates = submission.await.unwrap().gates;
        assert_eq!(
            Vec::from_iter(gates.iter().map(|gate| (&gate.spec, gate.is_submitted))),
            [(&create_gate(b"a").spec, true)]
        );
    }
}

#[tokio::test]
async fn a_team_reaches_no_gate_or_baseline_of_another() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let mut gate = create_gate(b"inputs");
    let addition = farm.client.upload_and_add_gate(campaign, &gate, &[]);
    addition.await.unwrap();
    let other = create_client(&farm.get_team_access("second"));
    for error in [
        get_farm_error(other.upload_and_add_gate(campaign, &gate, &[]).await),
        get_farm_error(other.wait_for_gate(campaign, GATE, Duration::ZERO).await),
        get_farm_error(other.get_gate_data(campaign, gate.spec.inputs).await),
        get_farm_error(other.list_judgements(campaign, GATE, Seed(0)).await),
        get_farm_error(farm.worker.upload_and_add_gate(campaign, &gate, &[]).await),
        get_farm_error(farm.worker.list_judgements(campaign, GATE, Seed(0)).await),
    ] {
        assert!(matches!(error, FarmError::PermissionDenied(_)), "{error}");
    }
    let other_spec = create_spec(other.upload_build(b"other").await.unwrap(), 0, 1);
    gate.spec.baseline = Some(BuildKey::from(&other_spec));
    let spec = farm.create_spec(0, 1).await;
    let client = &farm.client;
    for error in [
        get_farm_error(client.upload_and_add_gate(campaign, &gate, &[]).await),
        get_farm_error(
            client
                .upload_and_submit_with_gate("new", &spec, &gate, &[])
                .await,
        ),
        get_farm_error(
            client
                .wait_for_gate(campaign, GateIndex(1), Duration::ZERO)
                .await,
        ),
        get_farm_error(
            client
                .list_judgements(campaign, GateIndex(1), Seed(0))
                .await,
        ),
    ] {
        assert!(matches!(error, FarmError::NotFound(_)), "{error}");
    }
    assert_eq!(client.list_campaigns().await.unwrap().len(), 1);
}

#[tokio::test]
async fn the_store_refuses_a_gate_beyond_a_limit() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let mut gates = [0, 0, 0, MAX_PAYLOAD_BYTES + 1].map(|size| create_gate(&vec![0; size]));
    gates[0].spec.inputs = Digest::default();
    gates[1].spec.triage_version = 0;
    gates[2].spec.sample_count = MAX_SAMPLE_COUNT + 1;
    for gate in gates.map(Box::new) {
        let reply = farm
            .client
            .call_leader(&Request::AddGate { campaign, gate })
            .await;
        let error = get_farm_error(reply);
        assert!(matches!(error, FarmError::InvalidRequest(_)), "{error}");
    }
    let largest = create_gate(&vec![0; MAX_PAYLOAD_BYTES]);
    let addition = farm.client.upload_and_add_gate(campaign, &largest, &[]);
    assert_eq!(addition.await.unwrap().gates.len(), 1);
}

#[tokio::test]
async fn full_disk_refuses_a_later_gate() {
    let mut farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    farm.stop_node(1).await;
    farm.configs[0].admission.min_free_disk_bytes = u64::MAX;
    farm.start_node(1);
    let error = get_farm_error(
        farm.client
            .upload_and_add_gate(campaign, &create_gate(b"inputs"), &[])
            .await,
    );
    assert!(matches!(error, FarmError::Refused(_)), "{error}");
}
