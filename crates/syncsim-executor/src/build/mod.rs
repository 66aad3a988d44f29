//! The build file: a runner with its engine options, files and metadata.
//!
//! The file is a [`BlobList`] followed by its blobs, of which the first is the [`index`] and the
//! others hold the runner and the files. It has no time or path of the host, so equal content gives
//! equal bytes.

mod file_content;
mod index;
mod local_cache;
mod packing;
mod size_limit;
mod version_1;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Component, Path};
use std::sync::Arc;

use syncsim_blob::{
    BUILD_MAGIC, Blob, BlobCache, BlobId, BlobList, MAX_BUILD_BYTES, map_in_parallel,
};
use syncsim_core::engine::EngineOptions;
use syncsim_runner::BuildDigest;
use syncsim_runner::composition::Composition;
use syncsim_runner::protocol::EngineConfiguration;

pub use self::file_content::FileContent;
pub use self::index::BuildLayout;
pub use self::local_cache::{find_local_cache, find_user_cache_directory, store_blob, store_file};
pub use self::packing::MIN_LARGE_FILE_BYTES;
pub use self::size_limit::SizeBudget;
use crate::ExecutorError::{self, Host, IncompatibleHost, InvalidInput};
use crate::runner_file::RunnerFile;

/// The limit of what is read into memory as a whole: a bare runner, or a build of version 1.
const MAX_SINGLE_BLOB_BYTES: u64 = 512 << 20;
/// The limit of the files if each repetition counts as a copy.
const MAX_EXTRACTED_BYTES: u64 = 8 * MAX_BUILD_BYTES;
/// The name of a file that stands for its empty directory. It is not extracted.
pub const EMPTY_DIRECTORY_MARKER: &str = ".syncsim-empty-directory";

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

/// A runner, its engine options and its files. Clones share them, and those of a build that was
/// opened from a file or a cache stay on the disk.
#[derive(Clone)]
pub struct Build(Arc<ParsedBuild>);

struct ParsedBuild {
    /// The root, and then the blobs that it lists.
    blobs: Vec<Blob>,
    layout: BuildLayout,
    runner_file: RunnerFile,
    cache: Option<BlobCache>,
}

impl std::fmt::Debug for Build {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Build({})", self.get_digest())
    }
}

impl Build {
    pub fn new(content: BuildContent) -> Result<Self, ExecutorError> {
        let hash_file = |(path, bytes)| (path, FileContent::from(bytes));
        Self::from_layout(BuildLayout {
            configuration: EngineConfiguration {
                options: content.options,
                metadata: content.metadata,
            },
            runner: content.runner.into(),
            files: BTreeMap::from_iter(map_in_parallel(content.files, hash_file)),
        })
    }

    /// Returns the build of a project whose engine runs in child processes.
    pub fn from_project_files(
        files: BTreeMap<String, FileContent>,
        metadata: BTreeMap<String, String>,
    ) -> Result<Self, ExecutorError> {
        let options = EngineOptions::new();
        Self::from_layout(BuildLayout {
            configuration: EngineConfiguration { options, metadata },
            runner: read_bundled_runner("syncsim-stdio-runner")?.into(),
            files,
        })
    }

    /// Returns the same build with its blobs in `cache`.
    pub(crate) fn copy_to_cache(&self, cache: &BlobCache) -> Result<Self, ExecutorError> {
        cache.add_build(&self.0.blobs).map_err(report_read_error)?;
        let blobs = self
            .0
            .blobs
            .iter()
            .map(|blob| cache.get_blob(blob.get_id()));
        Self::from_blobs(blobs.collect(), Some(cache.clone()))
    }

    pub(crate) fn from_layout(layout: BuildLayout) -> Result<Self, ExecutorError> {
        let blobs = packing::create_blobs(&layout)?;
        let list = BlobList(blobs.iter().map(Blob::get_id).collect());
        if let Err(error) = list.validate() {
            return Err(size_limit::report_invalid_size(error, &layout));
        }
        let root = Blob::from_content(list.encode());
        Self::from_blobs([root].into_iter().chain(blobs).collect(), None)
    }

