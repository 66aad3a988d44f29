//! Finds the program of a command, and the files of its language's runtime.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use syncsim_process::manifest::{PROJECT_DIRECTORY, Program};

use super::file_set::{FileSet, is_native_code};
use crate::ExecutorError::{self, InvalidInput};

/// Prints the interpreter, its standard library, and the packages of a virtual environment.
const PYTHON_QUERY: &str = "import sys, sysconfig
print(sys.executable, sysconfig.get_path('stdlib'), sep='\\n')
if sys.prefix != sys.base_prefix: print(sysconfig.get_path('purelib'))";
/// The large parts of Python's standard library that no server or client imports.
const UNUSED_PYTHON_NAMES: [&str; 8] = [
    "dist-packages",
    "ensurepip",
    "idlelib",
    "lib2to3",
    "site-packages",
    "test",
    "tkinter",
    "turtledemo",
];

/// The parts of a JDK that only compilers and windows need.
const UNUSED_JAVA_NAMES: [&str; 5] = [
    "ct.sym",
    "libawt_xawt.so",
    "libjawt.so",
    "libsplashscreen.so",
    "src.zip",
];

/// Adds the program of `program.command`, and replaces its name by the path that a guest sees.
pub fn add_program(
    files: &mut FileSet,
    program: &mut Program,
    cargo_executables: &[PathBuf],
) -> Result<(), ExecutorError> {
    let name = program.command[0].clone();
    let mut link_path = None;
    let (path, guest_path) = match cargo_executables
        .iter()
        .find(|path| path.file_name() == Some(name.as_ref()))
    {
        Some(path) => (path.clone(), format!("{PROJECT_DIRECTORY}/bin/{name}")),
        None => {
            let path = find_program(&files.project_directory, &name)?;
            let path = add_runtime(files, program, path)?;
            // A program such as redis-server or busybox chooses its behavior by `argv[0]`.
            link_path = path.is_symlink().then(|| files.get_guest_path(&path));
            let path = path.canonicalize().unwrap_or(path);
            let guest_path = files.get_guest_path(&path);
            (path, guest_path)
        }
    };
    if let Some(link_path) = &link_path {
        files.add_link(link_path, &guest_path);
    }
    let bytes = files.add_file(&path, guest_path.clone())?;
    if !is_native_code(&bytes) {
        return Err(InvalidInput(format!(
            "the program {name:?} ({}) is not an executable for x86_64 Linux; begin the command of a \
             script with its interpreter, and list the script in `files`",
            path.display()
        )));
    }
    program.command[0] = link_path.unwrap_or(guest_path);
    Ok(())
}

/// Appends `directories` to a variable that lists some, such as `PYTHONPATH`.
pub fn append_search_path<'a>(
    program: &mut Program,
    variable: &str,
    directories: impl IntoIterator<Item = &'a str>,
) {
    for directory in directories {
        (program.environment.entry(variable.into()))
            .and_modify(|value| value.extend([":", directory]))
            .or_insert_with(|| directory.into());
    }
}

fn find_program(project_directory: &Path, name: &str) -> Result<PathBuf, ExecutorError> {
    let directories = match name.contains('/') {
        true => vec![project_directory.to_owned()],
        false => std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default()).collect(),
    };
    let mut paths = directories.iter().map(|directory| directory.join(name));
    paths.find(|path| path.is_file()).ok_or_else(|| {
        InvalidInput(format!(
            "cannot find the program {name:?}; expected a binary of the project's Cargo.toml, a path \
             such as ./server, or a program on the PATH"
        ))
    })
}

/// Returns the real interpreter, for which `path` may be the script of a version manager.
fn add_runtime(
    files: &mut FileSet,
    program: &mut Program,
    path: PathBuf,
) -> Result<PathBuf, ExecutorError> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_python = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '.') == "python";
    let query = match &*name {
        "node" => ["-p", "process.execPath"],
        "java" => return add_java_runtime(files, &path),
        "erl" => return add_erlang_runtime(files, program, &path),
        _ if is_python => ["-c", PYTHON_QUERY],
        _ => return Ok(path),
    };
    let mut command = Command::new(&path);
    let output = command
        .args(query)
        .current_dir(&files.project_directory)
        .stdin(Stdio::null())
        .output();
    let text = output
        .map(|it| String::from_utf8_lossy(&it.stdout).into_owned())
        .unwrap_or_default();
    let mut paths = text.lines().map(Path::new);
    let interpreter = (paths.next()).ok_or_else(|| {
        InvalidInput(format!(
            "{} did not tell where it is installed",
            path.display()
        ))
    })?;
    let is_optimized = |name: &str| name.ends_with(".opt-1.pyc") || name.ends_with(".opt-2.pyc");
    if let Some(library) = paths.next() {
        files.add_tree(library, |name| {
            !UNUSED_PYTHON_NAMES.contains(&name)
                && !name.starts_with("config-")
                && !is_optimized(name)
        })?;
    }
    if let Some(packages) = paths.next() {
        files.add_tree(packages, |name| name != "pip" && !is_optimized(name))?;
        append_search_path(
            program,
            "PYTHONPATH",
            [files.get_guest_path(packages).as_str()],
        );
    }
    // The link of a virtual environment would make Python look for files that the build lacks.
    Ok((interpreter.canonicalize()).unwrap_or_else(|_| interpreter.to_owned()))
}

/// Returns the directory that has `launcher`, or the target of that link, in its `bin`.
fn find_installation(launcher: &Path) -> Result<PathBuf, ExecutorError> {
    let mut path = (launcher.canonicalize())
        .map_err(|error| InvalidInput(format!("cannot resolve {}: {error}", launcher.display())))?;
    path.pop();
    if !path.ends_with("bin") {
        return Err(InvalidInput(format!(
            "{} is in {}, expected the `bin` directory of an installation",
            launcher.display(),
            path.display()
        )));
    }
    path.pop();
    Ok(path)
}

fn add_java_runtime(files: &mut FileSet, launcher: &Path) -> Result<PathBuf, ExecutorError> {
    let installation = find_installation(launcher)?;
    for name in ["conf", "lib"] {
        files.add_tree(&installation.join(name), |name| {
            !UNUSED_JAVA_NAMES.contains(&name)
        })?;
    }
    Ok(installation.join("bin/java"))
}

/// `erl` is a script that sets some variables and starts `erlexec`, which this returns.
fn add_erlang_runtime(
    files: &mut FileSet,
    program: &mut Program,
    launcher: &Path,
) -> Result<PathBuf, ExecutorError> {
    let installation = find_installation(launcher)?;
    let entries = installation.read_dir().into_iter().flatten().flatten();
    let directories = entries.map(|entry| entry.path().join("bin"));
    let binaries = (directories
        .filter(|directory| directory.join("erlexec").is_file())
        .max())
    .ok_or_else(|| {
        InvalidInput(format!(
            "{} has no erts-*/bin/erlexec",
            installation.display()
        ))
    })?;
    files.add_tree(&installation, |name| {
        !["doc", "examples", "include", "man", "src"].contains(&name)
    })?;
    for (variable, value) in [
        ("ROOTDIR", files.get_guest_path(&installation)),
        ("BINDIR", files.get_guest_path(&binaries)),
        ("EMU", "beam".into()),
        ("PROGNAME", "erl".into()),
    ] {
        program.environment.entry(variable.into()).or_insert(value);
    }
    Ok(binaries.join("erlexec"))
}
