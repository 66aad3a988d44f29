//! Compiles the runner of a Cargo package.

use std::fs::File;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;

use super::BuildTarget;
use super::command::CHECKOUTS_DIRECTORY_NAME;
use super::source_record::ArtifactDirectories;
use syncsim_executor::Build;
use syncsim_executor::ExecutorError::{self, InvalidInput};

/// The `bin` directory of the Rust toolchain for wasm builds, if it is not the one in `PATH`.
const WASM_TOOLCHAIN_VARIABLE: &str = "SYNCSIM_WASM_TOOLCHAIN";
const WASM_TARGET: &str = "wasm32-unknown-unknown";
/// Profiles of their own leave the artifacts of the user's `cargo build` and `cargo test` valid.
const RELEASE_PROFILE: &[&str] = &[
    "--profile=syncsim",
    "--config=profile.syncsim.inherits='release'",
    "--config=profile.syncsim.debug='line-tables-only'",
    "--config=profile.syncsim.strip='none'",
    "--config=profile.syncsim.split-debuginfo='off'",
];
const DEBUG_PROFILE: &[&str] = &[
    "--profile=syncsim-debug",
    "--config=profile.syncsim-debug.inherits='dev'",
    "--config=profile.syncsim-debug.opt-level=0",
    "--config=profile.syncsim-debug.debug=true",
    "--config=profile.syncsim-debug.strip='none'",
    "--config=profile.syncsim-debug.split-debuginfo='off'",
];
const LINUX_FLAGS: &[&str] = &[
    // Code addresses are then fixed even where a container forbids `personality`. On x86_64 the extraction
    // fixes them, and only a position-independent runner can be embedded in a build of several.
    #[cfg(not(target_arch = "x86_64"))]
    "-Crelocation-model=static",
    "-Clink-arg=-Wl,--compress-debug-sections=zlib",
];
const WASM_FLAGS: [&str; 2] = [
    // Makes the `getrandom` crate call the runner instead of JavaScript.
    r#"--cfg=getrandom_backend="custom""#,
    // Merged traps have no source line, which is all that tells a held `RwLock` from an abort.
    "-Cllvm-args=-enable-tail-merge=false",
];
const BUILD_FLAGS_VARIABLE: &str = "CARGO_BUILD_RUSTFLAGS";

/// How Cargo compiles a project. The feature fields mean what Cargo's options of those names do.
#[derive(Clone, Debug, Default)]
pub struct CargoOptions {
    /// Whether the runner is unoptimized and has full debug information.
    pub is_debug: bool,
    pub features: Vec<String>,
    pub all_features: bool,
    pub no_default_features: bool,
}

impl CargoOptions {
    pub(super) fn selects_features(&self) -> bool {
        self.list_feature_arguments().next().is_some()
    }

    fn list_feature_arguments(&self) -> impl Iterator<Item = String> {
        let features = self
            .features
            .iter()
            .map(|list| format!("--features={list}"));
        features
            .chain(self.all_features.then(|| "--all-features".into()))
            .chain(
                self.no_default_features
                    .then(|| "--no-default-features".into()),
            )
    }
}

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
    workspace_root: PathBuf,
    target_directory: PathBuf,
    /// Cargo has it since 1.91.
    build_directory: Option<PathBuf>,
}

impl Metadata {
    fn load(directory: &Path, target: BuildTarget) -> Result<Self, ExecutorError> {
        let mut command = create_cargo_command(directory, target)?;
        command.args(["metadata", "--no-deps", "--format-version=1"]);
        serde_json::from_str(&run_cargo(&mut command, directory, "")?)
            .map_err(|error| InvalidInput(format!("cannot parse `cargo metadata`: {error}")))
    }

    /// Runs the build `command` in directories that only this checkout uses. The other parameters are those of `run_cargo`.
    ///
    /// Cargo identifies a package by its path within the workspace, and compares only modification
    /// times. In a shared directory, one checkout would thus get the executable of another.
    fn run_build(
        &self,
        command: &mut Command,
        directory: &Path,
        advice: &str,
    ) -> Result<Executables, ExecutorError> {
        let hash = blake3::hash(self.workspace_root.as_os_str().as_encoded_bytes());
        let subdirectory = Path::new(CHECKOUTS_DIRECTORY_NAME).join(&hash.to_hex()[..16]);
        let mut paths = vec![self.target_directory.join(&subdirectory)];
        command.env("CARGO_TARGET_DIR", &paths[0]);
        // The variable is a template that has no escape for braces. Without it, Cargo uses the target directory.
        let is_template = |path: &&PathBuf| path.to_string_lossy().contains(['{', '}']);
        if let Some(directory) = (self.build_directory.as_ref()).filter(|path| !is_template(path)) {
            paths.push(directory.join(&subdirectory));
            command.env("CARGO_BUILD_BUILD_DIR", &paths[1]);
        }
        paths.dedup();
        let artifacts = ArtifactDirectories {
            workspace_root: &self.workspace_root,
            paths,
        };
        let result = artifacts.track_sources(|| run_cargo(command, directory, advice));
        let (output, lock) = result.map_err(|error| {
            let path = self.target_directory.display();
            InvalidInput(format!("cannot write to {path}: {error}"))
        })?;
        let output = output?;
        let parse_line = |line| Some(serde_json::from_str::<Artifact>(line).ok()?.executable);
        Ok(Executables {
            paths: output.lines().filter_map(parse_line).collect(),
            _lock: lock,
        })
    }
}

