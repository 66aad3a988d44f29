//! The files that a guest sees, each with the shared libraries that it needs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use object::LittleEndian as LE;
use object::elf::{self, FileHeader64};
use object::read::elf::{FileHeader, ProgramHeader};
use syncsim_blob::map_in_parallel;
use syncsim_process::manifest::{
    DIRECTORY_MARKER, HOST_KEY, HOST_NAME, IMAGE_MODIFICATION_SECONDS, LINK_SUFFIX, MANIFEST_KEY,
    Manifest, PROJECT_DIRECTORY, ROOT_DIRECTORY, normalize_path,
};

use super::instruction_patch::patch_instructions;
use crate::command::walk_project_files;
use syncsim_executor::ExecutorError::{self, InvalidInput};
use syncsim_executor::{Build, FileContent, SizeBudget, store_file};

/// It lists the libraries of a library, which names no loader of its own.
const SYSTEM_LOADER: &str = "/lib64/ld-linux-x86-64.so.2";
const LIBC_NAME: &str = "libc.so.6";
/// Where a `.pyc` file has the modification time of its source.
const SOURCE_TIME_RANGE: std::ops::Range<usize> = 8..12;

pub struct FileSet {
    /// It is canonical.
    pub project_directory: PathBuf,
    /// By the path that a guest sees.
    files: BTreeMap<String, FileContent>,
    budget: SizeBudget,
    library_directories: BTreeSet<String>,
}

impl FileSet {
    pub fn new(project_directory: &Path) -> Self {
        Self {
            project_directory: project_directory.to_owned(),
            files: BTreeMap::new(),
            budget: SizeBudget::default(),
            library_directories: BTreeSet::new(),
        }
    }

    /// A guest sees a file of the project in `PROJECT_DIRECTORY`, and any other where it is here.
    pub fn get_guest_path(&self, path: &Path) -> String {
        let path = PathBuf::from(normalize_path("/", &path.to_string_lossy()));
        let relative_path = path.strip_prefix(&self.project_directory).unwrap_or(&path);
        normalize_path(PROJECT_DIRECTORY, &relative_path.to_string_lossy())
    }

    /// The inverse of `get_guest_path`.
    pub fn get_host_path(&self, guest_path: &str) -> PathBuf {
        let path = Path::new(guest_path);
        self.project_directory
            .join(path.strip_prefix(PROJECT_DIRECTORY).unwrap_or(path))
    }

    /// Adds a file or directory whose path is relative to the project.
    pub fn add_project_tree(&mut self, path: &Path) -> Result<(), ExecutorError> {
        if (path.components())
            .any(|component| !matches!(component, Component::Normal(_) | Component::CurDir))
        {
            return Err(InvalidInput(format!(
                "the project's file {path:?} must have a relative path without `..`"
            )));
        }
        self.add_tree(&self.project_directory.join(path), |_| true)
    }

    /// Adds the file or directory `root`, except for the entries whose name `is_included` refuses.
    pub fn add_tree(
        &mut self,
        root: &Path,
        is_included: impl Fn(&str) -> bool,
    ) -> Result<(), ExecutorError> {
        let mut file_paths = BTreeMap::new();
        for entry in walk_project_files(root, is_included) {
            let entry = match entry {
                // A package may have a symbolic link to a file of one that is not installed.
                Err(error) if error.depth() > 0 && error.path().is_some_and(Path::is_symlink) => {
                    continue;
                }
                result => result.map_err(|error| InvalidInput(error.to_string()))?,
            };
            let path = entry.path();
            if entry.file_type().is_file() {
                file_paths.insert(self.get_guest_path(path), path.to_owned());
            } else if path
                .read_dir()
                .is_ok_and(|mut entries| entries.next().is_none())
            {
                self.add_directory(path);
            }
        }
        self.add_files(file_paths)
    }

    /// Like `add_tree`, but it does nothing if `root` does not exist.
    pub fn add_optional_tree(
        &mut self,
        root: &Path,
        is_included: impl Fn(&str) -> bool,
    ) -> Result<(), ExecutorError> {
        match root.exists() {
            true => self.add_tree(root, is_included),
            false => Ok(()),
        }
    }

    /// Adds a directory without its entries.
    pub fn add_directory(&mut self, path: &Path) {
        let marker_path = self.get_guest_path(&path.join(DIRECTORY_MARKER));
        self.files.insert(marker_path, Vec::new().into());
    }

