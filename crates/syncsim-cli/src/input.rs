//! Reads scenario files and failure files.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use syncsim_generator::scenario::{MAX_SCENARIO_BYTES, Scenario};
use syncsim_runner::checkout_paths::CheckoutPaths;
use syncsim_runner::failure::{Failure, FailureDirectory, MAX_FAILURE_FILE_BYTES};
use syncsim_runner::text_file::read_text_file;

use crate::error::{CliError, CliResult};
use crate::terminal::print_warning;

/// The subdirectory of an output directory that has its failure files.
pub const FAILURES_DIRECTORY_NAME: &str = "failures";
/// Files of an output directory that are no failure files.
const CAMPAIGN_FILE_NAMES: [&str; 2] = ["campaign.json", "summary.json"];
/// The scenario of an output directory has every default, and a table header for each value that its source had inline.
const MAX_SAVED_SCENARIO_BYTES: usize = 16 * MAX_SCENARIO_BYTES;
/// How many failure files are in memory at once.
const BATCH_FILE_COUNT: usize = 1_024;

/// Returns the preset `name`, or else parses the file `name`.
pub fn load_scenario(name: &Path) -> CliResult<Scenario> {
    if let Some(preset) = name.to_str().and_then(Scenario::get_preset) {
        return Ok(preset);
    }
    if !name.exists() {
        return Err(CliError::InvalidInput(format!(
            "scenario {} is neither a file nor a preset ({})",
            name.display(),
            Scenario::PRESET_NAMES.join(", ")
        )));
    }
    let is_saved = (CAMPAIGN_FILE_NAMES.iter()).any(|other| name.with_file_name(other).exists());
    let max_size_bytes = match is_saved {
        true => MAX_SAVED_SCENARIO_BYTES,
        false => MAX_SCENARIO_BYTES,
    };
    let text = read_text(name, max_size_bytes)?;
    for warning in Scenario::list_warnings(&text) {
        print_warning(format_args!("scenario {}: {warning}", name.display()));
    }
    Scenario::parse_with_limit(&text, max_size_bytes).map_err(|error| {
        CliError::InvalidInput(format!("invalid scenario {}: {error}", name.display()))
    })
}

pub fn load_failure(path: &Path) -> CliResult<Failure> {
    Failure::from_json(&read_text(path, MAX_FAILURE_FILE_BYTES)?).map_err(|error| {
        CliError::InvalidInput(format!("invalid failure file {}: {error}", path.display()))
    })
}

/// Calls `visit` with each failure file of `paths`, in order.
pub fn visit_failure_files(paths: &[PathBuf], mut visit: impl FnMut(Failure)) -> CliResult<()> {
    for batch in paths.chunks(BATCH_FILE_COUNT) {
        let failures = batch.par_iter().map(|path| load_failure(path));
        for failure in failures.collect::<Vec<_>>() {
            visit(failure?);
        }
    }
    Ok(())
}

pub fn read_text(path: &Path, max_size_bytes: usize) -> CliResult<String> {
    read_text_file(path, max_size_bytes).map_err(|error| {
        match error.to_string().strip_prefix("it ") {
            Some(cause) => CliError::InvalidInput(format!("{} {cause}", path.display())),
            None => CliError::from_io("read", path)(error),
        }
    })
}

/// Succeeds if `path` does not exist or is an empty directory.
pub fn check_directory_is_empty(path: &Path) -> CliResult<()> {
    if path.exists()
        && path
            .read_dir()
            .map_err(CliError::from_io("read", path))?
            .next()
            .is_some()
    {
        let message = format!(
            "{} is not empty and is left unchanged; choose a new directory",
            path.display()
        );
        return Err(CliError::InvalidInput(message));
    }
    Ok(())
}

/// Returns the failure files of `directory` and its subdirectories, and warns of other files.
pub fn list_saved_failures(directory: &Path) -> CliResult<Vec<PathBuf>> {
    let listing =
        FailureDirectory::read(directory).map_err(CliError::from_io("read", directory))?;
    for path in listing.ignored_paths {
        print_warning(format_args!(
            "{} is not read as a failure file, because its name does not end with .json",
            path.display()
        ));
    }
    Ok(listing.failure_paths)
}

/// Returns the failure files of `directory`, or only those of its `failures/` if it is an output
/// directory, with numeric names in numeric order.
pub fn list_failure_files(directory: &Path) -> CliResult<Vec<PathBuf>> {
    let failures_directory = directory.join(FAILURES_DIRECTORY_NAME);
    let has_file = |name: &&str| directory.join(name).exists();
    // A copy that keeps only files lacks an empty directory.
    if !failures_directory.exists() && CAMPAIGN_FILE_NAMES.iter().all(has_file) {
        return Ok(Vec::new());
    }
    let is_output_directory =
        failures_directory.is_dir() && CAMPAIGN_FILE_NAMES.iter().any(has_file);
    let mut paths = list_saved_failures(match is_output_directory {
        true => &failures_directory,
        false => directory,
    })?;
    paths.sort_by_cached_key(|path| {
        (
            path.file_stem()
                .and_then(|stem| stem.to_str()?.parse::<u64>().ok()),
            path.clone(),
        )
    });
    Ok(paths)
}

/// Applies `paths` to every kind of `failure`, which an earlier release may have saved with the name of the checkout.
pub fn rewrite_kinds(paths: &CheckoutPaths, failure: &mut Failure) {
    let shrunk_violation = (failure.shrunk_failure.as_mut()).map(|shrunk| &mut shrunk.violation);
    for violation in shrunk_violation.into_iter().chain([&mut failure.violation]) {
        paths.rewrite_kind(violation.oracle, &mut violation.kind);
    }
    let members = std::mem::take(&mut failure.problem_members).into_iter();
    failure.problem_members.extend(members.map(|mut member| {
        paths.rewrite_kind(member.oracle, &mut member.kind);
        member
    }));
}