/// The paths of a build's executables. Every set of features has the same paths, so other builds of the checkout wait
/// until this is dropped.
#[derive(Debug)]
pub struct Executables {
    paths: Vec<PathBuf>,
    _lock: File,
}

impl Deref for Executables {
    type Target = [PathBuf];

    fn deref(&self) -> &[PathBuf] {
        &self.paths
    }
}

#[derive(Deserialize)]
struct Package {
    manifest_path: PathBuf,
    default_run: Option<String>,
    targets: Vec<Target>,
}

#[derive(Deserialize)]
struct Target {
    name: String,
    kind: Vec<String>,
}

#[derive(Deserialize)]
struct Artifact {
    executable: PathBuf,
}

pub fn build_cargo_project(
    directory: &Path,
    target: BuildTarget,
    options: &CargoOptions,
) -> Result<Build, ExecutorError> {
    let metadata = Metadata::load(directory, target)?;
    let binary_name = select_binary(directory, &metadata)?;
    let mut command = create_cargo_command(directory, target)?;
    command
        .args([
            "rustc",
            "--message-format=json-render-diagnostics",
            "--bin",
            &binary_name,
        ])
        .args(options.list_feature_arguments())
        .args(if options.is_debug {
            DEBUG_PROFILE
        } else {
            RELEASE_PROFILE
        });
    let mut advice = String::new();
    if target == BuildTarget::Wasm {
        command.args(["--target", WASM_TARGET]);
        add_wasm_flags(&mut command, directory)?;
        advice = format!(
            "; if the target is missing, run `rustup target add {WASM_TARGET}` or set \
             {WASM_TOOLCHAIN_VARIABLE} to the `bin` directory of a toolchain that has it"
        );
    } else if cfg!(target_os = "linux") {
        command.arg("--").args(LINUX_FLAGS);
    }
    let executables = metadata.run_build(&mut command, directory, &advice)?;
    let path = (executables.last())
        .ok_or_else(|| InvalidInput(format!("cargo built no executable for {binary_name}")))?;
    Build::open(path)
}

/// Appends `WASM_FLAGS` to the flags of a wasm build. Cargo takes those from only the first of four sources that has any.
fn add_wasm_flags(command: &mut Command, directory: &Path) -> Result<(), ExecutorError> {
    const ENCODED_VARIABLE: &str = "CARGO_ENCODED_RUSTFLAGS";
    let mut overriding_variables = [ENCODED_VARIABLE, "RUSTFLAGS"].into_iter();
    let variable = match overriding_variables.find(|name| std::env::var_os(name).is_some()) {
        Some(variable) => variable,
        None if uses_build_flags(directory)? => BUILD_FLAGS_VARIABLE,
        None => "CARGO_TARGET_WASM32_UNKNOWN_UNKNOWN_RUSTFLAGS",
    };
    let mut flags = std::env::var_os(variable).unwrap_or_default();
    let separator = if variable == ENCODED_VARIABLE {
        "\x1f"
    } else {
        " "
    };
    if !flags.is_empty() {
        flags.push(separator);
    }
    flags.push(WASM_FLAGS.join(separator));
    command.env(variable, flags);
    Ok(())
}

/// Returns true if `build.rustflags` applies to a wasm build in `directory`, because no `target` table has flags for it.
///
/// No stable command prints the configuration. So Cargo lists a package whose dependency needs a `cfg` of those flags.
fn uses_build_flags(directory: &Path) -> Result<bool, ExecutorError> {
    const PROBE_NAME: &str = "syncsim_probe";
    let create_workspace = || {
        let root = tempfile::tempdir()?;
        let package = |name| {
            format!("package.name = '{name}'\npackage.version = '0.0.0'\nlib.path = 'lib.rs'\n")
        };
        let dependency =
            format!("target.'cfg({PROBE_NAME})'.dependencies.{PROBE_NAME}.path = 'dependency'");
        std::fs::create_dir(root.path().join("dependency"))?;
        std::fs::write(
            root.path().join("dependency/Cargo.toml"),
            package(PROBE_NAME),
        )?;
        std::fs::write(
            root.path().join("Cargo.toml"),
            format!("{}{dependency}\n[workspace]", package("root")),
        )?;
        Ok::<_, std::io::Error>(root)
    };
    let root = create_workspace().map_err(|error| {
        ExecutorError::Host(format!("cannot create a temporary package: {error}"))
    })?;
    let output = create_cargo_command(directory, BuildTarget::Wasm)?
        .args(["tree", "--target", WASM_TARGET, "--manifest-path"])
        .arg(root.path().join("Cargo.toml"))
        .env(BUILD_FLAGS_VARIABLE, format!("--cfg={PROBE_NAME}"))
        .stderr(Stdio::piped())
        .output();
    // If rustc refuses another flag, the error has its command line.
    Ok(output.is_ok_and(|output| {
        let text = if output.status.success() {
            output.stdout
        } else {
            output.stderr
        };
        String::from_utf8_lossy(&text).contains(PROBE_NAME)
    }))
}

