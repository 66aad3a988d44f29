//! The specification and status of a campaign.

use std::fmt;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::result::{Coverage, HarnessErrorReason};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::failure::FailureGroupKey;
use syncsim_runner::{BuildDigest, ContainmentLevel, EngineDescription, ExecutionLimits};

use super::{
    BuildKey, CodeSharing, CodeSharingStatus, FarmError, GateSpec, GateStatus, Labels, TaskIndex,
};
use crate::document::Document;
use crate::encoding::{
    ProtocolVersion, core_value, encode_canonically, since_version_2, since_version_3,
    since_version_5,
};
use crate::id::{CampaignId, Digest, GateIndex, SeedRange};
use crate::identity::TeamName;
use crate::limits::{MAX_DOCUMENT_BYTES, MAX_NAME_BYTES, MAX_SEED_COUNT};

/// It exceeds `MAX_SEED_COUNT`, so no campaign has as many seeds.
const QUEUE_INDEX_COUNT: u64 = 1 << TaskIndex::BITS;

const MAX_DURATION_MILLIS: u64 = 365 * 24 * 3_600_000;

/// What a campaign runs. It is fixed at submission, but for the seed count of one with a `duration`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignSpec {
    /// For people. It need not be unique.
    pub name: String,
    pub build: BuildDigest,
    /// The submitter's `EngineDescription` of the build, for reports.
    pub engine: Document,
    /// A `syncsim_generator::scenario::Scenario`.
    pub scenario: Document,
    pub seeds: SeedRange,
    /// How many equal results a pass needs: 1 or 2.
    pub execution_count: u8,
    /// The most failures to shrink. `None` shrinks them all.
    pub max_shrink_count: Option<u64>,
    /// Only workers on which the build starts with this environment get the campaign's leases.
    pub environment: Environment,
    /// The limits of a seed's first attempt. Each CPU timeout doubles the next one.
    #[serde(with = "core_value")]
    pub limits: ExecutionLimits,
    /// The submitter's version. The campaign needs a farm and workers that have at least this one.
    #[serde(default, with = "since_version_2")]
    pub protocol_version: ProtocolVersion,
    /// After this time under one lease, a shrink ends with its smallest plan so far.
    #[serde(default, with = "since_version_5")]
    pub shrink_timeout_millis: Option<u64>,
    #[serde(default, with = "since_version_5")]
    pub code_sharing: CodeSharing,
    /// Among the campaigns of its team, a higher one gets job slots first.
    #[serde(default, with = "since_version_5")]
    pub priority: i32,
    /// With it, the farm appends seeds to `seeds` until the time has passed.
    #[serde(default, with = "since_version_5")]
    pub duration: Option<CampaignDuration>,
    #[serde(default, with = "since_version_5")]
    pub labels: Labels,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignDuration {
    pub total_millis: u64,
    /// It counts down while the farm has a leader. The seed range is final once it is 0.
    pub remaining_millis: u64,
    pub min_seed_count: u64,
}

/// The properties of a host that a build's trace hashes may depend on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Environment {
    pub platform: String,
    #[serde(with = "core_value")]
    pub containment_level: ContainmentLevel,
}

impl From<&EngineDescription> for Environment {
    fn from(description: &EngineDescription) -> Self {
        Self {
            platform: description.platform.clone(),
            containment_level: description.containment_level,
        }
    }
}

impl CampaignSpec {
    /// The default of the releases with protocol versions 1 and 2.
    pub const RELEASED_CPU_TIMEOUT_MILLIS: u64 = 300_000;

    /// Describes a task queue as a campaign, whose seeds are the indexes of its tasks.
    pub fn for_queue(build: BuildKey) -> Self {
        Self {
            name: String::new(),
            build: build.digest,
            engine: Document::from_value(&()),
            scenario: Document::from_value(&()),
            seeds: SeedRange {
                first: Seed(0),
                count: QUEUE_INDEX_COUNT,
            },
            execution_count: 1,
            max_shrink_count: Some(0),
            duration: None,
            shrink_timeout_millis: None,
            code_sharing: CodeSharing::Never,
            priority: 0,
            labels: Default::default(),
            environment: build.environment,
            limits: ExecutionLimits::default(),
            protocol_version: ProtocolVersion(3),
        }
    }