    /// Opens a build file and verifies all of it, or wraps a bare runner.
    pub fn open(path: &Path) -> Result<Self, ExecutorError> {
        let file = Arc::new(open_bounded_file(
            path,
            MAX_BUILD_BYTES + BlobList::MAX_ENCODED_BYTES,
        )?);
        let metadata = file.metadata();
        let metadata = metadata.map_err(|error| report_unreadable_file(path, error))?;
        let result = match decode_blob_list(BufReader::new(&*file)) {
            Ok(Some(list)) => Self::from_list(&list, metadata.len(), |id, offset| {
                Blob::from_file_range(id, file.clone(), offset)
            }),
            Ok(None) => Self::from_bytes(read_bounded_file(path)?),
            Err(error) => Err(error),
        };
        let add_path = |message| format!("{}: {message}", path.display());
        result.map_err(|error| match error {
            InvalidInput(message) => InvalidInput(add_path(message)),
            IncompatibleHost(message) => IncompatibleHost(add_path(message)),
            Host(message) => Host(add_path(message)),
        })
    }

    /// Opens the bundled runner of the reference engine.
    pub fn open_reference() -> Result<Self, ExecutorError> {
        Self::from_bytes(read_bundled_runner("syncsim-reference-runner")?)
    }

    /// Parses a build file, or wraps a bare runner.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, ExecutorError> {
        match decode_blob_list(&bytes[..])? {
            Some(list) => Self::from_list(&list, bytes.len() as u64, |id, offset| {
                Blob::from_content(bytes[offset as usize..][..id.size_bytes as usize].to_vec())
            }),
            None if bytes.starts_with(BUILD_MAGIC) => {
                Self::from_blobs(vec![Blob::from_content(bytes)], None)
            }
            None => Self::new(BuildContent {
                runner: bytes,
                ..BuildContent::default()
            }),
        }
    }

    /// `get_blob` returns the blob at an offset of the build file, which has `file_bytes`.
    fn from_list(
        list: &BlobList,
        file_bytes: u64,
        get_blob: impl Fn(BlobId, u64) -> Blob,
    ) -> Result<Self, ExecutorError> {
        let mut blobs = vec![Blob::from_content(list.encode())];
        let mut offset = blobs[0].get_id().size_bytes;
        if offset + list.count_bytes() != file_bytes {
            return Err(report_corruption());
        }
        for &id in &list.0 {
            blobs.push(get_blob(id, offset));
            offset += id.size_bytes;
        }
        let is_intact =
            |(blob, id): (&Blob, &BlobId)| blob.get_id() == *id && blob.verify_content().is_ok();
        if map_in_parallel(blobs[1..].iter().zip(&list.0), is_intact).contains(&false) {
            return Err(report_corruption());
        }
        Self::from_blobs(blobs, None)
    }

    /// `blobs` are a root and the blobs that it lists. `cache` has them, if it is given.
    pub fn from_blobs(blobs: Vec<Blob>, cache: Option<BlobCache>) -> Result<Self, ExecutorError> {
        let layout = match &blobs[..] {
            [_, index, data @ ..] => index::decode_index(index, data)?,
            _ => version_1::decode_build(blobs.first().ok_or_else(report_corruption)?)?,
        };
        let extracted_bytes: u64 = layout.files.values().map(FileContent::get_size).sum();
        if extracted_bytes > MAX_EXTRACTED_BYTES {
            return Err(InvalidInput(format!(
                "the build's files have {extracted_bytes} bytes with their repetitions; the limit is \
                 {MAX_EXTRACTED_BYTES}"
            )));
        }
        (layout.files.keys()).try_for_each(|path| validate_file_path(path))?;
        Ok(Self(Arc::new(ParsedBuild {
            runner_file: RunnerFile::inspect(&layout.runner.read_bytes()?)?,
            blobs,
            layout,
            cache,
        })))
    }

    /// Returns the build with exactly these engine options.
    pub fn replace_options(&self, options: &EngineOptions) -> Result<Self, ExecutorError> {
        if options == self.get_options() {
            return Ok(self.clone());
        }
        let mut layout = self.0.layout.clone();
        layout.configuration.options = options.clone();
        Self::from_layout(layout)
    }

    pub(crate) fn add_file(
        &self,
        path: String,
        content: FileContent,
    ) -> Result<Self, ExecutorError> {
        let mut layout = self.0.layout.clone();
        layout.files.insert(path, content);
        Self::from_layout(layout)
    }

    pub fn get_options(&self) -> &EngineOptions {
        &self.get_configuration().options
    }

    pub fn get_metadata(&self) -> &BTreeMap<String, String> {
        &self.get_configuration().metadata
    }

    /// Returns whether the metadata of the build, or of any of its parts, has `key`.
    pub(crate) fn has_part_with_key(&self, key: &str) -> bool {
        let composition = Composition::from_metadata(self.get_metadata()).and_then(Result::ok);
        let parts = composition.unwrap_or_default().parts;
        let part_metadata = parts.iter().map(|part| &part.metadata);
        part_metadata
            .chain([self.get_metadata()])
            .any(|metadata| metadata.contains_key(key))
    }

    /// Returns the root, and then the blobs that it lists.
    pub fn list_blobs(&self) -> &[Blob] {
        &self.0.blobs
    }

    /// Returns the size of the build file.
    pub fn count_bytes(&self) -> u64 {
        (self.0.blobs.iter().map(|blob| blob.get_id().size_bytes)).sum()
    }

    /// Writes the build file.
    pub fn write_to(&self, output: &mut dyn Write) -> io::Result<()> {
        (self.0.blobs.iter()).try_for_each(|blob| blob.copy_to(output))
    }

    pub fn is_wasm(&self) -> bool {
        self.get_runner_file().is_wasm()
    }

    /// Returns the digest of the root, which covers all content.
    pub fn get_digest(&self) -> BuildDigest {
        self.0.blobs[0].get_id().digest
    }

    /// Such as `x86_64-linux` or `wasm32`.
    pub fn get_platform(&self) -> &str {
        &self.0.runner_file.platform
    }

    pub(crate) fn get_configuration(&self) -> &EngineConfiguration {
        &self.0.layout.configuration
    }

    pub(crate) fn get_cache(&self) -> Option<&BlobCache> {
        self.0.cache.as_ref()
    }

    pub(crate) fn get_runner(&self) -> &FileContent {
        &self.0.layout.runner
    }

    pub(crate) fn get_runner_file(&self) -> &RunnerFile {
        &self.0.runner_file
    }

    pub(crate) fn find_file(&self, path: &str) -> Option<&FileContent> {
        self.0.layout.files.get(path)
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = (&str, &FileContent)> {
        (self.0.layout.files.iter()).map(|(path, content)| (path.as_str(), content))
    }
}

