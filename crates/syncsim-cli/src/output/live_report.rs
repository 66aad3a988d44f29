//! Rewrites `report.html` while a campaign runs, with its progress and the problems so far.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{self, CampaignStatus};
use syncsim_report::explanation::StepExplainer;
use syncsim_report::html::{DiagramError, PlanDetail, ReportDetails, write_html_report};
use syncsim_report::problem::Problem;
use syncsim_report::summary::HarnessErrorGroup;

use super::directory::OutputDirectory;
use super::failure_export::export_single_failure;
use super::file::AtomicFile;
use super::groups::format_replay_options;
use super::paths::{HTML_REPORT_FILE_NAME, get_relative_failure_path};
use super::problem_ids::ShownProblemIds;
use super::problems::create_problem;
use super::summary::create_summary;
use crate::campaign::{CampaignInput, EstimatedProblem, ProblemEstimator};
use crate::error::CliResult;

const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(3);
/// The page tells its reader when it is five minutes old.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(120);
/// The interval is this multiple of an update's duration, so that updates take 2% of one thread.
const INTERVAL_FACTOR: u32 = 50;

pub struct LiveReport<'a> {
    input: &'a CampaignInput,
    directory: &'a OutputDirectory,
    estimator: ProblemEstimator,
    shown_ids: ShownProblemIds,
    /// The examples whose failure files are written.
    exported_seeds: BTreeSet<Seed>,
    next_update_time: Instant,
}

impl<'a> LiveReport<'a> {
    pub fn new(input: &'a CampaignInput, directory: &'a OutputDirectory) -> Self {
        Self {
            input,
            directory,
            estimator: ProblemEstimator::default(),
            shown_ids: ShownProblemIds::load(&directory.path),
            exported_seeds: BTreeSet::new(),
            next_update_time: Instant::now(),
        }
    }

    /// Does nothing until the next update is due. After an error, that is the longest interval later.
    pub async fn update_page(
        &mut self,
        client: &FarmClient,
        status: &CampaignStatus,
    ) -> CliResult<()> {
        let start = Instant::now();
        if start < self.next_update_time {
            return Ok(());
        }
        self.next_update_time = start + MAX_UPDATE_INTERVAL;
        let mut problems = self.estimator.estimate_problems(client, status).await?;
        for problem in &mut problems {
            let has_group = |group: &_| problem.group_keys.contains(group);
            let example_group = problem.example.get_group_key();
            problem.id = (self.shown_ids).assign_id(&problem.id, example_group, has_group);
            if !self.exported_seeds.contains(&problem.seed) {
                let campaign = status.overview.id;
                export_single_failure(client, campaign, problem.seed, self.input, self.directory)
                    .await?;
                self.exported_seeds.insert(problem.seed);
            }
        }
        if !problems.is_empty() {
            self.shown_ids.save(&self.directory.path)?;
        }
        self.write_page(status, &problems)?;
        let interval = start.elapsed() * INTERVAL_FACTOR;
        self.next_update_time = start + interval.clamp(MIN_UPDATE_INTERVAL, MAX_UPDATE_INTERVAL);
        Ok(())
    }

    fn write_page(&self, status: &CampaignStatus, problems: &[EstimatedProblem]) -> CliResult<()> {
        let convert_problem = |problem: &EstimatedProblem| Problem {
            id: problem.id.clone(),
            title: problem.title.clone(),
            failure_count: problem.failure_count,
            estimated_failure_count: None,
            step_count: Some(problem.example.plan.steps.len()),
            expanded_step_count: problem.example.plan.find_expanded_step_count(),
            ..create_problem(
                &self.directory.path,
                problem.seed,
                &problem.example.violation,
                get_relative_failure_path(problem.seed),
            )
        };
        let create_detail = |problem: &EstimatedProblem| {
            PlanDetail::new(
                &problem.example,
                StepExplainer::default(),
                Err(DiagramError::Running),
            )
        };
        let mut summary = create_summary(self.input, status);
        summary.problems = problems.iter().map(convert_problem).collect();
        summary.harness_error_groups = status
            .harness_error_groups
            .iter()
            .map(convert_harness_errors)
            .collect();
        let details = ReportDetails {
            problems: problems.iter().map(create_detail).collect(),
            replay_options: format_replay_options(&self.input.spec),
            update_time: Some(humantime::format_rfc3339_seconds(SystemTime::now()).to_string()),
            former_ids: self.shown_ids.resolve_ids(|group| {
                let problem = problems
                    .iter()
                    .find(|problem| problem.group_keys.contains(group));
                problem.map(|problem| &problem.id)
            }),
            ..ReportDetails::default()
        };
        let mut file = AtomicFile::create(&self.directory.path.join(HTML_REPORT_FILE_NAME))?;
        file.write_with(|writer| write_html_report(&summary, &details, writer))?;
        file.commit()
    }
}

fn convert_harness_errors(group: &message::HarnessErrorGroup) -> HarnessErrorGroup {
    HarnessErrorGroup {
        reason: group.reason,
        harness_error_count: group.seed_count,
        seeds: vec![group.example_seed],
        seed: group.example_seed,
        message: "It is explained here when the campaign ends.".to_owned(),
        location: None,
        step_count: None,
        failure_file: None,
        replay_command: String::new(),
        divergence: None,
    }
}
