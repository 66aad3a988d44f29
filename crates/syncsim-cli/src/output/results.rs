//! Analyzes the failure files of an output directory, and writes the files that describe them.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Instant;

use syncsim_problems::EvidenceCache;
use syncsim_report::group::FailureGrouper;
use syncsim_report::html::{ReportDetails, VerdictIndex, write_html_report};
use syncsim_report::junit::write_junit_report;
use syncsim_report::problem::GateOutcome;
use syncsim_report::summary::Summary;
use syncsim_task::TaskQueue;
use syncsim_timeline::Purpose;

use super::analysis::Analysis;
use super::deletion::delete_masked_failures;
use super::directory::OutputDirectory;
use super::exported_failures::{ExportedFailures, FailureCache};
use super::file::{AtomicFile, commit_staged_files, remove_path};
use super::groups::{GroupAnalyzer, format_replay_options};
use super::integrity::SavedResults;
use super::paths::PROBLEM_IDS_FILE_NAME;
use super::paths::*;
use super::plan_details::create_plan_details;
use super::problem_ids::ShownProblemIds;
use super::problems::{FailureSets, ProblemAnalyzer};
use super::timeline::{CampaignEvents, ClientTasks};
use super::verdicts::copy_verdicts_with_problems;
use crate::campaign::{CampaignInput, InterruptiblePhase};
use crate::error::{CliError, CliResult};
use crate::gate::GateResult;
use crate::task::{is_queue_interrupted, select_dispatch_options};

/// Analyzes a complete campaign again, from its output directory. Its gate, if it has one, runs on this machine.
pub async fn rewrite_results(
    analysis: &Analysis<'_>,
    results: SavedResults<'_>,
) -> CliResult<Summary> {
    let Analysis {
        input, directory, ..
    } = *analysis;
    let failures = ExportedFailures {
        directory: &directory.path,
        seeds: results.list_failing_seeds(),
        cache: FailureCache::default(),
    };
    let mut summary = results.summary;
    let options = select_dispatch_options(analysis.farm, analysis.job_count).await;
    let _phase = InterruptiblePhase::start();
    let (gate, gate_duration) = analysis
        .run_local_gate(&failures, &ClientTasks::default())?
        .unzip();
    summary.total_seconds += gate_duration.unwrap_or_default().as_secs_f64();
    let path = directory.path.join(VERDICTS_FILE_NAME);
    let verdicts = BufReader::new(File::open(&path).map_err(CliError::from_io("read", &path))?);
    let writer = ResultWriter {
        input,
        directory,
        queue: &analysis.create_queue(options),
        evidence_cache: &EvidenceCache::default(),
    };
    writer.write_results(summary, failures, gate, verdicts, Vec::new(), None)
}

pub struct ResultWriter<'a> {
    pub input: &'a CampaignInput,
    pub directory: &'a OutputDirectory,
    /// Executes the campaign's build for the analysis.
    pub queue: &'a TaskQueue,
    pub evidence_cache: &'a EvidenceCache,
}

