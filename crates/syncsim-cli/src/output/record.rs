//! The record of the campaign that an output directory belongs to.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, ClusterId, Digest, SeedRange, generate_random_u64};
use syncsim_farm::message::{CampaignSpec, Environment};
use syncsim_generator::scenario::Scenario;
use syncsim_report::summary::Summary;
use syncsim_runner::ExecutionLimits;
use syncsim_runner::failure::Failure;

use super::paths::RECORD_FILE_NAME;
use crate::error::{CliError, CliResult};
use crate::input::read_text;

const MAX_RECORD_BYTES: usize = 16 << 20;
const RECORD_VERSION: u32 = 1;

/// The content of `campaign.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct CampaignRecord {
    pub(super) version: u32,
    /// Submitting with this key resumes the campaign.
    pub idempotency_key: String,
    /// The name at the first submission. A later command may spell the scenario's path differently.
    pub name: String,
    /// `None` for a local farm.
    pub(super) farm: Option<ClusterId>,
    /// `None` until the farm has assigned it.
    pub campaign_id: Option<CampaignId>,
    pub(super) build: String,
    pub(super) scenario: Digest,
    pub(super) first_seed: Seed,
    /// With `duration_millis`, the minimum.
    pub(super) seed_count: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) duration_millis: Option<u64>,
    pub(super) execution_count: u8,
    pub(super) max_shrink_count: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) shrink_timeout_millis: Option<u64>,
    pub environment: Environment,
    pub limits: ExecutionLimits,
    /// The digests of the result files by name, as of the last export.
    #[serde(default)]
    pub file_digests: BTreeMap<String, Digest>,
    /// Whether the farm's campaign repeats an earlier one, whose verdicts it must not change.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recomputing: bool,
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
            seed_count: spec.get_min_seeds().count,
            duration_millis: spec.duration.map(|duration| duration.total_millis),
            execution_count: spec.execution_count,
            max_shrink_count: spec.max_shrink_count,
            shrink_timeout_millis: spec.shrink_timeout_millis,
            environment: spec.environment.clone(),
            limits: spec.limits,
            file_digests: BTreeMap::new(),
            is_recomputing: false,
        }
    }

    /// Returns `None` if `directory` has no record.
    pub fn load(directory: &Path) -> CliResult<Option<Self>> {
        let path = directory.join(RECORD_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        match serde_json::from_str::<Self>(&read_text(&path, MAX_RECORD_BYTES)?) {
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
            && self.seed_count == summary.min_seed_count.unwrap_or(summary.seed_count)
            && self.allows_seed_count(summary.seed_count)
            && self.execution_count == summary.execution_count
    }

    pub fn has_same_scenario(&self, other: &Self) -> bool {
        self.scenario == other.scenario
    }

    /// Returns every seed that the campaign can have.
    pub fn get_possible_seeds(&self) -> SeedRange {
        let seeds = SeedRange {
            first: self.first_seed,
            count: self.seed_count,
        };
        match self.duration_millis {
            Some(_) => seeds.extend_to_limit(),
            None => seeds,
        }
    }

    pub fn allows_seed_count(&self, seed_count: u64) -> bool {
        (self.seed_count..=self.get_possible_seeds().count).contains(&seed_count)
    }

    /// Returns the file name of the build in `builds/`.
    pub fn get_build_name(&self) -> &std::ffi::OsStr {
        Path::new(&self.build).file_name().unwrap_or_default()
    }

    /// Returns the name and value of everything that makes it a different campaign.
    fn list_properties(&self) -> [(&'static str, String); 12] {
        let Environment {
            platform,
            containment_level,
        } = &self.environment;
        [
            ("build", self.build.clone()),
            ("scenario digest", self.scenario.to_string()),
            ("first seed", self.first_seed.to_string()),
            ("seed count", self.describe_seed_count()),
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
            (
                "handler timeout",
                format!("{}ms", self.limits.handler_timeout_millis),
            ),
            (
                "shrink timeout",
                self.shrink_timeout_millis
                    .map_or("unlimited".to_owned(), |millis| format!("{millis}ms")),
            ),
        ]
    }

    fn describe_seed_count(&self) -> String {
        match self.duration_millis {
            Some(millis) => format!("at least {} with a duration of {millis}ms", self.seed_count),
            None => self.seed_count.to_string(),
        }
    }

    pub(super) fn describe_difference(&self, requested: &Self) -> Option<String> {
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

    pub fn get_default_directory_name(&self) -> String {
        let mut properties = self.list_properties().to_vec();
        // The names of earlier releases omit the properties that they did not have.
        if self.shrink_timeout_millis.is_none() {
            properties.pop();
            if self.limits.handler_timeout_millis
                == ExecutionLimits::default().handler_timeout_millis
            {
                properties.pop();
            }
        }
        let identity = format!("{properties:?} {:?}", self.campaign_id);
        Digest::from_content(identity.as_bytes()).to_string()[..12].to_owned()
    }
}
