//! Runs one task on an executor.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use serde::Serialize;
use syncsim_core::result::Coverage;
use syncsim_core::stage::Stage;
use syncsim_executor::{
    Build, CandidateSettings, CoverageMap, Executor, ExecutorError, PlanSource, locate_divergence,
};
use syncsim_runner::plan_contract::check_plan_contract;
use syncsim_runner::{
    Attempt, BuildDigest, ContainmentLevel, EngineDescription, ExecutionLimits, ExecutionReport,
};
use syncsim_shrink::{Recording, Subsearch, SubsearchResult};

use crate::shrink::hang::shrink_hang;
use crate::spread::batch::Candidate;
use crate::task::{PlanTask, TaskOperation, TaskOutput, TaskResult};

/// A page of a trace ends after this much JSON. A worker shortens one that does not compress to a farm's limit.
const TRACE_PAGE_BYTES: usize = 10 << 20;

pub fn run_task(executor: &mut Executor, task: &PlanTask) -> TaskResult {
    match task {
        PlanTask::DescribeEngine => {
            let description = executor.get_description().clone();
            Ok(TaskOutput::Description(Box::new(description)))
        }
        PlanTask::RunPlan {
            plan,
            limits,
            operation,
        } => run_operation(executor, plan.as_source(), *limits, operation),
        PlanTask::RunCandidates(batch) => batch
            .execute_candidates(executor, report_candidate)
            .map(TaskOutput::Candidates),
        PlanTask::RunSubsearch(batch, subsearch) => {
            let run_samples = |executor: &mut Executor, candidate: Candidate<'_>| {
                run_subsearch(executor, candidate, subsearch)
            };
            let mut results = batch.execute_candidates(executor, run_samples)?;
            Ok(TaskOutput::Subsearch(results.pop()))
        }
    }
}

/// The samples have the limits and the last stage of `best`, whose plan is that of the subsearch.
fn run_subsearch(
    executor: &mut Executor,
    best: Candidate<'_>,
    subsearch: &Subsearch,
) -> Result<Option<SubsearchResult>, ExecutorError> {
    let contract = executor.get_description().contract.clone();
    subsearch.run_samples(best.plan, contract.clone(), |plan| {
        // A campaign's shrink and the gate count a sample that cannot start differently.
        if check_plan_contract(plan, &contract).is_err() {
            return Ok(None);
        }
        let report = report_candidate(executor, Candidate { plan, ..best })?;
        Ok(report.map(|it| it.result).filter(|it| it.event_count > 0))
    })
}

fn report_candidate(
    executor: &mut Executor,
    candidate: Candidate<'_>,
) -> Result<Option<ExecutionReport>, ExecutorError> {
    let source = PlanSource::Plan(candidate.plan);
    match execute_candidate(
        executor,
        source,
        candidate.limits,
        candidate.last_stage,
        None,
    )? {
        TaskOutput::Candidate(Attempt::Completed(report), _) => Ok(Some(*report)),
        _ => Ok(None),
    }
}

