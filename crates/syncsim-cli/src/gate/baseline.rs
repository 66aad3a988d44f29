//! The build of `--baseline`.

use std::path::Path;

use syncsim_executor::{Build, ExecutorError};
use syncsim_project::CargoOptions;
use syncsim_runner::{BuildDigest, ContainmentLevel, EngineDescription};
use syncsim_task::start_executor;

use crate::campaign::CampaignInput;
use crate::engine::open_engine;
use crate::error::{CliError, CliResult};
use crate::output::{BUILDS_DIRECTORY_NAME, CampaignRecord, open_saved_build};
use crate::terminal::print_warning;

pub struct Baseline {
    pub build: Build,
    pub description: EngineDescription,
    /// That of the campaign, unless only one of the two builds is wasm.
    pub containment_level: ContainmentLevel,
}

impl Baseline {
    /// Starts the build once, so that an unusable one is reported before the campaign runs.
    ///
    /// It keeps its own engine options, because a changed option can be a regression.
    pub fn load(
        path: &Path,
        input: &CampaignInput,
        cargo_options: &CargoOptions,
    ) -> CliResult<Self> {
        let baseline = Self::open_and_start(path, input, cargo_options).map_err(|error| {
            let message = format!("cannot use --baseline {}: {error}", path.display());
            match error {
                CliError::Executor(ExecutorError::Host(_)) => CliError::Incomplete(message),
                _ => CliError::InvalidInput(message),
            }
        })?;
        if baseline.build.get_options().is_empty() && !input.build.get_options().is_empty() {
            print_warning(format_args!(
                "--baseline {} runs without engine options; to give it some, pass an output directory or a file made by syncsim build",
                path.display()
            ));
        }
        Ok(baseline)
    }

    fn open_and_start(
        path: &Path,
        input: &CampaignInput,
        cargo_options: &CargoOptions,
    ) -> CliResult<Self> {
        let record = path
            .is_dir()
            .then(|| CampaignRecord::load(path))
            .transpose()?
            .flatten();
        let build = match record {
            Some(record) => {
                let name = record.get_build_name();
                let path = path.join(BUILDS_DIRECTORY_NAME).join(name);
                (name.to_string_lossy().parse::<BuildDigest>())
                    .map_err(|error| error.to_string())
                    .and_then(|digest| open_saved_build(&path, digest))
                    .map_err(|cause| {
                        let path = path.display();
                        CliError::InvalidInput(format!("{path} was altered or damaged: {cause}"))
                    })?
            }
            None => open_engine(path, cargo_options)?,
        };
        let containment_level = (build.is_wasm() == input.build.is_wasm())
            .then_some(input.spec.environment.containment_level);
        let executor = start_executor(&build, containment_level)?;
        Ok(Self {
            build,
            description: executor.get_description().clone(),
            containment_level: executor.get_description().containment_level,
        })
    }
}
