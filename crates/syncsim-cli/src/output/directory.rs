//! Claims an output directory for one campaign.
//!
//! `campaign.json` is written before any result and says which campaign the directory holds. Results
//! of another campaign are deleted only on request, and files that syncsim did not write never are.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_executor::Build;
use syncsim_farm::id::{CampaignId, ClusterId, Digest, SeedRange, generate_random_u64};
use syncsim_farm::message::{CampaignSpec, Environment};
use syncsim_generator::scenario::Scenario;
use syncsim_report::summary::Summary;
use syncsim_runner::failure::Failure;
use syncsim_runner::{BuildDigest, ExecutionLimits};

use super::deletion::delete_results;
use super::file::{
    TEMPORARY_FILE_PREFIX, remove_path, sync_path, try_lock_exclusively, write_file_atomically,
    write_json_file,
};
use super::hangs::HANGS_DIRECTORY_NAME;
use super::integrity::compute_file_digests;
use crate::error::{CliError, CliResult};

const RECORD_VERSION: u32 = 1;
pub const DEFAULT_PARENT_DIRECTORY: &str = "syncsim-output";
const RECORD_FILE_NAME: &str = "campaign.json";
pub const SUMMARY_FILE_NAME: &str = "summary.json";
pub const VERDICTS_FILE_NAME: &str = "verdicts.jsonl";
pub const HARNESS_ERRORS_FILE_NAME: &str = "harness_errors.jsonl";
pub const SCENARIO_FILE_NAME: &str = "scenario.toml";
pub const HTML_REPORT_FILE_NAME: &str = "report.html";
pub const JUNIT_REPORT_FILE_NAME: &str = "junit.xml";
pub const FAILURES_DIRECTORY_NAME: &str = "failures";
pub const BUILDS_DIRECTORY_NAME: &str = "builds";
pub const FARM_DIRECTORY_NAME: &str = "farm";
/// The files that a campaign writes beside its record. The summary is deleted first.
pub const RESULT_FILE_NAMES: [&str; 6] = [
    SUMMARY_FILE_NAME,
    VERDICTS_FILE_NAME,
    HARNESS_ERRORS_FILE_NAME,
    SCENARIO_FILE_NAME,
    HTML_REPORT_FILE_NAME,
    JUNIT_REPORT_FILE_NAME,
];
const RESULT_DIRECTORY_NAMES: [&str; 4] = [
    FAILURES_DIRECTORY_NAME,
    HANGS_DIRECTORY_NAME,
    BUILDS_DIRECTORY_NAME,
    FARM_DIRECTORY_NAME,
];

/// The content of `campaign.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct CampaignRecord {
    version: u32,
    /// Submitting with this key resumes the campaign.
    pub idempotency_key: String,
    /// The name at the first submission. A later command may spell the scenario's path differently.
    pub name: String,
    /// `None` for a local farm.
    farm: Option<ClusterId>,
    /// `None` until the farm has assigned it.
    pub campaign_id: Option<CampaignId>,
    build: String,
    scenario: Digest,
    first_seed: Seed,
    seed_count: u64,
    execution_count: u8,
    max_shrink_count: Option<u64>,
    pub environment: Environment,
    pub limits: ExecutionLimits,
    /// The digests of the result files by name, as of the last export.
    #[serde(default)]
    pub file_digests: BTreeMap<String, Digest>,
}

impl CampaignRecord {
    pub fn new(
        spec: &CampaignSpec,
        scenario: &Scenario,
        farm: Option<ClusterId>,
        campaign_id: Option<CampaignId>,
    ) -> Self {
        Self {
            version: RECORD_VERSION,
            idempotency_key: format!(
                "{:016x}{:016x}",
                generate_random_u64(),
                generate_random_u64()
            ),
            name: spec.name.clone(),
            farm,
            campaign_id,
            build: spec.build.to_string(),
            scenario: Digest(syncsim_runner::compute_scenario_digest(scenario)),
            first_seed: spec.seeds.first,
            seed_count: spec.seeds.count,
            execution_count: spec.execution_count,
            max_shrink_count: spec.max_shrink_count,
            environment: spec.environment.clone(),
            limits: spec.limits,
            file_digests: BTreeMap::new(),
        }
    }

