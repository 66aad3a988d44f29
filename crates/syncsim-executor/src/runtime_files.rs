//! Watches the libraries of an installed runtime, such as `python3`, which are not part of a build.
//!
//! A change voids the running executions, and the runtime must pass its self-test again. But that
//! test loads only some libraries, so a runtime that has lost a file is refused until it is back.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};

use syncsim_confinement::{HostSupport, Policy, confine_command};
use walkdir::{DirEntry, WalkDir};

use crate::ExecutorError;
use crate::change_detector::ChangeDetector;

/// Caches that a runtime writes by itself, and packages that only its package manager loads.
const IGNORED_NAMES: [&str; 2] = ["__pycache__", "node_modules"];
/// It bounds the cost of a check on a machine with large packages. The files nearest to the root of
/// the installation are watched.
const MAX_FILE_COUNT: usize = 10_000;
/// Of further files, only the length and the modification time show that they were overwritten.
const MAX_HASHED_BYTES: u64 = 256 << 20;
/// The shared libraries of native modules are watched down to this depth: `lib-dynload/NAME.so`.
const MAX_NATIVE_MODULE_DEPTH: usize = 2;

/// One program with its libraries, as this process first found them or since their last change.
pub(crate) struct RuntimeFiles(Mutex<ChangeDetector>);

impl RuntimeFiles {
    /// Fails if a library of `program` was deleted or overwritten while this process used it.
    pub fn get_or_create(program: &Path) -> Result<Arc<Self>, ExecutorError> {
        static RUNTIMES: Mutex<BTreeMap<PathBuf, Arc<RuntimeFiles>>> = Mutex::new(BTreeMap::new());
        let mut runtimes = RUNTIMES.lock().expect("no holder of the lock panics");
        if let Some(runtime) = runtimes.get(program) {
            if runtime.check_intact().is_ok() {
                return Ok(runtime.clone());
            }
            // An upgrade replaces the program too, and may delete libraries.
            if let Some(path) = runtime.lock_detector().find_damaged_path(program) {
                return Err(ExecutorError::IncompatibleHost(format!(
                    "{}, a library of {}, was deleted or overwritten; restore it, or restart \
                     syncsim to accept the change",
                    path.display(),
                    program.display()
                )));
            }
        }
        let runtime = Arc::new(Self(Mutex::new(create_detector(program))));
        runtimes.insert(program.to_owned(), runtime.clone());
        Ok(runtime)
    }

