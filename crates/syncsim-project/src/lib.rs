//! Turns a project directory into a build. Only the CLI and tests use this crate, never a worker.

mod build_scripts;
mod bun_lock;
mod cargo;
mod command;
mod lock_files;
mod manifest;
mod node_runtime;
mod npm_packages;
mod patch;
mod patch_record;
mod process;
mod project_copy;
mod services;
mod source_record;
mod typescript;

use std::path::Path;

pub use self::cargo::CargoOptions;
pub use self::command::TEMPORARY_FILE_PREFIX;
use self::patch_record::PatchRecord;
pub use self::typescript::{find_node_versions, write_typescript_sdk};
use syncsim_executor::{Build, ExecutorError, add_checkout_paths, find_user_cache_directory};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BuildTarget {
    Native,
    Wasm,
}

/// Compiles the project in `directory`. The compiler's messages go to this process's stderr.
///
/// Its manifest is the first of `syncsim.toml`, `Cargo.toml` and `package.json` that exists.
pub fn build_project(
    directory: &Path,
    target: BuildTarget,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    let cache_directory = find_user_cache_directory();
    build_plain_project(directory, cache_directory.as_deref(), target, cargo_options)
}

fn build_plain_project(
    directory: &Path,
    cache_directory: Option<&Path>,
    target: BuildTarget,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    // Only that manifest has a `build_command`. Without a writable cache directory, no patch can have been built.
    let record = cache_directory
        .filter(|_| directory.join(manifest::MANIFEST_NAME).is_file())
        .and_then(|cache_directory| PatchRecord::open(directory, cache_directory).ok());
    if let Some(record) = &record {
        record.lock_for_plain_build().map_err(create_record_error)?;
    }
    build_sources(directory, target, cargo_options)
}

fn create_record_error(error: std::io::Error) -> ExecutorError {
    ExecutorError::InvalidInput(format!(
        "cannot rule out that the artifacts of build_command have the fix of a build with --fix-patch: {error}"
    ))
}

fn build_sources(
    directory: &Path,
    target: BuildTarget,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    manifest::check_manifest_form(directory)?;
    if !services::has_services(directory) {
        let build = build_engine_project(directory, target, cargo_options)?;
        return add_checkout_paths(build, directory);
    }
    let build = services::build_service_project(directory, |directory| {
        manifest::check_manifest_form(directory)?;
        let options = match directory.join("Cargo.toml").is_file() {
            true => cargo_options,
            false => &CargoOptions::default(),
        };
        build_engine_project(directory, target, options)
    })?;
    add_checkout_paths(build, directory)
}

/// Like [`build_project`], on a copy of `directory` to which the unified diff in `patch_path` is applied.
pub fn build_patched_project(
    directory: &Path,
    patch_path: &Path,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    let patch = patch::Patch::load(patch_path)?;
    let cache_directory = find_user_cache_directory().ok_or_else(|| {
        ExecutorError::InvalidInput("a patch needs a cache directory; set XDG_CACHE_HOME".into())
    })?;
    build_patched_copy(directory, &patch, &cache_directory, cargo_options)
}

fn build_patched_copy(
    directory: &Path,
    patch: &patch::Patch,
    cache_directory: &Path,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    let copies_directory = &cache_directory.join("patched-projects");
    let report_error = |error: std::io::Error| {
        ExecutorError::InvalidInput(format!(
            "cannot copy {} to {}: {error}",
            directory.display(),
            copies_directory.display()
        ))
    };
    let build_copy = |copy: &project_copy::ProjectCopy| {
        build_sources(&copy.project_directory, BuildTarget::Native, cargo_options)
    };
    let record = PatchRecord::open(directory, cache_directory).map_err(report_error)?;
    record
        .lock_for_patched_build()
        .map_err(create_record_error)?;
    let copy =
        project_copy::ProjectCopy::create(directory, copies_directory).map_err(report_error)?;
    let patched_paths = patch.apply_to_copy(&copy)?;
    if !copy.has_build_command() {
        return build_copy(&copy);
    }
    // That command may write the fix to an absolute path, where the user's next build would find it up to date.
    // A build of the reverted sources overwrites it, also after a failure.
    let source_paths = patched_paths.iter().map(|path| copy.get_source_path(path));
    let source_paths = source_paths
        .collect::<Result<Vec<_>, _>>()
        .map_err(report_error)?;
    record
        .save_paths(&copy.root, &source_paths)
        .map_err(create_record_error)?;
    let result = build_copy(&copy);
    copy.revert_sources(&patched_paths).map_err(report_error)?;
    let reverted_result = build_copy(&copy);
    if reverted_result.is_ok() {
        record.clear_paths().map_err(create_record_error)?;
    }
    result.and_then(|build| reverted_result.map(|_| build))
}

/// Like [`build_project`], but ignores a manifest that names other projects.
fn build_engine_project(
    directory: &Path,
    target: BuildTarget,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    if target == BuildTarget::Native && process::is_process_project(directory) {
        return process::build_process_project(directory, cargo_options);
    }
    let has_file = |name: &str| directory.join(name).is_file();
    let has_manifest = has_file(manifest::MANIFEST_NAME) && !services::has_services(directory);
    let build_child_project = if has_manifest {
        command::build_command_project
    } else if has_file("Cargo.toml") {
        return cargo::build_cargo_project(directory, target, cargo_options);
    } else if has_file("package.json") {
        typescript::build_typescript_project
    } else {
        return Err(ExecutorError::InvalidInput(format!(
            "{} is not a project directory: it has no Cargo.toml, package.json or {}",
            directory.display(),
            manifest::MANIFEST_NAME
        )));
    };
    if target == BuildTarget::Wasm {
        return Err(ExecutorError::InvalidInput(format!(
            "{} runs as a child process; only a Cargo project has the target wasm",
            directory.display()
        )));
    }
    if cargo_options.selects_features() {
        return Err(ExecutorError::InvalidInput(format!(
            "{} is not a Cargo project, so it has no features to select",
            directory.display()
        )));
    }
    build_child_project(directory)
}
