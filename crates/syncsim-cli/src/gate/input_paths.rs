//! Refuses inputs that the command itself would replace with its results. A saved build would be lost, and a
//! repetition of a gated command would judge a build by its own failures, and exit with 0.

use std::path::{Path, PathBuf};

use syncsim_farm::message::GateSpec;

use crate::arguments::{EngineArguments, GateArguments};
use crate::error::{CliError, CliResult};
use crate::output::{
    BUILDS_DIRECTORY_NAME, CampaignRecord, DEFAULT_PARENT_DIRECTORY, LATEST_LINK_NAME,
    MASKED_DIRECTORY_NAME, RESULT_DIRECTORY_NAMES, list_masked_files,
};

const OVERWRITE_PROBLEM: &str = "--overwrite replaces it with this campaign's results; copy it, or choose another --output-directory";

/// The last three parameters are those of `OutputDirectory::claim`.
pub fn check_gate_paths(
    arguments: &GateArguments,
    output_directory: Option<&Path>,
    record: &CampaignRecord,
    should_overwrite: bool,
) -> CliResult<()> {
    let own_directory = &resolve_output_directory(output_directory, record);
    let is_result = |ancestor: &Path| {
        (RESULT_DIRECTORY_NAMES.iter())
            .any(|name| is_same_file(ancestor, &own_directory.join(name)))
    };
    let is_own = |path: &Path| {
        is_same_file(path, own_directory)
            || (path.canonicalize()).is_ok_and(|path| path.ancestors().any(is_result))
    };
    let has_own_masked_files = |path: &Path| {
        let masked_directory = own_directory.join(MASKED_DIRECTORY_NAME);
        (is_same_file(path, own_directory) || is_same_file(path, &masked_directory))
            && list_masked_files(own_directory).is_ok_and(|paths| !paths.is_empty())
    };
    let inputs = [
        ("--baseline", arguments.baseline.as_deref()),
        // Earlier releases accept the previous campaign's failures by way of the link.
        (
            "--known-failures",
            arguments
                .known_failures
                .as_deref()
                .filter(|path| is_own(path)),
        ),
    ];
    for (option, path) in inputs {
        let Some(path) = path else { continue };
        let problem = if should_overwrite && is_own(path) {
            OVERWRITE_PROBLEM
        } else if option == "--known-failures" && has_own_masked_files(path) {
            "the gate replaces its masked failures; copy them, or choose another --output-directory"
        } else if output_directory.is_none() && path.ancestors().any(is_latest_link) {
            "this command points that link to its own results, whatever its exit status; name the accepted campaign's directory"
        } else {
            continue;
        };
        return Err(CliError::InvalidInput(format!(
            "cannot use {option} {}: {problem}",
            path.display()
        )));
    }
    Ok(())
}

/// For `campaign submit`, whose export moves the link to the latest campaign.
pub fn check_submitted_gate_paths(arguments: &GateArguments) -> CliResult<()> {
    let inputs = [
        ("--baseline", &arguments.baseline),
        ("--known-failures", &arguments.known_failures),
    ];
    for (option, path) in inputs {
        if let Some(path) = path
            .as_ref()
            .filter(|it| it.ancestors().any(is_latest_link))
        {
            return Err(CliError::InvalidInput(format!(
                "cannot use {option} {}: the export points that link to this campaign's results, whatever \
                 its exit status; name the accepted campaign's directory",
                path.display()
            )));
        }
    }
    Ok(())
}

/// Fails if `--overwrite` would replace the baseline of the submitted `gate` with another build.
pub fn check_submitted_baseline(
    gate: &GateSpec,
    output_directory: Option<&Path>,
    record: &CampaignRecord,
) -> CliResult<()> {
    let directory = resolve_output_directory(output_directory, record);
    if let Some(baseline) = &gate.baseline
        && let Some(saved) = CampaignRecord::load(&directory)?
        && saved.get_build_name() != record.get_build_name()
        && saved.get_build_name() == baseline.digest.to_string().as_str()
    {
        return Err(CliError::InvalidInput(format!(
            "{} has the campaign's baseline, which --overwrite would replace; choose another --output-directory",
            directory.display()
        )));
    }
    Ok(())
}

/// Fails if `--overwrite` would delete a saved build of `arguments`, and not save that build again.
pub fn check_engine_paths(
    arguments: &EngineArguments,
    output_directory: Option<&Path>,
    record: &CampaignRecord,
) -> CliResult<()> {
    let directory = resolve_output_directory(output_directory, record);
    let Some(saved) = CampaignRecord::load(&directory)?
        .filter(|saved| saved.get_build_name() != record.get_build_name())
    else {
        return Ok(());
    };
    let saved_path = directory
        .join(BUILDS_DIRECTORY_NAME)
        .join(saved.get_build_name());
    let previous_engines =
        (arguments.previous_engine.iter()).map(|path| ("--previous-engine", path));
    let mut inputs = previous_engines.chain(arguments.engine.iter().map(|path| ("--engine", path)));
    match inputs.find(|(_, path)| is_same_file(path, &saved_path)) {
        Some((option, path)) => Err(CliError::InvalidInput(format!(
            "cannot use {option} {}: {OVERWRITE_PROBLEM}",
            path.display()
        ))),
        None => Ok(()),
    }
}

fn resolve_output_directory(path: Option<&Path>, record: &CampaignRecord) -> PathBuf {
    let default_path =
        Path::new(DEFAULT_PARENT_DIRECTORY).join(record.get_default_directory_name());
    path.map_or(default_path, Path::to_owned)
}

fn is_latest_link(path: &Path) -> bool {
    path.ends_with(LATEST_LINK_NAME)
        && (path.parent())
            .is_some_and(|parent| is_same_file(parent, DEFAULT_PARENT_DIRECTORY.as_ref()))
}

fn is_same_file(first: &Path, second: &Path) -> bool {
    matches!((first.canonicalize(), second.canonicalize()), (Ok(first), Ok(second)) if first == second)
}
