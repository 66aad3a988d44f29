//! The inputs of a build script that prints no `rerun-if` instruction.
//!
//! Such a script depends on every file of its package, but Cargo compares only the latest modification time. It thus
//! misses an older file, a deletion and a rename.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use super::command::walk_project_files;

const MANIFEST_NAME: &str = "Cargo.toml";

/// A compiled build script that depends on its whole package.
pub struct BuildScript {
    /// If it is missing, Cargo compiles and runs the script again.
    pub executable_path: PathBuf,
    pub package_directory: PathBuf,
}

impl BuildScript {
    /// Returns `None` unless `dep_info_path` belongs to such a script. `source_path` is its first prerequisite.
    pub fn from_dep_info(dep_info_path: &Path, source_path: &Path) -> Option<Self> {
        let name = dep_info_path.file_name()?.to_str()?;
        if !name.starts_with("build_script_") || has_rerun_instruction(dep_info_path.parent()?) {
            return None;
        }
        let mut directories = source_path.ancestors();
        Some(Self {
            executable_path: dep_info_path.with_extension(""),
            package_directory: (directories.find(|path| path.join(MANIFEST_NAME).is_file()))?
                .into(),
        })
    }

    /// Returns the sorted files of the package. As for Cargo, those that Git ignores count only with `package.include`.
    pub fn list_inputs(&self) -> Vec<PathBuf> {
        let directory = &self.package_directory;
        let text = fs::read_to_string(directory.join(MANIFEST_NAME)).unwrap_or_default();
        let manifest: toml::Table = toml::from_str(&text).unwrap_or_default();
        let has_include = (manifest.get("package")).is_some_and(|it| it.get("include").is_some());
        let roots = list_git_files(directory).filter(|_| !has_include);
        let is_included = |name: &str| ![".git", "node_modules", "target"].contains(&name);
        let mut paths = Vec::new();
        for root in roots.unwrap_or_else(|| vec![directory.clone()]) {
            let entries = walk_project_files(&root, is_included).flatten();
            paths.extend(
                entries
                    .filter(|it| it.file_type().is_file())
                    .map(|it| it.into_path()),
            );
        }
        // Cargo itself writes its lock file, and a nested package or target directory is no part of this package.
        paths.retain(|path| {
            let mut parents = path.ancestors().skip(1).take_while(|it| it != directory);
            let markers = [MANIFEST_NAME, "CACHEDIR.TAG"];
            !path.ends_with("Cargo.lock")
                && !parents.any(|parent| markers.iter().any(|name| parent.join(name).exists()))
        });
        paths.sort();
        paths
    }
}

/// `script_directory` is `PROFILE/build/PACKAGE-HASH`. Each run of the script has such a directory too, for the host or
/// in `TARGET/PROFILE/build`. Returns false if Cargo has another layout.
fn has_rerun_instruction(script_directory: &Path) -> bool {
    let list_outputs = || {
        let (package_name, _) = script_directory.file_name()?.to_str()?.rsplit_once('-')?;
        let profile_directory = script_directory.parent()?.parent()?;
        let root = glob::Pattern::escape(profile_directory.parent()?.to_str()?);
        let profile = profile_directory.file_name()?.to_str()?;
        let hash = "?".repeat(16);
        let paths = ["", "*/"].into_iter().flat_map(|target| {
            glob::glob(&format!(
                "{root}/{target}{profile}/build/{package_name}-{hash}/output"
            ))
        });
        Some(Vec::from_iter(paths.flatten().flatten()))
    };
    let has_instruction = |path: &PathBuf| {
        let output = fs::read(path).unwrap_or_default();
        String::from_utf8_lossy(&output).lines().any(|line| {
            (line.trim().strip_prefix("cargo:"))
                .is_some_and(|rest| rest.trim_start_matches(':').starts_with("rerun-if-"))
        })
    };
    list_outputs().is_some_and(|paths| !paths.is_empty() && paths.iter().all(has_instruction))
}

/// Returns `None` unless `directory` is in a Git repository that does not ignore its manifest.
fn list_git_files(directory: &Path) -> Option<Vec<PathBuf>> {
    let output = Command::new("git")
        .args([
            "ls-files",
            "-z",
            "--cached",
            "--others",
            "--exclude-standard",
        ])
        .current_dir(directory)
        .stdin(Stdio::null())
        .output()
        .ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    let names = Vec::from_iter(text.split_terminator('\0'));
    (output.status.success() && names.contains(&MANIFEST_NAME))
        .then(|| names.iter().map(|name| directory.join(name)).collect())
}