/// Compiles the binaries of a package or workspace as they are, and returns their paths.
pub fn build_executables(
    directory: &Path,
    options: &CargoOptions,
) -> Result<Executables, ExecutorError> {
    let mut command = create_cargo_command(directory, BuildTarget::Native)?;
    let metadata = Metadata::load(directory, BuildTarget::Native)?;
    command
        .args([
            "build",
            "--message-format=json-render-diagnostics",
            "--bins",
            // The line tables of dependencies would be most of a build.
            "--config=profile.syncsim.package.'*'.debug=false",
        ])
        .args(options.list_feature_arguments())
        .args(if options.is_debug {
            DEBUG_PROFILE
        } else {
            RELEASE_PROFILE
        });
    metadata.run_build(&mut command, directory, "")
}

/// Returns the names of all binaries of the workspace, including those that `build_executables` omits.
pub fn list_binary_names(directory: &Path) -> Result<Vec<String>, ExecutorError> {
    let packages = Metadata::load(directory, BuildTarget::Native)?.packages;
    let targets = packages.into_iter().flat_map(|package| package.targets);
    Ok(targets
        .filter(|it| it.kind == ["bin"])
        .map(|it| it.name)
        .collect())
}

/// Returns the package's only binary, its only binary named `*runner`, or its `default-run`.
fn select_binary(directory: &Path, metadata: &Metadata) -> Result<String, ExecutorError> {
    let manifest_path = directory.join("Cargo.toml");
    let package = (metadata.packages.iter())
        .find(|package| {
            package.manifest_path.canonicalize().ok() == manifest_path.canonicalize().ok()
        })
        .ok_or_else(|| {
            InvalidInput(format!(
                "{} is a workspace; pass the directory of the package that has the runner",
                manifest_path.display()
            ))
        })?;
    let names: Vec<_> = (package.targets.iter())
        .filter(|target| target.kind == ["bin"])
        .map(|target| &target.name)
        .collect();
    let runner_names: Vec<_> = names
        .iter()
        .filter(|name| name.ends_with("runner"))
        .collect();
    match (
        names.as_slice(),
        runner_names.as_slice(),
        &package.default_run,
    ) {
        (&[name], _, _) | (_, &[&name], _) | (_, _, Some(name)) => Ok(name.clone()),
        _ => Err(InvalidInput(format!(
            "{} has the binaries {names:?}; expected one binary that calls `syncsim::define_main!`, \
             or among several, one whose name ends in `runner`",
            manifest_path.display()
        ))),
    }
}

fn create_cargo_command(directory: &Path, target: BuildTarget) -> Result<Command, ExecutorError> {
    let mut command = Command::new("cargo");
    if target == BuildTarget::Wasm
        && let Some(toolchain) = std::env::var_os(WASM_TOOLCHAIN_VARIABLE)
    {
        // The directory may also hold the linker for build scripts.
        let toolchain = Path::new(&toolchain);
        let toolchain = (toolchain.join("rustc").exists().then_some(toolchain))
            .and_then(|toolchain| toolchain.canonicalize().ok())
            .ok_or_else(|| {
                InvalidInput(format!(
                    "{WASM_TOOLCHAIN_VARIABLE}={} has no rustc",
                    toolchain.display()
                ))
            })?;
        let inherited = std::env::var_os("PATH").unwrap_or_default();
        command.env(
            "PATH",
            [toolchain.as_os_str(), &inherited].join(":".as_ref()),
        );
    }
    command
        .current_dir(directory)
        .stdin(Stdio::null())
        .stderr(Stdio::inherit());
    Ok(command)
}

/// Returns cargo's stdout. `advice` is appended to the message of a failed build.
fn run_cargo(
    command: &mut Command,
    directory: &Path,
    advice: &str,
) -> Result<String, ExecutorError> {
    let output = command.output().map_err(|error| {
        InvalidInput(format!(
            "cannot run {:?}: {error}; install Rust",
            command.get_program()
        ))
    })?;
    if !output.status.success() {
        return Err(InvalidInput(format!(
            "cargo failed in {} ({}){advice}",
            directory.display(),
            output.status
        )));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests;
