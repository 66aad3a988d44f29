//! The disk cache of builds. It only saves downloads, so every error here is survivable.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::SystemTime;

use syncsim_farm::id::Digest;
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::BuildManifest;
use syncsim_runner::BuildDigest;

/// Beyond this size, the least recently used files are deleted.
const MAX_CACHE_BYTES: u64 = 2 << 30;
const FILE_SUFFIX: &str = ".build";

#[derive(Clone)]
pub struct BuildCache {
    directory: PathBuf,
}

pub(super) enum CacheLookup {
    Hit(Vec<u8>),
    Miss,
    /// The file did not have its digest, and was deleted.
    Corrupt,
}

impl BuildCache {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// The returned bytes are the ones that were verified, so a later change of the file is harmless.
    pub(super) fn load_build(&self, manifest: &BuildManifest) -> CacheLookup {
        let path = self.get_path(manifest.digest);
        let Ok(metadata) = fs::metadata(&path) else {
            return CacheLookup::Miss;
        };
        if metadata.len() == manifest.size_bytes
            && let Ok(content) = fs::read(&path)
            && Digest::from_content(&content).0 == manifest.digest.0
        {
            _ = File::open(&path).and_then(|file| file.set_modified(SystemTime::now()));
            return CacheLookup::Hit(content);
        }
        tracing::warn!(path = %path.display(), "the cached build is corrupt; downloading it again");
        _ = fs::remove_file(&path);
        CacheLookup::Corrupt
    }

    /// Returns an unverified chunk. The worker that receives it verifies it.
    pub(super) fn read_chunk(&self, build: BuildDigest, index: u32) -> io::Result<Vec<u8>> {
        let file = File::open(self.get_path(build))?;
        let offset = u64::from(index) * BUILD_CHUNK_BYTES as u64;
        let remaining_bytes = file.metadata()?.len().saturating_sub(offset);
        let mut content = vec![0; remaining_bytes.min(BUILD_CHUNK_BYTES as u64) as usize];
        file.read_exact_at(&mut content, offset)?;
        Ok(content)
    }

    pub fn save_build(&self, build: BuildDigest, content: &[u8]) {
        let save = || -> io::Result<()> {
            fs::create_dir_all(&self.directory)?;
            self.remove_old_files(MAX_CACHE_BYTES - content.len() as u64)?;
            let mut file = tempfile::NamedTempFile::with_suffix_in(FILE_SUFFIX, &self.directory)?;
            file.write_all(content)?;
            file.persist(self.get_path(build))?;
            Ok(())
        };
        if let Err(error) = save() {
            tracing::warn!(directory = %self.directory.display(), %error, "cannot cache the build");
        }
    }

    fn remove_old_files(&self, max_bytes: u64) -> io::Result<()> {
        let mut files: Vec<_> = fs::read_dir(&self.directory)?
            .flatten()
            .filter(|entry| entry.file_name().to_string_lossy().ends_with(FILE_SUFFIX))
            .filter_map(|entry| {
                let metadata = entry.metadata().ok()?;
                Some((metadata.modified().ok()?, metadata.len(), entry.path()))
            })
            .collect();
        files.sort();
        let mut total_bytes = 0;
        for (_, size_bytes, path) in files.into_iter().rev() {
            total_bytes += size_bytes;
            if total_bytes > max_bytes {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    fn get_path(&self, build: BuildDigest) -> PathBuf {
        self.directory.join(format!("{build}{FILE_SUFFIX}"))
    }
}
