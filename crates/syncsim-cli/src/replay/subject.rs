//! Resolves a failure file or `--seed` into a plan, the build to run it on and the expected result.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use syncsim_core::engine::EngineOptions;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::plan::Plan;
use syncsim_core::result::{Outcome, Violation};
use syncsim_core::trace::TraceRecord;
use syncsim_core::trace::inspection::{InspectionRecord, InspectionRequest};
use syncsim_executor::{Build, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_report::text::join_items;
use syncsim_runner::failure::{Failure, ShrunkFailure};
use syncsim_runner::retry::RetryScope;
use syncsim_runner::{Attempt, BuildDigest, ContainmentLevel, ExecutionLimits};

use super::engine::SubjectEngine;
use crate::arguments::PlanArguments;
use crate::confinement::protect_local_farms;
use crate::engine::collect_engine_options;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::input::load_failure;
use crate::output::{BUILDS_DIRECTORY_NAME, CampaignRecord, SavedVerdict, find_saved_verdict};

type EngineKey = (BuildDigest, Option<ContainmentLevel>);
/// The digest of a build, and the options that are applied to it.
type BuildKey = (BuildDigest, EngineOptions);

pub struct ReplaySubject {
    pub engine: Arc<SubjectEngine>,
    pub limits: ExecutionLimits,
    pub seed: Seed,
    pub scenario: Scenario,
    /// `None` for `--seed`.
    pub saved_failure: Option<(PathBuf, Failure)>,
    /// The seed's verdict, if the failure file is in the output directory of its campaign.
    pub saved_verdict: Option<SavedVerdict>,
    is_original: bool,
    /// Whether a variant has replaced the shrunk plan of `saved_failure`.
    pub is_variant: bool,
    /// Whether the user has said that the file's plan is no longer the one with its saved result.
    pub is_edited: bool,
    /// It replaces the selected plan, whose saved result it is compared with.
    pub changed_plan: Option<ChangedPlan>,
}

pub struct ChangedPlan {
    pub plan: Plan,
    /// One line for each change.
    pub descriptions: Vec<String>,
}

impl ReplaySubject {
    /// If another build passes the file's shrunk plan, selects a variant of it that fails alike there.
    pub fn select_failing_variant(&mut self) -> CliResult<()> {
        let is_other_build =
            self.is_saved_build() == Some(false) && !self.is_hang() && !self.is_edited;
        let Some(saved) = self.get_shrunk_failure().filter(|_| is_other_build) else {
            return Ok(());
        };
        let execute_plan = |plan: &Plan| self.execute_quietly(PlanSource::Plan(plan));
        let contract = &self.engine.description.contract;
        if let Attempt::Completed(report) = execute_plan(&saved.plan)?
            && report.result.outcome == Outcome::Pass
            && let Some(variant) =
                saved.find_failing_variant(contract, report.result.event_count, execute_plan)?
            && let Some(saved) = (self.saved_failure.as_mut())
                .and_then(|(_, failure)| failure.shrunk_failure.as_mut())
        {
            saved.plan = variant;
            self.is_variant = true;
        }
        Ok(())
    }

    /// Makes the first execution of the plan. `shows_output` copies what the engine prints to stderr.
    pub fn execute_plan(&self, shows_output: bool) -> CliResult<Attempt> {
        let source = self.get_plan_source();
        self.engine
            .execute_plan(source, self.limits, self.get_retry_scope(), shows_output)
    }

    /// Like [`Self::execute_plan`]. Returns `None` if `visit_record` ended the execution early.
    pub fn trace_plan(
        &self,
        visit_record: &mut dyn FnMut(TraceRecord<'_>) -> ControlFlow<()>,
    ) -> CliResult<Option<Attempt>> {
        let source = self.get_plan_source();
        self.engine.trace_plan(
            source,
            self.limits,
            self.get_retry_scope(),
            true,
            visit_record,
        )
    }

    /// Returns the attempt of the whole execution, and its state at the requested event.
    pub fn inspect_plan(
        &self,
        request: InspectionRequest,
    ) -> CliResult<(Attempt, Vec<InspectionRecord>)> {
        let source = self.get_plan_source();
        self.engine
            .inspect_plan(source, self.limits, self.get_retry_scope(), request)
    }

    /// Executes `source` without the engine's output, and repeats failed attempts as a campaign does.
    pub fn execute_quietly(&self, source: PlanSource<'_>) -> CliResult<Attempt> {
        self.engine
            .execute_plan(source, self.limits, RetryScope::HostFaultsAndLimits, false)
    }

    fn get_retry_scope(&self) -> RetryScope {
        // A saved hang has had its second attempt.
        if self.is_hang() {
            RetryScope::HostFaults
        } else {
            RetryScope::HostFaultsAndLimits
        }
    }

    /// Returns `None` if the subject is the seed's whole plan.
    pub fn get_shrunk_failure(&self) -> Option<&ShrunkFailure> {
        let (_, failure) = self.saved_failure.as_ref().filter(|_| !self.is_original)?;
        failure.shrunk_failure.as_ref()
    }

    /// Returns `None` if the plan is that of the seed.
    pub fn find_explicit_plan(&self) -> Option<&Plan> {
        let changed_plan = self.changed_plan.as_ref().map(|changed| &changed.plan);
        changed_plan.or(self.get_shrunk_failure().map(|shrunk| &shrunk.plan))
    }

    pub fn get_plan_source(&self) -> PlanSource<'_> {
        match self.find_explicit_plan() {
            Some(plan) => PlanSource::Plan(plan),
            None => PlanSource::Seed(&self.scenario, self.seed),
        }
    }

    /// Returns what the plan gave on the build that it was saved with. A hang gave no result, and the whole plan
    /// has none if only the file's own plan failed, which is never so for a campaign's file.
    pub fn get_saved_result(&self) -> Option<(&Violation, TraceHash)> {
        let (_, failure) = self.saved_failure.as_ref().filter(|_| !self.is_hang())?;
        match self.get_shrunk_failure() {
            Some(shrunk) => Some((&shrunk.violation, shrunk.trace_hash)),
            None => (failure.trace_hash != TraceHash::default() || self.saved_verdict.is_some())
                .then_some((&failure.violation, failure.trace_hash)),
        }
    }

    /// Selects the seed's whole plan, or the shrunk plan of the file.
    pub fn select_original(&mut self, is_original: bool) {
        self.is_original = is_original;
    }

    /// Returns the subject of the shrunk plan of `failure`, on the same engine.
    pub fn replace_failure(self, path: PathBuf, failure: Failure) -> Self {
        Self {
            saved_failure: Some((path, failure)),
            saved_verdict: None,
            is_original: false,
            is_variant: false,
            is_edited: false,
            changed_plan: None,
            ..self
        }
    }

    /// Returns true for the file of a seed that timed out.
    pub fn is_hang(&self) -> bool {
        (self.saved_failure.as_ref()).is_some_and(|(_, failure)| failure.is_hang())
    }

    /// Returns true if the plan and the build are the saved ones, so that the result must be too.
    pub fn must_match_saved_result(&self) -> bool {
        self.is_saved_build() == Some(true) && !self.is_edited
    }

    /// Returns `None` if there is no saved failure.
    pub fn is_saved_build(&self) -> Option<bool> {
        let (_, failure) = self.saved_failure.as_ref()?;
        Some(failure.build == self.engine.build.get_digest())
    }
}

/// Loads subjects from any thread, and starts each build only once.
pub struct SubjectLoader<'a> {
    arguments: &'a PlanArguments,
    is_original: bool,
    /// The build of `--engine`.
    given_build: Option<Build>,
    builds: Mutex<BTreeMap<BuildKey, Build>>,
    engines: Mutex<BTreeMap<EngineKey, Arc<SubjectEngine>>>,
}

