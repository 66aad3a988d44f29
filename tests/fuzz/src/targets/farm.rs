//! Farm requests and replies, with the validation that their receiver runs.

use syncsim_blob::{BlobId, BlobList};
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::document::Document;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId, GateIndex, MachineId, SeedRange};
use syncsim_farm::identity::Identity;
use syncsim_farm::message::*;
use syncsim_farm::record::*;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::EngineDescription;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_runner::protocol::encode_value;

use crate::samples;

pub fn check_json(input: &[u8]) {
    serde_json::from_slice(input)
        .into_iter()
        .for_each(check_request);
    serde_json::from_slice(input)
        .into_iter()
        .for_each(check_reply);
    if let Ok(dns_name) = str::from_utf8(input) {
        Identity::from_dns_name(dns_name);
    }
}

pub fn check_postcard(input: &[u8]) {
    for version in ProtocolVersion::list_known() {
        version.decode(input).into_iter().for_each(check_request);
        version.decode(input).into_iter().for_each(check_reply);
    }
}

/// The input or output of a task. Other targets have the JSON of its plan, scenario and failure.
pub fn check_payload(input: &[u8]) {
    let payload = Payload(input.to_vec().into());
    _ = payload.decode::<serde::de::IgnoredAny>();
    _ = payload.decode::<GateTaskInput>();
}

pub fn list_payloads() -> Vec<Vec<u8>> {
    let encode_plan = |plan| Payload::encode(plan).expect("the plan is small").0.into();
    samples::list_plans().iter().map(encode_plan).collect()
}

fn check_request(request: Request) {
    request.get_wait();
    assert_eq!(
        postcard::from_bytes(&encode_value(&request)).as_ref(),
        Ok(&request)
    );
    match request {
        Request::Exchange(exchange) if exchange.validate().is_ok() => {
            exchange.batches.iter().for_each(check_batch);
        }
        Request::PutBuildChunk { chunk, .. } => drop(chunk.decompress()),
        Request::CommitBuild(manifest) => drop(manifest.validate()),
        Request::CommitBlobList(list) => drop(list.validate()),
        Request::ExchangeTasks(request) => drop(request.validate()),
        Request::SubmitCampaign { spec, gate, .. } => {
            check_spec(&spec);
            _ = gate.map(|gate| gate.validate());
        }
        Request::AddGate { gate, .. } => drop(gate.validate()),
        _ => {}
    }
}

fn check_reply(reply: Reply) {
    samples::encode_json(&reply);
    match reply.result {
        Ok(Response::Exchange(exchange)) => {
            exchange
                .campaigns
                .iter()
                .for_each(|(_, spec)| check_spec(spec));
        }
        Ok(Response::Build(Some(manifest))) => drop(manifest.validate()),
        Ok(Response::BuildChunk(chunk)) => drop(chunk.decompress()),
        Ok(Response::Campaign(status)) => check_spec(&status.spec),
        _ => {}
    }
}

fn check_batch(batch: &RecordBatch) {
    batch.coverage.clone().merge(&batch.coverage);
    for record in &batch.shrinks {
        if let ShrinkResult::Shrunk { shrunk_failure, .. } = &record.result {
            let _ = shrunk_failure
                .parse()
                .map(|shrunk: ShrunkFailure| shrunk.plan.validate());
        }
    }
}

fn check_spec(spec: &CampaignSpec) {
    if spec.validate().is_ok() {
        spec.compute_input_digest();
        let _ = spec.engine.parse::<EngineDescription>();
        let _ = spec
            .scenario
            .parse()
            .map(|scenario: Scenario| scenario.validate());
    }
}

pub fn list_json_inputs() -> Vec<Vec<u8>> {
    let requests = [list_requests(), list_request_sequences().concat()].concat();
    let replies = list_replies();
    let requests = requests.iter().map(samples::encode_json);
    requests
        .chain(replies.iter().map(samples::encode_json))
        .collect()
}

pub fn list_postcard_inputs() -> Vec<Vec<u8>> {
    let requests = [list_requests(), list_request_sequences().concat()].concat();
    let replies = list_replies();
    requests
        .iter()
        .map(encode_value)
        .chain(replies.iter().map(encode_value))
        .collect()
}

