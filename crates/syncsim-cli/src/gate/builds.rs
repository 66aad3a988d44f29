//! The builds that the gate compares the campaign's own with: that of `--baseline`, and the one with the known bugs fixed.

use std::path::Path;

use syncsim_executor::{Build, ExecutorError, store_blob};
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::BuildKey;
use syncsim_project::{CargoOptions, build_patched_project};
use syncsim_runner::{BuildDigest, EngineDescription};
use syncsim_task::start_executor;
use syncsim_triage::GateBuild;

use crate::arguments::{ACCEPTED_BASELINE_NAME, EngineArguments, GateArguments};
use crate::campaign::CampaignInput;
use crate::engine::{add_engine_options, is_project, open_engine};
use crate::error::{CliError, CliResult};
use crate::output::{BUILDS_DIRECTORY_NAME, CampaignRecord, open_saved_build};
use crate::terminal::{print_diagnostic, print_warning};

/// A build that has started once on this machine, so that an unusable one is reported before the campaign runs.
pub struct DescribedBuild {
    pub build: Build,
    pub description: EngineDescription,
}

impl DescribedBuild {
    /// It gets the campaign's containment level, unless only one of the two builds is wasm.
    fn start(build: Build, input: &CampaignInput) -> CliResult<Self> {
        let containment_level = (build.is_wasm() == input.build.is_wasm())
            .then_some(input.spec.environment.containment_level);
        let executor = start_executor(&build, containment_level)?;
        Ok(Self {
            description: executor.get_description().clone(),
            build,
        })
    }

    pub fn get_key(&self) -> BuildKey {
        BuildKey {
            digest: self.build.get_digest(),
            environment: (&self.description).into(),
        }
    }

    pub fn to_gate_build(&self) -> GateBuild {
        GateBuild {
            digest: self.build.get_digest(),
            description: self.description.clone(),
        }
    }
}

/// Returns the team's accepted build if that is the value of `--baseline`. The gate then has its digest, so a later
/// acceptance changes no submitted campaign. `client` is `None` without `--farm`.
pub async fn download_accepted_build(
    arguments: &GateArguments,
    client: Option<&FarmClient>,
) -> CliResult<Option<Build>> {
    if arguments.baseline.as_deref().map(Path::as_os_str) != Some(ACCEPTED_BASELINE_NAME.as_ref()) {
        return Ok(None);
    }
    let create_error = |reason: &str| {
        CliError::InvalidInput(format!(
            "cannot use --baseline {ACCEPTED_BASELINE_NAME}: {reason}"
        ))
    };
    let client = client.ok_or_else(|| create_error("only a farm has one; pass --farm"))?;
    let acceptance = client.find_acceptance().await?.ok_or_else(|| {
        create_error(
            "the team has accepted no campaign yet; run one without --baseline, and pass its ID to \
             `syncsim campaign accept`",
        )
    })?;
    let campaign = acceptance.campaign;
    // The gate would take each further failure of that build for an old one.
    if client.get_campaign(campaign).await?.overview.revision != acceptance.revision {
        return Err(create_error(&format!(
            "campaign {campaign} was revised after its acceptance, such as by a discard or a failed audit, so its \
             build may have failures that nobody has reviewed; run `syncsim campaign wait {campaign}`, review the \
             result, and pass that or another campaign to `syncsim campaign accept`"
        )));
    }
    print_diagnostic(format_args!(
        "The baseline is build {} of campaign {campaign}",
        acceptance.build
    ));
    let blobs = client.download_and_store_blobs(acceptance.build, store_blob);
    Ok(Some(Build::from_blobs(blobs.await?, None)?))
}

/// The baseline keeps its own engine options, because a changed option can be a regression.
pub fn load_baseline(
    path: &Path,
    accepted_build: Option<Build>,
    input: &CampaignInput,
    cargo_options: &CargoOptions,
) -> CliResult<DescribedBuild> {
    let baseline = accepted_build
        .map_or_else(|| open_baseline(path, cargo_options), Ok)
        .and_then(|build| DescribedBuild::start(build, input))
        .map_err(|error| add_option_name(error, &format!("--baseline {}", path.display())))?;
    // A campaign has run the accepted build with the options that it has.
    if path.as_os_str() != ACCEPTED_BASELINE_NAME
        && baseline.build.get_options().is_empty()
        && !input.build.get_options().is_empty()
    {
        print_warning(format_args!(
            "--baseline {} runs without engine options; to give it some, pass an output directory or a file made by syncsim build",
            path.display()
        ));
    }
    Ok(baseline)
}

fn open_baseline(path: &Path, cargo_options: &CargoOptions) -> CliResult<Build> {
    let record = path.is_dir().then(|| CampaignRecord::load(path));
    let Some(record) = record.transpose()?.flatten() else {
        return open_engine(path, cargo_options);
    };
    let name = record.get_build_name();
    let path = path.join(BUILDS_DIRECTORY_NAME).join(name);
    name.to_string_lossy()
        .parse::<BuildDigest>()
        .map_err(|error| error.to_string())
        .and_then(|digest| open_saved_build(&path, digest))
        .map_err(|cause| {
            let path = path.display();
            CliError::InvalidInput(format!("{path} was altered or damaged: {cause}"))
        })
}

/// Derives the fixed build from the campaign's own. Returns `None` without `--fix-option` and `--fix-patch`.
///
/// `engine` is `None` for a command that has downloaded the campaign's build.
pub fn create_fixed_build(
    arguments: &GateArguments,
    input: &CampaignInput,
    engine: Option<&EngineArguments>,
) -> CliResult<Option<DescribedBuild>> {
    let option_name = match &arguments.fix_patch {
        Some(path) => format!("--fix-patch {}", path.display()),
        None if arguments.fix_options.is_empty() => return Ok(None),
        None => "--fix-option".to_owned(),
    };
    let build = match &arguments.fix_patch {
        Some(path) => build_with_patch(path, engine),
        None => Ok(input.build.clone()),
    };
    build
        .and_then(|build| add_engine_options(build, &arguments.fix_options))
        .and_then(|build| DescribedBuild::start(build, input))
        .map(Some)
        .map_err(|error| add_option_name(error, &option_name))
}

fn build_with_patch(patch_path: &Path, engine: Option<&EngineArguments>) -> CliResult<Build> {
    let project = engine.and_then(|engine| Some((engine, engine.engine.as_deref()?)));
    let Some((engine, directory)) = project.filter(|(_, path)| is_project(path)) else {
        return Err(CliError::InvalidInput(
            "a patch needs the campaign's sources; pass it to `run` or `campaign submit`, with a project directory as --engine"
                .to_owned(),
        ));
    };
    let build = build_patched_project(directory, patch_path, &engine.cargo.to_options())?;
    engine.add_versions_and_options(build)
}

fn add_option_name(error: CliError, option_name: &str) -> CliError {
    let message = format!("cannot use {option_name}: {error}");
    match error {
        CliError::Executor(ExecutorError::Host(_)) => CliError::Incomplete(message),
        _ => CliError::InvalidInput(message),
    }
}