impl<'a> SubjectLoader<'a> {
    pub fn new(arguments: &'a PlanArguments, is_original: bool) -> CliResult<Self> {
        let given_build = arguments
            .engine
            .engine
            .is_some()
            .then(|| arguments.engine.load_build())
            .transpose()?;
        if given_build.is_none() {
            arguments.engine.cargo.check_unused()?;
        }
        Ok(Self {
            arguments,
            is_original,
            given_build,
            builds: Mutex::default(),
            engines: Mutex::default(),
        })
    }

    /// Loads the single failure file or seed that `arguments` name.
    pub fn load_subject(
        arguments: &'a PlanArguments,
        is_original: bool,
    ) -> CliResult<ReplaySubject> {
        if let Some(path) = &arguments.path {
            let failure = load_failure(path)?;
            return Self::new(arguments, is_original)?.create_subject(path, failure);
        }
        Ok(ReplaySubject {
            scenario: arguments.scenario.load_scenario()?,
            engine: Arc::new(SubjectEngine::start(
                arguments.engine.load_build()?,
                arguments.engine.containment.map(Into::into),
                arguments.farm.as_deref(),
            )?),
            limits: arguments.engine.override_limits(ExecutionLimits::default()),
            seed: arguments.seed.unwrap_or_default(),
            saved_failure: None,
            saved_verdict: None,
            is_original,
            is_variant: false,
            is_edited: false,
            changed_plan: None,
        })
    }

