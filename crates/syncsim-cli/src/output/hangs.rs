//! Saves the shrunk plans of seeds whose verdict is `handler_timeout`.
//!
//! They are failure files, but are kept apart from `failures/`, which has one for each `fail`.

use syncsim_core::id::TraceHash;
use syncsim_farm::message::{FailureEntry, ShrinkState};
use syncsim_farm::record::ShrinkResult;
use syncsim_farm::verdict::Verdict;
use syncsim_runner::failure::{Failure, ShrunkFailure};

use super::directory::OutputDirectory;
use super::file::{create_directory, write_file_atomically};
use super::paths::{HANGS_DIRECTORY_NAME, get_relative_hang_path};
use crate::campaign::{CampaignInput, parse_document};
use crate::error::CliResult;

/// Writes the file of `entry` if it is a shrunk hang, and returns its number of steps.
pub fn write_hang_file(
    entry: &FailureEntry,
    input: &CampaignInput,
    directory: &OutputDirectory,
) -> CliResult<Option<usize>> {
    let (Verdict::HANDLER_TIMEOUT, ShrinkState::Ended(ShrinkResult::Shrunk { shrunk_failure, .. })) =
        (entry.verdict, &entry.shrink)
    else {
        return Ok(None);
    };
    let shrunk: ShrunkFailure = parse_document(shrunk_failure, "shrunk hang")?;
    let step_count = shrunk.plan.steps.len();
    let failure = Failure {
        seed: entry.seed,
        build: input.spec.build,
        engine_options: Some(input.build.get_options().clone()),
        scenario: input.scenario.clone(),
        violation: shrunk.violation.clone(),
        trace_hash: TraceHash::default(),
        shrunk_failure: Some(shrunk),
        problem_members: Default::default(),
    };
    create_directory(&directory.path.join(HANGS_DIRECTORY_NAME))?;
    let path = directory.path.join(get_relative_hang_path(entry.seed));
    write_file_atomically(&path, failure.to_json().as_bytes())?;
    Ok(Some(step_count))
}
