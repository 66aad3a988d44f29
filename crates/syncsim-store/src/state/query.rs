//! Reads of the state: status, pages of an export, and the scheduler's starting point.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use serde::de::DeserializeOwned;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, SeedRange};
use syncsim_farm::identity::TeamName;
use syncsim_farm::limits::MAX_PAGE_SEED_COUNT;
use syncsim_farm::message::{
    CampaignPage, CampaignSpec, CampaignStatus, CodeSharing, EvidenceMachines, FailureEntry,
    FailurePage, Page, TeamQueue, VerdictEntry, VerdictPage,
};
use syncsim_farm::record::ResultRecord;
use syncsim_farm::verdict::Verdict;

use super::block::{BlockState, get_block_seeds};
use super::build::Build;
use super::campaign::Campaign;
use super::key::get_block_index;
use super::key::{self, CampaignData};
use super::record::push_decided_seeds;
use super::rows::Rows;
use super::seed::SeedDetail;
use super::slot::Slot;
use crate::error::StoreError;
use crate::scheduler::{CampaignDefinition, SchedulerEvent};

/// Entries are not applied while a page is read, so pages are short.
const MAX_VERDICT_PAGE_COUNT: u32 = MAX_PAGE_SEED_COUNT / 4;
const MAX_FAILURE_PAGE_BYTES: usize = 2 << 20;
const MAX_CAMPAIGN_PAGE_COUNT: usize = 1000;

fn create_verdict_entry(seed: Seed, slot: &Slot, execution_count: u8) -> VerdictEntry {
    let first = slot.first_result.as_ref();
    VerdictEntry {
        seed,
        verdict: slot.verdict,
        trace_hash: first.map(|first| first.fingerprint.trace_hash),
        execution_count: slot.count_used_results(execution_count),
        client_count: first.map_or(0, |first| first.client_count),
        edit_count: first.map_or(0, |first| first.edit_count),
        event_count: first.map_or(0, |first| first.event_count),
    }
}

impl Rows {
    pub fn get_campaign_status(&self, campaign: Campaign) -> Result<CampaignStatus, StoreError> {
        let id = campaign.get_id();
        let submitted_at = campaign.overview.submitted_at_unix_millis;
        let to_seconds = |unix_millis: u64| unix_millis.saturating_sub(submitted_at) as f64 / 1e3;
        // The removal of an expired campaign's rows may have taken the members of a group.
        let (failure_groups, harness_error_groups) = if campaign.overview.is_expired() {
            Default::default()
        } else {
            self.list_groups(id)?
        };
        let spec = self.get_current_spec(&campaign)?;
        let gates = self.list_gate_statuses(&campaign)?;
        let block_count = campaign.block_end - get_block_index(campaign.seeds.first);
        let recorded_seed_count = (block_count * key::BLOCK_SEED_COUNT).min(campaign.seeds.count);
        Ok(CampaignStatus {
            // The status of an earlier version's campaign stays as that version gave it.
            recorded_seed_count: (spec.protocol_version >= ProtocolVersion(3))
                .then_some(recorded_seed_count),
            overview: campaign.overview,
            spec,
            verdict_seconds: campaign.decided_at_unix_millis.map(to_seconds),
            total_seconds: campaign.ended_at_unix_millis.map(to_seconds),
            execution_cpu_seconds: campaign.cpu_micros as f64 / 1e6,
            failure_groups,
            harness_error_groups,
            coverage: self.get_coverage(id)?,
            scheduling: None,
            has_provenance: campaign.has_provenance,
            code_sharing: campaign.sharing.status,
            gates,
        })
    }

    pub fn list_campaigns(
        &self,
        team: &TeamName,
        first: CampaignId,
    ) -> Result<CampaignPage, StoreError> {
        let prefix = key::encode_team_campaigns(team);
        let mut page = CampaignPage {
            campaigns: Vec::new(),
            next: None,
        };
        self.scan(
            &prefix,
            &key::append_number(prefix.clone(), first.0),
            |row| {
                let id = CampaignId(key::read_last_number(row.key));
                if page.campaigns.len() == MAX_CAMPAIGN_PAGE_COUNT {
                    page.next = Some(id);
                    return Ok(ControlFlow::Break(()));
                }
                let campaign: Campaign = self.get_required(&key::encode_campaign(id))?;
                page.campaigns.push(campaign.overview);
                Ok(ControlFlow::Continue(()))
            },
        )?;
        Ok(page)
    }

    pub fn find_last_campaign(&self, team: &TeamName) -> Result<Option<CampaignId>, StoreError> {
        let ids = self.list_keys(&key::encode_team_campaigns(team), key::read_last_number)?;
        Ok(ids.last().copied().map(CampaignId))
    }

