//! The commands of the replicated log. Applying one depends on nothing but the rows.

use serde::{Deserialize, Serialize};
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::encoding::{EncodingError, ProtocolVersion, since_version_4};
use syncsim_farm::id::{CampaignId, Digest, MachineId};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::BuildManifest;
use syncsim_farm::message::{ConclusionEntry, GateSubmission};
use syncsim_farm::record::RecordBatch;
use syncsim_history::SummaryRecord;
use syncsim_runner::BuildDigest;

use super::expiry::Expiry;
use super::submission::Submission;
use super::transaction::{RequestError, Transaction, separate_errors};
use crate::error::StoreError;
use crate::raft::EncodedCommand;
use crate::raft::Reply;
use crate::scheduler::{RangeExtension, SavedLease};

/// Precedes the version of a command. One of version 1 starts with its variant index instead.
const VERSION_MARKER: u8 = 0xff;

/// New variants go last, and are proposed only once their version is enabled.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    AddBuild {
        team: TeamName,
        manifest: BuildManifest,
    },
    SaveRecords(Vec<RecordBatch>),
    SubmitCampaign(Box<Submission>),
    CancelCampaign {
        team: TeamName,
        campaign: CampaignId,
    },
    DeleteCampaign {
        team: TeamName,
        campaign: CampaignId,
    },
    /// Removes a bounded number of the rows of deleted and expired campaigns.
    CollectGarbage,
    /// Every store node has reported that it knows this version.
    EnableVersion(ProtocolVersion),
    StartDiscard {
        idempotency_key: String,
        machines: Vec<MachineId>,
        /// The operator's name for `machines`, which may be that of their host.
        #[serde(default, with = "since_version_4")]
        name: Option<String>,
    },
    /// Discards results from a bounded number of blocks.
    ContinueDiscard,
    /// Adds a build of several blobs. The first manifest is that of its root.
    AddBlobList {
        team: TeamName,
        manifests: Vec<BuildManifest>,
    },
    /// Only a leader of version 4 or earlier proposes it.
    SaveConclusions {
        team: TeamName,
        campaign: CampaignId,
        entries: Vec<ConclusionEntry>,
    },
    /// Precedes the first output of `machine` that a task queue of `team` gets.
    AddQueueMachine {
        team: TeamName,
        machine: MachineId,
        name: Option<String>,
    },
    /// Has no effect on a campaign that has the build.
    RemoveUnusedBuild {
        team: TeamName,
        build: BuildDigest,
    },
    SaveLease(SavedLease),
    AddGate {
        team: TeamName,
        campaign: CampaignId,
        gate: Box<GateSubmission>,
        /// The leader's limits, so that every node decides alike.
        limits: AdmissionConfig,
    },
    /// Updates the judgements of a bounded number of seeds.
    ContinueGateScan,
    /// Moves one campaign's shrink cursor and sharing cursor over a bounded number of blocks.
    ContinueCursors,
    /// Each extension changes a constant number of rows.
    ExtendRanges(Vec<RangeExtension>),
    /// Has no effect if the campaign has changed since the leader read it.
    SaveSummary {
        campaign: CampaignId,
        record: Box<SummaryRecord>,
    },
    /// Indexes a bounded number of the campaigns from before version 5, and requests their summaries.
    ContinueHistoryScan,
    AcceptCampaign {
        team: TeamName,
        campaign: CampaignId,
        source: Digest,
        is_forced: bool,
    },
    /// Removes a bounded number of the campaign's rows, and leaves the rest to `CollectGarbage`.
    ExpireCampaign(Expiry),
    RemoveExpiredCampaign(CampaignId),
    RecordClientGate {
        team: TeamName,
        campaign: CampaignId,
    },
}

impl Operation {
    /// Returns the lowest version that has this variant. An older node could not decode its entry.
    fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::SubmitCampaign(submission) if submission.gate.is_some() => ProtocolVersion(5),
            Self::AddGate { .. }
            | Self::ExtendRanges(_)
            | Self::SaveSummary { .. }
            | Self::ContinueHistoryScan
            | Self::AcceptCampaign { .. }
            | Self::RecordClientGate { .. }
            | Self::ContinueGateScan
            | Self::ContinueCursors => ProtocolVersion(5),
            Self::ExpireCampaign(_) | Self::RemoveExpiredCampaign(_) => ProtocolVersion(5),
            Self::AddBuild { .. }
            | Self::SaveRecords(_)
            | Self::SubmitCampaign(_)
            | Self::CancelCampaign { .. }
            | Self::DeleteCampaign { .. }
            | Self::CollectGarbage
            | Self::EnableVersion(_) => ProtocolVersion::FIRST,
            Self::StartDiscard { .. }
            | Self::ContinueDiscard
            | Self::AddBlobList { .. }
            | Self::SaveConclusions { .. } => ProtocolVersion(3),
            Self::AddQueueMachine { .. } | Self::RemoveUnusedBuild { .. } | Self::SaveLease(_) => {
                ProtocolVersion(4)
            }
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    pub operation: Operation,
    /// The leader's wall clock. It is only reported, and decides nothing.
    pub unix_millis: u64,
}