    pub fn create_subject(&self, path: &Path, failure: Failure) -> CliResult<ReplaySubject> {
        for directory in list_parent_directories(path) {
            protect_local_farms(Some(&directory));
        }
        let build = self.load_build(path, &failure)?;
        let digest = build.get_digest();
        // The campaign's containment level and limits apply only to the campaign's build.
        let [_, output_directory] = list_parent_directories(path);
        let record = match digest == failure.build {
            true => CampaignRecord::load(&output_directory).ok().flatten(),
            false => None,
        };
        let saved_verdict = (record.as_ref())
            .filter(|record| record.matches_failure(&failure))
            .and_then(|_| find_saved_verdict(&output_directory, failure.seed));
        let saved_level = record
            .as_ref()
            .map(|record| record.environment.containment_level);
        let containment_level = self
            .arguments
            .engine
            .containment
            .map(Into::into)
            .or(saved_level);
        let mut engines = self.engines.lock().expect("no holder of the lock panics");
        let engine = match engines.get(&(digest, containment_level)) {
            Some(engine) => engine.clone(),
            None => Arc::new(
                SubjectEngine::start(build, containment_level, self.arguments.farm.as_deref())
                    .map_err(|error| self.add_option_advice(error, path, &failure))?,
            ),
        };
        engines.insert((digest, containment_level), engine.clone());
        Ok(ReplaySubject {
            engine,
            limits: self
                .arguments
                .engine
                .override_limits(record.map(|record| record.limits).unwrap_or_default()),
            seed: failure.seed,
            scenario: failure.scenario.clone(),
            saved_failure: Some((path.to_owned(), failure)),
            saved_verdict,
            is_original: self.is_original,
            is_variant: false,
            is_edited: false,
            changed_plan: None,
        })
    }

    /// Returns the given or saved build with the saved options and then those of the command line.
    fn load_build(&self, failure_path: &Path, failure: &Failure) -> CliResult<Build> {
        let mut options = collect_engine_options(&self.arguments.engine.engine_options)?;
        if !self.arguments.ignore_saved_options {
            options = failure.merge_engine_options(&options);
        }
        let given_build = self.given_build.as_ref();
        let key = (
            given_build.map_or(failure.build, Build::get_digest),
            options,
        );
        let mut builds = self.builds.lock().expect("no holder of the lock panics");
        if let Some(build) = builds.get(&key) {
            return Ok(build.clone());
        }
        let mut build = match given_build {
            Some(build) => build.clone(),
            None => open_saved_build(failure_path, failure.build)?,
        };
        let mut options = build.get_options().clone();
        if given_build.is_none() {
            check_saved_options(failure_path, failure, &options)?;
        }
        if given_build.is_none() && self.arguments.ignore_saved_options {
            options.clear();
        }
        options.extend(key.1.clone());
        if options != *build.get_options() {
            build = build.replace_options(&options)?;
        }
        builds.insert(key, build.clone());
        Ok(build)
    }

    /// A fixed engine may no longer have the option that switched its defect on.
    fn add_option_advice(&self, error: CliError, path: &Path, failure: &Failure) -> CliError {
        let saved_keys = join_items(failure.engine_options.iter().flat_map(BTreeMap::keys));
        if saved_keys.is_empty()
            || self.arguments.ignore_saved_options
            || error.get_exit_status() != ExitStatus::InvalidInput
        {
            return error;
        }
        CliError::InvalidInput(format!(
            "{error}\n{} records the engine options {saved_keys}; --ignore-saved-options drops them",
            path.display()
        ))
    }
}

/// Other options would give another digest, and the replay would then verify nothing.
fn check_saved_options(
    path: &Path,
    failure: &Failure,
    build_options: &EngineOptions,
) -> CliResult<()> {
    match &failure.engine_options {
        Some(options) if options != build_options => Err(CliError::Harness(format!(
            "{} was altered: its engine_options are {options:?}, and those of its build are \
             {build_options:?}; pass --engine-option to replay it with others",
            path.display()
        ))),
        _ => Ok(()),
    }
}

/// Returns the directory of a failure file and the one above it, where `builds/` may be.
fn list_parent_directories(failure_path: &Path) -> [PathBuf; 2] {
    let directory = failure_path.parent().unwrap_or(failure_path);
    let is_plain_name = directory.file_name().is_some() && !directory.is_symlink();
    let parent = directory.parent().filter(|_| is_plain_name);
    [
        directory.to_owned(),
        parent.map_or_else(|| directory.join(".."), Path::to_owned),
    ]
}

pub fn find_saved_build(failure_path: &Path, digest: BuildDigest) -> Option<PathBuf> {
    let get_path = |directory: PathBuf| {
        directory
            .join(BUILDS_DIRECTORY_NAME)
            .join(digest.to_string())
    };
    list_parent_directories(failure_path)
        .into_iter()
        .map(get_path)
        .find(|path| path.exists())
}

fn open_saved_build(failure_path: &Path, digest: BuildDigest) -> CliResult<Build> {
    let Some(path) = find_saved_build(failure_path, digest) else {
        let message = format!(
            "build {digest} of {} is not in a {BUILDS_DIRECTORY_NAME}/ directory beside or above it; copy the whole \
             output directory, or pass --engine to run the plan on another build",
            failure_path.display()
        );
        // In an output directory, a missing build means that the failure or the build was altered.
        let is_output_directory = list_parent_directories(failure_path)[1]
            .join(BUILDS_DIRECTORY_NAME)
            .exists();
        return Err(if is_output_directory {
            CliError::Harness(message)
        } else {
            CliError::InvalidInput(message)
        });
    };
    crate::output::open_saved_build(&path, digest).map_err(|cause| {
        CliError::Harness(format!(
            "build {} was altered or damaged: {cause}",
            path.display()
        ))
    })
}
