//! Applies a unified diff to a copy of a project.
//!
//! Line endings and byte order marks of the diff and of the sources are ignored, because editors and git's `autocrlf`
//! convert each of them independently.

mod sections;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};

use diffy::patch_set::{FileMode, FileOperation, FilePatch, ParseOptions, PatchSet};
use syncsim_executor::ExecutorError::{self, InvalidInput};
use syncsim_runner::text_file::read_text_file;

use self::sections::{Section, split_sections};
use super::npm_packages::install_declared_packages;
use super::project_copy::ProjectCopy;

const MAX_PATCH_BYTES: usize = 64 << 20;
const MAX_SOURCE_BYTES: usize = 256 << 20;
const BYTE_ORDER_MARK: char = '\u{feff}';
const PACKAGES_DIRECTORY_NAME: &str = "node_modules";

/// The new content of each changed path. `None` deletes the file.
type Changes = BTreeMap<PathBuf, Option<PatchedFile>>;

#[derive(Clone, Default)]
struct PatchedFile {
    text: String,
    is_executable: bool,
}

/// One interpretation of the paths in a diff.
#[derive(Clone, Copy)]
struct PathBase<'a> {
    directory: &'a Path,
    /// The number of leading components that are removed, as with `patch -p`.
    strip_count: usize,
}

pub struct Patch {
    path: PathBuf,
    /// With LF line endings, and without byte order marks.
    text: String,
}

impl Patch {
    pub fn load(path: &Path) -> Result<Self, ExecutorError> {
        let text = read_text_file(path, MAX_PATCH_BYTES)
            .map_err(|error| create_error(path, error.to_string()))?;
        let mut text = text
            .trim_start_matches(BYTE_ORDER_MARK)
            .replace("\r\n", "\n");
        for prefix in [' ', '+', '-'] {
            text = text.replace(
                &format!("\n{prefix}{BYTE_ORDER_MARK}"),
                &format!("\n{prefix}"),
            );
        }
        // A CRLF conversion of a diff that already had the CRLF of its sources.
        text = text.replace("\r\n", "\n");
        if !text.ends_with('\n') {
            text.push('\n');
        }
        let patch = Self {
            path: path.to_owned(),
            text,
        };
        for section in split_sections(&patch.text) {
            patch.parse_files(&section)?;
        }
        Ok(patch)
    }

    /// Returns the paths that it has changed.
    pub fn apply_to_copy(&self, copy: &ProjectCopy) -> Result<Vec<PathBuf>, ExecutorError> {
        let mut paths = Vec::new();
        let mut package_sections = Vec::new();
        for section in split_sections(&self.text) {
            let (package_patches, source_patches): (Vec<_>, Vec<_>) = self
                .parse_files(&section)?
                .into_iter()
                .partition(|file| find_package_parent(file).is_some());
            let bases = list_bases(&section, copy);
            paths.extend(self.apply_files(&source_patches, &bases, copy)?);
            package_sections.push((package_patches, bases));
        }
        // A later installation, which a changed package.json causes, would replace the patched packages.
        for (package_patches, bases) in &package_sections {
            let mut parents =
                Vec::from_iter(package_patches.iter().filter_map(find_package_parent));
            parents.dedup();
            for parent in parents {
                let directory = bases
                    .iter()
                    .filter_map(|base| base.resolve_path(&parent.to_string_lossy()))
                    .find(|directory| directory.join("package.json").is_file());
                if let Some(directory) = directory.filter(|path| is_inside(path, &copy.root)) {
                    install_declared_packages(&directory)?;
                }
            }
        }
        for (package_patches, bases) in &package_sections {
            paths.extend(self.apply_files(package_patches, bases, copy)?);
        }
        Ok(paths)
    }