    pub fn is_queue(&self) -> bool {
        self.seeds.count == QUEUE_INDEX_COUNT
    }

    /// Returns whether the farm may still append seeds.
    pub fn has_open_range(&self) -> bool {
        self.duration
            .is_some_and(|duration| duration.remaining_millis > 0)
    }

    /// Returns the seeds that the campaign runs however long they take.
    pub fn get_min_seeds(&self) -> SeedRange {
        let min_count = self.duration.map(|duration| duration.min_seed_count);
        SeedRange {
            count: min_count.unwrap_or(self.seeds.count),
            ..self.seeds
        }
    }

    pub fn validate(&self) -> Result<(), FarmError> {
        self.labels.validate()?;
        let SeedRange { first, count } = self.seeds;
        let document_bytes = self.scenario.as_str().len().max(self.engine.as_str().len());
        let names = [&self.name, &self.environment.platform];
        let message = if !(1..=MAX_SEED_COUNT).contains(&count) {
            format!("the seed count is {count}, but must be 1 to {MAX_SEED_COUNT}")
        } else if self.seeds.get_last().is_none() {
            format!(
                "{count} seeds from {first} on extend past the last seed, {}",
                u64::MAX
            )
        } else if !(1..=count).contains(&self.get_min_seeds().count) {
            format!(
                "min_seed_count is {}, but must be 1 to the seed count, {count}",
                self.get_min_seeds().count
            )
        } else if let Some(duration) = self.duration
            && (duration.total_millis > MAX_DURATION_MILLIS
                || duration.remaining_millis > duration.total_millis)
        {
            format!(
                "the duration has remaining_millis {} of total_millis {}; the limit is {MAX_DURATION_MILLIS}",
                duration.remaining_millis, duration.total_millis
            )
        } else if self.duration.is_some() && self.protocol_version < ProtocolVersion(5) {
            format!(
                "protocol_version is {}, but a duration needs 5",
                self.protocol_version
            )
        } else if !(1..=2).contains(&self.execution_count) {
            format!(
                "the execution count is {}, but must be 1 or 2",
                self.execution_count
            )
        } else if self.protocol_version < ProtocolVersion::FIRST {
            "protocol_version is 0, but must be positive".to_owned()
        } else if self.limits.cpu_timeout_millis == 0 {
            "the CPU timeout is 0, but must be positive".to_owned()
        } else if self.limits.handler_timeout_millis == 0 {
            "the handler timeout is 0, but must be positive".to_owned()
        } else if document_bytes > MAX_DOCUMENT_BYTES {
            format!(
                "the scenario or engine description has {document_bytes} bytes; the limit is {MAX_DOCUMENT_BYTES}"
            )
        } else if let Some(name) = names.iter().find(|name| name.len() > MAX_NAME_BYTES) {
            format!(
                "a name has {} bytes; the limit is {MAX_NAME_BYTES}",
                name.len()
            )
        } else {
            return Ok(());
        };
        Err(FarmError::InvalidRequest(message))
    }

    /// Returns the limits of a seed's first attempt. Version 1 has no handler timeout, so one handler
    /// of such a campaign may use the execution's whole CPU time.
    pub fn get_initial_limits(&self) -> ExecutionLimits {
        let mut limits = self.limits;
        if self.protocol_version == ProtocolVersion::FIRST {
            limits.handler_timeout_millis = limits.cpu_timeout_millis;
        }
        limits
    }

