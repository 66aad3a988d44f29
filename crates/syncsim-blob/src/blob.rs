//! One blob, in memory or on a disk.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use syncsim_runner::BuildDigest;

/// It fits into a core's cache, so that hashing does not read from memory again.
const BUFFER_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub digest: BuildDigest,
    pub size_bytes: u64,
}

impl BlobId {
    pub fn from_content(content: &[u8]) -> Self {
        Self {
            digest: BuildDigest(blake3::hash(content).into()),
            size_bytes: content.len() as u64,
        }
    }
}

#[derive(Clone)]
enum Location {
    Memory(Arc<Vec<u8>>),
    /// The file stays open, so that it may be deleted or replaced meanwhile.
    FileRange {
        file: Arc<File>,
        offset: u64,
    },
    /// A file of a [`crate::BlobCache`].
    Cache(Arc<Path>),
}

/// Clones share the content. A blob on a disk may be damaged at any time, so every method that
/// reads all of it also verifies it.
#[derive(Clone)]
pub struct Blob {
    id: BlobId,
    location: Location,
}

impl Blob {
    pub fn from_content(content: Vec<u8>) -> Self {
        Self {
            id: BlobId::from_content(&content),
            location: Location::Memory(Arc::new(content)),
        }
    }

    /// Returns the current content of the file at `path`, which stays on the disk.
    pub fn from_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(&file)?;
        let id = BlobId {
            digest: BuildDigest(hasher.finalize().into()),
            size_bytes: hasher.count(),
        };
        Ok(Self::from_file_range(id, Arc::new(file), 0))
    }

    pub fn from_file_range(id: BlobId, file: Arc<File>, offset: u64) -> Self {
        let location = Location::FileRange { file, offset };
        Self { id, location }
    }

    pub(crate) fn from_cache_file(id: BlobId, path: PathBuf) -> Self {
        let location = Location::Cache(path.into());
        Self { id, location }
    }

    pub fn get_id(&self) -> BlobId {
        self.id
    }

    /// Returns the read-only, executable file of a cached blob, which may be hard-linked.
    pub fn get_cache_path(&self) -> Option<&Path> {
        match &self.location {
            Location::Cache(path) => Some(path),
            _ => None,
        }
    }

    /// Returns the verified content.
    pub fn read_content(&self) -> io::Result<Arc<Vec<u8>>> {
        if let Location::Memory(content) = &self.location {
            return Ok(content.clone());
        }
        let mut content = Vec::with_capacity(self.id.size_bytes as usize);
        self.copy_to(&mut content)?;
        Ok(Arc::new(content))
    }

    /// Returns the bytes of `range` without verifying them.
    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match &self.location {
            Location::Memory(content) => {
                bytes.copy_from_slice(&content[range.start as usize..range.end as usize]);
            }
            Location::FileRange { file, offset } => {
                file.read_exact_at(&mut bytes, offset + range.start)?;
            }
            Location::Cache(path) => File::open(path)?.read_exact_at(&mut bytes, range.start)?,
        }
        Ok(bytes)
    }

    pub fn verify_content(&self) -> io::Result<()> {
        self.copy_to(&mut io::sink())
    }

    /// Fails after the last write if the content is damaged. A damaged file of a cache is deleted,
    /// so that it is downloaded again.
    pub fn copy_to(&self, output: &mut dyn Write) -> io::Result<()> {
        let is_intact = match &self.location {
            Location::Memory(content) => return output.write_all(content),
            Location::FileRange { file, offset } => self.copy_from_file(file, *offset, output)?,
            Location::Cache(path) => {
                let file = File::open(path).map_err(|error| {
                    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
                })?;
                let is_intact = file.metadata()?.len() == self.id.size_bytes
                    && self.copy_from_file(&file, 0, output)?;
                if !is_intact {
                    _ = std::fs::remove_file(path);
                }
                is_intact
            }
        };
        is_intact.then_some(()).ok_or_else(|| self.report_damage())
    }

    /// Returns whether `file` has this blob's content at `offset`.
    fn copy_from_file(&self, file: &File, offset: u64, output: &mut dyn Write) -> io::Result<bool> {
        let mut hasher = blake3::Hasher::new();
        let mut buffer = vec![0; BUFFER_BYTES.min(self.id.size_bytes) as usize];
        while hasher.count() < self.id.size_bytes {
            let length = BUFFER_BYTES.min(self.id.size_bytes - hasher.count());
            let bytes = &mut buffer[..length as usize];
            match file.read_exact_at(bytes, offset + hasher.count()) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
                result => result?,
            }
            hasher.update(bytes);
            output.write_all(bytes)?;
        }
        Ok(hasher.finalize() == self.id.digest.0)
    }

    fn report_damage(&self) -> io::Error {
        let message = format!("blob {} is truncated or was altered", self.id.digest);
        io::Error::new(io::ErrorKind::InvalidData, message)
    }
}

impl BlobId {
    /// Returns whether the file at `path` has exactly this blob's content.
    pub fn matches_file(self, path: &Path) -> bool {
        let verify = || {
            let file = File::open(path)?;
            let has_size = file.metadata()?.len() == self.size_bytes;
            Blob::from_file_range(self, Arc::new(file), 0).verify_content()?;
            io::Result::Ok(has_size)
        };
        verify().unwrap_or(false)
    }
}
