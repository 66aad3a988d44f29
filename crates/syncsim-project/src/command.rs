//! Packages an engine that speaks the stdio protocol, as its `syncsim.toml` describes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::path::{Component, Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;
use syncsim_blob::{BUILD_MAGIC, Blob, map_in_parallel};
use walkdir::{DirEntry, WalkDir};

use super::manifest::{UnsupportedVersion, check_listed_files, check_version, read_manifest};
use syncsim_executor::Build;
use syncsim_executor::ExecutorError::{self, InvalidInput};
use syncsim_executor::{EMPTY_DIRECTORY_MARKER, SizeBudget, store_blob, store_file};

/// The prefix of files that are not committed yet. A killed process leaves them behind.
pub const TEMPORARY_FILE_PREFIX: &str = ".syncsim-partial-";
/// In Cargo's target directory, it has one subdirectory for each checkout.
pub(super) const CHECKOUTS_DIRECTORY_NAME: &str = "syncsim-checkouts";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u32,
    command: Vec<String>,
    #[serde(default)]
    files: Vec<String>,
    #[serde(default)]
    build_command: Vec<String>,
}

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
enum ManifestError {
    #[error(transparent)]
    Version(#[from] UnsupportedVersion),
    #[error("command is empty, expected a program and its arguments")]
    EmptyCommand,
    #[error("files has {file:?}, expected a relative path without `..`")]
    OutsideFile { file: String },
}

pub fn build_command_project(directory: &Path) -> Result<Build, ExecutorError> {
    let manifest = read_manifest(directory, validate_manifest)?;
    run_build_command(&manifest.build_command, directory)?;
    check_listed_files(directory, "files", manifest.files.iter().map(Path::new))?;
    create_stdio_build(
        &manifest.command,
        directory,
        &manifest.files,
        BTreeMap::new(),
        BTreeMap::new(),
    )
}

fn validate_manifest(manifest: &Manifest) -> Result<(), ManifestError> {
    let is_outside = |file: &&String| {
        let mut components = Path::new(file).components();
        components.any(|component| !matches!(component, Component::Normal(_) | Component::CurDir))
    };
    check_version(manifest.version)?;
    if manifest.command.is_empty() {
        Err(ManifestError::EmptyCommand)
    } else if let Some(file) = manifest.files.iter().find(is_outside) {
        Err(ManifestError::OutsideFile { file: file.clone() })
    } else {
        Ok(())
    }
}

/// Returns a build that runs `command` among the files and directories `paths` of `directory`.
/// `runtime_files` are further files of this machine, by their path in the build.
pub fn create_stdio_build(
    command: &[String],
    directory: &Path,
    paths: &[String],
    runtime_files: BTreeMap<String, PathBuf>,
    mut metadata: BTreeMap<String, String>,
) -> Result<Build, ExecutorError> {
    let mut file_paths = BTreeMap::new();
    let mut directory_prefixes = BTreeSet::new();
    let mut budget = SizeBudget::default();
    for root in paths.iter().map(|path| directory.join(path)) {
        for entry in walk_project_files(&root, |_| true) {
            let entry = entry.map_err(|error| InvalidInput(error.to_string()))?;
            let path = entry.path();
            let components = path.strip_prefix(directory).unwrap_or(path).iter();
            let names = components.map(|name| name.to_str());
            let name = names
                .collect::<Option<Vec<_>>>()
                .ok_or_else(|| {
                    InvalidInput(format!(
                        "cannot add {}: its name is not UTF-8",
                        path.display()
                    ))
                })?
                .join("/");
            if entry.file_type().is_file() {
                file_paths.insert(name, path.to_owned());
            } else if entry.file_type().is_dir() && !name.is_empty() {
                directory_prefixes.insert(name + "/");
            }
        }
    }
    let is_empty = |prefix: &&String| {
        let next_file = file_paths.range((*prefix).clone()..).next();
        next_file.is_none_or(|(name, _)| !name.starts_with(*prefix))
    };
    let markers = Vec::from_iter((directory_prefixes.iter().filter(is_empty)).map(|prefix| {
        let content = store_file(Vec::new(), 0);
        Ok((format!("{prefix}{EMPTY_DIRECTORY_MARKER}"), content))
    }));
    for path in file_paths.values().chain(runtime_files.values()) {
        budget.add_file(path);
    }
    budget.check_limit()?;
    let read_file = |(name, path): (String, PathBuf)| match std::fs::read(&path) {
        Ok(bytes) => Ok((name, store_file(bytes, budget.count_bytes()))),
        Err(error) => Err(report_unreadable_file(&path, &error)),
    };
    // A runtime is large and rarely changes, so it is not copied into memory.
    let open_file = |(name, path): (String, PathBuf)| match Blob::from_file(&path) {
        Ok(blob) => Ok((name, store_blob(blob, budget.count_bytes()).into())),
        Err(error) => Err(report_unreadable_file(&path, &error)),
    };
    let files = map_in_parallel(file_paths, read_file)
        .into_iter()
        .chain(map_in_parallel(runtime_files, open_file))
        .chain(markers);
    metadata.insert("command".into(), serde_json::json!(command).to_string());
    Build::from_project_files(files.collect::<Result<_, _>>()?, metadata)
}

fn report_unreadable_file(path: &Path, error: &std::io::Error) -> ExecutorError {
    InvalidInput(format!("cannot add {}: {error}", path.display()))
}

/// Follows links. Beneath `root`, it skips `.git`, output directories, the directories of a farm, and the build files,
/// Cargo artifacts and temporary files of syncsim. Those hold credentials, or change with each command.
pub fn walk_project_files(
    root: &Path,
    is_included: impl Fn(&str) -> bool,
) -> impl Iterator<Item = Result<DirEntry, walkdir::Error>> {
    (WalkDir::new(root).follow_links(true).into_iter()).filter_entry(move |entry| {
        entry.depth() == 0
            || (is_included(&entry.file_name().to_string_lossy())
                && entry.file_name() != ".git"
                && !is_written_by_syncsim(entry))
    })
}

fn is_written_by_syncsim(entry: &DirEntry) -> bool {
    let has_any = |names: &[&str]| names.iter().any(|name| entry.path().join(name).exists());
    if entry
        .file_name()
        .to_string_lossy()
        .starts_with(TEMPORARY_FILE_PREFIX)
    {
        return true;
    } else if entry.file_type().is_file() {
        let mut bytes = [0; BUILD_MAGIC.len()];
        let result = File::open(entry.path()).and_then(|mut file| file.read_exact(&mut bytes));
        return result.is_ok() && bytes == BUILD_MAGIC;
    }
    entry.file_type().is_dir()
        && (entry.file_name() == "syncsim-output"
            || entry.file_name() == CHECKOUTS_DIRECTORY_NAME
            || has_any(&["campaign.json"])
                && has_any(&["builds", "failures", "farm", "verdicts.jsonl"])
            || has_any(&["authority/ca.key"]) && has_any(&["worker/worker.toml"])
            || has_any(&["ca.pem"])
                && has_any(&["registry.json", "store.toml", "worker.toml", "client.toml"]))
}

/// Runs a manifest's `build_command` in `directory`, unless it is empty.
pub fn run_build_command(command: &[String], directory: &Path) -> Result<(), ExecutorError> {
    match command.split_first() {
        Some((program, arguments)) => {
            run_tool(Command::new(program).args(arguments).current_dir(directory))
        }
        None => Ok(()),
    }
}

/// Runs a build tool. All its output goes to stderr, because stdout is for `--json`.
pub fn run_tool(command: &mut Command) -> Result<(), ExecutorError> {
    let status = command
        .stdin(Stdio::null())
        .stdout(std::io::stderr())
        .status();
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = Vec::from_iter(words.map(|word| word.to_string_lossy())).join(" ");
    match status {
        Ok(status) if status.success() => Ok(()),
        Ok(status) => Err(InvalidInput(format!(
            "`{line}` failed ({status}); see its output above"
        ))),
        Err(error) => Err(InvalidInput(format!("cannot run `{line}`: {error}"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::MANIFEST_NAME;

    #[test]
    fn output_directories_are_not_among_the_files_of_a_project() {
        let directory = tempfile::tempdir().unwrap();
        let expected = ["data/ca.pem", "data/campaign.json", "engine.py"];
        let output_paths = [
            "farm/authority/ca.key",
            "farm/worker/worker.toml",
            ".git/config",
            ".syncsim-partial-a1",
            "team/ca.pem",
            "team/client.toml",
            "out/verdicts.jsonl",
            "out/campaign.json",
            "syncsim-output/a/farm/private.key",
            "target/syncsim-checkouts/a1.json",
        ];
        for path in expected.iter().chain(&output_paths) {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "").unwrap();
        }
        std::fs::write(directory.path().join("engine.build"), BUILD_MAGIC).unwrap();
        let entries = walk_project_files(directory.path(), |_| true).map(Result::unwrap);
        let mut paths = Vec::from_iter(
            entries
                .map(DirEntry::into_path)
                .filter(|path| path.is_file()),
        );
        paths.sort();
        assert_eq!(paths, expected.map(|path| directory.path().join(path)));
    }

    #[test]
    fn invalid_manifests_name_the_value() {
        let directory = tempfile::tempdir().unwrap();
        for (text, expected) in [
            ("version = 2\ncommand = ['a']", "version is 2"),
            ("version = 1\ncommand = []", "command is empty"),
            (
                "version = 1\ncommand = ['a']\nfile = []",
                "unknown field `file`",
            ),
            ("version = 1\ncommand = ['a']\nfiles = ['../a']", "\"../a\""),
            (
                "version = 1\ncommand = ['a']\nfiles = ['absent.py']",
                "absent.py",
            ),
            (
                "version = 1\ncommand = ['a']\nbuild_command = ['false']",
                "`false` failed",
            ),
        ] {
            std::fs::write(directory.path().join(MANIFEST_NAME), text).unwrap();
            let Err(InvalidInput(message)) = build_command_project(directory.path()) else {
                panic!("{text} was accepted");
            };
            assert!(message.contains(expected), "{message}");
        }
    }
}
