//! The file in which a shrink keeps its state, so that it continues after an interruption.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use syncsim_core::plan::Plan;
use syncsim_runner::BuildDigest;
use syncsim_shrink::{ShrinkState, hash_plan};

pub struct ShrinkStateFile {
    directory: PathBuf,
    path: PathBuf,
}

impl ShrinkStateFile {
    /// Returns the hidden file of `directory` for a shrink of `plan` on `build`.
    pub fn new(directory: &Path, build: BuildDigest, plan: &Plan) -> Self {
        Self {
            // The parent of a bare file name is empty.
            directory: Path::new(".").join(directory),
            path: directory.join(format!(".shrink-{build}-{:032x}", hash_plan(plan))),
        }
    }

    /// Returns `None` if the file is missing or damaged.
    pub fn load_state(&self) -> Option<ShrinkState> {
        ShrinkState::from_bytes(&std::fs::read(&self.path).ok()?)
    }

    /// Replaces the file with `bytes` of [`ShrinkState::to_bytes`]. They have a checksum and can be
    /// recomputed, so it does not sync them.
    pub fn save_state(&self, bytes: &[u8]) -> io::Result<()> {
        std::fs::create_dir_all(&self.directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(bytes)?;
        file.persist(&self.path)?;
        Ok(())
    }

    pub fn remove_state(self) {
        // A short search has saved none.
        _ = std::fs::remove_file(self.path);
    }
}