    /// Adds a shared library that a program loads by its file name.
    pub fn add_library(&mut self, path: &Path) -> Result<(), ExecutorError> {
        let guest_path = self.get_guest_path(path);
        (self.library_directories).insert(normalize_path(&guest_path, ".."));
        self.add_files([(guest_path, path.to_owned())].into())
    }

    /// Adds one file. Returns its content as it is in the build.
    pub fn add_file(
        &mut self,
        path: &Path,
        guest_path: String,
    ) -> Result<Arc<Vec<u8>>, ExecutorError> {
        self.add_files([(guest_path.clone(), path.to_owned())].into())?;
        self.files[&guest_path].read_bytes()
    }

    /// Adds a symbolic link to a file. Both paths are those that a guest sees.
    pub fn add_link(&mut self, path: &str, target: &str) {
        (self.files).insert(format!("{path}{LINK_SUFFIX}"), Vec::from(target).into());
    }

    /// Returns the directories of libraries that the dynamic loader may know only from its cache.
    pub fn list_library_directories(&self) -> impl Iterator<Item = &str> {
        let has_libc = |directory: &&str| self.has_file(&format!("{directory}/{LIBC_NAME}"));
        let directories = self.library_directories.iter().map(String::as_str);
        // A loader finds its own C library without a search path, and fails with that of another.
        let has_several_libcs = directories.clone().filter(has_libc).count() > 1;
        directories.filter(move |directory| !(has_several_libcs && has_libc(directory)))
    }

    /// Adds a file that the build itself has made.
    pub fn add_bytes(&mut self, guest_path: String, bytes: Vec<u8>) {
        let content = store_file(bytes, self.budget.count_bytes());
        self.files.insert(guest_path, content);
    }

    pub fn remove_file(&mut self, guest_path: &str) {
        self.files.remove(guest_path);
    }

    pub fn has_file(&self, guest_path: &str) -> bool {
        self.files.contains_key(guest_path)
    }

    /// Returns the sorted paths of all files beneath `guest_directory`, relative to it.
    pub fn list_files(&self, guest_directory: &str) -> impl Iterator<Item = &str> {
        let prefix = format!("{}/", guest_directory.trim_end_matches('/'));
        let entries = self.files.range(prefix.clone()..);
        entries.map_while(move |(path, _)| path.strip_prefix(&prefix))
    }

    /// Returns the build that runs the programs of `manifest` among these files.
    pub fn create_build(&self, manifest: &Manifest) -> Result<Build, ExecutorError> {
        let files = self.files.iter();
        let files =
            files.map(|(path, content)| (format!("{ROOT_DIRECTORY}{path}"), content.clone()));
        let metadata = [
            (HOST_KEY, HOST_NAME.into()),
            (MANIFEST_KEY, serde_json::json!(manifest).to_string()),
        ];
        let metadata = metadata.map(|(key, value)| (key.to_owned(), value));
        Build::from_project_files(files.collect(), metadata.into())
    }

    /// Adds the files at `paths`, which are by the path that a guest sees, and their libraries.
    fn add_files(&mut self, paths: BTreeMap<String, PathBuf>) -> Result<(), ExecutorError> {
        let executables = self.read_files(paths)?;
        let list = |(path, loader): (PathBuf, PathBuf)| (list_libraries(&path, &loader), loader);
        let mut libraries = BTreeMap::new();
        let mut unwinders = BTreeMap::new();
        for (paths, loader) in map_in_parallel(executables, list) {
            for library in paths {
                let guest_path = self.get_guest_path(&library);
                if library != loader {
                    (self.library_directories).insert(normalize_path(&guest_path, ".."));
                }
                // glibc loads this one at run time, to end a thread.
                let unwinder = library.with_file_name("libgcc_s.so.1");
                if library.ends_with(LIBC_NAME) && unwinder.is_file() {
                    unwinders.insert(self.get_guest_path(&unwinder), unwinder);
                }
                libraries.insert(guest_path, library);
            }
        }
        self.read_files(libraries)?;
        match unwinders.is_empty() {
            true => Ok(()),
            false => self.add_files(unwinders),
        }
    }