    /// Returns `None` if `directory` has no record.
    pub fn load(directory: &Path) -> CliResult<Option<Self>> {
        let path = directory.join(RECORD_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let bytes = std::fs::read(&path).map_err(CliError::from_io("read", &path))?;
        match serde_json::from_slice::<Self>(&bytes) {
            Ok(record) if record.version == RECORD_VERSION => Ok(Some(record)),
            _ => Err(CliError::InvalidInput(format!(
                "{} is not a syncsim campaign record of version {RECORD_VERSION}; choose another directory",
                path.display()
            ))),
        }
    }

    /// Returns true if `failure` has this campaign's build and scenario.
    pub fn matches_failure(&self, failure: &Failure) -> bool {
        self.build == failure.build.to_string()
            && self.scenario == Digest(syncsim_runner::compute_scenario_digest(&failure.scenario))
    }

    /// Returns true if `summary` has this campaign's build, seeds and execution count.
    pub fn matches_summary(&self, summary: &Summary) -> bool {
        self.build == summary.build
            && self.first_seed == summary.first_seed
            && self.seed_count == summary.seed_count
            && self.execution_count == summary.execution_count
    }

    pub fn get_seeds(&self) -> SeedRange {
        SeedRange {
            first: self.first_seed,
            count: self.seed_count,
        }
    }

    /// Returns the file name of the build in `builds/`.
    pub fn get_build_name(&self) -> &std::ffi::OsStr {
        Path::new(&self.build).file_name().unwrap_or_default()
    }

    /// Returns the name and value of everything that makes it a different campaign.
    fn list_properties(&self) -> [(&'static str, String); 10] {
        let Environment {
            platform,
            containment_level,
        } = &self.environment;
        [
            ("build", self.build.clone()),
            ("scenario digest", self.scenario.to_string()),
            ("first seed", self.first_seed.to_string()),
            ("seed count", self.seed_count.to_string()),
            ("execution count", self.execution_count.to_string()),
            (
                "maximum shrink count",
                self.max_shrink_count
                    .map_or("unlimited".to_owned(), |count| count.to_string()),
            ),
            (
                "environment",
                format!("{platform} with containment {containment_level:?}"),
            ),
            (
                "CPU timeout",
                format!("{}ms", self.limits.cpu_timeout_millis),
            ),
            (
                "memory limit",
                format!("{} MiB", self.limits.memory_limit_bytes >> 20),
            ),
            (
                "farm",
                self.farm
                    .map_or("local".to_owned(), |farm| farm.to_string()),
            ),
        ]
    }

    fn describe_difference(&self, requested: &Self) -> Option<String> {
        let mut pairs = self
            .list_properties()
            .into_iter()
            .zip(requested.list_properties());
        if let Some(((name, saved), (_, requested))) =
            pairs.find(|(saved, requested)| saved != requested)
        {
            return Some(format!("its {name} is {saved}, not {requested}"));
        }
        let saved = self.campaign_id?;
        let requested = requested.campaign_id?;
        (saved != requested).then(|| format!("its campaign ID is {saved}, not {requested}"))
    }

    fn get_default_directory_name(&self) -> String {
        let identity = format!("{:?} {:?}", self.list_properties(), self.campaign_id);
        Digest::from_content(identity.as_bytes()).to_string()[..12].to_owned()
    }
}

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
        sync_path(&self.path)?;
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

    /// Saves what replaying a seed needs.
    pub fn save_inputs(&self, build: &Build, scenario: &Scenario) -> CliResult<()> {
        write_file_atomically(&self.get_build_path(build.get_digest()), build.get_bytes())?;
        write_file_atomically(
            &self.path.join(SCENARIO_FILE_NAME),
            scenario.to_toml().as_bytes(),
        )
    }

    /// Records the digests of the other files and then writes `summary`, which vouches for them.
    pub fn save_summary(&self, summary: &Summary) -> CliResult<()> {
        let mut bytes = serde_json::to_vec_pretty(summary).expect("a summary has a JSON encoding");
        bytes.push(b'\n');
        let record = CampaignRecord {
            file_digests: compute_file_digests(&self.path, &bytes)
                .map_err(CliError::from_io("read the results in", &self.path))?,
            ..self.record.clone()
        };
        write_json_file(&self.path.join(RECORD_FILE_NAME), &record)?;
        [FAILURES_DIRECTORY_NAME, BUILDS_DIRECTORY_NAME, ""]
            .into_par_iter()
            .try_for_each(|name| sync_path(&self.path.join(name)))?;
        write_file_atomically(&self.path.join(SUMMARY_FILE_NAME), &bytes)?;
        sync_path(&self.path)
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

pub fn get_relative_failure_path(seed: Seed) -> String {
    format!("{FAILURES_DIRECTORY_NAME}/{seed}.json")
}

fn lock_directory(path: &Path) -> CliResult<File> {
    std::fs::create_dir_all(path)
        .map_err(CliError::from_io("create the output directory", path))?;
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
    match RESULT_FILE_NAMES
        .iter()
        .chain(&RESULT_DIRECTORY_NAMES)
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
    let link = Path::new(DEFAULT_PARENT_DIRECTORY).join("latest");
    if link.is_symlink() {
        _ = std::fs::remove_file(&link);
    }
    _ = std::os::unix::fs::symlink(name, link);
}