    /// Returns those of `campaigns` that are deleted or have expired. One whose submission is not applied yet is not.
    pub fn list_deleted_campaigns(
        &self,
        campaigns: Vec<CampaignId>,
    ) -> Result<Vec<CampaignId>, StoreError> {
        let last_id = CampaignId(self.get_totals()?.last_campaign_id);
        let mut deleted_campaigns = Vec::new();
        for id in campaigns {
            if id <= last_id && self.find_full_campaign(id)?.is_none() {
                deleted_campaigns.push(id);
            }
        }
        Ok(deleted_campaigns)
    }

    pub fn list_verdicts(
        &self,
        campaign: &Campaign,
        first: Seed,
        max_count: u32,
    ) -> Result<VerdictPage, StoreError> {
        self.list_slots(campaign, first, max_count, |entries, seed, slot| {
            entries.push(create_verdict_entry(seed, slot, campaign.execution_count));
            Ok(())
        })
    }

    /// Returns the page whose entries `add_slot` makes from up to `max_count` seeds from `first` on.
    pub(super) fn list_slots<T>(
        &self,
        campaign: &Campaign,
        first: Seed,
        max_count: u32,
        mut add_slot: impl FnMut(&mut Vec<T>, Seed, &Slot) -> Result<(), StoreError>,
    ) -> Result<Page<T>, StoreError> {
        let mut page = Page {
            revision: campaign.overview.revision,
            entries: Vec::new(),
            next: None,
        };
        let first = first.max(campaign.seeds.first);
        let Some(first_index) = campaign.seeds.get_index(first) else {
            return Ok(page);
        };
        let remaining_count = campaign.seeds.count - first_index;
        let count = remaining_count.min(max_count.clamp(1, MAX_VERDICT_PAGE_COUNT).into());
        let last = Seed(first.0 + (count - 1));
        for block_index in get_block_index(first)..=get_block_index(last) {
            let block = self.get_block(campaign, block_index)?;
            let seeds = get_block_seeds(campaign, block_index).iter();
            for seed in seeds.filter(|seed| (first..=last).contains(seed)) {
                add_slot(&mut page.entries, seed, block.get_slot(seed))?;
            }
        }
        page.next = (count < remaining_count).then(|| Seed(last.0 + 1));
        Ok(page)
    }

    /// Returns the seed's result if its verdict is `fail`, without its details and checkpoints.
    pub fn find_failure(
        &self,
        campaign: CampaignId,
        seed: Seed,
    ) -> Result<Option<ResultRecord>, StoreError> {
        let key = key::encode_seed_data(campaign, CampaignData::SeedDetails, seed);
        let detail: Option<SeedDetail> = self.get(&key)?;
        let detail = detail.filter(|detail| matches!(detail.verdict, Some(Verdict::Fail(_))));
        let mut failure = detail.and_then(|detail| detail.results.into_iter().next());
        if let Some(ResultRecord {
            outcome: Outcome::Fail(violation),
            checkpoints,
            ..
        }) = &mut failure
        {
            violation.details.clear();
            *checkpoints = Default::default();
        }
        Ok(failure)
    }

    pub fn list_failures(
        &self,
        campaign: &Campaign,
        first: Seed,
        max_count: u32,
    ) -> Result<FailurePage, StoreError> {
        let prefix = key::encode_data(campaign.get_id(), CampaignData::SeedDetails);
        self.list_seed_rows(
            campaign,
            prefix,
            first,
            max_count,
            |seed, detail: SeedDetail| {
                let machines = match campaign.has_provenance {
                    true => self.get_evidence_machines(&detail)?,
                    false => EvidenceMachines::default(),
                };
                Ok(detail.verdict.map(|verdict| FailureEntry {
                    seed,
                    verdict,
                    results: detail.results,
                    attempts: detail.attempts,
                    shrink: detail.shrink,
                    machines,
                }))
            },
        )
    }

    /// Returns the page whose entries `create_entry` makes from the rows under `prefix` from `first` on.
    pub(super) fn list_seed_rows<R: DeserializeOwned, T>(
        &self,
        campaign: &Campaign,
        prefix: Vec<u8>,
        first: Seed,
        max_count: u32,
        create_entry: impl Fn(Seed, R) -> Result<Option<T>, StoreError>,
    ) -> Result<Page<T>, StoreError> {
        let mut page = Page {
            revision: campaign.overview.revision,
            entries: Vec::new(),
            next: None,
        };
        let mut total_bytes = 0;
        self.scan(
            &prefix,
            &key::append_number(prefix.clone(), first.0),
            |row| {
                let seed = Seed(key::read_last_number(row.key));
                let is_first_row = total_bytes == 0;
                total_bytes += row.value.len();
                let is_full = page.entries.len() >= max_count as usize
                    || total_bytes > MAX_FAILURE_PAGE_BYTES;
                if is_full && !is_first_row {
                    page.next = Some(seed);
                    return Ok(ControlFlow::Break(()));
                }
                page.entries.extend(create_entry(seed, row.decode()?)?);
                Ok(ControlFlow::Continue(()))
            },
        )?;
        Ok(page)
    }

