//! Executes one failure of each group on this machine, for the diagrams and checks of the report.
//!
//! None of this changes a verdict. If the build does not run here, the report says so instead.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use syncsim_core::trace::Checkpoints;
use syncsim_executor::{PlanSource, locate_divergence};
use syncsim_report::explanation::StepExplainer;
use syncsim_report::group::CollectedGroup;
use syncsim_report::html::DiagramError;
use syncsim_report::html::FailureGroupDetail;
use syncsim_report::summary::{FailureGroup, HarnessErrorGroup};
use syncsim_report::text::format_quantity;
use syncsim_runner::failure::{Failure, ShrinkStatus};
use syncsim_runner::{ContainmentLevel, ExecutionLimits, HashSeedSensitivity};

use super::directory::OutputDirectory;
use super::harness_error::{CollectedHarnessErrors, HarnessErrorCause};
use super::paths::get_relative_hang_path;
use super::paths::{SCENARIO_FILE_NAME, get_relative_failure_path};
use crate::campaign::CampaignInput;
use crate::engine::Engine;
use crate::replay::{DIVERGENCE_ATTEMPT_COUNT, MAX_EXPLAINED_STEP_COUNT, draw_failure};
use crate::terminal::quote_path;

/// Bounds the size of the page and the time of the export. Later groups have only a replay command.
const MAX_DETAILED_GROUP_COUNT: usize = 200;
/// After this time no further group is executed, so that a slow engine cannot hold back its results.
const ANALYSIS_TIMEOUT: Duration = Duration::from_secs(60);

pub struct GroupAnalyzer<'a> {
    input: &'a CampaignInput,
    directory: &'a OutputDirectory,
    start: Instant,
}

impl<'a> GroupAnalyzer<'a> {
    pub fn new(input: &'a CampaignInput, directory: &'a OutputDirectory) -> Self {
        Self {
            input,
            directory,
            start: Instant::now(),
        }
    }

    fn get_engine(&self) -> Result<&Engine, DiagramError> {
        if self.start.elapsed() > ANALYSIS_TIMEOUT {
            return Err(DiagramError::Timeout(ANALYSIS_TIMEOUT));
        }
        (self.input.get_engine()).map_err(|error| DiagramError::Execution {
            message: error.to_string(),
        })
    }

    pub fn analyze_failure_groups(
        &self,
        groups: Vec<CollectedGroup>,
    ) -> (Vec<FailureGroup>, Vec<FailureGroupDetail>) {
        // Unlike `par_iter`, the bridge starts the groups in order, so a timeout spares the first ones.
        let detailed_groups = groups
            .iter()
            .take(MAX_DETAILED_GROUP_COUNT)
            .enumerate()
            .par_bridge();
        let analyze_failure =
            |failure| (self.create_detail(failure), self.check_hash_seeds(failure));
        let analyses: BTreeMap<usize, _> = detailed_groups
            .map(|(index, group)| (index, analyze_failure(&group.smallest_failure)))
            .collect();
        let (details, checks): (Vec<_>, Vec<_>) = analyses.into_values().unzip();
        let checks = checks.into_iter().chain(std::iter::repeat(None));
        let groups = groups
            .into_iter()
            .zip(checks)
            .map(|(group, check)| self.summarize_group(group, check));
        (groups.collect(), details)
    }

    fn summarize_group(
        &self,
        group: CollectedGroup,
        hash_seed_sensitivity: Option<HashSeedSensitivity>,
    ) -> FailureGroup {
        let Failure {
            seed,
            violation,
            shrunk_failure,
            ..
        } = group.smallest_failure;
        FailureGroup {
            oracle: group.key.oracle,
            kind: group.key.kind,
            step_kinds: group.key.step_kinds,
            failure_count: group.failure_count,
            seeds: group.seeds,
            seed,
            step_count: shrunk_failure
                .as_ref()
                .map(|shrunk| shrunk.plan.steps.len()),
            message: shrunk_failure.map_or(violation.message, |shrunk| shrunk.violation.message),
            failure_file: get_relative_failure_path(seed),
            replay_command: format!(
                "syncsim replay {}",
                quote_path(&self.directory.get_failure_path(seed))
            ),
            hash_seed_sensitivity,
        }
    }

