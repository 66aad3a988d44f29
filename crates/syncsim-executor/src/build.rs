//! The build file: a runner with its engine options, files and metadata.
//!
//! The file is the magic bytes, the format version, the BLAKE3 digest of the rest, a
//! length-prefixed manifest, the runner, and the files. It holds no time or path of the host, so
//! equal content gives equal bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Component, Path};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use syncsim_core::engine::EngineOptions;
use syncsim_runner::BuildDigest;
use syncsim_runner::protocol::{EngineConfiguration, append_message, decode_value};

use crate::ExecutorError::{self, IncompatibleHost, InvalidInput};
use crate::file_aliases::list_aliases;
use crate::runner_file::RunnerFile;

pub const MAX_BUILD_BYTES: usize = 256 << 20;
/// The limit of the files if each alias counts as a copy.
const MAX_EXTRACTED_BYTES: usize = 8 * MAX_BUILD_BYTES;
const MAGIC: &[u8] = b"syncsim build\n";
const FORMAT_VERSION: u32 = 1;

/// What a build is made from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BuildContent {
    /// An executable or wasm module whose `main` is from `syncsim::define_main!`.
    pub runner: Vec<u8>,
    pub options: EngineOptions,
    /// By relative path. They are in the working directory of a runner with a child process.
    pub files: BTreeMap<String, Vec<u8>>,
    pub metadata: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    configuration: EngineConfiguration,
    runner_bytes: usize,
    /// The length of each file, in the order in which they follow the runner.
    file_bytes: BTreeMap<String, usize>,
}

/// One file that holds a runner, its engine options and its files. Clones share the bytes.
#[derive(Clone)]
pub struct Build(Arc<ParsedBuild>);

struct ParsedBuild {
    bytes: Vec<u8>,
    digest: BuildDigest,
    configuration: EngineConfiguration,
    runner: Range<usize>,
    files: BTreeMap<String, Range<usize>>,
    runner_file: RunnerFile,
}

impl std::fmt::Debug for Build {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Build({})", self.0.digest)
    }
}

impl Build {
    pub fn new(content: BuildContent) -> Result<Self, ExecutorError> {
        let configuration = EngineConfiguration {
            options: content.options,
            metadata: content.metadata,
        };
        let files = content
            .files
            .iter()
            .map(|(path, bytes)| (path.as_str(), bytes.as_slice()));
        Self::assemble(configuration, &content.runner, &files.collect())
    }

    fn assemble(
        configuration: EngineConfiguration,
        runner: &[u8],
        files: &BTreeMap<&str, &[u8]>,
    ) -> Result<Self, ExecutorError> {
        let manifest = Manifest {
            configuration,
            runner_bytes: runner.len(),
            file_bytes: files
                .iter()
                .map(|(&path, bytes)| (path.into(), bytes.len()))
                .collect(),
        };
        let mut header = [MAGIC, &FORMAT_VERSION.to_le_bytes(), &[0; blake3::OUT_LEN]].concat();
        let body_offset = header.len();
        append_message(&mut header, &manifest);
        let parts = [&header, runner].into_iter().chain(files.values().copied());
        let mut bytes = Vec::from_iter(parts).concat();
        let checksum = blake3::hash(&bytes[body_offset..]);
        bytes[body_offset - blake3::OUT_LEN..body_offset].copy_from_slice(checksum.as_bytes());
        Self::parse(bytes)
    }

    /// Reads a build file, or wraps a bare runner.
    pub fn open(path: &Path) -> Result<Self, ExecutorError> {
        let add_path = |message| format!("{}: {message}", path.display());
        Self::from_bytes(read_bounded_file(path)?).map_err(|error| match error {
            InvalidInput(message) => InvalidInput(add_path(message)),
            IncompatibleHost(message) => IncompatibleHost(add_path(message)),
            error => error,
        })
    }

    /// Opens the bundled runner of the reference engine.
    pub fn open_reference() -> Result<Self, ExecutorError> {
        Self::from_bytes(read_bundled_runner("syncsim-reference-runner")?)
    }

