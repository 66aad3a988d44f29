//! Stands in for the gate: a conclusion is a function of the gate's inputs, its file checks and the failure.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_farm::client::{CampaignExport, ClientError, FarmClient, GateExport};
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{
    BuildKey, GateSpec, GateState, GateSubmission, GateTaskInput, Payload, ShrinkState, Task,
};
use syncsim_farm::record::{
    ConclusionClass, FileCheckRecord, JudgementOutcome, JudgementRecord, ShrinkResult,
};
use syncsim_farm::verdict::Verdict;
use syncsim_worker::{Job, TaskOutcome};

use crate::history::History;
use crate::random::Random;

pub const TRIAGE_VERSION: u32 = 1;

fn create_inputs(number: u8) -> Payload {
    Payload(vec![number].into())
}

/// Teams draw from a few inputs, so that a later gate may equal an earlier one.
pub fn draw_gate(random: &Random, mut builds: impl Iterator<Item = BuildKey>) -> GateSubmission {
    let inputs = create_inputs(random.draw_in(0..=1) as u8);
    GateSubmission {
        spec: GateSpec {
            inputs: Digest::from_content(&inputs.0),
            triage_version: TRIAGE_VERSION,
            baseline: builds.next(),
            fixed_build: builds.next(),
            sample_count: random.choose(&[0, 2, 2]),
        },
        inputs,
    }
}

fn create_file_checks(inputs: Digest) -> Payload {
    Payload(format!("the checks of {inputs}").into_bytes().into())
}

fn create_precomputed_result(seed: Seed, build: &BuildKey) -> Payload {
    Payload(format!("{seed} on {}", build.digest).into_bytes().into())
}

/// Returns a precomputed result of `job` that a faulty machine has given. Like a real judgement, it
/// lists the machine of each result as a helper.
fn find_wrong_result(history: &History, job: &Job, input: &GateTaskInput) -> Option<Payload> {
    let mut wrong_result = None;
    for (machine, precomputed) in &input.precomputed_results {
        job.helpers.add_machine(*machine);
        let expected = create_precomputed_result(job.seeds.first, &precomputed.build);
        if precomputed.result == Some(expected) {
            history.count_event("precomputed_result");
        } else {
            history.count_event("wrong_precomputed_result");
            wrong_result.clone_from(&precomputed.result);
        }
    }
    wrong_result
}

fn list_sample_keys(seed: Seed) -> Vec<Digest> {
    let divisors = [2, 3]
        .into_iter()
        .filter(|&divisor| seed.0.is_multiple_of(divisor));
    divisors
        .map(|divisor| Digest([divisor as u8; 32]))
        .collect()
}

fn create_outcome(
    file_checks: &Payload,
    shrunk_failure: &Document,
    is_thorough: bool,
) -> JudgementOutcome {
    let checks = String::from_utf8_lossy(&file_checks.0);
    JudgementOutcome::Concluded {
        class: if is_thorough {
            ConclusionClass::Review
        } else {
            ConclusionClass::Known
        },
        conclusion: Document::from_value(&(checks, shrunk_failure.as_str())),
    }
}

/// Fetches what a real worker does. With `wrong_number`, the outcome is that of a faulty machine.
pub async fn run_task(
    client: &FarmClient,
    history: &History,
    job: &Job,
    wrong_number: Option<u64>,
) -> Result<TaskOutcome, ClientError> {
    let input = job.gate_input.as_ref().expect("a gate's job has an input");
    client
        .get_gate_data(job.campaign, input.spec.inputs)
        .await?;
    let wrong_checks = wrong_number.map(|number| create_inputs(number as u8));
    let wrong_checks = wrong_checks.or(find_wrong_result(history, job, input));
    match (job.task, &input.judgement) {
        (Task::Precompute { build_index, .. }, None) => {
            let build = &job.builds[1 + usize::from(build_index)];
            let result = create_precomputed_result(job.seeds.first, build);
            Ok(TaskOutcome::Precomputation(wrong_checks.or(Some(result))))
        }
        (Task::CheckFiles { gate }, None) => Ok(TaskOutcome::FileCheck(FileCheckRecord {
            gate,
            file_checks: wrong_checks.unwrap_or_else(|| create_file_checks(input.spec.inputs)),
            helper_machines: Vec::new(),
        })),
        (Task::Judge { gate, is_thorough }, Some(input)) => {
            let checks = client
                .get_gate_data(job.campaign, input.file_checks)
                .await?;
            let checks = wrong_checks.unwrap_or(checks);
            let seed = input.result.seed;
            Ok(TaskOutcome::Judgement(JudgementRecord {
                gate,
                seed,
                is_thorough,
                token: input.token,
                outcome: match wrong_number {
                    Some(number) if number.is_multiple_of(5) => {
                        JudgementOutcome::Unjudged("wrong".into())
                    }
                    _ => create_outcome(&checks, &input.shrunk_failure, is_thorough),
                },
                sample_keys: list_sample_keys(wrong_number.map_or(seed, Seed)),
                helper_machines: Vec::new(),
            }))
        }
        (task, _) => panic!("the input of {task:?} is {input:?}"),
    }
}

/// Compares an ended gate with the one that a farm without faults gives for the campaign's failures.
pub fn check_gate(
    history: &History,
    campaign: &CampaignExport,
    gate: &GateExport,
) -> Result<(), String> {
    let status = &gate.status;
    if status.state == GateState::Canceled {
        history.count_event("canceled_gate");
        return Ok(());
    }
    let file_checks = create_file_checks(status.spec.inputs);
    if gate.file_checks.as_ref() != Some(&file_checks) {
        return Err(format!("the file checks are wrong: {status:?}"));
    }
    let mut sample_counts = BTreeMap::<Digest, u32>::new();
    let mut expected = Vec::new();
    for failure in &campaign.failures {
        let (Verdict::Fail(_), ShrinkState::Ended(ShrinkResult::Shrunk { shrunk_failure, .. })) =
            (failure.verdict, &failure.shrink)
        else {
            continue;
        };
        let mut is_thorough = false;
        for key in list_sample_keys(failure.seed) {
            let count = sample_counts.entry(key).or_default();
            *count += 1;
            is_thorough |= *count <= status.spec.sample_count;
        }
        history.count_event(if is_thorough {
            "thorough_conclusion"
        } else {
            "conclusion"
        });
        let outcome = create_outcome(&file_checks, shrunk_failure, is_thorough);
        expected.push((failure.seed, is_thorough, outcome));
    }
    let entries = gate.judgements.iter();
    let actual = Vec::from_iter(entries.map(|it| (it.seed, it.is_thorough, it.outcome.clone())));
    if actual != expected {
        let index = std::iter::zip(&actual, &expected)
            .take_while(|(a, b)| a == b)
            .count();
        let (actual, expected) = (actual.get(index), expected.get(index));
        return Err(format!("a judgement is {actual:?}, expected {expected:?}"));
    }
    let counts = status.counts;
    let thorough_count = expected
        .iter()
        .filter(|(_, is_thorough, _)| *is_thorough)
        .count() as u64;
    if (counts.count_conclusions(), counts.review_count) != (expected.len() as u64, thorough_count)
        || counts.pending_count + counts.unjudged_count > 0
    {
        return Err(format!("the counts differ from the judgements: {counts:?}"));
    }
    Ok(())
}