    /// Returns the campaigns that have not ended, oldest first.
    pub fn list_active_campaign_ids(&self) -> Result<BTreeSet<CampaignId>, StoreError> {
        let decode_id = |key: &[u8]| CampaignId(key::read_last_number(key));
        let ids = self.list_keys(key::ACTIVE_CAMPAIGNS, decode_id)?;
        Ok(BTreeSet::from_iter(ids))
    }

    fn list_active_campaigns(&self) -> Result<Vec<Campaign>, StoreError> {
        let ids = self.list_active_campaign_ids()?.into_iter();
        ids.map(|id| self.get_required(&key::encode_campaign(id)))
            .collect()
    }

    /// The campaign `id` must exist.
    pub fn get_campaign_team(&self, id: CampaignId) -> Result<TeamName, StoreError> {
        let campaign: Campaign = self.get_required(&key::encode_campaign(id))?;
        Ok(campaign.overview.team)
    }

    pub fn find_spec(&self, id: CampaignId) -> Result<Option<CampaignSpec>, StoreError> {
        self.get(&key::encode_data(id, CampaignData::Spec))
    }

    pub fn list_team_queues(&self) -> Result<Vec<TeamQueue>, StoreError> {
        let mut queues = BTreeMap::new();
        for Campaign { overview, .. } in self.list_active_campaigns()? {
            let queue = queues.entry(overview.team.clone()).or_insert(TeamQueue {
                team: overview.team,
                campaign_count: 0,
                pending_seed_count: 0,
            });
            queue.campaign_count += 1;
            queue.pending_seed_count += overview.counts.pending_count;
        }
        Ok(queues.into_values().collect())
    }

    pub(super) fn create_added_event(
        &self,
        campaign: &Campaign,
    ) -> Result<SchedulerEvent, StoreError> {
        let build: Build = self.get_required(&key::encode_build(campaign.build))?;
        let mut spec = self.get_current_spec(campaign)?;
        if campaign.has_ended_code_sharing() {
            spec.code_sharing = CodeSharing::Never;
        }
        Ok(SchedulerEvent::CampaignAdded {
            campaign: campaign.get_id(),
            definition: Box::new(CampaignDefinition {
                last_team_campaign: None,
                team: campaign.overview.team.clone(),
                spec,
                manifest: build.manifest,
            }),
        })
    }

    /// Returns the events that give the scheduler a campaign without seeds to run.
    pub(super) fn create_decided_campaign_events(
        &self,
        campaign: &Campaign,
    ) -> Result<[SchedulerEvent; 2], StoreError> {
        let decision = SchedulerEvent::SeedsDecided {
            campaign: campaign.get_id(),
            seeds: campaign.seeds,
        };
        Ok([self.create_added_event(campaign)?, decision])
    }

    /// Returns the events that bring a new scheduler up to date.
    pub(super) fn list_scheduler_events(&self) -> Result<Vec<SchedulerEvent>, StoreError> {
        let mut events = self.list_discard_events()?;
        for campaign in self.list_active_campaigns()? {
            let id = campaign.get_id();
            events.push(self.create_added_event(&campaign)?);
            self.push_seed_events(&campaign, &mut events)?;
            let saved_lease = self.get(&key::encode_data(id, CampaignData::SavedLease))?;
            events.extend(saved_lease.map(SchedulerEvent::LeaseInherited));
            let prefix = key::encode_data(id, CampaignData::PendingShrinks);
            for seed in self.list_keys(&prefix, |key| Seed(key::read_last_number(key)))? {
                let key = key::encode_seed_data(id, CampaignData::SeedDetails, seed);
                let task = self.get_required::<SeedDetail>(&key)?.get_pending_shrink();
                events.extend(task.map(|task| SchedulerEvent::ShrinkPending {
                    campaign: id,
                    seed,
                    task,
                }));
            }
        }
        self.push_running_gate_events(&mut events)?;
        Ok(events)
    }

    fn push_seed_events(
        &self,
        campaign: &Campaign,
        events: &mut Vec<SchedulerEvent>,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        for (block_index, state) in self.list_block_states(id)? {
            let seeds = get_block_seeds(campaign, block_index);
            if state == BlockState::Decided {
                push_decided_seeds(events, id, seeds);
                continue;
            }
            let block = self.get_block(campaign, block_index)?;
            for seed in seeds.iter() {
                let slot = block.get_slot(seed);
                if slot.verdict.is_some() {
                    push_decided_seeds(events, id, SeedRange::from_seed(seed));
                } else if slot.first_result.is_some() || slot.has_detail {
                    let state = self.load_seed(id, seed, slot.clone())?;
                    events.push(SchedulerEvent::SeedProgressed {
                        campaign: id,
                        seed,
                        progress: state.get_progress(campaign.execution_count),
                    });
                }
            }
        }
        Ok(())
    }
}