/// A store accepts the requests in this order.
pub fn list_requests() -> Vec<Request> {
    let content = get_build_content();
    let manifest = BuildManifest::from_content(content);
    let build = manifest.digest;
    let campaign = CampaignId(1);
    let worker = WorkerState {
        job_count: 1,
        ..WorkerState::default()
    };
    vec![
        Request::PutBuildChunk {
            build,
            index: 0,
            chunk: BuildChunk::compress(content),
        },
        Request::CommitBuild(manifest),
        Request::SubmitCampaign {
            idempotency_key: "key".into(),
            gate: None,
            spec: Box::new(CampaignSpec {
                build,
                ..create_spec()
            }),
        },
        Request::Exchange(Box::new(ExchangeRequest {
            batches: vec![create_batch()],
            worker,
        })),
        Request::GetCampaign {
            campaign,
            wait_millis: 1_000,
        },
        Request::ListVerdicts {
            campaign,
            first: Seed(0),
            max_count: 10,
        },
    ]
}

/// After those of [`list_requests`], a store accepts each of these sequences.
pub fn list_request_sequences() -> [Vec<Request>; 4] {
    [
        list_blob_requests(),
        list_task_requests(),
        list_revision_requests(),
        list_gate_requests(),
    ]
}

fn list_blob_requests() -> Vec<Request> {
    let list = BlobList(vec![BlobId::from_content(b"content")]);
    let upload_blob = |content: &[u8]| {
        let manifest = BuildManifest::from_content(content);
        let request = Request::PutBuildChunk {
            build: manifest.digest,
            index: 0,
            chunk: BuildChunk::compress(content),
        };
        vec![request, Request::SaveBlob(manifest)]
    };
    [
        upload_blob(b"content"),
        upload_blob(&list.encode()),
        vec![Request::CommitBlobList(list)],
    ]
    .concat()
}

fn list_task_requests() -> Vec<Request> {
    let key = BuildKey {
        digest: BuildManifest::from_content(get_build_content()).digest,
        environment: create_spec().environment,
    };
    let payload = Payload::encode(&()).expect("it is small");
    let exchange_tasks = |new_indexes: &[u32], released_tasks: &[u32], is_closing| {
        Request::ExchangeTasks(Box::new(TaskRequest {
            queue_key: 1,
            build: key.clone(),
            new_tasks: new_indexes
                .iter()
                .map(|&index| (index, payload.clone()))
                .collect(),
            released_tasks: released_tasks.into(),
            wait_millis: 1,
            is_closing,
            owner: None,
        }))
    };
    let exchange_batches = |sequence, batches| {
        let worker = WorkerState {
            sequence,
            job_count: 4,
            idle_job_count: 4,
            builds: vec![HeldBuild {
                key: key.clone(),
                state: BuildState::Ready,
            }],
            protocol_version: ProtocolVersion::CURRENT,
            ..WorkerState::default()
        };
        Request::Exchange(Box::new(ExchangeRequest { batches, worker }))
    };
    let mut batch = RecordBatch::new(CampaignId(2), Default::default());
    batch.outputs.push((0, payload.clone()));
    vec![
        exchange_tasks(&[0, 1], &[], false),
        exchange_batches(1, Vec::new()),
        exchange_batches(2, vec![batch]),
        exchange_tasks(&[2], &[1], false),
        exchange_tasks(&[], &[0], true),
    ]
}

fn list_revision_requests() -> Vec<Request> {
    let campaign = CampaignId(1);
    let first = samples::get_failure().seed;
    let mut batch = RecordBatch {
        machine: MachineId::from_name("a"),
        machine_name: Some("a".into()),
        ..create_batch()
    };
    batch.results[0].execution_id = ExecutionId(1);
    let worker = WorkerState {
        job_count: 1,
        ..WorkerState::default()
    };
    let entries = vec![ConclusionEntry {
        seed: first,
        key: Digest::from_content(b""),
        conclusion: Document::from_value(&"cleared"),
    }];
    vec![
        Request::Exchange(Box::new(ExchangeRequest {
            batches: vec![batch],
            worker,
        })),
        Request::SaveConclusions { campaign, entries },
        Request::ListConclusions { campaign, first },
        Request::ListFailures {
            campaign,
            first,
            max_count: 10,
        },
        Request::ListMachines { campaign, first },
        Request::DiscardResults {
            idempotency_key: "key".into(),
            machine: "a".into(),
        },
        Request::ListRevisions { campaign, first },
        Request::GetFarmStatus,
        Request::CancelCampaign { campaign },
        Request::DeleteCampaign { campaign },
    ]
}

