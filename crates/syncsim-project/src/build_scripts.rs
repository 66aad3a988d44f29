//! The inputs of a build script that prints no `rerun-if` instruction.
//!
//! Such a script depends on every file of its package, but Cargo compares only the latest modification time. It thus
//! misses an older file, a deletion and a rename.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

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

    /// Returns the sorted files of the package. As for Cargo, `package.include` overrides both `package.exclude` and Git.
    pub fn list_inputs(&self) -> Vec<PathBuf> {
        let directory = &self.package_directory;
        let [include, exclude] = ["include", "exclude"].map(|key| load_patterns(directory, key));
        let is_selected = |path: &Path| {
            let matches = |patterns: &Gitignore| {
                (patterns.matched_path_or_any_parents(path, false)).is_ignore()
            };
            match &include {
                _ if path == Path::new(MANIFEST_NAME) => true,
                Some(patterns) => matches(patterns),
                None => !exclude.as_ref().is_some_and(matches),
            }
        };
        let roots = list_git_files(directory).filter(|_| include.is_none());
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
                && path.strip_prefix(directory).is_ok_and(is_selected)
                && !parents.any(|parent| markers.iter().any(|name| parent.join(name).exists()))
        });
        paths.sort();
        paths
    }
}

/// Returns the patterns of `package.KEY`, which may be inherited from the workspace, or `None` if there are none.
fn load_patterns(package_directory: &Path, key: &str) -> Option<Gitignore> {
    let read_table = |directory: &Path, name: &str| {
        let text = fs::read_to_string(directory.join(MANIFEST_NAME)).ok()?;
        toml::from_str::<toml::Table>(&text).ok()?.remove(name)
    };
    let package = read_table(package_directory, "package")?;
    let mut value = package.get(key)?.clone();
    if value.is_table() {
        let root = package.get("workspace").and_then(toml::Value::as_str);
        let start = package_directory.join(root.unwrap_or_default());
        let workspace = (start.ancestors()).find_map(|path| read_table(path, "workspace"))?;
        value = workspace.get("package")?.get(key)?.clone();
    }
    let mut builder = GitignoreBuilder::new(".");
    for pattern in value.as_array()? {
        builder.add_line(None, pattern.as_str()?).ok()?;
    }
    builder.build().ok().filter(|patterns| !patterns.is_empty())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_the_files_that_include_and_exclude_select() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write_file(MANIFEST_NAME, "workspace.package.exclude = ['/a.txt']");
        for path in ["a.txt", "docs/a.txt", "docs/b.sql"] {
            write_file(&format!("notes/{path}"), "");
        }
        let script = BuildScript {
            executable_path: PathBuf::new(),
            package_directory: root.path().join("notes"),
        };
        for (settings, expected) in [
            ("", "a.txt docs/a.txt docs/b.sql"),
            ("exclude = ['a.txt', '*.toml']", "docs/b.sql"),
            ("exclude = ['docs/', '!*.sql']", "a.txt docs/b.sql"),
            ("exclude.workspace = true", "docs/a.txt docs/b.sql"),
            ("include = ['*.sql']\nexclude = ['docs']", "docs/b.sql"),
            ("include = []\nexclude = ['docs']", "a.txt"),
        ] {
            write_file("notes/Cargo.toml", &format!("[package]\n{settings}"));
            let names = [MANIFEST_NAME].into_iter().chain(expected.split(' '));
            let expected = Vec::from_iter(names.map(|name| script.package_directory.join(name)));
            assert_eq!(script.list_inputs(), expected, "{settings}");
        }
    }
}
