//! Claims an output directory for one campaign.
//!
//! `campaign.json` is written before any result and says which campaign the directory holds. Results
//! of another campaign are deleted only on request, and files that syncsim did not write never are.

use std::fs::File;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_executor::Build;
use syncsim_farm::id::CampaignId;
use syncsim_generator::scenario::Scenario;
use syncsim_report::summary::Summary;
use syncsim_runner::BuildDigest;

use super::deletion::delete_results;
use super::file::{
    TEMPORARY_FILE_PREFIX, create_directory, remove_path, sync_path, try_lock_exclusively,
    write_file_atomically, write_json_file,
};
use super::integrity::compute_file_digests;
use super::paths::{
    BUILDS_DIRECTORY_NAME, COMPARISON_FILE_NAME, FAILURES_DIRECTORY_NAME, RECORD_FILE_NAME,
    SCENARIO_FILE_NAME, SUMMARY_FILE_NAME, get_relative_failure_path, list_reserved_names,
};
use super::record::CampaignRecord;
use super::saved_build::save_build;
use crate::error::{CliError, CliResult};

pub const DEFAULT_PARENT_DIRECTORY: &str = "syncsim-output";
pub const LATEST_LINK_NAME: &str = "latest";

/// A directory that holds one campaign and that this process has locked.
pub struct OutputDirectory {
    pub path: PathBuf,
    pub record: CampaignRecord,
    _locked_directory: File,
}

impl OutputDirectory {
    /// Claims `path`, or a default that depends on `record`. If the directory already holds that
    /// campaign, its results and its record are kept.
    pub fn claim(
        path: Option<&Path>,
        record: CampaignRecord,
        should_overwrite: bool,
    ) -> CliResult<Self> {
        let default_name = record.get_default_directory_name();
        let is_default = path.is_none();
        let path = path.map_or_else(
            || Path::new(DEFAULT_PARENT_DIRECTORY).join(&default_name),
            Path::to_owned,
        );
        let locked_directory = lock_directory(&path)?;
        let record = match CampaignRecord::load(&path)? {
            Some(saved) if should_overwrite => {
                delete_results(&path, &saved, &record)?;
                record
            }
            Some(saved) => match saved.describe_difference(&record) {
                None => CampaignRecord {
                    campaign_id: saved.campaign_id.or(record.campaign_id),
                    ..saved
                },
                Some(difference) => {
                    return Err(CliError::InvalidInput(format!(
                        "output directory {} holds another campaign: {difference}\n\
                         Choose another --output-directory, or pass --overwrite to delete those results.",
                        path.display()
                    )));
                }
            },
            None => check_no_foreign_results(&path).map(|()| record)?,
        };
        let directory = Self {
            path,
            record,
            _locked_directory: locked_directory,
        };
        directory.prepare_layout()?;
        if is_default {
            link_latest_directory(&default_name);
        }
        Ok(directory)
    }

    fn prepare_layout(&self) -> CliResult<()> {
        write_json_file(&self.path.join(RECORD_FILE_NAME), &self.record)?;
        for name in ["", FAILURES_DIRECTORY_NAME, BUILDS_DIRECTORY_NAME] {
            let path = self.path.join(name);
            std::fs::create_dir_all(&path).map_err(CliError::from_io("create", &path))?;
            for entry in path
                .read_dir()
                .map_err(CliError::from_io("read", &path))?
                .flatten()
            {
                if entry
                    .file_name()
                    .to_string_lossy()
                    .starts_with(TEMPORARY_FILE_PREFIX)
                {
                    remove_path(&entry.path())?;
                }
            }
        }
        Ok(())
    }

    pub fn save_campaign_id(&mut self, campaign_id: CampaignId) -> CliResult<()> {
        self.record.campaign_id = Some(campaign_id);
        write_json_file(&self.path.join(RECORD_FILE_NAME), &self.record)
    }

    /// Returns the function that saves what replaying a seed needs.
    pub fn prepare_inputs(
        &self,
        build: &Build,
        scenario: &Scenario,
    ) -> impl FnOnce() -> CliResult<()> + use<> {
        let directory = self.path.clone();
        let build = build.clone();
        let scenario = scenario.to_toml();
        move || {
            write_file_atomically(&directory.join(SCENARIO_FILE_NAME), scenario.as_bytes())?;
            save_build(&directory.join(BUILDS_DIRECTORY_NAME), &build)
        }
    }

    /// Records the digests of the other files and then writes `summary`, which vouches for them.
    pub fn save_summary(&self, summary: &Summary) -> CliResult<()> {
        let mut bytes = serde_json::to_vec_pretty(summary).expect("a summary has a JSON encoding");
        bytes.push(b'\n');
        let record = CampaignRecord {
            file_digests: compute_file_digests(&self.path, summary, &bytes)
                .map_err(CliError::from_io("read the results in", &self.path))?,
            is_recomputing: false,
            ..self.record.clone()
        };
        write_json_file(&self.path.join(RECORD_FILE_NAME), &record)?;
        [FAILURES_DIRECTORY_NAME, BUILDS_DIRECTORY_NAME]
            .into_par_iter()
            .try_for_each(|name| sync_path(&self.path.join(name)))?;
        write_file_atomically(&self.path.join(SUMMARY_FILE_NAME), &bytes)
    }

    pub fn get_build_path(&self, digest: BuildDigest) -> PathBuf {
        self.path
            .join(BUILDS_DIRECTORY_NAME)
            .join(digest.to_string())
    }

    pub fn get_failure_path(&self, seed: Seed) -> PathBuf {
        self.path.join(get_relative_failure_path(seed))
    }
}

fn lock_directory(path: &Path) -> CliResult<File> {
    create_directory(path)?;
    let directory = File::open(path).map_err(CliError::from_io("open", path))?;
    if !try_lock_exclusively(&directory).map_err(CliError::from_io("lock", path))? {
        return Err(CliError::InvalidInput(format!(
            "output directory {} is in use by another syncsim process; wait for it, or choose another --output-directory",
            path.display()
        )));
    }
    Ok(directory)
}

fn check_no_foreign_results(path: &Path) -> CliResult<()> {
    match list_reserved_names()
        .chain([COMPARISON_FILE_NAME])
        .find(|name| path.join(name).symlink_metadata().is_ok())
    {
        None => Ok(()),
        Some(name) => Err(CliError::InvalidInput(format!(
            "output directory {} contains {name} but no {RECORD_FILE_NAME}, so it is not a campaign's \
             and is left unchanged; choose another --output-directory",
            path.display()
        ))),
    }
}

/// The link is a convenience, so a file system without symbolic links is not an error.
fn link_latest_directory(name: &str) {
    let link = Path::new(DEFAULT_PARENT_DIRECTORY).join(LATEST_LINK_NAME);
    if link.is_symlink() {
        _ = std::fs::remove_file(&link);
    }
    _ = std::os::unix::fs::symlink(name, link);
}
