//! Bundles a TypeScript project with the SDK that this executable embeds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use include_dir::{Dir, include_dir};
use syncsim_runner::composition::Composition;
use syncsim_runner::{
    HAS_INSPECTOR_KEY, LIBRARY_DIRECTORY_KEY, PRELOAD_LIBRARY_KEY, SERVES_FORKS_KEY,
    SHARES_CODE_KEY,
};

use super::command::{create_stdio_build, run_tool};
use super::node_runtime::{NODE_LIBRARY_DIRECTORY, NODE_PROGRAM_PATH, list_node_files};
use super::npm_packages::install_declared_packages;
use syncsim_executor::Build;
use syncsim_executor::ExecutorError::{self, Host, InvalidInput};

static SOURCES: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../hosts/javascript/src");
static BUNDLER: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../hosts/javascript/bundler");
const MANIFEST: &str = include_str!("../../../hosts/javascript/package.json");
const LOCK_FILE: &str = include_str!("../../../hosts/javascript/package-lock.json");
/// The name of the addon in a build, and its content, which is empty on a platform without it.
const ADDON_FILE_NAME: &str = "huge-pages.so";
const ADDON: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/huge-pages.so"));
/// The addon with which the host isolates the objects that all nodes share.
const WRITE_TRACKER_FILE_NAME: &str = "write-tracker.node";
const WRITE_TRACKER: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/write-tracker.node"));

/// The key of the metadata whose value is the full version of Node that made the build. Only a build that
/// runs the installed Node has it.
const NODE_VERSION_KEY: &str = "node_version";
/// The major version for which the write tracker knows the layout of a global object.
const CODE_SHARING_NODE_VERSION: u32 = 20;
/// The first version with `vm.constants.DONT_CONTEXTIFY`, for each major version that has older ones.
const MIN_NODE_VERSIONS: [(u32, u32); 2] = [(20, 18), (22, 8)];
/// Every Node version must accept these, so that the host can report a wrong version.
const NODE_COMMAND: [&str; 8] = [
    "node",
    // `Buffer.allocUnsafe` must not return uninitialized memory.
    "--zero-fill-buffers",
    // The runner enforces the memory limit. Node's default depends on the machine's memory.
    "--max-old-space-size=65536",
    // Nearly all that a node's start allocates stays alive, so early collections free little.
    "--initial-old-space-size=192",
    // Half the default of Node 20. That saves up to a tenth of the memory, and costs at most 1% of the time.
    "--max-semi-space-size=8",
    // Its collections follow real time.
    "--no-memory-reducer",
    // With a compiler thread, the depth of a stack overflow would depend on a race.
    "--single-threaded",
    // The process is pinned to one core.
    "--v8-pool-size=1",
];

pub fn build_typescript_project(directory: &Path) -> Result<Build, ExecutorError> {
    let node_version = read_node_version()?;
    let major_version = check_node_version(&node_version)?;
    let report = |error| InvalidInput(format!("cannot write to {}: {error}", directory.display()));
    let (sdk_directory, _lock) = lock_sdk_directory(directory).map_err(report)?;
    write_sdk_files(&sdk_directory).map_err(report)?;
    install_sdk_dependencies(&sdk_directory)?;
    install_declared_packages(directory)?;
    let output_directory = tempfile::tempdir()
        .map_err(|error| Host(format!("cannot create a temporary directory: {error}")))?;
    let bundler = sdk_directory.join("bundler/bundle.js");
    run_tool(Command::new("node").args([&bundler, directory, output_directory.path()]))?;
    let node_files = list_node_files()?;
    let mut command = Vec::from(NODE_COMMAND.map(String::from));
    let mut metadata = BTreeMap::from([(HAS_INSPECTOR_KEY.into(), String::new())]);
    if node_files.is_some() {
        command[0] = format!("./{NODE_PROGRAM_PATH}");
        // The default is a file of the machine that made this Node, or of the one that runs it.
        command.push("--openssl-config=/dev/null".into());
        metadata.insert(LIBRARY_DIRECTORY_KEY.into(), NODE_LIBRARY_DIRECTORY.into());
    } else {
        metadata.insert(NODE_VERSION_KEY.into(), node_version);
    }
    if major_version == CODE_SHARING_NODE_VERSION {
        metadata.insert(SHARES_CODE_KEY.into(), String::new());
    }
    let write_file = |name: &str, content: &[u8]| {
        fs::write(output_directory.path().join(name), content)
            .map_err(|error| Host(format!("cannot write {name}: {error}")))
    };
    write_file(WRITE_TRACKER_FILE_NAME, WRITE_TRACKER)?;
    if !ADDON.is_empty() {
        write_file(ADDON_FILE_NAME, ADDON)?;
        metadata.insert(PRELOAD_LIBRARY_KEY.into(), ADDON_FILE_NAME.into());
        metadata.insert(SERVES_FORKS_KEY.into(), String::new());
        // The fork server compiles all functions once. src/host/preparation.ts then turns these off.
        command.extend(["--no-lazy", "--always-sparkplug"].map(String::from));
    }
    command.extend(["host.cjs".into(), major_version.to_string()]);
    create_stdio_build(
        &command,
        output_directory.path(),
        &[String::new()],
        node_files.unwrap_or_default(),
        metadata,
    )
}