/// A later gate gets its file check and both judgements of a seed, which a discard then repeats.
fn list_gate_requests() -> Vec<Request> {
    let campaign = CampaignId(1);
    let gate = GateIndex(0);
    let data = Payload(b"data"[..].into());
    let digest = Digest::from_content(&data.0);
    let submission = GateSubmission {
        spec: GateSpec {
            inputs: digest,
            triage_version: 1,
            baseline: Some(BuildKey {
                digest: BuildManifest::from_content(get_build_content()).digest,
                environment: create_spec().environment,
            }),
            fixed_build: None,
            sample_count: 1,
        },
        inputs: data.clone(),
    };
    let mut batch = RecordBatch {
        machine: MachineId::from_name("a"),
        machine_name: Some("a".into()),
        ..create_batch()
    };
    batch.results[0].execution_id = ExecutionId(1);
    let seed = batch.results[0].seed;
    // `remove_documents` gives the shrink this document.
    let document = Document::from_value(&());
    let token = JudgementInput::compute_token(digest, &batch.results[0], &document);
    batch.file_checks.push(FileCheckRecord {
        gate,
        file_checks: data,
        helper_machines: vec![MachineId(1)],
    });
    batch.judgements = Vec::from([false, true].map(|is_thorough| JudgementRecord {
        gate,
        seed,
        is_thorough,
        token,
        outcome: JudgementOutcome::Concluded {
            class: ConclusionClass::Known,
            conclusion: document.clone(),
        },
        sample_keys: vec![digest],
        helper_machines: Vec::new(),
    }));
    let worker = WorkerState {
        job_count: 1,
        triage_version: 1,
        ..WorkerState::default()
    };
    let add_gate = Request::AddGate {
        campaign,
        gate: Box::new(submission),
    };
    vec![
        add_gate.clone(),
        Request::Exchange(Box::new(ExchangeRequest {
            batches: vec![batch],
            worker,
        })),
        Request::GetGateData { campaign, digest },
        Request::ListJudgements {
            campaign,
            gate,
            first: seed,
        },
        Request::DiscardResults {
            idempotency_key: "key".into(),
            machine: "a".into(),
        },
        Request::GetGate {
            campaign,
            gate,
            wait_millis: 1,
        },
        Request::CancelCampaign { campaign },
        add_gate,
        Request::DeleteCampaign { campaign },
    ]
}

fn get_build_content() -> &'static [u8] {
    &samples::FAILURE_FILE.as_bytes()[..256]
}

fn list_replies() -> Vec<Reply> {
    let exchange = ExchangeResponse {
        campaigns: vec![(CampaignId(1), create_spec())],
        ..ExchangeResponse::default()
    };
    let results = [
        Ok(Response::Exchange(exchange)),
        Ok(Response::BuildChunk(BuildChunk::compress(b"content"))),
        Err(FarmError::NotLeader { leader: Some(1) }),
    ];
    results
        .map(|result| Reply {
            cluster_id: Default::default(),
            log_id: None,
            result,
        })
        .into()
}

fn create_spec() -> CampaignSpec {
    let failure = samples::get_failure();
    let description = samples::get_description();
    CampaignSpec {
        name: "campaign".into(),
        build: failure.build,
        engine: Document::from_value(&description),
        scenario: Document::from_value(&failure.scenario),
        seeds: SeedRange::from_seed(failure.seed),
        execution_count: 2,
        max_shrink_count: None,
        duration: None,
        shrink_timeout_millis: None,
        code_sharing: Default::default(),
        priority: 0,
        labels: Default::default(),
        environment: Environment::from(&description),
        limits: Default::default(),
        protocol_version: ProtocolVersion::CURRENT,
    }
}

fn create_batch() -> RecordBatch {
    let failure = samples::get_failure();
    let shrunk_failure = failure.shrunk_failure.expect("the sample is shrunk");
    let mut batch = RecordBatch::new(CampaignId(1), Default::default());
    batch.results.push(ResultRecord {
        seed: failure.seed,
        execution_id: Default::default(),
        outcome: Outcome::Fail(Box::new(failure.violation)),
        trace_hash: failure.trace_hash,
        client_count: 3,
        edit_count: 10,
        event_count: 100,
        checkpoints: Default::default(),
    });
    batch.shrinks.push(ShrinkRecord {
        helper_machines: Vec::new(),
        seed: failure.seed,
        execution_id: Default::default(),
        result: ShrinkResult::Shrunk {
            group: shrunk_failure.get_group_key(),
            step_count: shrunk_failure.plan.steps.len() as u32,
            shrunk_failure: Document::from_value(&shrunk_failure),
        },
    });
    batch
}
