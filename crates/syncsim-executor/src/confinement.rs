//! Starts every native runner confined. A wasm runner needs nothing: it has no import for the host.

use std::process::Command;

use syncsim_confinement::{
    HostSupport, Policy, RUNTIME_PATHS_VARIABLE, UnsupportedHost, confine_command,
};
use syncsim_process::manifest::is_process_build;

use crate::composition::find_composition;
use crate::extraction::Extraction;
use crate::programs::{has_child_processes, list_programs};
use crate::{Build, ExecutorError};

/// How the dynamic loader, a shell and most runtimes describe `EACCES` and a missing library.
const DENIAL_TEXTS: [&str; 3] = ["Permission denied", "EACCES", "shared libraries"];

/// If the runner's `memcpy` used the AVX-512 registers, the process host would reset them after each system call.
const PROCESS_HOST_TUNABLES: &str = "glibc.cpu.hwcaps=-AVX512F,-AVX512VL";

/// Checks that this host confines native builds fully. Otherwise they run with what it has.
pub fn check_confinement() -> Result<(), UnsupportedHost> {
    HostSupport::get_current().check_completeness()
}

/// Returns the command that starts the runner of `build`, confined to `extraction`.
pub(crate) fn create_runner_command(
    build: &Build,
    extraction: &Extraction,
) -> Result<Command, ExecutorError> {
    let mut policy = Policy::for_build(extraction.get_directory(), None);
    for program in list_programs(build) {
        let program_policy = Policy::for_build(extraction.get_directory(), Some(&program));
        policy.readable_paths.extend(program_policy.readable_paths);
    }
    policy.has_child_processes = has_child_processes(build);
    let mut command = Command::new(extraction.get_runner_path());
    command.current_dir(extraction.get_files_directory());
    confine_command(&mut command, &policy, HostSupport::get_current())
        .map_err(|error| ExecutorError::Host(format!("cannot confine the runner: {error}")))?;
    let mut parts = (find_composition(build).into_iter()).flat_map(|composition| composition.parts);
    if is_process_build(build.get_metadata()) || parts.any(|part| is_process_build(&part.metadata))
    {
        command.env("GLIBC_TUNABLES", PROCESS_HOST_TUNABLES);
    }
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