    /// Returns whether both campaigns execute and shrink the same seeds in the same way, whatever
    /// their names, priorities, labels, the versions that wrote them and how much of their duration has passed.
    pub fn has_same_work(&self, other: &Self) -> bool {
        let parse_scenario = |spec: &Self| spec.scenario.parse::<Scenario>().ok();
        let has_same_scenario = self.scenario == other.scenario
            || parse_scenario(self).is_some_and(|scenario| Some(scenario) == parse_scenario(other));
        let mut limits = other.limits;
        if self.has_default_cpu_timeout() && other.has_default_cpu_timeout() {
            limits.cpu_timeout_millis = self.limits.cpu_timeout_millis;
        }
        let restated = Self {
            limits,
            name: self.name.clone(),
            engine: self.engine.clone(),
            scenario: self.scenario.clone(),
            code_sharing: self.code_sharing,
            protocol_version: self.protocol_version,
            priority: self.priority,
            seeds: self.seeds,
            duration: self.duration,
            labels: self.labels.clone(),
            ..other.clone()
        };
        let get_request = |spec: &Self| {
            let total_millis = spec.duration.map(|duration| duration.total_millis);
            (spec.get_min_seeds(), total_millis)
        };
        has_same_scenario && restated == *self && get_request(self) == get_request(other)
    }

    /// Returns whether the CPU timeout is the default of the version that submitted the campaign.
    fn has_default_cpu_timeout(&self) -> bool {
        let default_millis = match self.protocol_version <= ProtocolVersion::SECOND {
            true => Self::RELEASED_CPU_TIMEOUT_MILLIS,
            false => ExecutionLimits::default().cpu_timeout_millis,
        };
        self.limits.cpu_timeout_millis == default_millis
    }

    /// Returns the digest of everything but the seed that an execution depends on. Campaigns with equal
    /// input digests must have equal results, unless only one has protocol version 1.
    pub fn compute_input_digest(&self) -> Digest {
        let input = (
            self.build,
            self.scenario.clone(),
            self.environment.clone(),
            self.limits.memory_limit_bytes,
        );
        Digest::from_content(&encode_canonically(&input))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CampaignState {
    /// Accepted, with no saved record, and no lease under the current leader.
    Queued,
    Running,
    /// Every seed has a verdict and every shrink task has ended, as has the submission's gate.
    Complete,
    Canceled,
}

impl CampaignState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Complete | Self::Canceled)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignCounts {
    pub seed_count: u64,
    pub pass_count: u64,
    pub fail_count: u64,
    pub harness_error_count: u64,
    pub pending_count: u64,
    /// Seeds with a verdict and at least two results.
    pub verified_count: u64,
    /// Failures with a shrunk plan.
    pub shrunk_count: u64,
    /// Shrink tasks that have not ended.
    pub pending_shrink_count: u64,
    /// Distinct saved results, including hedges and late duplicates.
    pub result_count: u64,
    /// Counted failed attempts.
    pub attempt_count: u64,
}

/// One line of a campaign list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignOverview {
    pub id: CampaignId,
    pub team: TeamName,
    pub name: String,
    pub state: CampaignState,
    /// Starts at 0, and is incremented whenever a saved verdict changes or a discard affects the campaign.
    pub revision: u64,
    pub counts: CampaignCounts,
    pub submitted_at_unix_millis: u64,
    #[serde(default, with = "since_version_5")]
    pub labels: Labels,
    /// The revision at which the retention policy has removed all but the campaign's summary.
    #[serde(default, with = "since_version_5")]
    pub expired_at_revision: Option<u64>,
}

impl CampaignOverview {
    pub fn is_expired(&self) -> bool {
        self.expired_at_revision.is_some()
    }

    /// Returns whether a machine that took part was discarded when its results could no longer be replaced.
    pub fn is_revised_after_expiry(&self) -> bool {
        self.expired_at_revision
            .is_some_and(|revision| revision < self.revision)
    }

