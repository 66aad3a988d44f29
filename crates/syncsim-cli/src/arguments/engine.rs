//! Arguments that select and build an engine.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, ValueEnum};
use syncsim_core::id::Seed;
use syncsim_farm::limits::{MAX_JOB_COUNT, MAX_SEED_COUNT};
use syncsim_generator::scenario::Scenario;
use syncsim_project::CargoOptions;
use syncsim_runner::{ContainmentLevel, ExecutionLimits};

use super::value::{parse_duration, parse_engine_option, parse_seed};
use crate::error::{CliError, CliResult};
use crate::input::load_scenario;
use crate::local_farm::count_cores;

#[derive(Args)]
#[command(next_help_heading = "Engine")]
pub struct EngineArguments {
    /// `reference`, a project directory, or a file made by `syncsim build` [default: reference,
    /// except in a project directory]
    #[arg(long)]
    pub engine: Option<PathBuf>,
    /// The version that users have, in any form that --engine takes; devices are upgraded from it
    #[arg(long, value_name = "ENGINE", requires = "engine")]
    pub previous_engine: Vec<PathBuf>,
    /// An option for the engine; the reference engine takes bug=NAME[,NAME] and leak=NAME
    #[arg(long = "engine-option", value_name = "KEY=VALUE", value_parser = parse_engine_option)]
    pub engine_options: Vec<(String, String)>,
    #[command(flatten)]
    pub cargo: CargoArguments,
    /// The containment level of a native build [default: the best that this host has]
    #[arg(long, value_enum, value_name = "LEVEL")]
    pub containment: Option<Containment>,
    /// The CPU time after which an execution is stopped [default: 2h]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    cpu_timeout: Option<Duration>,
    /// The CPU time of one handler; it may also take six times as much wall time [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    handler_timeout: Option<Duration>,
    /// The memory of one execution, in MiB [default: 3072]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(16..=65_536))]
    memory_limit: Option<u64>,
}

impl EngineArguments {
    /// Returns `limits` with the values that were given on the command line.
    pub fn override_limits(&self, limits: ExecutionLimits) -> ExecutionLimits {
        let to_millis = |timeout: Duration| timeout.as_millis() as u64;
        ExecutionLimits {
            cpu_timeout_millis: self
                .cpu_timeout
                .map_or(limits.cpu_timeout_millis, to_millis),
            handler_timeout_millis: (self.handler_timeout)
                .map_or(limits.handler_timeout_millis, to_millis),
            memory_limit_bytes: self
                .memory_limit
                .map_or(limits.memory_limit_bytes, |mebibytes| mebibytes << 20),
        }
    }
}

#[derive(Args, Default, PartialEq)]
pub struct CargoArguments {
    /// Compile a project directory without optimization
    #[arg(long)]
    debug: bool,
    /// The features of a Cargo project to enable, separated by commas
    #[arg(long, value_name = "FEATURES")]
    features: Vec<String>,
    /// Enable all features of a Cargo project
    #[arg(long)]
    all_features: bool,
    /// Do not enable the default features of a Cargo project
    #[arg(long)]
    no_default_features: bool,
}

impl CargoArguments {
    pub fn to_options(&self) -> CargoOptions {
        CargoOptions {
            is_debug: self.debug,
            features: self.features.clone(),
            all_features: self.all_features,
            no_default_features: self.no_default_features,
        }
    }

    /// Refuses these arguments where nothing is compiled, because another build would be tested.
    pub fn check_unused(&self) -> CliResult<()> {
        if *self == Self::default() {
            return Ok(());
        }
        Err(CliError::InvalidInput(
            "--debug and the feature options apply only if --engine is a project directory".into(),
        ))
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Containment {
    /// Simulate clocks and entropy, and trap threads, files and sockets
    Full,
    /// Simulate clocks and entropy only
    Reduced,
    /// Contain nothing, to show that a leak diverges
    Off,
}

impl From<Containment> for ContainmentLevel {
    fn from(containment: Containment) -> Self {
        match containment {
            Containment::Full => Self::Full,
            Containment::Reduced => Self::Reduced,
            Containment::Off => Self::Off,
        }
    }
}

#[derive(Args)]
pub struct ScenarioArgument {
    /// A scenario file, or the preset `release`, `quick`, `wide` or `bulk` [default: release]
    #[arg(long, value_name = "FILE|PRESET")]
    scenario: Option<PathBuf>,
}

impl ScenarioArgument {
    pub fn get_name(&self) -> &Path {
        self.scenario.as_deref().unwrap_or(Path::new("release"))
    }

    pub fn load_scenario(&self) -> CliResult<Scenario> {
        load_scenario(self.get_name())
    }
}

#[derive(Args)]
pub struct JobArgument {
    /// The number of concurrent executions [default: the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_JOB_COUNT)))]
    jobs: Option<u32>,
}

impl JobArgument {
    pub fn get_count(&self) -> usize {
        self.jobs.unwrap_or_else(count_cores) as usize
    }

    /// Sizes the pool of this process's parallel iterators.
    pub fn start_thread_pool(&self) -> CliResult<()> {
        let job_count = self.get_count();
        rayon::ThreadPoolBuilder::new()
            .num_threads(job_count)
            .build_global()
            .map_err(|error| {
                CliError::Incomplete(format!("cannot start {job_count} threads: {error}"))
            })
    }
}

#[derive(Args)]
pub struct BuildArguments {
    /// A Cargo or npm project
    pub project_directory: PathBuf,
    /// The version that users have: a project directory or a file made by `syncsim build`
    #[arg(long, value_name = "ENGINE")]
    pub previous_engine: Vec<PathBuf>,
    /// A native build replays on its own platform, and a wasm build on any
    #[arg(long, value_enum, default_value = "native")]
    pub target: Target,
    /// The build file to write
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
    /// An engine option to store in the build
    #[arg(long = "engine-option", value_name = "KEY=VALUE", value_parser = parse_engine_option)]
    pub engine_options: Vec<(String, String)>,
    #[command(flatten)]
    pub cargo: CargoArguments,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Target {
    Native,
    Wasm,
}

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    pub scenario: ScenarioArgument,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub jobs: JobArgument,
    #[command(flatten)]
    pub engine: EngineArguments,
}

#[derive(Args)]
pub struct ProfileArguments {
    #[command(flatten)]
    pub scenario: ScenarioArgument,
    /// The number of consecutive seeds
    #[arg(long, value_name = "COUNT", default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=MAX_SEED_COUNT))]
    pub seed_count: u64,
    /// The lowest seed
    #[arg(long, value_name = "SEED", default_value = "0", value_parser = parse_seed)]
    pub first_seed: Seed,
    /// Stop after this time and exit with status 4
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    /// Print the profile as JSON, with all rows
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub jobs: JobArgument,
    #[command(flatten)]
    pub engine: EngineArguments,
}
