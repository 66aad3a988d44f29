//! A campaign's row, and its end: completion and cancellation.

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::encoding::{ProtocolVersion, since_version_3, since_version_4, since_version_5};
use syncsim_farm::id::{CampaignId, Digest, GateIndex, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{
    CampaignCounts, CampaignOverview, CampaignSpec, CampaignState, CodeSharingStatus, FarmError,
    GateState, ShrinkState,
};
use syncsim_runner::BuildDigest;

use super::gate::row::Gate;
use super::key::get_block_index;
use super::key::{self, CampaignData};
use super::rows::Rows;
use super::seed::SeedDetail;
use super::submission::Submission;
use super::transaction::{RequestError, Transaction};
use crate::error::StoreError;
use crate::scheduler::{SavedLease, SchedulerEvent};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Totals {
    pub last_campaign_id: u64,
    pub active_campaign_count: u64,
    pub reserved_bytes: u64,
}

/// The order in which a campaign's failures are offered a shrink task.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum ShrinkOrder {
    /// For a campaign that shrinks all failures or none, or that precedes protocol version 5.
    #[default]
    ByArrival,
    /// With the cursor, which is `None` after the last seed or task.
    BySeed(Option<Seed>),
}

impl ShrinkOrder {
    fn for_spec(spec: &CampaignSpec) -> Self {
        match spec.max_shrink_count {
            Some(count @ 1..) if count < spec.seeds.count || spec.has_open_range() => {
                Self::BySeed(Some(spec.seeds.first))
            }
            _ => Self::ByArrival,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SharingState {
    pub status: CodeSharingStatus,
    /// The index of the first block that may still have a pass from shared code alone.
    pub cursor: Option<u64>,
}

/// What changes as a campaign runs, and the parts of its specification that saving a record needs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Campaign {
    pub overview: CampaignOverview,
    pub idempotency_key: String,
    pub build: BuildDigest,
    pub input_digest: Digest,
    pub seeds: SeedRange,
    pub execution_count: u8,
    /// How many more failures get a shrink task.
    pub remaining_shrink_count: u64,
    /// No block from this index on has a record.
    pub block_end: u64,
    pub cpu_micros: u64,
    pub decided_at_unix_millis: Option<u64>,
    pub ended_at_unix_millis: Option<u64>,
    /// Whether any of its records has a machine, or any of its seeds a list of revisions.
    #[serde(default, with = "since_version_3")]
    pub has_provenance: bool,
    /// That of its specification. It is `None` if the store had no version 4 at the submission.
    #[serde(default, with = "since_version_4")]
    pub protocol_version: Option<ProtocolVersion>,
    /// In the order of their indexes.
    #[serde(default, with = "since_version_5")]
    pub(super) gates: Vec<Gate>,
    #[serde(default, with = "since_version_5")]
    pub(super) shrink_order: ShrinkOrder,
    /// What is left of its duration. `seeds` grows only while this is positive.
    #[serde(default, with = "since_version_5")]
    pub(super) remaining_millis: u64,
    #[serde(default, with = "since_version_5")]
    pub(super) sharing: SharingState,
    /// Whether it has expired without a problem, whose example would need `build`.
    #[serde(default, with = "since_version_5")]
    pub(super) has_released_build: bool,
    /// See [`syncsim_farm::message::HistoryEntry::has_client_gate`].
    #[serde(default, with = "since_version_5")]
    pub(super) has_client_gate: bool,
}

impl Campaign {
    pub(super) fn new(id: CampaignId, submission: &Submission, unix_millis: u64) -> Self {
        let spec = &submission.spec;
        Self {
            overview: CampaignOverview {
                id,
                team: submission.team.clone(),
                name: spec.name.clone(),
                state: CampaignState::Queued,
                revision: 0,
                counts: CampaignCounts {
                    seed_count: spec.seeds.count,
                    pending_count: spec.seeds.count,
                    ..CampaignCounts::default()
                },
                submitted_at_unix_millis: unix_millis,
                labels: spec.labels.clone(),
                expired_at_revision: None,
            },
            idempotency_key: submission.idempotency_key.clone(),
            build: spec.build,
            input_digest: spec.compute_input_digest(),
            seeds: spec.seeds,
            execution_count: spec.execution_count,
            remaining_shrink_count: spec.max_shrink_count.unwrap_or(u64::MAX),
            block_end: get_block_index(spec.seeds.first),
            cpu_micros: 0,
            decided_at_unix_millis: None,
            ended_at_unix_millis: None,
            has_provenance: false,
            protocol_version: Some(spec.protocol_version),
            gates: Vec::new(),
            has_released_build: false,
            has_client_gate: false,
            shrink_order: ShrinkOrder::for_spec(spec),
            remaining_millis: spec
                .duration
                .map_or(0, |duration| duration.remaining_millis),
            sharing: SharingState::default(),
        }
    }

    pub fn get_id(&self) -> CampaignId {
        self.overview.id
    }

    /// Returns whether a seed waits for its verdict or its shrink.
    pub(super) fn has_pending_seed_work(&self) -> bool {
        !self.has_offered_all_shrinks() || self.overview.counts.pending_shrink_count > 0
    }

    /// Returns whether the seed range is final, and each of its seeds has a verdict.
    fn is_decided(&self) -> bool {
        self.overview.counts.pending_count == 0
            && self.remaining_millis == 0
            && self.sharing.cursor.is_none()
    }

    pub(super) fn has_ended_code_sharing(&self) -> bool {
        self.sharing.status.mismatch_seed.is_some()
    }

    pub(super) fn has_shrink_cursor(&self) -> bool {
        matches!(self.shrink_order, ShrinkOrder::BySeed(Some(_)))
    }

    /// Returns whether every seed has a verdict, and every failure has had its offer of a shrink task.
    pub(super) fn has_offered_all_shrinks(&self) -> bool {
        self.is_decided() && !self.has_shrink_cursor()
    }

    /// Returns one build for each reference that it holds: its own, and until it expires those of its gates.
    pub fn list_builds(&self) -> impl Iterator<Item = BuildDigest> {
        let gates = self.gates.iter().filter(|_| !self.overview.is_expired());
        let gate_builds = gates.flat_map(|gate| gate.spec.list_builds());
        let own_build = (!self.has_released_build).then_some(self.build);
        own_build
            .into_iter()
            .chain(gate_builds.map(|build| build.digest))
    }

    pub(super) fn list_gate_indexes(&self) -> impl Iterator<Item = GateIndex> + use<> {
        (0..self.gates.len() as u8).map(GateIndex)
    }

    /// The campaign must have that gate.
    pub(super) fn get_gate(&self, index: GateIndex) -> &Gate {
        &self.gates[usize::from(index.0)]
    }

    pub(super) fn get_gate_mut(&mut self, index: GateIndex) -> &mut Gate {
        &mut self.gates[usize::from(index.0)]
    }

    /// `index` may be any value, such as that of a worker's record.
    pub(super) fn find_running_gate(&self, index: GateIndex) -> Option<&Gate> {
        let gate = self.gates.get(usize::from(index.0));
        gate.filter(|gate| gate.state == GateState::Running)
    }

    pub(super) fn has_running_gate(&self) -> bool {
        self.gates.iter().any(|gate| !gate.state.has_ended())
    }

    /// Gives the seed a shrink task, unless `max_shrink_count` seeds have had one.
    pub(super) fn request_shrink(&mut self, detail: &mut SeedDetail) {
        if self.remaining_shrink_count > 0 {
            self.remaining_shrink_count -= 1;
            detail.shrink = ShrinkState::Pending;
        }
    }

    /// `detail` had a shrink task before its last change. If it has none now, another failure may have it.
    pub(super) fn return_canceled_shrink(&mut self, detail: &SeedDetail) {
        if !detail.has_shrink_task() {
            self.remaining_shrink_count = self.remaining_shrink_count.saturating_add(1);
        }
    }
}

impl Rows {
    pub(super) fn get_totals(&self) -> Result<Totals, StoreError> {
        Ok(self.get(key::TOTALS)?.unwrap_or_default())
    }

    pub(super) fn get_spec(&self, campaign: CampaignId) -> Result<CampaignSpec, StoreError> {
        self.get_required(&key::encode_data(campaign, CampaignData::Spec))
    }

    /// Returns the specification with the seeds and the remaining duration that the campaign has now.
    pub(super) fn get_current_spec(&self, campaign: &Campaign) -> Result<CampaignSpec, StoreError> {
        let mut spec = self.get_spec(campaign.get_id())?;
        spec.seeds = campaign.seeds;
        if let Some(duration) = &mut spec.duration {
            duration.remaining_millis = campaign.remaining_millis;
        }
        Ok(spec)
    }

    pub(super) fn get_campaign(
        &self,
        campaign: CampaignId,
    ) -> Result<Option<Campaign>, StoreError> {
        self.get(&key::encode_campaign(campaign))
    }

    /// Returns `None` for a campaign that is deleted or has expired.
    pub(super) fn find_full_campaign(
        &self,
        id: CampaignId,
    ) -> Result<Option<Campaign>, StoreError> {
        let campaign = self.get_campaign(id)?;
        Ok(campaign.filter(|campaign| !campaign.overview.is_expired()))
    }

    /// Like [`Self::get_team_campaign`], but fails for a campaign that has expired.
    pub fn get_full_campaign(
        &self,
        team: &TeamName,
        id: CampaignId,
    ) -> Result<Campaign, RequestError> {
        let campaign = self.get_team_campaign(team, id)?;
        campaign.overview.require_results()?;
        Ok(campaign)
    }

    pub fn get_team_campaign(
        &self,
        team: &TeamName,
        id: CampaignId,
    ) -> Result<Campaign, RequestError> {
        match self.get_campaign(id)? {
            Some(campaign) if campaign.overview.team == *team => Ok(campaign),
            Some(_) => Err(FarmError::PermissionDenied(format!(
                "campaign {id} does not belong to team {team}"
            )))?,
            None => Err(FarmError::NotFound(format!("campaign {id}")))?,
        }
    }

    /// Returns whether earlier workers may have reported the newer outcomes of `campaign` as `internal_error`. Its results
    /// then differ from those of a campaign with the same input for which they do not.
    pub(super) fn has_downgraded_results(&self, campaign: &Campaign) -> Result<bool, StoreError> {
        let version = match campaign.protocol_version {
            _ if !self.has_version_4() => return Ok(false),
            Some(version) => version,
            None => self.get_spec(campaign.get_id())?.protocol_version,
        };
        Ok(version <= ProtocolVersion::FIRST)
    }

    pub(super) fn save_lease(&mut self, saved: &SavedLease) -> Result<(), StoreError> {
        let id = saved.held.lease.campaign;
        if self.find_full_campaign(id)?.is_some() {
            self.put(key::encode_data(id, CampaignData::SavedLease), saved);
        }
        Ok(())
    }
}

impl Transaction<'_> {
    /// Writes the row back, and completes the campaign and its gates if nothing is pending.
    pub(super) fn save_campaign(&mut self, mut campaign: Campaign) -> Result<(), StoreError> {
        if !campaign.overview.state.has_ended() {
            self.advance_sharing_cursor(&mut campaign)?;
            self.advance_shrink_cursor(&mut campaign)?;
        }
        if !campaign.overview.state.has_ended() && campaign.has_offered_all_shrinks() {
            self.request_deferred_shrinks(&mut campaign)?;
            self.request_returned_shrinks(&mut campaign)?;
        }
        self.update_gate_states(&mut campaign)?;
        if !campaign.overview.state.has_ended() {
            campaign.overview.state = CampaignState::Running;
            if campaign.is_decided() {
                (campaign.decided_at_unix_millis).get_or_insert(self.unix_millis);
            }
            let is_awaited = |gate: &Gate| gate.is_submitted && !gate.state.has_ended();
            if !campaign.has_pending_seed_work() && !campaign.gates.iter().any(is_awaited) {
                return self.end_campaign(campaign, CampaignState::Complete);
            }
        }
        self.rows.put_campaign(&campaign)
    }

    /// Makes a complete campaign run again, with every seed decided. It was admitted once, so no
    /// limit applies. The caller saves the row.
    pub(super) fn reopen_campaign(&mut self, campaign: &mut Campaign) -> Result<(), StoreError> {
        if campaign.overview.state != CampaignState::Complete {
            return Ok(());
        }
        let id = campaign.get_id();
        campaign.overview.state = CampaignState::Running;
        campaign.ended_at_unix_millis = None;
        let mut totals = self.rows.get_totals()?;
        totals.active_campaign_count += 1;
        self.rows.put(key::TOTALS.to_vec(), &totals);
        let active_prefix = key::encode_active_campaigns(&campaign.overview.team);
        let reserved_bytes = 0_u64;
        self.rows
            .put(key::append_number(active_prefix, id.0), &reserved_bytes);
        self.events
            .extend(self.rows.create_decided_campaign_events(campaign)?);
        Ok(())
    }

    fn end_campaign(
        &mut self,
        mut campaign: Campaign,
        state: CampaignState,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        campaign.overview.state = state;
        campaign.remaining_millis = 0;
        campaign.ended_at_unix_millis = Some(self.unix_millis);
        let active_prefix = key::encode_active_campaigns(&campaign.overview.team);
        let active_key = key::append_number(active_prefix, id.0);
        let mut totals = self.rows.get_totals()?;
        totals.active_campaign_count -= 1;
        totals.reserved_bytes -= self.rows.get_required::<u64>(&active_key)?;
        self.rows.put(key::TOTALS.to_vec(), &totals);
        self.rows.remove(active_key);
        if self.rows.has_version_4() {
            self.rows
                .remove(key::encode_data(id, CampaignData::SavedLease));
        }
        self.rows.put_campaign(&campaign)?;
        if !campaign.has_running_gate() {
            self.events
                .push(SchedulerEvent::CampaignRemoved { campaign: id });
        }
        Ok(())
    }

    pub(super) fn cancel_campaign(
        &mut self,
        team: &TeamName,
        id: CampaignId,
    ) -> Result<(), RequestError> {
        let mut campaign = self.rows.get_team_campaign(team, id)?;
        let had_running_gate = campaign.has_running_gate();
        self.cancel_gates(&mut campaign);
        if !campaign.overview.state.has_ended() {
            self.end_campaign(campaign, CampaignState::Canceled)?;
        } else if had_running_gate {
            self.rows.put_campaign(&campaign)?;
        }
        Ok(())
    }
}