    /// Fails if the campaign has expired. It is not `NotFound`, upon which a client would run it again.
    pub fn require_results(&self) -> Result<(), FarmError> {
        if !self.is_expired() {
            return Ok(());
        }
        Err(FarmError::InvalidRequest(format!(
            "campaign {} has expired under the farm's retention policy; only its summary and an example \
             of each problem are left, which `syncsim history` shows",
            self.id
        )))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CampaignPage {
    pub campaigns: Vec<CampaignOverview>,
    /// Where the next page starts; `None` on the last page.
    pub next: Option<CampaignId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CampaignStatus {
    pub overview: CampaignOverview,
    pub spec: CampaignSpec,
    /// From submission to the last verdict, once there is no pending seed.
    pub verdict_seconds: Option<f64>,
    /// From submission to the end, once the campaign has ended.
    pub total_seconds: Option<f64>,
    pub execution_cpu_seconds: f64,
    /// Largest first.
    pub failure_groups: Vec<FailureGroup>,
    pub harness_error_groups: Vec<HarnessErrorGroup>,
    #[serde(with = "core_value")]
    pub coverage: Coverage,
    /// What the current leader's scheduler knows. It is not durable.
    pub scheduling: Option<SchedulingStatus>,
    /// Whether the farm has any machine or revision of the campaign to list.
    #[serde(default, with = "since_version_3")]
    pub has_provenance: bool,
    /// Only this many of the first seeds can have a record.
    #[serde(default, with = "since_version_3")]
    pub recorded_seed_count: Option<u64>,
    #[serde(default, with = "since_version_5")]
    pub code_sharing: CodeSharingStatus,
    /// In the order of their indexes.
    #[serde(default, with = "since_version_5")]
    pub gates: Vec<GateStatus>,
}

impl CampaignStatus {
    pub fn get_gate(&self, index: GateIndex) -> Option<&GateStatus> {
        self.gates.get(usize::from(index.0))
    }

    pub fn find_gate(&self, spec: &GateSpec) -> Option<&GateStatus> {
        self.gates.iter().find(|gate| gate.spec == *spec)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureGroup {
    #[serde(with = "core_value")]
    pub key: FailureGroupKey,
    pub failure_count: u64,
    /// The seed with the fewest steps after shrinking; among equals, the lowest.
    pub example_seed: Seed,
    pub example_message: String,
    pub example_step_count: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HarnessErrorGroup {
    #[serde(with = "core_value")]
    pub reason: HarnessErrorReason,
    pub seed_count: u64,
    pub example_seed: Seed,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchedulingStatus {
    pub lease_count: u64,
    /// Workers that have started the build in the campaign's environment.
    pub ready_worker_count: u64,
    /// Workers that are downloading or starting the build.
    pub preparing_worker_count: u64,
    /// Workers that cannot run the campaign.
    pub rejecting_worker_count: u64,
    /// Why one of them cannot.
    pub rejection_reason: Option<String>,
    /// From the first offer of the build to a worker until the last worker so far had started it.
    pub build_distribution_seconds: Option<f64>,
    /// The estimated time until the campaign is complete, if it keeps its job slots.
    #[serde(default, with = "since_version_5")]
    pub remaining_seconds: Option<f64>,
    #[serde(default, with = "since_version_5")]
    pub oversized_tasks: Option<OversizedTasks>,
    /// The gates whose tasks no worker can run, each with the reason.
    #[serde(default, with = "since_version_5")]
    pub blocked_gates: Vec<(GateIndex, String)>,
}

/// The tasks that stay pending because they have not fitted into the largest worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OversizedTasks {
    pub task_count: u64,
    /// `None` in a task queue.
    pub first_seed: Option<Seed>,
    pub max_worker_bytes: u64,
    /// Whether one has not fitted three times, so that another program is hardly the cause.
    pub is_confirmed: bool,
}

impl fmt::Display for OversizedTasks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.task_count, self.first_seed) {
            (1, Some(seed)) => write!(formatter, "seed {seed} needs")?,
            (1, None) => write!(formatter, "a task needs")?,
            (count, Some(seed)) => write!(formatter, "{count} seeds, such as {seed}, need")?,
            (count, None) => write!(formatter, "{count} tasks need")?,
        }
        let mebibytes = self.max_worker_bytes >> 20;
        write!(
            formatter,
            " more memory than the largest worker has ({mebibytes} MiB)"
        )
    }
}