    fn parse_files<'a>(
        &self,
        section: &Section<'a>,
    ) -> Result<Vec<FilePatch<'a, str>>, ExecutorError> {
        let options = if section.is_git_diff {
            ParseOptions::gitdiff()
        } else {
            ParseOptions::unidiff()
        };
        PatchSet::parse(section.text, options)
            .collect::<Result<_, _>>()
            .map_err(|error| create_error(&self.path, format!("it is no unified diff: {error}")))
    }

    /// Uses the first of `bases` in which every hunk applies. Returns the changed paths.
    fn apply_files(
        &self,
        files: &[FilePatch<'_, str>],
        bases: &[PathBase<'_>],
        copy: &ProjectCopy,
    ) -> Result<Vec<PathBuf>, ExecutorError> {
        let mut errors = Vec::new();
        for &base in bases {
            let mut changes = Changes::new();
            let result = files
                .iter()
                .try_for_each(|file| add_changes(&mut changes, file, base, &copy.root));
            match result {
                Ok(()) => {
                    let paths = changes.keys().cloned().collect();
                    return write_changes(changes)
                        .map(|()| paths)
                        .map_err(|error| create_error(&self.path, error.to_string()));
                }
                Err(error) => errors.push(error),
            }
        }
        // A missing file mostly means a wrong base, so any other error is more informative.
        let error = errors
            .into_iter()
            .min_by_key(|error| matches!(error, FileError::Missing(_)))
            .expect("`bases` is not empty");
        Err(create_error(&self.path, error.to_string()))
    }
}

#[derive(Debug, thiserror::Error)]
enum FileError {
    #[error("the project has no file {0}")]
    Missing(String),
    #[error("it creates {0}, which exists")]
    Exists(String),
    #[error("{0} is outside the project's checkout")]
    Outside(String),
    #[error(
        "it changes {0} as a binary file, a symbolic link or a submodule; only text is supported"
    )]
    Unsupported(String),
    #[error("cannot read {0}: {1}")]
    Unreadable(String, io::Error),
    #[error("{1} of {0}; update the patch for the current sources")]
    Mismatch(String, diffy::ApplyError),
}

impl PathBase<'_> {
    fn resolve_path(self, name: &str) -> Option<PathBuf> {
        let mut components = Path::new(name).components();
        for _ in 0..self.strip_count {
            components.next()?;
        }
        Some(self.directory.join(components.as_path()))
    }
}

/// Returns the most probable interpretation first. The paths of `git diff` are relative to the checkout.
fn list_bases<'a>(section: &Section<'_>, copy: &'a ProjectCopy) -> Vec<PathBase<'a>> {
    let mut directories = vec![&*copy.project_directory, &*copy.root];
    directories.dedup();
    if section.is_git_diff {
        directories.reverse();
    }
    let has_prefixes = section
        .text
        .lines()
        .any(|line| line.starts_with("+++ b/") || line.starts_with("--- a/"));
    let strip_counts = if has_prefixes { [1, 0] } else { [0, 1] };
    let create_bases = |directory| {
        strip_counts.map(|strip_count| PathBase {
            directory,
            strip_count,
        })
    };
    directories.into_iter().flat_map(create_bases).collect()
}

fn create_error(path: &Path, cause: String) -> ExecutorError {
    InvalidInput(format!(
        "cannot apply the patch {}: {cause}",
        path.display()
    ))
}

/// Returns the part of the path of `file` before `node_modules`, if it has that component.
fn find_package_parent(file: &FilePatch<'_, str>) -> Option<PathBuf> {
    let (FileOperation::Create(name)
    | FileOperation::Delete(name)
    | FileOperation::Modify { modified: name, .. }
    | FileOperation::Rename { to: name, .. }
    | FileOperation::Copy { to: name, .. }) = file.operation();
    let components = Path::new(&**name).components();
    let index = components
        .clone()
        .position(|component| component.as_os_str() == PACKAGES_DIRECTORY_NAME)?;
    Some(components.take(index).collect())
}

/// Returns false if `path` leaves `root`, also through a symbolic link. `path` need not exist.
fn is_inside(path: &Path, root: &Path) -> bool {
    let Some(ancestor) = path.ancestors().find(|it| it.symlink_metadata().is_ok()) else {
        return false;
    };
    let missing_part = path.strip_prefix(ancestor).unwrap_or(path);
    ancestor.canonicalize().is_ok_and(|it| it.starts_with(root))
        && !missing_part
            .components()
            .any(|it| it == Component::ParentDir)
}

