//! Analyzes the failure files of an output directory, and writes the files that describe them.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Instant;

use syncsim_core::id::Seed;
use syncsim_problems::{FailureSet, Origin};
use syncsim_report::group::FailureGrouper;
use syncsim_report::html::{ReportDetails, VerdictIndex, write_html_report};
use syncsim_report::junit::write_junit_report;
use syncsim_report::problem::GateOutcome;
use syncsim_report::summary::Summary;
use syncsim_runner::failure::Failure;
use syncsim_task::TaskQueue;
use syncsim_timeline::Purpose;

use super::deletion::delete_masked_failures;
use super::directory::OutputDirectory;
use super::file::{AtomicFile, commit_staged_files, remove_path};
use super::groups::{GroupAnalyzer, format_replay_options};
use super::integrity::SavedResults;
use super::paths::PROBLEM_IDS_FILE_NAME;
use super::paths::*;
use super::plan_details::create_plan_details;
use super::problem_ids::ShownProblemIds;
use super::problems::ProblemAnalyzer;
use super::timeline::CampaignEvents;
use super::verdicts::copy_verdicts_with_problems;
use crate::campaign::{CampaignInput, InterruptiblePhase};
use crate::error::{CliError, CliResult};
use crate::gate::GateRun;
use crate::input::visit_failure_files;

/// What the analysis keeps of a stream of failures.
#[derive(Default)]
pub struct FailureCollector {
    groups: FailureGrouper,
    failures: FailureSet,
    seeds: Vec<Seed>,
    shrunk_count: u64,
}

impl FailureCollector {
    /// Seeds must ascend.
    pub fn add_failure(&mut self, failure: &Failure) {
        self.groups.add_failure(failure);
        self.seeds.push(failure.seed);
        if let Some(shrunk) = &failure.shrunk_failure {
            self.shrunk_count += 1;
            self.failures
                .add_failure(Origin::Seed(failure.seed), shrunk);
        }
    }
}

pub struct ResultWriter<'a> {
    pub input: &'a CampaignInput,
    pub directory: &'a OutputDirectory,
    /// Executes the campaign's build for the analysis.
    pub queue: &'a TaskQueue,
}

impl ResultWriter<'_> {
    /// Analyzes a complete campaign again, without its farm.
    pub fn rewrite_results(
        &self,
        results: SavedResults<'_>,
        gate: Option<GateRun>,
    ) -> CliResult<Summary> {
        let mut collector = FailureCollector::default();
        let paths = results.list_failure_paths();
        visit_failure_files(&paths, |failure| collector.add_failure(&failure))?;
        let path = self.directory.path.join(VERDICTS_FILE_NAME);
        let verdicts = File::open(&path).map_err(CliError::from_io("read", &path))?;
        self.write_results(
            results.summary,
            collector,
            gate,
            BufReader::new(verdicts),
            Vec::new(),
            None,
        )
    }

    /// Fills in what `summary` says about failures, and commits it last, after `files` and its own.
    /// Without `events`, the timeline stays that of the command which exported the campaign.
    pub fn write_results(
        &self,
        mut summary: Summary,
        collector: FailureCollector,
        gate: Option<GateRun>,
        verdicts: impl BufRead,
        mut files: Vec<AtomicFile>,
        events: Option<CampaignEvents>,
    ) -> CliResult<Summary> {
        let Self {
            input,
            directory,
            queue,
        } = *self;
        let _phase = InterruptiblePhase::start();
        let start = Instant::now();
        let judge_failures = |gate: GateRun| {
            let paths = (collector.seeds.iter()).map(|&seed| directory.get_failure_path(seed));
            gate.judge_failures(&Vec::from_iter(paths), summary.revision)
        };
        let gate_result = (gate.filter(|_| summary.complete))
            .map(judge_failures)
            .transpose()?;
        if gate_result.is_some() {
            summary.total_seconds += start.elapsed().as_secs_f64();
            if let Some(events) = &events {
                events.add_phase(Purpose::Gate, start);
            }
        }
        let analysis_start = Instant::now();
        let (groups, group_details) = GroupAnalyzer::new(input, directory, queue)
            .analyze_failure_groups(collector.groups.into_ordered_groups());
        let analyzer = ProblemAnalyzer {
            queue: Some(queue),
            limits: input.spec.limits,
            seed_count: input.spec.seeds.count,
            directory: &directory.path,
            groups: &groups,
        };
        let analysis = match gate_result {
            Some(result) => analyzer.analyze_judged_failures(result)?,
            None => analyzer.analyze_failures(collector.failures)?,
        };
        delete_masked_failures(&directory.path)?;
        analysis.write_problem_files(&directory.path)?;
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
        let details = ReportDetails {
            problems: create_plan_details(&paths, Ok(queue), input.spec.limits)?,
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
        summary.shrunk_count = collector.shrunk_count;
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