fn decode_blob_list(input: impl Read) -> Result<Option<BlobList>, ExecutorError> {
    BlobList::decode(input).map_err(|error| InvalidInput(error.to_string()))
}

/// A blob of an open build is unreadable or damaged, which is a fault of the machine.
fn report_read_error(error: io::Error) -> ExecutorError {
    Host(format!("cannot read the build: {error}"))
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

fn report_unreadable_file(path: &Path, cause: impl Display) -> ExecutorError {
    InvalidInput(format!("cannot read {}: {cause}", path.display()))
}

fn open_bounded_file(path: &Path, max_bytes: u64) -> Result<File, ExecutorError> {
    let report = |cause: String| report_unreadable_file(path, cause);
    let metadata = path.metadata().map_err(|error| report(error.to_string()))?;
    if !metadata.is_file() {
        return Err(report("it is not a regular file".into()));
    }
    if metadata.len() > max_bytes {
        return Err(report(format!(
            "it has {} bytes; the limit for a build is {max_bytes}",
            metadata.len()
        )));
    }
    File::open(path).map_err(|error| report(error.to_string()))
}

fn read_bounded_file(path: &Path) -> Result<Vec<u8>, ExecutorError> {
    let mut bytes = Vec::new();
    let result = open_bounded_file(path, MAX_SINGLE_BLOB_BYTES)?.read_to_end(&mut bytes);
    result.map_err(|error| report_unreadable_file(path, error))?;
    Ok(bytes)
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