fn add_changes(
    changes: &mut Changes,
    file: &FilePatch<'_, str>,
    base: PathBase<'_>,
    root: &Path,
) -> Result<(), FileError> {
    let resolve_path = |name: &str, base: PathBase<'_>| match base.resolve_path(name) {
        Some(path) if is_inside(&path, root) => Ok(path),
        Some(_) => Err(FileError::Outside(name.to_owned())),
        None => Err(FileError::Missing(name.to_owned())),
    };
    let read_file = |name: &str, base| read_source(changes, &resolve_path(name, base)?, name);
    let require_file =
        |name: &str, base| read_file(name, base)?.ok_or_else(|| FileError::Missing(name.into()));
    // The names in git's `rename` and `copy` headers have no prefix.
    let header_base = PathBase {
        strip_count: 0,
        ..base
    };
    let hunks = file.patch().as_text();
    let (name, source, destination, deleted_path) = match file.operation() {
        FileOperation::Create(name) if read_file(name, base)?.is_some() => {
            return Err(FileError::Exists(name.to_string()));
        }
        FileOperation::Create(name) => {
            let path = resolve_path(name, base)?;
            (name, PatchedFile::default(), Some(path), None)
        }
        FileOperation::Delete(name) => {
            let path = resolve_path(name, base)?;
            (name, require_file(name, base)?, None, Some(path))
        }
        FileOperation::Modify { original, modified } => {
            let read_text = |name: &str| Some(read_file(name, base).ok()??.text);
            let is_original = match (read_text(original), read_text(modified), hunks) {
                (Some(original_text), Some(modified_text), Some(hunks)) => is_original_the_target(
                    [original, modified],
                    [&original_text, &modified_text],
                    hunks,
                ),
                (original_text, ..) => original_text.is_some(),
            };
            let name = if is_original { original } else { modified };
            // `diff -N` describes a new file as a change of an empty one.
            let is_created = hunks.is_some_and(
                |patch| matches!(patch.hunks(), [hunk] if hunk.old_range().range() == (0..0)),
            );
            let source = if is_created {
                read_file(name, base)?.unwrap_or_default()
            } else {
                require_file(name, base)?
            };
            (name, source, Some(resolve_path(name, base)?), None)
        }
        FileOperation::Rename { from, to } | FileOperation::Copy { from, to } => {
            let old_path = resolve_path(from, header_base)?;
            (
                to,
                require_file(from, header_base)?,
                Some(resolve_path(to, header_base)?),
                file.operation().is_rename().then_some(old_path),
            )
        }
    };
    let is_regular = !matches!(file.new_mode(), Some(FileMode::Symlink | FileMode::Gitlink));
    let hunks = hunks
        .filter(|_| is_regular)
        .ok_or_else(|| FileError::Unsupported(name.to_string()))?;
    let patched_file = PatchedFile {
        text: apply_hunks(&source.text, hunks)
            .map_err(|error| FileError::Mismatch(name.to_string(), error))?,
        is_executable: file
            .new_mode()
            .map_or(source.is_executable, |mode| *mode == FileMode::Executable),
    };
    changes.extend(deleted_path.map(|path| (path, None)));
    changes.extend(destination.map(|path| (path, Some(patched_file))));
    Ok(())
}

/// Returns true if the first of a diff's two `names`, which both exist with `texts`, is the project's file.
fn is_original_the_target(
    names: [&str; 2],
    texts: [&str; 2],
    hunks: &diffy::Patch<'_, str>,
) -> bool {
    // Of `FILE.orig` and `FILE`, or `FILE` and `FILE.new`, it is the name without the suffix.
    let [original, modified] = names.map(|name| name.rsplit('/').next().unwrap_or(name));
    if original != modified && (original.starts_with(modified) || modified.starts_with(original)) {
        return modified.starts_with(original);
    }
    // Otherwise it is the file that lacks the fix. A hunk that only appends lines also applies to the fixed file.
    let fixed_text = apply_hunks(texts[0], hunks);
    fixed_text.is_ok_and(|text| text == texts[1]) || apply_hunks(texts[1], hunks).is_err()
}

/// Returns the content of `path` after `changes`, or `None` if there is no such file.
fn read_source(
    changes: &Changes,
    path: &Path,
    name: &str,
) -> Result<Option<PatchedFile>, FileError> {
    if let Some(file) = changes.get(path) {
        return Ok(file.clone());
    }
    let Ok(metadata) = path.metadata() else {
        return Ok(None);
    };
    Ok(Some(PatchedFile {
        text: read_text_file(path, MAX_SOURCE_BYTES)
            .map_err(|error| FileError::Unreadable(name.to_owned(), error))?,
        is_executable: metadata.permissions().mode() & 0o100 != 0,
    }))
}

/// The result keeps the byte order mark of `text`, and its CRLF line endings if it has no others.
fn apply_hunks(text: &str, hunks: &diffy::Patch<'_, str>) -> Result<String, diffy::ApplyError> {
    let body = text.trim_start_matches(BYTE_ORDER_MARK);
    let mut result = diffy::apply(&body.replace("\r\n", "\n"), hunks)?;
    if body.contains('\n') && body.matches("\r\n").count() == body.matches('\n').count() {
        result = result.replace('\n', "\r\n");
    }
    Ok(format!("{}{result}", &text[..text.len() - body.len()]))
}

fn write_changes(changes: Changes) -> io::Result<()> {
    for (path, file) in changes {
        // The copy of a read-only file is read-only too. A symbolic link keeps its target.
        let path = path.canonicalize().unwrap_or(path);
        if path.exists() {
            fs::remove_file(&path)?;
        }
        if let Some(file) = file {
            fs::create_dir_all(path.parent().unwrap_or(&path))?;
            fs::write(&path, file.text)?;
            let mode = if file.is_executable { 0o755 } else { 0o644 };
            fs::set_permissions(&path, fs::Permissions::from_mode(mode))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
