//! Turns `--engine` into a build, and starts it on this machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use syncsim_core::engine::EngineOptions;
use syncsim_executor::{Build, ExecutorError, combine_versions};
use syncsim_project::{BuildTarget, CargoOptions, build_project};
use syncsim_runner::{ContainmentLevel, EngineDescription};
use syncsim_task::{InlineBackend, SharedExecutor, TaskQueue, start_executor};

use crate::arguments::EngineArguments;
use crate::confinement::warn_if_unconfined;
use crate::error::{CliError, CliResult};
use crate::terminal::disambiguate_path;

const REFERENCE_ENGINE_NAME: &str = "reference";
/// A directory that has one of these paths is an engine project.
const PROJECT_MARKER_PATHS: [&str; 4] = [
    "syncsim.toml",
    "vendor/syncsim",
    ".syncsim/sdk",
    "src/engine.ts",
];

pub fn get_current_executable() -> CliResult<PathBuf> {
    std::env::current_exe()
        .map_err(|error| CliError::Harness(format!("cannot find the syncsim executable: {error}")))
}

/// In an engine project there is no default, because a pass of the reference engine would look
/// like a pass of the project.
fn get_default_engine() -> CliResult<&'static Path> {
    match PROJECT_MARKER_PATHS
        .iter()
        .find(|path| Path::new(path).exists())
    {
        Some(path) => Err(CliError::InvalidInput(format!(
            "the current directory is an engine project, because it has {path}; pass --engine . to test it, or --engine {REFERENCE_ENGINE_NAME}"
        ))),
        None => Ok(Path::new(REFERENCE_ENGINE_NAME)),
    }
}

pub fn is_project(path: &Path) -> bool {
    path.as_os_str() != REFERENCE_ENGINE_NAME && path.is_dir()
}

pub fn open_engine(path: &Path, options: &CargoOptions) -> CliResult<Build> {
    if path.as_os_str() == REFERENCE_ENGINE_NAME {
        Ok(Build::open_reference()?)
    } else if path.is_dir() {
        Ok(build_project(
            &disambiguate_path(path),
            BuildTarget::Native,
            options,
        )?)
    } else if path.exists() {
        Ok(Build::open(path)?)
    } else {
        Err(CliError::InvalidInput(format!(
            "engine {} does not exist; pass {REFERENCE_ENGINE_NAME}, a project directory or a file made by syncsim build",
            path.display()
        )))
    }
}

/// Returns `build` with the values of `--previous-engine` as its older versions, the newest first.
pub fn add_previous_engines(
    build: Build,
    paths: &[PathBuf],
    options: &CargoOptions,
) -> CliResult<Build> {
    paths.iter().try_fold(build, |build, path| {
        Ok(combine_versions(&build, &open_engine(path, options)?)?)
    })
}

impl EngineArguments {
    /// Returns the build of `--engine`. Each `--engine-option` overrides an option of a build file.
    pub fn load_build(&self) -> CliResult<Build> {
        let path = match &self.engine {
            Some(path) => path,
            None => get_default_engine()?,
        };
        if !(self
            .previous_engine
            .iter()
            .map(PathBuf::as_path)
            .chain([path]))
        .any(is_project)
        {
            self.cargo.check_unused()?;
        }
        self.add_versions_and_options(open_engine(path, &self.cargo.to_options())?)
    }

    /// Applies `--previous-engine` and `--engine-option` to `build`.
    pub fn add_versions_and_options(&self, build: Build) -> CliResult<Build> {
        let build = add_previous_engines(build, &self.previous_engine, &self.cargo.to_options())?;
        add_engine_options(build, &self.engine_options)
    }

    pub fn start_engine(&self) -> CliResult<Engine> {
        Ok(Engine::start(
            self.load_build()?,
            self.containment.map(Into::into),
        )?)
    }
}

pub fn add_engine_options(build: Build, pairs: &[(String, String)]) -> CliResult<Build> {
    if pairs.is_empty() {
        return Ok(build);
    }
    let mut options = build.get_options().clone();
    options.extend(collect_engine_options(pairs)?);
    Ok(build.replace_options(&options)?)
}

/// A key with two values is an error, because ignoring either would test something else.
pub fn collect_engine_options(pairs: &[(String, String)]) -> CliResult<EngineOptions> {
    let mut options = EngineOptions::new();
    for (key, value) in pairs {
        if let Some(previous) = options
            .insert(key.clone(), value.clone())
            .filter(|previous| previous != value)
        {
            return Err(CliError::InvalidInput(format!(
                "engine option {key} is given twice, as {previous:?} and as {value:?}; give it once"
            )));
        }
    }
    Ok(options)
}

/// A build that has started on this machine.
pub struct Engine {
    pub description: EngineDescription,
    /// It starts a further runner for each thread that waits for a task, so callers limit those.
    pub queue: TaskQueue,
    pub backend: Arc<InlineBackend>,
    /// For what is no task, because it describes this machine or writes files on it.
    pub executor: SharedExecutor,
}

impl Engine {
    pub fn start(
        build: Build,
        containment_level: Option<ContainmentLevel>,
    ) -> Result<Self, ExecutorError> {
        if !build.is_wasm() {
            warn_if_unconfined();
        }
        let executor = start_executor(&build, containment_level)?;
        let description = executor.get_description().clone();
        let executor = SharedExecutor::from(executor);
        let backend = InlineBackend::new(executor.clone(), usize::MAX);
        Ok(Self {
            description,
            queue: backend.clone().into(),
            backend,
            executor,
        })
    }
}
