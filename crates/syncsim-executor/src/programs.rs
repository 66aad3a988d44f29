//! The programs that a build starts as child processes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use syncsim_confinement::Policy;
use syncsim_process::manifest::is_process_build;
use syncsim_runner::SERVES_FORKS_KEY;
use syncsim_runner::session::MAX_CHILD_PROGRAM_COUNT;

use crate::Build;
use crate::composition::find_composition;

/// Returns the first word of the command of each child process of `build`.
pub(crate) fn list_programs(build: &Build) -> Vec<String> {
    let find_program = |metadata: &BTreeMap<String, String>| {
        let words: Vec<String> = serde_json::from_str(metadata.get("command")?).ok()?;
        words.into_iter().next()
    };
    let parts = (find_composition(build).into_iter()).flat_map(|composition| composition.parts);
    // A remote engine is a child process among the build's own files.
    let part_programs =
        parts.map(|part| find_program(&part.metadata).unwrap_or_else(|| "./runner".into()));
    let own_program = find_program(build.get_metadata());
    own_program.into_iter().chain(part_programs).collect()
}

/// Returns false if the engine is linked into the runner.
pub(crate) fn has_child_processes(build: &Build) -> bool {
    is_process_build(build.get_metadata()) || !list_programs(build).is_empty()
}

/// Returns true if an engine of `build` runs in forks of a process that outlives the execution.
pub(crate) fn has_child_fork_server(build: &Build) -> bool {
    let parts = find_composition(build).unwrap_or_default().parts;
    let mut metadata = parts
        .iter()
        .map(|part| &part.metadata)
        .chain([build.get_metadata()]);
    metadata.any(|metadata| metadata.contains_key(SERVES_FORKS_KEY))
}

/// Returns the programs of this machine, such as `node`, that `build` starts.
///
/// The build chooses the names. One that is outside the runtime paths may be a build's own file.
pub(crate) fn list_runtime_files(build: &Build) -> Vec<PathBuf> {
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let find_file = |program: String| {
        let mut paths = std::env::split_paths(&search_path).map(|path| path.join(&program));
        let path = paths.find(|path| path.is_absolute() && path.is_file())?;
        (!program.contains('/') || Policy::for_runtime(Some(&program)).allows_reading(&path))
            .then_some(path)
    };
    (list_programs(build).into_iter())
        .filter(|program| program.starts_with('/') || !program.contains('/'))
        .filter_map(find_file)
        .collect()
}

/// Adds to `programs` those of `reported_paths` that are further programs of this machine, such as the
/// interpreter behind a script. The build chooses these paths too, so they must be in the runtime paths.
pub(crate) fn add_reported_programs(programs: &mut Vec<PathBuf>, reported_paths: &[String]) {
    for path in reported_paths.iter().map(Path::new) {
        let target = path.canonicalize().ok();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if programs.len() < MAX_CHILD_PROGRAM_COUNT
            && path.is_absolute()
            && path.is_file()
            && (programs.iter()).all(|program| program.canonicalize().ok() != target)
            && Policy::for_runtime(Some(&name)).allows_reading(path)
        {
            programs.push(path.to_owned());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reported_program_is_added_once_and_only_from_the_runtime_paths() {
        let private_file = tempfile::NamedTempFile::new().unwrap();
        let private_path = private_file.path().to_str().unwrap();
        let relative_path = format!("/usr/bin/../..{private_path}");
        let paths = [
            private_path,
            &relative_path,
            "sh",
            "/bin/sh",
            "/bin/../bin/sh",
        ];
        let mut programs = Vec::new();
        add_reported_programs(&mut programs, &paths.map(String::from));
        assert_eq!(programs, [Path::new("/bin/sh")]);
    }
}
