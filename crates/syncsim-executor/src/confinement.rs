//! Starts every native runner confined. A wasm runner needs nothing: it has no import for the host.

use std::collections::BTreeMap;
use std::process::Command;

use syncsim_confinement::{
    HostSupport, Policy, RUNTIME_PATHS_VARIABLE, UnsupportedHost, confine_command,
};
use syncsim_process::manifest::is_process_build;

use crate::composition::find_composition;
use crate::extraction::Extraction;
use crate::{Build, ExecutorError};

/// How the dynamic loader, a shell and most runtimes describe `EACCES` and a missing library.
const DENIAL_TEXTS: [&str; 3] = ["Permission denied", "EACCES", "shared libraries"];

/// Checks that this host confines native builds fully. Otherwise they run with what it has.
pub fn check_confinement() -> Result<(), UnsupportedHost> {
    HostSupport::get_current().check_completeness()
}

/// Returns the command that starts the runner of `build`, confined to `extraction`.
pub(crate) fn create_runner_command(
    build: &Build,
    extraction: &Extraction,
) -> Result<Command, ExecutorError> {
    let create_policy = |metadata: &BTreeMap<String, String>, default_program| {
        let words = metadata.get("command");
        let words: Option<Vec<String>> = words.and_then(|text| serde_json::from_str(text).ok());
        let program = words.iter().flatten().next().map(String::as_str);
        Policy::for_build(extraction.get_directory(), program.or(default_program))
    };
    let mut policy = create_policy(build.get_metadata(), None);
    for part in find_composition(build).into_iter().flat_map(|it| it.parts) {
        // A remote engine is a child process among the build's own files.
        let part_policy = create_policy(&part.metadata, Some("./runner"));
        policy.readable_paths.extend(part_policy.readable_paths);
        policy.has_child_processes = true;
    }
    policy.has_child_processes |= is_process_build(build.get_metadata());
    let mut command = Command::new(extraction.get_runner_path());
    command.current_dir(extraction.get_files_directory());
    confine_command(&mut command, &policy, HostSupport::get_current())
        .map_err(|error| ExecutorError::Host(format!("cannot confine the runner: {error}")))?;
    Ok(command)
}

/// Explains confinement in an error from the start of a build that it may have caused.
pub(crate) fn explain_start_error(mut error: ExecutorError) -> ExecutorError {
    if let ExecutorError::InvalidInput(message) | ExecutorError::IncompatibleHost(message) =
        &mut error
        && DENIAL_TEXTS.iter().any(|text| message.contains(text))
    {
        *message += &format!(
            "\nAn engine writes no file, and reads only its build, the system's libraries and the \
             installations on the PATH. {RUNTIME_PATHS_VARIABLE}=DIRECTORY[:DIRECTORY] lets it \
             read more."
        );
    }
    error
}
