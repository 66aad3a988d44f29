//! Executes one failure of each group under other hash seeds, and traces nondeterminism.
//!
//! None of this changes a verdict. If the build does not run, the report says so instead.

use std::time::{Duration, Instant};

use syncsim_core::result::HarnessErrorReason;
use syncsim_core::trace::Checkpoints;
use syncsim_executor::PlanSource;
use syncsim_farm::message::CampaignSpec;
use syncsim_report::group::CollectedGroup;
use syncsim_report::html::{DiagramError, PlanDetail};
use syncsim_report::summary::{FailureGroup, HarnessErrorGroup};
use syncsim_report::text::format_quantity;
use syncsim_runner::failure::Failure;
use syncsim_runner::{ContainmentLevel, ExecutionLimits, HashSeedSensitivity};
use syncsim_task::{PendingTask, TaskOperation, TaskQueue};

use super::directory::OutputDirectory;
use super::harness_error::{CollectedHarnessErrors, HarnessErrorCause};
use super::paths::get_relative_hang_path;
use super::paths::{SCENARIO_FILE_NAME, get_relative_failure_path};
use crate::campaign::CampaignInput;
use crate::error::CliResult;
use crate::replay::DIVERGENCE_ATTEMPT_COUNT;
use crate::task::run_with_progress;
use crate::terminal::quote_path;

/// Bounds the time of the export.
const MAX_CHECKED_GROUP_COUNT: usize = 200;
/// After this time no further group is executed, so that a slow engine cannot hold back its results.
const ANALYSIS_TIMEOUT: Duration = Duration::from_secs(60);

pub struct GroupAnalyzer<'a> {
    input: &'a CampaignInput,
    directory: &'a OutputDirectory,
    queue: TaskQueue,
}

impl<'a> GroupAnalyzer<'a> {
    pub fn new(
        input: &'a CampaignInput,
        directory: &'a OutputDirectory,
        queue: &TaskQueue,
    ) -> Self {
        Self {
            input,
            directory,
            queue: queue.with_deadline(Some(Instant::now() + ANALYSIS_TIMEOUT)),
        }
    }

    pub fn analyze_failure_groups(
        &self,
        groups: Vec<CollectedGroup>,
    ) -> (Vec<FailureGroup>, Vec<PlanDetail>) {
        // The tasks start in order, so a timeout spares the first groups.
        let checks = run_with_progress("Checking other hash seeds", &self.queue, || {
            let checked_groups = groups.iter().take(MAX_CHECKED_GROUP_COUNT);
            let tasks =
                checked_groups.map(|group| self.start_hash_seed_check(&group.smallest_failure));
            Vec::from_iter(
                (Vec::from_iter(tasks).into_iter()).map(|task| task?.wait_for_hash_seeds().ok()),
            )
        });
        let checks = checks.into_iter().chain(std::iter::repeat(None));
        let details = (groups.iter())
            .map(|group| {
                PlanDetail::from_failure(&group.smallest_failure, DiagramError::NotRequested)
            })
            .collect();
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
            expanded_step_count: shrunk_failure
                .as_ref()
                .and_then(|shrunk| shrunk.plan.find_expanded_step_count()),
            message: shrunk_failure.map_or(violation.message, |shrunk| shrunk.violation.message),
            failure_file: get_relative_failure_path(seed),
            replay_command: format!(
                "syncsim replay {}",
                quote_path(&self.directory.get_failure_path(seed))
            ),
            hash_seed_sensitivity,
        }
    }

    fn start_hash_seed_check(&self, failure: &Failure) -> Option<PendingTask> {
        let shrunk = failure.shrunk_failure.as_ref()?;
        let operation = TaskOperation::CheckHashSeeds(Box::new(shrunk.violation.clone()));
        let source = PlanSource::Plan(&shrunk.plan);
        Some((self.queue).start_operation(source, self.input.spec.limits, operation))
    }

    /// Adds the window of the saved results' divergence, and the first differing event if it recurs.
    fn locate_mismatch(
        &self,
        group: &mut HarnessErrorGroup,
        checkpoints: Option<[Checkpoints; 2]>,
    ) -> CliResult<()> {
        let CampaignInput { spec, scenario, .. } = self.input;
        let source = PlanSource::Seed(scenario, group.seed);
        if let Some([first, second]) = checkpoints
            && let Ok(plan) = self.queue.resolve_plan(source)
        {
            group.message += &format!(
                "\nThey diverged {}.",
                first.find_divergence_window(&second, plan.barrier)
            );
        }
        group.divergence = run_with_progress("Tracing nondeterminism", &self.queue, || {
            (self.queue).locate_divergence(source, spec.limits, DIVERGENCE_ATTEMPT_COUNT)
        })?;
        Ok(())
    }

    /// Adds the first differing event of nondeterminism, or else the reason why there is none.
    fn explain_nondeterminism(
        &self,
        group: &mut HarnessErrorGroup,
        cause: HarnessErrorCause,
        checkpoints: Option<[Checkpoints; 2]>,
    ) {
        let reason = match self.locate_mismatch(group, checkpoints) {
            Ok(()) if group.divergence.is_some() => return,
            Ok(()) if cause == HarnessErrorCause::MismatchWhileShrinking => format!(
                "the difference was in a reduced plan, and the seed's own plan had one trace in {DIVERGENCE_ATTEMPT_COUNT} attempts"
            ),
            Ok(()) => format!(
                "the difference did not recur in {DIVERGENCE_ATTEMPT_COUNT} traced attempts on one machine"
            ),
            Err(error) => format!("the seed was not traced, because {error}"),
        };
        group.message += &format!(
            "\nNo first differing event is known: {reason}. A replay may therefore print an ordinary result; \
             repeat it, on the machines of the workers if they differ."
        );
    }

    pub fn analyze_harness_error_group(&self, errors: CollectedHarnessErrors) -> HarnessErrorGroup {
        let mut group = errors.group;
        if group.reason == HarnessErrorReason::Nondeterminism {
            self.explain_nondeterminism(&mut group, errors.cause, errors.checkpoints);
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
        group.replay_command += &format_replay_options(spec);
        group
    }
}

/// Returns the options that replay a seed under the conditions of `spec`, each with a leading space.
pub(super) fn format_replay_options(spec: &CampaignSpec) -> String {
    let mut options = String::new();
    match spec.environment.containment_level {
        ContainmentLevel::Off => options += " --containment off",
        ContainmentLevel::Reduced => options += " --containment reduced",
        _ => {}
    }
    if spec.limits != ExecutionLimits::default() {
        let timeout_millis = spec.limits.cpu_timeout_millis;
        let mebibytes = spec.limits.memory_limit_bytes >> 20;
        options += &format!(" --cpu-timeout {timeout_millis}ms --memory-limit {mebibytes}");
        options += &format!(
            " --handler-timeout {}ms",
            spec.limits.handler_timeout_millis
        );
    }
    options
}
