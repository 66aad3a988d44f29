//! Packages the programs of the process host, with every file that they need at run time.

mod build_step;
mod class_archive;
mod file_set;
mod instruction_patch;
mod java_command;
mod program;
mod runtime;
mod variables;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use syncsim_process::manifest::{
    HOST_KEY, HOST_NAME, Manifest, ModelName, PLATFORM_REQUIREMENT, Program,
};

use self::file_set::FileSet;
use super::cargo::{CargoOptions, Executables, build_executables, list_binary_names};
use super::command::run_build_command;
use super::manifest::{
    UnsupportedVersion, check_listed_files, check_version, read_manifest, read_manifest_table,
    report_manifest_problem,
};
use syncsim_executor::Build;
use syncsim_executor::ExecutorError::{self, IncompatibleHost};

/// A `syncsim.toml` with `host = "process"`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ProjectManifest {
    version: u32,
    #[serde(rename = "host")]
    _host: String,
    name: Option<String>,
    #[serde(default)]
    build_command: Vec<String>,
    #[serde(default)]
    files: Vec<PathBuf>,
    #[serde(default)]
    system_files: Vec<PathBuf>,
    #[serde(default)]
    programs: Vec<String>,
    model: Option<ModelName>,
    #[serde(default)]
    contract: serde_json::Map<String, serde_json::Value>,
    #[serde(default)]
    options: BTreeMap<String, String>,
    #[serde(default)]
    host_names: Vec<String>,
    backend: Option<Program>,
    client: Option<Program>,
}

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
enum ManifestError {
    #[error(transparent)]
    Version(#[from] UnsupportedVersion),
    #[error("it has neither `[backend]` nor `[client]`")]
    NoProgram,
    #[error("the process host has no model `custom`; declare a schema instead")]
    CustomModel,
    #[error("command is empty, expected a program and its arguments")]
    EmptyCommand,
    #[error("system_files has {0:?}, expected an absolute path")]
    RelativeSystemFile(PathBuf),
    #[error("host_names has {0:?}, expected letters, digits, `-`, `_` and `.`")]
    InvalidHostName(String),
    #[error("`${{{0}}}` is not defined; declare {0} under `[options]`, whose names are {1:?}")]
    UndefinedVariable(String, Vec<String>),
}

/// Returns true if the `syncsim.toml` in `directory` selects the process host.
pub fn is_process_project(directory: &Path) -> bool {
    read_manifest_table(directory)
        .get(HOST_KEY)
        .and_then(toml::Value::as_str)
        == Some(HOST_NAME)
}

pub fn build_process_project(
    directory: &Path,
    cargo_options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    if !cfg!(all(target_os = "linux", target_arch = "x86_64")) {
        return Err(IncompatibleHost(PLATFORM_REQUIREMENT.into()));
    }
    let mut project = read_manifest(directory, validate_manifest)?;
    let directory = directory
        .canonicalize()
        .map_err(|error| report_manifest_problem(directory, error))?;
    run_build_command(&project.build_command, &directory)?;
    let executables = (directory.join("Cargo.toml").is_file())
        .then(|| build_cargo_programs(&project, &directory, cargo_options))
        .transpose()?;
    let cargo_executables = executables.as_deref().unwrap_or_default();
    let programs = project.backend.iter().chain(&project.client);
    let initial_files = programs.flat_map(|program| program.initial_files.values());
    check_listed_files(&directory, "files", project.files.iter().map(Path::new))?;
    check_listed_files(
        &directory,
        "system_files",
        project.system_files.iter().map(Path::new),
    )?;
    check_listed_files(&directory, "initial_files", initial_files.map(Path::new))?;
    let mut files = FileSet::new(&directory);
    for path in &project.files {
        files.add_project_tree(path)?;
    }
    for path in &project.system_files {
        files.add_tree(path, |_| true)?;
    }
    for program in [&mut project.backend, &mut project.client]
        .into_iter()
        .flatten()
    {
        program::add_programs(&mut files, program, &project.programs, cargo_executables)?;
        for source in program.initial_files.values() {
            files.add_project_tree(source.as_ref())?;
        }
    }
    for program in [&mut project.backend, &mut project.client]
        .into_iter()
        .flatten()
    {
        runtime::append_search_path(program, "LD_LIBRARY_PATH", files.list_library_directories());
    }
    let directory_name = directory.file_name().unwrap_or_default().to_string_lossy();
    let mut manifest = Manifest {
        name: project.name.unwrap_or_else(|| directory_name.into_owned()),
        model: project.model.unwrap_or(ModelName::Notebook),
        contract: project.contract,
        options: project.options,
        host_names: project.host_names,
        backend: project.backend,
        client: project.client,
        build_step: None,
    };
    class_archive::tune_java_programs(&mut files, &mut manifest);
    files.create_build(&manifest)
}

/// Refuses a program of the workspace that Cargo has not built, because one from `PATH` may have other sources.
fn build_cargo_programs(
    project: &ProjectManifest,
    directory: &Path,
    cargo_options: &CargoOptions,
) -> Result<Executables, ExecutorError> {
    let paths = build_executables(directory, cargo_options)?;
    let mut unbuilt_names = list_binary_names(directory)?;
    unbuilt_names.retain(|name| !paths.iter().any(|path| path.ends_with(name)));
    let programs = project.backend.iter().chain(&project.client);
    let mut names = (programs.map(|program| &program.command[0])).chain(&project.programs);
    match names.find(|name| unbuilt_names.contains(name)) {
        Some(name) => Err(ExecutorError::InvalidInput(format!(
            "`cargo build --bins` in {} does not build the workspace's binary {name:?}; pass its \
             `required-features` with --features, or add its package to `default-members`",
            directory.display()
        ))),
        None => Ok(paths),
    }
}

fn validate_manifest(manifest: &ProjectManifest) -> Result<(), ManifestError> {
    let programs = Vec::from_iter(manifest.backend.iter().chain(&manifest.client));
    let is_host_name = |name: &str| {
        !name.is_empty()
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    check_version(manifest.version)?;
    if manifest.model == Some(ModelName::Custom) {
        Err(ManifestError::CustomModel)
    } else if programs.is_empty() {
        Err(ManifestError::NoProgram)
    } else if programs.iter().any(|program| program.command.is_empty()) {
        Err(ManifestError::EmptyCommand)
    } else if let Some(path) = manifest.system_files.iter().find(|path| path.is_relative()) {
        Err(ManifestError::RelativeSystemFile(path.clone()))
    } else if let Some(name) = manifest.host_names.iter().find(|name| !is_host_name(name)) {
        Err(ManifestError::InvalidHostName(name.clone()))
    } else if let Some(name) = (programs.iter())
        .find_map(|program| variables::find_undefined_variable(program, &manifest.options))
    {
        let names = manifest.options.keys().cloned().collect();
        Err(ManifestError::UndefinedVariable(name.into(), names))
    } else {
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
mod tests {
    use super::*;
    use crate::manifest::MANIFEST_NAME;
    use syncsim_executor::ExecutorError::InvalidInput;

    #[test]
    fn unbuilt_binary_of_the_workspace_is_not_taken_from_the_search_path() {
        let directory = tempfile::tempdir().unwrap();
        let cargo_manifest = "package.name = 'notes'\nfeatures.server = []\n\
            bin = [{ name = 'true', path = 'main.rs', required-features = ['server'] }]\n[workspace]";
        for (name, text) in [
            ("Cargo.toml", cargo_manifest),
            ("main.rs", "fn main() {}"),
            (
                MANIFEST_NAME,
                "version = 1\nhost = 'process'\nclient.command = ['true']",
            ),
        ] {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        let error = build_process_project(directory.path(), &CargoOptions::default()).unwrap_err();
        assert!(error.to_string().contains("required-features"), "{error}");
    }

    #[test]
    fn invalid_manifests_name_the_value() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
        for (text, expected) in [
            ("", "neither"),
            (
                "[client]\ncommand = ['true', '${mode}']",
                "`${mode}` is not defined",
            ),
            ("[client]", "command is empty"),
            (
                "[client]\ncommand = ['true']\nenv = {}",
                "unknown field `env`",
            ),
            (
                "[client]\ncommand = ['absent-program']",
                "\"absent-program\"",
            ),
            (
                "programs = ['absent-child']\n[client]\ncommand = ['true']",
                "\"absent-child\"",
            ),
            (
                "[client]\ncommand = ['./notes.txt']",
                "not an executable for x86_64",
            ),
            ("files = ['../a']\n[client]\ncommand = ['true']", "\"../a\""),
            (
                "files = ['absent.py']\n[client]\ncommand = ['true']",
                "absent.py",
            ),
            (
                "system_files = ['usr']\n[client]\ncommand = ['true']",
                "\"usr\"",
            ),
            (
                "host_names = ['a b']\n[client]\ncommand = ['true']",
                "\"a b\"",
            ),
        ] {
            let text = format!("version = 1\nhost = 'process'\n{text}");
            std::fs::write(directory.path().join(MANIFEST_NAME), &text).unwrap();
            let Err(InvalidInput(message)) =
                build_process_project(directory.path(), &CargoOptions::default())
            else {
                panic!("{text} was accepted");
            };
            assert!(message.contains(expected), "{message}");
        }
    }
}