/// Returns the versions of Node that made `build` and that is on the PATH. Of several parts, one with another version counts.
/// Returns `None` if the build runs no installed Node.
pub fn find_node_versions(build: &Build) -> Option<(String, String)> {
    let composition = Composition::from_metadata(build.get_metadata()).and_then(Result::ok);
    let parts = composition.unwrap_or_default().parts;
    let mut build_versions = (parts.iter().map(|part| &part.metadata))
        .chain([build.get_metadata()])
        .filter_map(|metadata| metadata.get(NODE_VERSION_KEY))
        .peekable();
    let first_version = *build_versions.peek()?;
    let local_version = read_node_version().ok()?;
    let build_version = build_versions.find(|&version| *version != local_version);
    Some((
        build_version.unwrap_or(first_version).clone(),
        local_version,
    ))
}

/// Writes the SDK into the project in `directory`, where its tsconfig.json expects the types.
/// Returns the directory of the SDK.
pub fn write_typescript_sdk(directory: &Path) -> io::Result<PathBuf> {
    let (sdk_directory, _lock) = lock_sdk_directory(directory)?;
    write_sdk_files(&sdk_directory)?;
    Ok(sdk_directory)
}

/// The lock serializes concurrent builds of one project.
fn lock_sdk_directory(directory: &Path) -> io::Result<(PathBuf, File)> {
    let generated_directory = directory.join(".syncsim");
    fs::create_dir_all(&generated_directory)?;
    let lock = File::create(generated_directory.join("lock"))?;
    lock.lock()?;
    fs::write(generated_directory.join(".gitignore"), "*\n")?;
    Ok((generated_directory.join("sdk"), lock))
}

fn write_sdk_files(sdk_directory: &Path) -> io::Result<()> {
    for (name, files) in [("src", &SOURCES), ("bundler", &BUNDLER)] {
        let directory = sdk_directory.join(name);
        // A file of an earlier release could shadow a module of this one.
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        fs::create_dir_all(&directory)?;
        files.extract(directory)?;
    }
    fs::write(sdk_directory.join("package.json"), MANIFEST)?;
    fs::write(sdk_directory.join("package-lock.json"), LOCK_FILE)
}

/// Installs the packages of the SDK, unless an installation from the same lock file has completed.
fn install_sdk_dependencies(sdk_directory: &Path) -> Result<(), ExecutorError> {
    let stamp_path = sdk_directory.join("node_modules/.syncsim-lock");
    if fs::read_to_string(&stamp_path).is_ok_and(|stamp| stamp == LOCK_FILE) {
        return Ok(());
    }
    let arguments = [
        "ci",
        "--omit=dev",
        // The packages are bundled for Node 20, whichever version they ask for.
        "--no-engine-strict",
        "--loglevel=error",
        "--ignore-scripts",
        "--no-audit",
        "--no-fund",
    ];
    run_tool(
        Command::new("npm")
            .args(arguments)
            .current_dir(sdk_directory),
    )?;
    fs::write(&stamp_path, LOCK_FILE)
        .map_err(|error| Host(format!("cannot write {}: {error}", stamp_path.display())))
}

fn read_node_version() -> Result<String, ExecutorError> {
    let output = Command::new("node")
        .arg("--version")
        .output()
        .map_err(|error| {
            InvalidInput(format!(
                "a TypeScript project needs `node` on the PATH: {error}"
            ))
        })?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Returns the major version of `text`, such as `v20.18.1`.
fn check_node_version(text: &str) -> Result<u32, ExecutorError> {
    let mut numbers = text
        .trim_start_matches('v')
        .split('.')
        .map(str::parse::<u32>);
    let [(old_major, old_minor), newer] = MIN_NODE_VERSIONS;
    match (numbers.next(), numbers.next()) {
        (Some(Ok(major)), Some(Ok(minor)))
            if (major == old_major && minor >= old_minor) || (major, minor) >= newer =>
        {
            Ok(major)
        }
        _ => Err(InvalidInput(format!(
            "`node` is version {:?}; the SDK needs {old_major}.{old_minor} or a later {old_major}.x, \
             or {}.{} or later",
            text.trim(),
            newer.0,
            newer.1
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_node_versions_with_uncontextified_globals_are_accepted() {
        let versions = [
            "v18.20.0",
            "v20.17.9",
            "v20.18.0",
            "v21.7.0",
            "v22.7.0",
            "v24.0.0\n",
            "",
        ];
        let expected = [None, None, Some(20), None, None, Some(24), None];
        assert_eq!(versions.map(|text| check_node_version(text).ok()), expected);
    }
}
