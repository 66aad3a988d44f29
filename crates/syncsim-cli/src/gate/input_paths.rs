//! Refuses inputs of the gate that the command itself would replace with its results. A repetition of that command
//! would judge a build by its own failures, and exit with 0.

use std::path::Path;

use crate::arguments::GateArguments;
use crate::error::{CliError, CliResult};
use crate::output::{
    CampaignRecord, DEFAULT_PARENT_DIRECTORY, LATEST_LINK_NAME, RESULT_DIRECTORY_NAMES,
};

/// The last three parameters are those of `OutputDirectory::claim`.
pub fn check_gate_paths(
    arguments: &GateArguments,
    output_directory: Option<&Path>,
    record: &CampaignRecord,
    should_overwrite: bool,
) -> CliResult<()> {
    let default_directory =
        Path::new(DEFAULT_PARENT_DIRECTORY).join(record.get_default_directory_name());
    let own_directory = output_directory.unwrap_or(&default_directory);
    let is_result = |ancestor: &Path| {
        (RESULT_DIRECTORY_NAMES.iter())
            .any(|name| is_same_file(ancestor, &own_directory.join(name)))
    };
    let is_own = |path: &Path| {
        is_same_file(path, own_directory)
            || (path.canonicalize()).is_ok_and(|path| path.ancestors().any(is_result))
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
            "--overwrite replaces it with this campaign's results; copy it, or choose another --output-directory"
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

fn is_latest_link(path: &Path) -> bool {
    path.ends_with(LATEST_LINK_NAME)
        && (path.parent())
            .is_some_and(|parent| is_same_file(parent, DEFAULT_PARENT_DIRECTORY.as_ref()))
}

fn is_same_file(first: &Path, second: &Path) -> bool {
    matches!((first.canonicalize(), second.canonicalize()), (Ok(first), Ok(second)) if first == second)
}