fn run_operation(
    executor: &mut Executor,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
    operation: &TaskOperation,
) -> TaskResult {
    Ok(match operation {
        TaskOperation::GeneratePlan => TaskOutput::Plan(Box::new(executor.resolve_plan(source)?)),
        TaskOperation::Execute => {
            executor.locate_hangs(true);
            TaskOutput::Attempt(executor.execute(source, limits)?)
        }
        TaskOperation::ExecuteCandidate {
            last_stage,
            recording,
        } => execute_candidate(executor, source, limits, *last_stage, recording.clone())?,
        TaskOperation::MeasureCoverage { excluded_lines } => {
            let map = load_coverage_map(executor.get_build(), executor.get_description())?;
            let map = map.exclude_lines(&excluded_lines.iter().copied().collect());
            let (attempt, lines) = executor.measure_coverage(source, limits, &map)?;
            TaskOutput::Coverage(attempt, lines)
        }
        TaskOperation::CheckHashSeeds(violation) => {
            TaskOutput::HashSeeds(executor.check_hash_seeds(source, limits, violation)?)
        }
        TaskOperation::Trace { first_index } => trace_page(executor, source, limits, *first_index)?,
        TaskOperation::LocateDivergence { attempt_count } => {
            let level = Some(executor.get_description().containment_level);
            let build = executor.get_build();
            let divergence = locate_divergence(build, level, source, limits, *attempt_count)?;
            TaskOutput::Divergence(divergence.map(Box::new))
        }
        TaskOperation::Inspect {
            request,
            first_index,
        } => {
            let (attempt, records) = executor.inspect(source, limits, *request)?;
            let mut json_lines = String::new();
            let mut remaining_records = records.iter().skip(*first_index as usize);
            _ = remaining_records.try_for_each(|record| append_record(&mut json_lines, record));
            let attempt = remaining_records.next().is_none().then_some(attempt);
            TaskOutput::Trace {
                json_lines,
                attempt,
            }
        }
        TaskOperation::ShrinkHang => TaskOutput::Shrink(shrink_hang(executor, source, limits)?),
    })
}

fn execute_candidate(
    executor: &mut Executor,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
    last_stage: Option<Stage>,
    mut recording: Option<Recording>,
) -> TaskResult {
    let plan = match source {
        PlanSource::Plan(plan) => Cow::Borrowed(plan),
        PlanSource::Seed(..) => Cow::Owned(executor.resolve_plan(source)?),
    };
    if !executor.is_plan_supported(&plan) {
        return Ok(TaskOutput::UnsupportedPlan);
    }
    let settings = CandidateSettings {
        limits,
        last_stage,
        locates_hang: false,
    };
    let mut attempt = executor.execute_candidate(&plan, settings, recording.as_mut())?;
    if let Attempt::Completed(report) = &mut attempt {
        // The gate reads these two counts of a passing remainder. The rest would only enlarge the output.
        let coverage = &mut report.result.coverage;
        *coverage = Coverage {
            required_edit_count: coverage.required_edit_count,
            checked_edit_count: coverage.checked_edit_count,
            ..Coverage::default()
        };
    }
    Ok(TaskOutput::Candidate(attempt, recording))
}

fn trace_page(
    executor: &mut Executor,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
    first_index: u64,
) -> TaskResult {
    let mut json_lines = String::new();
    let mut record_count = 0;
    let attempt = executor.trace(source, limits, &mut |record| {
        record_count += 1;
        if record_count <= first_index {
            return ControlFlow::Continue(());
        }
        append_record(&mut json_lines, &record)
    })?;
    Ok(TaskOutput::Trace {
        json_lines,
        attempt,
    })
}

/// Breaks once the page `json_lines` is full.
fn append_record(json_lines: &mut String, record: &impl Serialize) -> ControlFlow<()> {
    *json_lines += &serde_json::to_string(record).expect("a record has a JSON encoding");
    json_lines.push('\n');
    match json_lines.len() {
        TRACE_PAGE_BYTES.. => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    }
}

/// Reads the build's line tables, unless the previous call was for the same build. It executes nothing.
pub(crate) fn load_coverage_map(
    build: &Build,
    description: &EngineDescription,
) -> Result<Arc<CoverageMap>, ExecutorError> {
    type Entry = ((BuildDigest, ContainmentLevel), Arc<CoverageMap>);
    static LATEST_ENTRY: Mutex<Option<Entry>> = Mutex::new(None);
    let key = (build.get_digest(), description.containment_level);
    let mut entry = (LATEST_ENTRY.lock()).unwrap_or_else(|error| error.into_inner());
    let map = match entry.take() {
        Some((other_key, map)) if other_key == key => map,
        _ => Arc::new(CoverageMap::load(build, description)?),
    };
    *entry = Some((key, map.clone()));
    Ok(map)
}