    fn create_detail(&self, failure: &Failure) -> FailureGroupDetail {
        let Some(shrunk) = &failure.shrunk_failure else {
            return FailureGroupDetail {
                violation: failure.violation.clone(),
                is_partially_shrunk: false,
                steps: Vec::new(),
                diagram: Err(DiagramError::NotShrunk),
            };
        };
        let mut explainer = StepExplainer::default();
        let diagram = self.get_engine().and_then(|engine| {
            draw_failure(engine, shrunk, self.input.spec.limits, &mut explainer).map_err(|error| {
                DiagramError::Execution {
                    message: error.to_string(),
                }
            })
        });
        let mut steps = explainer.explain_steps(&shrunk.plan, shrunk.violation.witness.edit);
        if steps.len() > MAX_EXPLAINED_STEP_COUNT {
            steps.clear();
        }
        FailureGroupDetail {
            violation: shrunk.violation.clone(),
            is_partially_shrunk: shrunk.status == ShrinkStatus::Partial,
            steps,
            diagram,
        }
    }

    fn check_hash_seeds(&self, failure: &Failure) -> Option<HashSeedSensitivity> {
        let shrunk = failure.shrunk_failure.as_ref()?;
        let source = PlanSource::Plan(&shrunk.plan);
        let limits = self.input.spec.limits;
        self.get_engine()
            .ok()?
            .use_executor(|executor| executor.check_hash_seeds(source, limits, &shrunk.violation))
            .ok()
    }

    /// Adds the window of the saved results' divergence, and the first differing event if it recurs.
    fn locate_mismatch(
        &self,
        group: &mut HarnessErrorGroup,
        checkpoints: Option<[Checkpoints; 2]>,
    ) {
        let (Ok(engine), CampaignInput { spec, scenario, .. }) = (self.get_engine(), self.input)
        else {
            return;
        };
        if let Some([first, second]) = checkpoints
            && let Ok(plan) =
                engine.use_executor(|executor| executor.generate_plan(scenario, group.seed))
        {
            group.message += &format!(
                "\nThey diverged {}.",
                first.find_divergence_window(&second, plan.barrier)
            );
        }
        let source = PlanSource::Seed(scenario, group.seed);
        let containment_level = spec.environment.containment_level;
        let divergence = locate_divergence(
            &engine.build,
            Some(containment_level),
            source,
            spec.limits,
            DIVERGENCE_ATTEMPT_COUNT,
        );
        group.divergence = divergence.ok().flatten();
    }

    pub fn analyze_harness_error_group(&self, errors: CollectedHarnessErrors) -> HarnessErrorGroup {
        let mut group = errors.group;
        if errors.cause == HarnessErrorCause::Mismatch {
            self.locate_mismatch(&mut group, errors.checkpoints);
        }
        if let Some(step_count) = group.step_count {
            let failure_file = get_relative_hang_path(group.seed);
            let path = self.directory.path.join(&failure_file);
            let steps = format_quantity(step_count as u64, "step");
            let (summary, stack) =
                (group.message).split_at(group.message.find('\n').unwrap_or(group.message.len()));
            group.message = format!(
                "{summary}\nSeed {} is shrunk to {steps}.{stack}",
                group.seed
            );
            group.replay_command = format!("syncsim replay {}", quote_path(&path));
            group.failure_file = Some(failure_file);
            return group;
        }
        let spec = &self.input.spec;
        group.replay_command = format!(
            "syncsim replay --seed {} --engine {} --scenario {}",
            group.seed,
            quote_path(&self.directory.get_build_path(spec.build)),
            quote_path(&self.directory.path.join(SCENARIO_FILE_NAME)),
        );
        match spec.environment.containment_level {
            ContainmentLevel::Off => group.replay_command += " --containment off",
            ContainmentLevel::Reduced => group.replay_command += " --containment reduced",
            _ => {}
        }
        if spec.limits != ExecutionLimits::default() {
            let timeout_millis = spec.limits.cpu_timeout_millis;
            let mebibytes = spec.limits.memory_limit_bytes >> 20;
            group.replay_command +=
                &format!(" --cpu-timeout {timeout_millis}ms --memory-limit {mebibytes}");
            group.replay_command += &format!(
                " --handler-timeout {}ms",
                spec.limits.handler_timeout_millis
            );
        }
        group
    }
}