    /// Parses a build file, or wraps a bare runner.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, ExecutorError> {
        if bytes.starts_with(MAGIC) {
            return Self::parse(bytes);
        }
        Self::new(BuildContent {
            runner: bytes,
            ..BuildContent::default()
        })
    }

    fn parse(bytes: Vec<u8>) -> Result<Self, ExecutorError> {
        if bytes.len() > MAX_BUILD_BYTES {
            return Err(InvalidInput(format!(
                "the build has {} bytes; the limit is {MAX_BUILD_BYTES}",
                bytes.len()
            )));
        }
        let (manifest, mut offset) = parse_header(&bytes)?;
        let mut take_range = |length: usize| {
            let range = offset..offset.saturating_add(length);
            offset = range.end;
            range
        };
        let runner = take_range(manifest.runner_bytes);
        let mut files: BTreeMap<_, _> = (manifest.file_bytes.into_iter())
            .map(|(path, length)| (path, take_range(length)))
            .collect();
        if offset != bytes.len() {
            return Err(report_corruption());
        }
        for (alias, path) in list_aliases(&manifest.configuration.metadata) {
            let range = files.get(&path).ok_or_else(report_corruption)?.clone();
            files.insert(alias, range);
        }
        let extracted_bytes: usize = files.values().map(Range::len).sum();
        if extracted_bytes > MAX_EXTRACTED_BYTES {
            return Err(InvalidInput(format!(
                "the build's files have {extracted_bytes} bytes with their repetitions; the limit is \
                 {MAX_EXTRACTED_BYTES}"
            )));
        }
        files.keys().try_for_each(|path| validate_file_path(path))?;
        Ok(Self(Arc::new(ParsedBuild {
            runner_file: RunnerFile::inspect(&bytes[runner.clone()])?,
            digest: BuildDigest(blake3::hash(&bytes).into()),
            bytes,
            configuration: manifest.configuration,
            runner,
            files,
        })))
    }

    /// Returns the build with exactly these engine options.
    pub fn replace_options(&self, options: &EngineOptions) -> Result<Self, ExecutorError> {
        if options == self.get_options() {
            return Ok(self.clone());
        }
        let configuration = EngineConfiguration {
            options: options.clone(),
            metadata: self.get_metadata().clone(),
        };
        let aliases = list_aliases(self.get_metadata());
        let files = (self.list_files()).filter(|(path, _)| !aliases.contains_key(*path));
        Self::assemble(configuration, self.get_runner(), &files.collect())
    }

    pub fn get_options(&self) -> &EngineOptions {
        &self.0.configuration.options
    }

    pub fn get_metadata(&self) -> &BTreeMap<String, String> {
        &self.0.configuration.metadata
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The BLAKE3 digest of `get_bytes`.
    pub fn is_wasm(&self) -> bool {
        self.get_runner_file().is_wasm()
    }

    pub fn get_digest(&self) -> BuildDigest {
        self.0.digest
    }

    /// Such as `x86_64-linux` or `wasm32`.
    pub fn get_platform(&self) -> &str {
        &self.0.runner_file.platform
    }

    pub(crate) fn get_configuration(&self) -> &EngineConfiguration {
        &self.0.configuration
    }

    pub(crate) fn get_runner(&self) -> &[u8] {
        &self.0.bytes[self.0.runner.clone()]
    }

    pub(crate) fn get_runner_file(&self) -> &RunnerFile {
        &self.0.runner_file
    }

    pub(crate) fn find_file(&self, path: &str) -> Option<&[u8]> {
        Some(&self.0.bytes[self.0.files.get(path)?.clone()])
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = (&str, &[u8])> {
        (self.0.files.iter()).map(|(path, range)| (path.as_str(), &self.0.bytes[range.clone()]))
    }
}

/// Returns the manifest and the offset of the runner.
fn parse_header(bytes: &[u8]) -> Result<(Manifest, usize), ExecutorError> {
    let (version, rest) = bytes[MAGIC.len()..]
        .split_first_chunk()
        .ok_or_else(report_corruption)?;
    let version = u32::from_le_bytes(*version);
    if version != FORMAT_VERSION {
        return Err(InvalidInput(format!(
            "the build has format version {version}, but this syncsim reads version {FORMAT_VERSION}"
        )));
    }
    let (_, body) = (rest.split_first_chunk())
        .filter(|(checksum, body)| blake3::hash(body) == **checksum)
        .ok_or_else(report_corruption)?;
    let (manifest, rest) = (body.split_first_chunk())
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize))
        .ok_or_else(report_corruption)?;
    let manifest = decode_value(manifest).map_err(|_| report_corruption())?;
    Ok((manifest, bytes.len() - rest.len()))
}

fn report_corruption() -> ExecutorError {
    InvalidInput("the build is truncated or was altered".into())
}

fn validate_file_path(path: &str) -> Result<(), ExecutorError> {
    let is_name = |component| matches!(component, Component::Normal(_));
    if path.is_empty() || !Path::new(path).components().all(is_name) {
        return Err(InvalidInput(format!(
            "the build's file {path:?} must have a relative path without `..`"
        )));
    }
    Ok(())
}

fn read_bounded_file(path: &Path) -> Result<Vec<u8>, ExecutorError> {
    let report = |cause: String| InvalidInput(format!("cannot read {}: {cause}", path.display()));
    let metadata = path.metadata().map_err(|error| report(error.to_string()))?;
    if !metadata.is_file() {
        return Err(report("it is not a regular file".into()));
    }
    if metadata.len() > MAX_BUILD_BYTES as u64 {
        return Err(report(format!(
            "it has {} bytes; the limit for a build is {MAX_BUILD_BYTES}",
            metadata.len()
        )));
    }
    std::fs::read(path).map_err(|error| report(error.to_string()))
}

/// Reads the runner `name` that is installed beside the running executable.
pub fn read_bundled_runner(name: &str) -> Result<Vec<u8>, ExecutorError> {
    let executable = (std::env::current_exe().and_then(|path| path.canonicalize()))
        .map_err(|error| ExecutorError::Host(format!("cannot locate this executable: {error}")))?;
    // Cargo puts tests and examples one directory below the binaries.
    let path = (executable.ancestors().skip(1).take(2))
        .map(|directory| directory.join(name))
        .find(|path| path.is_file())
        .ok_or_else(|| {
            InvalidInput(format!(
                "{name} is missing beside {}; install all the binaries of syncsim-cli together",
                executable.display()
            ))
        })?;
    read_bounded_file(&path)
}
