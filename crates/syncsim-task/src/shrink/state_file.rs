//! The file in which a shrink keeps its state, so that it continues after an interruption.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use syncsim_core::plan::Plan;
use syncsim_farm::id::CampaignId;
use syncsim_runner::{BuildDigest, ExecutionLimits};
use syncsim_shrink::{ShrinkState, hash_plan};

pub struct ShrinkStateFile {
    directory: PathBuf,
    path: PathBuf,
}

impl ShrinkStateFile {
    /// Returns the hidden file of `directory` for a shrink of `plan` on `build`. A state has the results of executions,
    /// which depend on `limits` too.
    pub fn new(directory: &Path, build: BuildDigest, plan: &Plan, limits: ExecutionLimits) -> Self {
        let key = blake3::hash(format!("{} {limits:?}", hash_plan(plan)).as_bytes());
        Self {
            // The parent of a bare file name is empty.
            directory: Path::new(".").join(directory),
            path: directory.join(format!(".shrink-{build}-{}", &key.to_hex()[..32])),
        }
    }

    /// Returns the file of the same shrink in `campaign`. A discard applies only to the campaigns that
    /// exist, so a later one must not load a state that may rest on the discarded machine.
    pub fn restrict_to_campaign(mut self, campaign: CampaignId) -> Self {
        self.path.as_mut_os_string().push(format!("-{campaign}"));
        self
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

    pub fn remove_state(&self) {
        // A short search has saved none.
        _ = std::fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use syncsim_generator::generate_plan;

    use super::*;

    #[test]
    fn state_is_loaded_only_under_its_own_limits() {
        let directory = tempfile::tempdir().unwrap();
        let build: BuildDigest = "0".repeat(64).parse().unwrap();
        let plan =
            generate_plan(&Default::default(), &Default::default(), Default::default()).unwrap();
        let open_file = |limits| ShrinkStateFile::new(directory.path(), build, &plan, limits);
        let limits = ExecutionLimits::default();
        let bytes = ShrinkState::default().to_bytes();
        open_file(limits).save_state(&bytes).unwrap();
        assert!(open_file(limits).load_state().is_some());
        let with_less_memory = ExecutionLimits {
            memory_limit_bytes: 1 << 20,
            ..limits
        };
        for other_limits in [with_less_memory, limits.multiply_timeouts(2)] {
            assert_eq!(open_file(other_limits).load_state(), None);
        }
    }
}
