//! The files that a runtime or a server loads by name, which its executable does not list.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use syncsim_process::manifest::Program;

use super::file_set::FileSet;
use syncsim_executor::ExecutorError::{self, InvalidInput};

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

/// The parts of .NET that only debuggers and tracers need.
const UNUSED_DOTNET_NAMES: [&str; 4] = [
    "createdump",
    "libcoreclrtraceptprovider.so",
    "libmscordaccore.so",
    "libmscordbi.so",
];
/// .NET loads these by name.
const DOTNET_LIBRARY_NAMES: [&str; 3] = ["libicui18n", "libicuuc", "libssl"];
const SYSTEM_LIBRARY_DIRECTORIES: [&str; 3] =
    ["/usr/lib/x86_64-linux-gnu", "/usr/lib64", "/usr/lib"];

/// The files of nginx's package that a configuration includes, besides `*_params`.
const NGINX_CONFIGURATION_NAMES: [&str; 2] = ["fastcgi.conf", "mime.types"];
/// The default configuration of a cluster names a time zone and a locale.
const POSTGRES_SYSTEM_DIRECTORIES: [&str; 2] = ["/usr/share/zoneinfo", "/usr/lib/locale"];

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

/// Returns the real interpreter, for which `path` may be the script of a version manager.
pub fn add_runtime(
    files: &mut FileSet,
    program: &mut Program,
    path: PathBuf,
) -> Result<PathBuf, ExecutorError> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_python = name
        .trim_end_matches(|character: char| character.is_ascii_digit() || character == '.')
        == "python";
    let query = match &*name {
        "node" => ["-p", "process.execPath"],
        "java" => return add_java_runtime(files, &path),
        "erl" => return add_erlang_runtime(files, program, &path),
        "dotnet" => return add_dotnet_runtime(files, program, &path),
        "nginx" => return add_nginx_files(files, &path).map(|()| path),
        "postgres" => return add_postgres_files(files, &path).map(|()| path),
        _ if is_python => ["-c", PYTHON_QUERY],
        _ => return Ok(path),
    };
    let [text, _] = run_query(files, &path, &query);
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

fn resolve_links(path: &Path) -> Result<PathBuf, ExecutorError> {
    (path.canonicalize())
        .map_err(|error| InvalidInput(format!("cannot resolve {}: {error}", path.display())))
}

/// Returns the stdout and the stderr of the program `path`, which are empty if it does not start.
pub fn run_query(files: &FileSet, path: &Path, arguments: &[&str]) -> [String; 2] {
    let mut command = Command::new(path);
    command
        .args(arguments)
        .current_dir(&files.project_directory);
    let streams =
        (command.stdin(Stdio::null()).output()).map(|output| [output.stdout, output.stderr]);
    (streams.unwrap_or_default()).map(|bytes| String::from_utf8_lossy(&bytes).into_owned())
}

/// Returns the directory that has `launcher`, or the target of that link, in its `bin`.
fn find_installation(launcher: &Path) -> Result<PathBuf, ExecutorError> {
    let mut path = resolve_links(launcher)?;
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

fn add_dotnet_runtime(
    files: &mut FileSet,
    program: &mut Program,
    launcher: &Path,
) -> Result<PathBuf, ExecutorError> {
    let launcher = resolve_links(launcher)?;
    let installation = launcher.with_file_name("");
    for name in ["host", "shared"] {
        files.add_tree(&installation.join(name), |name| {
            !UNUSED_DOTNET_NAMES.contains(&name)
        })?;
    }
    // conda installs the libraries beside the installation.
    let directories = Vec::from_iter(
        (installation.parent().into_iter()).chain(SYSTEM_LIBRARY_DIRECTORIES.map(Path::new)),
    );
    for name in DOTNET_LIBRARY_NAMES {
        if let Some(path) = directories
            .iter()
            .find_map(|directory| find_newest_library(directory, name))
        {
            files.add_library(&path)?;
        }
    }
    (program.environment.entry("DOTNET_ROOT".into()))
        .or_insert(files.get_guest_path(&installation));
    Ok(launcher)
}

/// Returns the file `NAME.so.VERSION` of `directory` whose version is the highest integer.
fn find_newest_library(directory: &Path, name: &str) -> Option<PathBuf> {
    let versions = directory.read_dir().ok()?.flatten().filter_map(|entry| {
        let file_name = entry.file_name().into_string().ok()?;
        file_name
            .strip_prefix(name)?
            .strip_prefix(".so.")?
            .parse::<u32>()
            .ok()
    });
    Some(directory.join(format!("{name}.so.{}", versions.max()?)))
}

/// Adds the configuration and the modules of nginx, and the directories in which it creates files.
fn add_nginx_files(files: &mut FileSet, executable: &Path) -> Result<(), ExecutorError> {
    let [_, text] = run_query(files, executable, &["-V"]);
    let settings = BTreeMap::from_iter(
        (text.split_whitespace()).filter_map(|word| word.strip_prefix("--")?.split_once('=')),
    );
    let prefix = Path::new(settings.get("prefix").unwrap_or(&"/usr/local/nginx"));
    let get_path = |name, default| prefix.join(settings.get(name).unwrap_or(&default));
    let configuration = get_path("conf-path", "conf/nginx.conf").with_file_name("");
    // The sites and the keys of the machine that builds must not get into a build.
    files.add_optional_tree(&configuration, |name| {
        name.ends_with("_params") || NGINX_CONFIGURATION_NAMES.contains(&name)
    })?;
    files.add_optional_tree(&get_path("modules-path", "modules"), |_| true)?;
    files.add_directory(&prefix.join("logs"));
    // As in nginx's container image. Nothing rotates the logs, so as files they would be a leak of storage.
    let access_log = get_path("http-log-path", "logs/access.log");
    for (path, target) in [
        (access_log.with_file_name("error.log"), "/dev/stderr"),
        (access_log, "/dev/stdout"),
    ] {
        files.add_link(&files.get_guest_path(&path), target);
    }
    for (name, value) in &settings {
        if ["log-path", "temp-path", "pid-path"]
            .iter()
            .any(|suffix| name.ends_with(suffix))
        {
            files.add_directory(&prefix.join(value).with_file_name(""));
        }
    }
    Ok(())
}

/// Adds the extensions, the shared data and the time zones of PostgreSQL.
fn add_postgres_files(files: &mut FileSet, executable: &Path) -> Result<(), ExecutorError> {
    let query_program = resolve_links(executable)?.with_file_name("pg_config");
    let [text, _] = run_query(files, &query_program, &["--pkglibdir", "--sharedir"]);
    for directory in text.lines().chain(POSTGRES_SYSTEM_DIRECTORIES) {
        // Without its JIT compiler, whose libraries have 130 MiB, PostgreSQL interprets each query.
        files.add_optional_tree(directory.as_ref(), |name| {
            !["bitcode", "man", "pgxs", "posix", "right"].contains(&name)
                && !name.starts_with("llvmjit")
        })?;
    }
    Ok(())
}
