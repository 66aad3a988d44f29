//! What a build of this host says about its programs. docs/hosts/process.md describes the keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use syncsim::runner::RunnerError;
pub use syncsim_stdio::ModelName;

/// The key of `syncsim.toml`, and of the metadata of a build, that selects a host.
pub const HOST_KEY: &str = "host";
/// Its value for this host.
pub const HOST_NAME: &str = "process";
/// The key of the metadata that holds the [`Manifest`] as JSON.
pub const MANIFEST_KEY: &str = "manifest";
/// The directory of a build's files that a guest sees as `/`.
pub const ROOT_DIRECTORY: &str = "root";
/// Where a guest sees the project's files. It is the working directory.
pub const PROJECT_DIRECTORY: &str = "/app";
/// The name of the empty file, which no guest sees, that stands for an empty directory in a build.
pub const DIRECTORY_MARKER: &str = ".syncsim-directory";
/// The suffix of the file that stands for a symbolic link in a build, and holds its absolute target.
pub const LINK_SUFFIX: &str = ".syncsim-link";
/// The time at which every file of a build was last modified, in seconds since the Unix epoch.
pub const IMAGE_MODIFICATION_SECONDS: u32 = 1_700_000_000;

/// Why other platforms can neither make nor run a build of this host.
pub const PLATFORM_REQUIREMENT: &str = "the process host needs Linux on x86_64; on this platform, run syncsim in a Linux container or VM";

/// The programs of a build. A build holds the runner that reads it, so it needs no version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The name of the engine in reports.
    pub name: String,
    /// The model of the client's edits.
    pub model: ModelName,
    /// The keys of the contract, as in the stdio protocol.
    pub contract: Map<String, Value>,
    /// The engine options, with their defaults.
    pub options: BTreeMap<String, String>,
    /// Host names that resolve to the main service, besides those of the services.
    pub host_names: Vec<String>,
    /// The server.
    pub backend: Option<Program>,
    /// The driver of the client library.
    pub client: Option<Program>,
    /// Set only in the temporary builds with which `syncsim build` runs a program in the host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build_step: Option<BuildStep>,
}

/// In such an execution, a node without a program is idle. An idle backend accepts each connection, and resets it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BuildStep {
    /// The file that a node writes to its log once its program has exited with status 0: in lines of
    /// [`OUTPUT_LINE_PREFIX`] and Base64, of which the last has no data.
    pub output_path: Option<String>,
}

/// See [`BuildStep::output_path`].
pub const OUTPUT_LINE_PREFIX: &str = "build step output:";

/// How one kind of node starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Program {
    /// The program and its arguments. In a build, the program is an absolute path.
    pub command: Vec<String>,
    /// The variables that it gets besides the defaults.
    pub environment: BTreeMap<String, String>,
    /// From a directory of the disk to the directory of the project that an empty disk gets there.
    pub initial_files: BTreeMap<String, String>,
}

/// `push rbp` and `mov rbp, rsp`. In some functions, `syncsim build` replaces it by one of the software interrupts below.
pub const FRAME_PROLOGUE: &[u8] = &[0x55, 0x48, 0x89, 0xe5];
/// In Rust's `rust_panic`, which runs after the panic hook. The host then sees a panic that prints nothing.
pub const PANIC_PROLOGUE_REPLACEMENT: &[u8] = &[0xcd, 0xc6, 0x90, 0x90];
/// In the function that the JVM's interpreter calls after each few thousand iterations of a loop. The other threads
/// may run there: the interpreter's counters keep a loop that waits for one of them from being recognized as a spin.
pub const YIELD_PROLOGUE_REPLACEMENT: &[u8] = &[0xcd, 0xc7, 0x90, 0x90];

/// An instruction whose result or duration would differ between machines or executions. `syncsim build` replaces
/// it by a software interrupt, which the host emulates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrappedInstruction {
    /// `cpuid`.
    Cpuid,
    /// `rdtsc`.
    Rdtsc,
    /// `rdtscp`.
    Rdtscp,
    /// `xgetbv`.
    Xgetbv,
    /// `pause`, at which a thread waits for another.
    Pause,
}

/// Returns true if `metadata` is that of a build of this host.
pub fn is_process_build(metadata: &BTreeMap<String, String>) -> bool {
    metadata.get(HOST_KEY).is_some_and(|host| host == HOST_NAME)
}

impl Manifest {
    /// Reads the manifest from the metadata of a build.
    pub fn from_metadata(metadata: &BTreeMap<String, String>) -> Result<Self, RunnerError> {
        let text = metadata.get(MANIFEST_KEY).map_or("", String::as_str);
        serde_json::from_str(text).map_err(|error| {
            RunnerError::InvalidInput(format!(
                "the build has no valid manifest ({error}); make it with `syncsim build`"
            ))
        })
    }
}

impl TrappedInstruction {
    /// Every such instruction.
    pub const ALL: [Self; 5] = [
        Self::Cpuid,
        Self::Rdtsc,
        Self::Rdtscp,
        Self::Xgetbv,
        Self::Pause,
    ];

    /// Returns the bytes of the instruction.
    pub fn get_encoding(self) -> &'static [u8] {
        match self {
            Self::Cpuid => &[0x0f, 0xa2],
            Self::Rdtsc => &[0x0f, 0x31],
            Self::Rdtscp => &[0x0f, 0x01, 0xf9],
            Self::Xgetbv => &[0x0f, 0x01, 0xd0],
            Self::Pause => &[0xf3, 0x90],
        }
    }

    /// Returns as many bytes that trap.
    pub fn get_replacement(self) -> &'static [u8] {
        match self {
            Self::Cpuid => &[0xcd, 0xc1],
            Self::Rdtsc => &[0xcd, 0xc2],
            Self::Rdtscp => &[0xcd, 0xc3, 0x90],
            Self::Xgetbv => &[0xcd, 0xc4, 0x90],
            Self::Pause => &[0xcd, 0xc5],
        }
    }
}

/// Returns `path` from `directory` as an absolute path without `.`, `..` or a trailing slash.
pub fn normalize_path(directory: &str, path: &str) -> String {
    let directory = if path.starts_with('/') { "" } else { directory };
    let mut result = String::with_capacity(directory.len() + path.len() + 1);
    for name in directory.split('/').chain(path.split('/')) {
        match name {
            "" | "." => {}
            ".." => result.truncate(result.rfind('/').unwrap_or(0)),
            _ => result.extend(["/", name]),
        }
    }
    if result.is_empty() {
        "/".into()
    } else {
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_path_leaves_the_root() {
        for (path, expected) in [
            ("a//b/./c/", "/app/a/b/c"),
            ("../../../etc", "/etc"),
            ("/tmp/../..", "/"),
            (".", "/app"),
        ] {
            assert_eq!(normalize_path("/app", path), expected);
        }
    }
}
