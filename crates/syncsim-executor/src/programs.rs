//! The programs that a build starts as child processes.

use std::collections::BTreeMap;
use std::path::PathBuf;

use syncsim_confinement::Policy;
use syncsim_process::manifest::is_process_build;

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
