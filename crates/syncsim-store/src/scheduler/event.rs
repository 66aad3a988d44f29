//! What the scheduler learns from the committed state.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_farm::id::{CampaignId, GateIndex, MachineId, SeedRange, WorkerId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BuildManifest, CampaignSpec, Environment, HeldLease};
use syncsim_farm::record::TaskKind;
use syncsim_farm::verdict::{Evidence, decide_verdict};
use syncsim_runner::AttemptFailureCause;

/// A change of the committed state. Events state absolute values, so repeating one has no effect.
///
/// A new leader sends `CampaignAdded` for each campaign that has not ended, then one event for each
/// range of seeds with a verdict, each pending seed with a record and each pending shrink task. It
/// then sends `GateAdded` for each running gate, and one event for each of that gate's pending tasks.
///
/// A campaign that has ended is added too, with all seeds decided, for as long as it has a running gate.
#[derive(Clone, Debug, PartialEq)]
pub enum SchedulerEvent {
    /// Every seed starts as pending, without records.
    CampaignAdded {
        campaign: CampaignId,
        definition: Box<CampaignDefinition>,
    },
    /// The campaign is complete, canceled or deleted, and has no running gate.
    CampaignRemoved {
        campaign: CampaignId,
    },
    /// The seeds that it adds are pending, without records.
    RangeExtended(RangeExtension),
    /// These seeds have a verdict.
    SeedsDecided {
        campaign: CampaignId,
        seeds: SeedRange,
    },
    /// The seed has a new result or failed attempt and is still pending, or has lost its verdict.
    SeedProgressed {
        campaign: CampaignId,
        seed: Seed,
        progress: SeedProgress,
    },
    /// An audit has failed, so no further execution of the campaign shares code.
    CodeSharingEnded {
        campaign: CampaignId,
    },
    /// A shrink task was created, or has a new failed attempt and is still pending.
    ShrinkPending {
        campaign: CampaignId,
        seed: Seed,
        task: PendingShrink,
    },
    ShrinkEnded {
        campaign: CampaignId,
        seed: Seed,
    },
    /// The gate is running. It starts without tasks.
    GateAdded {
        campaign: CampaignId,
        gate: GateIndex,
        definition: Box<GateDefinition>,
    },
    /// The gate is complete or canceled. That ends its tasks.
    GateRemoved {
        campaign: CampaignId,
        gate: GateIndex,
    },
    /// A task of a gate can run, or has a new failed attempt and is still pending.
    GateTaskPending {
        campaign: CampaignId,
        kind: TaskKind,
        seed: Seed,
        attempts: AttemptCounts,
    },
    GateTaskEnded {
        campaign: CampaignId,
        kind: TaskKind,
        seed: Seed,
    },
    /// An earlier leader has saved this lease. Only a new leader sends it, after the campaign's seeds.
    LeaseInherited(SavedLease),
    /// The campaigns up to `last_campaign` accept no record of `machine`.
    MachineDiscarded {
        machine: MachineId,
        last_campaign: CampaignId,
    },
    /// The same for every machine whose name is `HOST/BOOT_ID`.
    HostDiscarded {
        host: String,
        last_campaign: CampaignId,
    },
}

/// The seed count and the remaining duration of a campaign, as the log stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeExtension {
    pub campaign: CampaignId,
    pub seed_count: u64,
    /// 0 makes the range final.
    pub remaining_millis: u64,
}

/// The latest lease of a campaign's lowest pending seed, as the log stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedLease {
    pub worker: WorkerId,
    pub machine: MachineId,
    pub held: HeldLease,
    /// The workers that were lost with its seeds before it was granted.
    pub loss_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CampaignDefinition {
    pub team: TeamName,
    pub spec: CampaignSpec,
    pub manifest: BuildManifest,
    /// For a task queue, the newest campaign of its team. The queue has the discards of that campaign.
    pub last_team_campaign: Option<CampaignId>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct GateDefinition {
    pub triage_version: u32,
    /// The baseline and the fixed build, without duplicates and without the campaign's own build.
    pub builds: Vec<(BuildManifest, Environment)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeedProgress {
    /// From `count_missing_results`; at least 1.
    pub missing_result_count: u8,
    /// Whether the saved results all shared code, and the verdict needs one that does not.
    pub needs_separate_contexts: bool,
    /// The machine of the saved result, if there is one.
    pub result_machine: Option<MachineId>,
    /// Whether a saved result has reported the seed's coverage.
    pub has_coverage: bool,
    pub attempts: AttemptCounts,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingShrink {
    pub oracle: Oracle,
    /// The violation's failure kind, or the location of a hang.
    pub kind: String,
    pub is_hang: bool,
    pub attempts: AttemptCounts,
}

/// The saved failed attempts of one task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptCounts {
    pub total_count: u8,
    pub cpu_timeout_count: u8,
    pub handler_timeout_count: u8,
    pub memory_limit_count: u8,
    /// The kills and lost workers since the latest execution that gave a result or reached a limit.
    pub successive_fault_count: u8,
}

impl AttemptCounts {
    pub fn add_attempt(&mut self, cause: AttemptFailureCause) {
        let increment =
            |count: &mut u8, is_match: bool| *count = count.saturating_add(is_match.into());
        increment(&mut self.total_count, true);
        increment(&mut self.cpu_timeout_count, cause.is_timeout());
        increment(
            &mut self.handler_timeout_count,
            cause == AttemptFailureCause::HandlerTimeout,
        );
        increment(
            &mut self.memory_limit_count,
            cause == AttemptFailureCause::MemoryLimit,
        );
        match cause.is_timeout() || cause == AttemptFailureCause::MemoryLimit {
            true => self.successive_fault_count = 0,
            false => increment(&mut self.successive_fault_count, true),
        }
    }

    /// Returns the greater of each two counts.
    pub(super) fn merge_counts(self, other: Self) -> Self {
        Self {
            total_count: self.total_count.max(other.total_count),
            cpu_timeout_count: self.cpu_timeout_count.max(other.cpu_timeout_count),
            handler_timeout_count: self.handler_timeout_count.max(other.handler_timeout_count),
            memory_limit_count: self.memory_limit_count.max(other.memory_limit_count),
            successive_fault_count: (self.successive_fault_count).max(other.successive_fault_count),
        }
    }

    /// Returns the evidence of a seed that has only these attempts.
    pub fn create_evidence(self) -> Evidence<'static> {
        let limit_count = (self.cpu_timeout_count).saturating_add(self.memory_limit_count);
        Evidence {
            attempt_count: limit_count.max(self.successive_fault_count).into(),
            handler_timeout_count: self.handler_timeout_count.into(),
            memory_limit_count: self.memory_limit_count.into(),
            ..Evidence::default()
        }
    }

    /// Returns whether these attempts give a seed its verdict.
    pub(super) fn is_final(self) -> bool {
        decide_verdict(1, self.create_evidence()).is_some()
    }
}