    /// Adds the new ones of `paths`. Returns those that need a dynamic loader, each with its loader.
    fn read_files(
        &mut self,
        mut paths: BTreeMap<String, PathBuf>,
    ) -> Result<Vec<(PathBuf, PathBuf)>, ExecutorError> {
        paths.retain(|guest_path, _| !self.files.contains_key(guest_path));
        paths.values().for_each(|path| self.budget.add_file(path));
        self.budget.check_limit()?;
        let contents = map_in_parallel(paths.values(), |path| {
            let bytes = read_file(path)?;
            Ok::<_, ExecutorError>((
                find_loader(&bytes),
                store_file(bytes, self.budget.count_bytes()),
            ))
        });
        let mut executables = Vec::new();
        for ((guest_path, path), result) in paths.into_iter().zip(contents) {
            let (loader, content) = result?;
            executables.extend(loader.map(|loader| (path, loader)));
            self.files.insert(guest_path, content);
        }
        Ok(executables)
    }
}

/// Returns the content that the file has in a build.
fn read_file(path: &Path) -> Result<Vec<u8>, ExecutorError> {
    let mut bytes = std::fs::read(path)
        .map_err(|error| InvalidInput(format!("cannot add {}: {error}", path.display())))?;
    patch_instructions(&mut bytes);
    if let Some(source_time) = find_source_time(path)
        && let Some(field) = bytes.get_mut(SOURCE_TIME_RANGE)
        && *field == source_time.to_le_bytes()
    {
        // Otherwise Python would compile the module again at each start.
        field.copy_from_slice(&IMAGE_MODIFICATION_SECONDS.to_le_bytes());
    }
    Ok(bytes)
}

/// Returns what `loader` would load for the file `path`. A library that it cannot find is left out,
/// because optional modules of a runtime may lack theirs. Loading then fails as it does here.
fn list_libraries(path: &Path, loader: &Path) -> Vec<PathBuf> {
    let mut command = Command::new(loader);
    let output = command
        .arg("--list")
        .arg(path)
        .stdin(Stdio::null())
        .output();
    let text = output
        .map(|output| String::from_utf8_lossy(&output.stdout).into_owned())
        .unwrap_or_default();
    (text
        .lines()
        .filter_map(|line| line.trim().rsplit_once(" (0x")))
    .map(|(line, _)| PathBuf::from(line.rsplit_once(" => ").map_or(line, |(_, path)| path)))
    .filter(|library| library.is_absolute())
    .collect()
}

/// Returns true if `bytes` is an executable or a library for x86_64.
pub fn is_native_code(bytes: &[u8]) -> bool {
    FileHeader64::<LE>::parse(bytes).is_ok_and(|elf_header| {
        elf_header.e_machine(LE) == elf::EM_X86_64
            && [elf::ET_EXEC, elf::ET_DYN].contains(&elf_header.e_type(LE))
    })
}

/// Returns the dynamic loader of an executable or library, or `None` for any other or a static file.
fn find_loader(bytes: &[u8]) -> Option<PathBuf> {
    let header = FileHeader64::<LE>::parse(bytes)
        .ok()
        .filter(|_| is_native_code(bytes))?;
    let segments = header.program_headers(LE, bytes).ok()?;
    let interpreter = segments
        .iter()
        .find_map(|segment| segment.interpreter(LE, bytes).ok()?);
    let mut entries = segments
        .iter()
        .filter_map(|segment| segment.dynamic(LE, bytes).ok()?)
        .flatten();
    match interpreter {
        Some(path) => Some(String::from_utf8_lossy(path).into_owned().into()),
        None => (entries.any(|entry| entry.d_tag.get(LE) == elf::DT_NEEDED))
            .then(|| SYSTEM_LOADER.into()),
    }
}

/// Returns the modification time of the source of the Python bytecode at `path`.
fn find_source_time(path: &Path) -> Option<u32> {
    let directory = path
        .parent()
        .filter(|parent| parent.ends_with("__pycache__"))?;
    let (module, _) = path.file_name()?.to_str()?.split_once('.')?;
    let metadata = directory
        .with_file_name(format!("{module}.py"))
        .metadata()
        .ok()?;
    Some(
        metadata
            .modified()
            .ok()?
            .duration_since(UNIX_EPOCH)
            .ok()?
            .as_secs() as u32,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_path_has_no_c_library_if_the_build_has_two() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = FileSet::new(directory.path());
        let mut add_library = |name: &str| {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(&path, "").unwrap();
            files.add_library(&path).unwrap();
            Vec::from_iter(files.list_library_directories().map(str::to_owned))
        };
        add_library("other/libother.so");
        assert_eq!(
            add_library("system/libc.so.6"),
            ["/app/other", "/app/system"]
        );
        assert_eq!(add_library("private/libc.so.6"), ["/app/other"]);
    }
}