impl Command {
    /// Omits the fields that `version` lacks. Fails for an operation or a value that it lacks.
    pub fn encode(&self, version: ProtocolVersion) -> Result<EncodedCommand, EncodingError> {
        if version < self.operation.get_min_version() {
            return Err(EncodingError::NewerValue { version });
        }
        let bytes = match version {
            ProtocolVersion::FIRST => version.encode(self),
            _ => version.encode(&(VERSION_MARKER, version, self)),
        };
        Ok(EncodedCommand(bytes?.into_boxed_slice().into()))
    }

    pub fn decode(command: &EncodedCommand) -> Result<Self, StoreError> {
        let (version, payload) = split_version(command);
        let result = version.decode(payload);
        result
            .map_err(|error| StoreError::Corrupt(format!("a log entry cannot be decoded: {error}")))
    }

    /// Returns the manifests of the blobs that a command adds. It decodes no records, which are
    /// nearly all of the log.
    pub fn decode_build_manifests(
        command: &EncodedCommand,
    ) -> Result<Vec<BuildManifest>, StoreError> {
        const SAVE_RECORDS_VARIANT_INDEX: u8 = 1;
        if split_version(command).1.first() == Some(&SAVE_RECORDS_VARIANT_INDEX) {
            return Ok(Vec::new());
        }
        Ok(match Self::decode(command)?.operation {
            Operation::AddBuild { manifest, .. } => vec![manifest],
            Operation::AddBlobList { manifests, .. } => manifests,
            _ => Vec::new(),
        })
    }
}

fn split_version(command: &EncodedCommand) -> (ProtocolVersion, &[u8]) {
    match &command.0[..] {
        [VERSION_MARKER, version, payload @ ..] => (ProtocolVersion(*version), payload),
        payload => (ProtocolVersion::FIRST, payload),
    }
}

impl Transaction<'_> {
    pub fn apply_command(&mut self, command: Command) -> Result<Reply, StoreError> {
        self.unix_millis = command.unix_millis;
        separate_errors(self.apply_operation(command.operation))
    }

    fn apply_operation(
        &mut self,
        operation: Operation,
    ) -> Result<Option<CampaignId>, RequestError> {
        match operation {
            Operation::AddBuild { team, manifest } => self.add_build(&team, vec![manifest])?,
            Operation::AddBlobList { team, manifests } => self.add_build(&team, manifests)?,
            Operation::SaveRecords(batches) => {
                for batch in batches {
                    self.save_records(batch)?;
                }
            }
            Operation::SubmitCampaign(submission) => {
                return self.submit_campaign(*submission).map(Some);
            }
            Operation::CancelCampaign { team, campaign } => {
                self.cancel_campaign(&team, campaign)?
            }
            Operation::DeleteCampaign { team, campaign } => {
                self.delete_campaign(&team, campaign)?
            }
            Operation::SaveConclusions {
                team,
                campaign,
                entries,
            } => self.save_conclusions(&team, campaign, entries)?,
            Operation::AddGate {
                team,
                campaign,
                gate,
                limits,
            } => self.add_later_gate(&team, campaign, *gate, &limits)?,
            Operation::ContinueGateScan => self.continue_gate_scan()?,
            Operation::ContinueCursors => self.continue_cursors()?,
            Operation::ExtendRanges(extensions) => {
                for extension in extensions {
                    self.extend_range(extension)?;
                }
            }
            Operation::ExpireCampaign(expiry) => self.expire_campaign(expiry)?,
            Operation::RemoveExpiredCampaign(id) => self.remove_expired_campaign(id)?,
            Operation::CollectGarbage => self.collect_garbage()?,
            Operation::SaveSummary { campaign, record } => {
                self.rows.save_summary(campaign, *record)?
            }
            Operation::ContinueHistoryScan => self.rows.continue_history_scan()?,
            Operation::AcceptCampaign {
                team,
                campaign,
                source,
                is_forced,
            } => self
                .rows
                .accept_campaign(&team, campaign, source, is_forced)?,
            Operation::RecordClientGate { team, campaign } => {
                self.rows.record_client_gate(&team, campaign)?
            }
            Operation::EnableVersion(version) => {
                let kept_history = self.rows.keeps_history();
                self.rows.enable_version(version);
                if !kept_history && self.rows.keeps_history() {
                    self.rows.start_history_scan()?;
                }
            }
            Operation::StartDiscard {
                idempotency_key,
                mut machines,
                name,
            } => {
                if let Some(name) = name {
                    // Another boot may have saved its first record since the leader listed them.
                    machines = self.rows.find_machines(&name)?;
                    self.discard_host(&idempotency_key, name)?;
                }
                for machine in machines {
                    self.start_discard(&idempotency_key, machine)?;
                }
            }
            Operation::ContinueDiscard => self.continue_discard()?,
            Operation::AddQueueMachine {
                team,
                machine,
                name,
            } => self.rows.add_queue_machine(&team, machine, name)?,
            Operation::SaveLease(lease) => self.rows.save_lease(&lease)?,
            Operation::RemoveUnusedBuild { team, build } => {
                self.remove_unused_build(&team, build)?
            }
        }
        Ok(None)
    }
}