impl ResultWriter<'_> {
    /// Fills in what `summary` says about failures, and commits it last, after `files` and its own.
    /// Without `events`, the timeline stays that of the command which exported the campaign.
    pub fn write_results(
        &self,
        mut summary: Summary,
        failures: ExportedFailures<'_>,
        mut gate: Option<GateResult>,
        verdicts: impl BufRead,
        mut files: Vec<AtomicFile>,
        events: Option<CampaignEvents>,
    ) -> CliResult<Summary> {
        let Self {
            input,
            directory,
            queue,
            evidence_cache,
        } = *self;
        let _phase = InterruptiblePhase::start();
        let analysis_start = Instant::now();
        if let Some(gate) = &mut gate {
            gate.print_errors();
            // A running campaign has further conclusions by now.
            gate.conclusions
                .retain(|seed, _| failures.seeds.binary_search(seed).is_ok());
        }
        let mut grouper = FailureGrouper::default();
        let mut sets = FailureSets::new(gate.as_ref());
        let mut shrunk_count = 0;
        let mut former_example_seeds = Vec::new();
        failures.visit_failures(|failure| {
            grouper.add_failure(&failure);
            sets.add_failure(&failure);
            shrunk_count += u64::from(failure.shrunk_failure.is_some());
            if !failure.problem_members.is_empty() {
                former_example_seeds.push(failure.seed);
            }
        })?;
        let sets = sets.into_sets();
        if let Some(gate) = &mut gate {
            // Until the campaign's end, a failure may still be shrunk.
            let unshrunk_count = if summary.complete {
                summary.fail_count - shrunk_count
            } else {
                0
            };
            gate.known_failures.tally = gate.count_seeds(summary.fail_count, unshrunk_count);
        }
        let (groups, group_details) = GroupAnalyzer::new(input, directory, queue)
            .analyze_failure_groups(grouper.into_ordered_groups());
        let analyzer = ProblemAnalyzer {
            queue: Some(queue),
            evidence_cache: evidence_cache.clone(),
            limits: input.spec.limits,
            seed_count: summary.seed_count,
            directory: &directory.path,
            groups: &groups,
        };
        let analysis = match gate {
            Some(result) => analyzer.analyze_judged_failures(&sets, result)?,
            None => analyzer.analyze_failure_sets(&sets)?,
        };
        delete_masked_failures(&directory.path)?;
        analysis.write_problem_files(&directory.path)?;
        analysis.clear_stale_members(&directory.path, &former_example_seeds)?;
        let create_file = |name| AtomicFile::create(&directory.path.join(name));
        let mut verdicts_file = create_file(VERDICTS_FILE_NAME)?;
        let mut verdict_index = VerdictIndex::default();
        verdicts_file.write_with(|writer| {
            copy_verdicts_with_problems(verdicts, &analysis, &mut verdict_index, writer)
        })?;
        let problem_files = analysis
            .problems
            .iter()
            .map(|problem| &problem.failure_file);
        let paths = Vec::from_iter(problem_files.map(|file| directory.path.join(file)));
        let problem_details = create_plan_details(&paths, Ok(queue), input.spec.limits)?;
        // Only shrunk plans are executed, and the diagrams are the last tasks of `queue`.
        summary.analysis_interrupted = shrunk_count > 0 && is_queue_interrupted(queue);
        let details = ReportDetails {
            problems: problem_details,
            groups: group_details,
            verdicts: verdict_index,
            replay_options: format_replay_options(&input.spec),
            update_time: None,
            former_ids: ShownProblemIds::load(&directory.path).resolve_ids(|key| {
                let index = groups.iter().position(|group| group.get_key() == *key)?;
                let mut problems = analysis.problems.iter();
                Some(&problems.find(|problem| problem.groups.contains(&index))?.id)
            }),
        };
        summary.shrunk_count = shrunk_count;
        summary.failure_groups = groups;
        summary.problems = analysis.problems;
        summary.known_failures = analysis.known_failures;
        if let Some(events) = events {
            if summary.fail_count > 0 {
                events.add_phase(Purpose::Analysis, analysis_start);
            }
            let (timeline, costs_file) = events.write_costs(directory)?;
            summary.timeline = timeline;
            files.push(costs_file);
        }
        let mut html_file = create_file(HTML_REPORT_FILE_NAME)?;
        html_file.write_with(|writer| write_html_report(&summary, &details, writer))?;
        let mut junit_file = create_file(JUNIT_REPORT_FILE_NAME)?;
        junit_file.write_with(|writer| write_junit_report(&summary, writer))?;
        files.extend([verdicts_file, html_file, junit_file]);
        if let Some(coverage) = &summary.line_coverage {
            let mut file = create_file(LINE_COVERAGE_FILE_NAME)?;
            file.write_with(|writer| coverage.write_lcov(writer))?;
            files.push(file);
        }
        // A full disk must be noticed while the earlier summary still exists.
        let files =
            (files.into_iter().map(AtomicFile::start_writeback)).collect::<CliResult<_>>()?;
        remove_path(&directory.path.join(SUMMARY_FILE_NAME))?;
        commit_staged_files(files)?;
        directory.save_summary(&summary)?;
        if summary
            .get_gate_outcome()
            .is_some_and(|outcome| outcome != GateOutcome::Incomplete)
        {
            remove_path(&directory.path.join(GATE_PROGRESS_FILE_NAME))?;
        }
        if summary.complete {
            remove_path(&directory.path.join(PROBLEM_IDS_FILE_NAME))?;
        }
        Ok(summary)
    }
}