    pub fn check_intact(&self) -> Result<(), ExecutorError> {
        match self.lock_detector().find_changed_path() {
            Some(path) => Err(ExecutorError::Host(format!(
                "another program deleted or changed {} while the runtime was in use",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    fn lock_detector(&self) -> MutexGuard<'_, ChangeDetector> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

fn create_detector(program: &Path) -> ChangeDetector {
    let modules = list_modules(program);
    let is_native = |entry: &&DirEntry| {
        entry.depth() <= MAX_NATIVE_MODULE_DEPTH
            && entry.path().extension() == Some(OsStr::new("so"))
    };
    let native_modules = modules.iter().filter(is_native).map(DirEntry::path);
    let mut libraries = list_shared_libraries(program, native_modules);
    libraries.insert(program.to_owned());
    let modules = modules.into_iter().map(DirEntry::into_path);
    let mut detector = ChangeDetector::from_files(modules, libraries);
    detector.record_contents(program, MAX_HASHED_BYTES);
    detector
}

/// Returns the files of the directories that are named after the program in its installation or its
/// virtual environment: `lib/python3.11` and `lib/python3` for `bin/python3.11`, or `share/nodejs`.
fn list_modules(program: &Path) -> Vec<DirEntry> {
    let target = program.canonicalize().unwrap_or_else(|_| program.into());
    let name = target.file_name().unwrap_or_default().to_string_lossy();
    let stem =
        name.trim_end_matches(|character: char| character.is_ascii_digit() || character == '.');
    let is_library_name = |other: &str| {
        !stem.is_empty()
            && other.starts_with(stem)
            && (name.starts_with(other) || other.starts_with(&*name))
    };
    let prefixes = [program, &target].map(|path| path.parent()?.parent()?.canonicalize().ok());
    let prefixes = BTreeSet::from_iter(prefixes.into_iter().flatten());
    let mut modules: Vec<DirEntry> = (prefixes.iter())
        .flat_map(|prefix| ["lib", "share"].map(|name| prefix.join(name).read_dir()))
        .flatten()
        .flatten()
        .flatten()
        .filter(|entry| is_library_name(&entry.file_name().to_string_lossy()))
        .flat_map(|entry| {
            let walk = WalkDir::new(entry.path()).into_iter();
            walk.filter_entry(|entry| !IGNORED_NAMES.iter().any(|name| entry.file_name() == *name))
        })
        .flatten()
        .filter(|entry| !entry.file_type().is_dir())
        .collect();
    modules.sort_by_key(DirEntry::depth);
    modules.truncate(MAX_FILE_COUNT);
    modules
}

/// Returns nothing on a host without `ldd`. It runs confined, because the dynamic loader executes the
/// audit libraries that a file names.
fn list_shared_libraries<'a>(
    program: &Path,
    modules: impl Iterator<Item = &'a Path>,
) -> BTreeSet<PathBuf> {
    let name = program.file_name().unwrap_or_default().to_string_lossy();
    let policy = Policy::for_runtime(Some(&name));
    let mut command = Command::new("ldd");
    command.arg(program).args(modules).stdin(Stdio::null());
    let output = confine_command(&mut command, &policy, HostSupport::get_current())
        .and_then(|()| command.output());
    let text = output.map(|output| output.stdout).unwrap_or_default();
    let parse_line = |line: &str| Some(line.split_once(" => ")?.1.rsplit_once(" (0x")?.0.into());
    (String::from_utf8_lossy(&text).lines())
        .filter_map(parse_line)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn replace_file(path: &Path, content: &str) {
        let temporary_path = path.with_extension("new");
        fs::write(&temporary_path, content).unwrap();
        fs::rename(temporary_path, path).unwrap();
    }

    #[test]
    fn replaced_library_is_detected_and_damaged_library_is_refused() {
        // The modules of the larger runtime are watched with inotify.
        for module_count in [1, 100] {
            let prefix = tempfile::tempdir().unwrap();
            let program = prefix.path().join("bin/language3.1");
            let library = prefix.path().join("lib/language3.1");
            fs::create_dir_all(library.join("__pycache__")).unwrap();
            fs::create_dir(prefix.path().join("bin")).unwrap();
            fs::write(&program, "program").unwrap();
            (0..module_count)
                .for_each(|index| fs::write(library.join(format!("{index}")), "a").unwrap());
            let module = library.join("0");
            let get_runtime = || RuntimeFiles::get_or_create(&program);

            let runtime = get_runtime().unwrap();
            fs::write(library.join("__pycache__/0"), "cache").unwrap();
            runtime.check_intact().unwrap();
            replace_file(&module, "b");
            assert!(matches!(
                runtime.check_intact(),
                Err(ExecutorError::Host(_))
            ));

            let damages: [fn(&Path); 5] = [
                |path| fs::remove_file(path).unwrap(),
                |path| fs::write(path, "").unwrap(),
                |path| fs::write(path, "c").unwrap(),
                |path| replace_file(path, ""),
                |path| replace_file(path, "\0"),
            ];
            for damage_file in damages {
                let runtime = get_runtime().unwrap();
                damage_file(&module);
                assert!(runtime.check_intact().is_err());
                assert!(matches!(
                    get_runtime(),
                    Err(ExecutorError::IncompatibleHost(_))
                ));
                replace_file(&module, "b");
            }

            // A new link to the program is no change, and the original content ends the refusal.
            let runtime = get_runtime().unwrap();
            fs::hard_link(&program, prefix.path().join("link")).unwrap();
            fs::hard_link(&module, prefix.path().join("module_link")).unwrap();
            runtime.check_intact().unwrap();
            fs::write(&module, "c").unwrap();
            assert!(get_runtime().is_err());
            fs::write(&module, "b").unwrap();

            get_runtime().unwrap();
            fs::remove_file(&module).unwrap();
            replace_file(&program, "upgraded program");
            get_runtime().unwrap().check_intact().unwrap();
        }
    }

    #[test]
    fn library_that_is_overwritten_through_another_path_is_refused() {
        for is_symbolic in [false, true] {
            let prefix = tempfile::tempdir().unwrap();
            let [program, library, target] =
                ["bin/language", "lib/language", "target"].map(|path| prefix.path().join(path));
            fs::create_dir_all(&library).unwrap();
            fs::create_dir(prefix.path().join("bin")).unwrap();
            let modules = (0..100).map(|index| library.join(format!("{index}")));
            for path in modules.chain([program.clone(), target.clone()]) {
                fs::write(path, "a").unwrap();
            }
            match is_symbolic {
                true => std::os::unix::fs::symlink(&target, library.join("link")).unwrap(),
                false => fs::hard_link(&target, library.join("link")).unwrap(),
            }
            let runtime = RuntimeFiles::get_or_create(&program).unwrap();
            runtime.check_intact().unwrap();
            fs::write(&target, "").unwrap();
            assert!(runtime.check_intact().is_err());
            assert!(RuntimeFiles::get_or_create(&program).is_err());
        }
    }

    #[test]
    fn incomplete_copy_of_a_library_is_refused_and_a_shorter_version_is_not() {
        let prefix = tempfile::tempdir().unwrap();
        let program = prefix.path().join("bin/language");
        let module = prefix.path().join("lib/language/module");
        let content = "line\n".repeat(2_000);
        for path in [&program, &module] {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, &content).unwrap();
        }
        let zeroed_copy = format!("{}{}", &content[..8_192], "\0".repeat(1_808));
        for (replacement, is_accepted) in [
            (&content[..4_096], false),
            (&zeroed_copy, false),
            (&content[..9_995], true),
            (&content[1..4_097], true),
        ] {
            replace_file(&module, &content);
            RuntimeFiles::get_or_create(&program).unwrap();
            replace_file(&module, replacement);
            assert_eq!(RuntimeFiles::get_or_create(&program).is_ok(), is_accepted);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn shared_libraries_of_a_program_include_libc() {
        let libraries = list_shared_libraries(Path::new("/bin/sh"), [].into_iter());
        assert!(libraries.iter().any(|path| path.ends_with("libc.so.6")));
    }
}
