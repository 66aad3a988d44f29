//! Discards the results of a faulty machine.
//!
//! A discard applies to the campaigns that exist when it starts. From then on they accept no record
//! of the machine, so a scan of all blocks, in many short log entries, finds every one. The machine
//! may work on later campaigns.

mod evidence;
mod host;
mod queue_outputs;

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, MachineId};
use syncsim_farm::message::{DiscardProgress, DiscardedRecords, ShrinkState};
use syncsim_farm::record::RecordBatch;
use syncsim_farm::verdict::Verdict;

use super::block::Block;
use super::campaign::{Campaign, ShrinkOrder};
use super::key::{self, BLOCK_SEED_COUNT};
use super::record::Contribution;
use super::rows::Rows;
use super::seed::SeedState;
use super::transaction::Transaction;
use crate::error::StoreError;
use crate::scheduler::SchedulerEvent;

/// One command ends its scan after this many blocks, so that it does not delay other entries.
const MAX_SCANNED_BLOCK_COUNT: usize = 256;

/// The latest discard of one machine.
#[derive(Serialize, Deserialize)]
struct Discard {
    idempotency_key: String,
    machine: MachineId,
    /// The newest campaign that it applies to.
    last_campaign: CampaignId,
    progress: DiscardProgress,
}

/// One campaign's state of a seed while a discard changes it.
struct SeedChange {
    before: Contribution,
    previous: SeedState,
    state: SeedState,
    discarded: Option<DiscardedRecords>,
}

impl Rows {
    fn get_discard(&self, machine: MachineId) -> Result<Option<Discard>, StoreError> {
        self.get(&key::encode_machine(key::DISCARDS, machine))
    }

    pub(super) fn is_discarded(&self, batch: &RecordBatch) -> Result<bool, StoreError> {
        let discard = self.get_discard(batch.machine)?;
        Ok(
            discard.is_some_and(|discard| batch.campaign <= discard.last_campaign)
                || self.is_host_discarded(batch)?,
        )
    }

    /// Returns whether `campaign` accepts no work of `machine`, which has helped another one.
    pub(super) fn is_machine_discarded(
        &self,
        campaign: CampaignId,
        machine: MachineId,
    ) -> Result<bool, StoreError> {
        let mut batch = RecordBatch::new(campaign, machine);
        batch.machine_name = self.get(&key::encode_machine(key::MACHINE_NAMES, machine))?;
        self.is_discarded(&batch)
    }

    /// Returns whether a record of `campaign` may rest on the results of `machines`.
    pub fn accepts_helpers(
        &self,
        campaign: CampaignId,
        machines: &[MachineId],
    ) -> Result<bool, StoreError> {
        for &machine in machines {
            if self.is_machine_discarded(campaign, machine)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn has_pending_discard(&self) -> Result<bool, StoreError> {
        Ok(self.get_first::<Vec<u8>>(key::DISCARD_CURSORS)?.is_some())
    }

    pub fn list_discard_progress(
        &self,
        machines: &[MachineId],
    ) -> Result<Vec<DiscardProgress>, StoreError> {
        let discards = self.list::<Discard>(key::DISCARDS)?.into_iter();
        let discards = discards.filter(|discard| machines.contains(&discard.machine));
        Ok(discards.map(|discard| discard.progress).collect())
    }

    pub(super) fn list_discard_events(&self) -> Result<Vec<SchedulerEvent>, StoreError> {
        let discards = self.list::<Discard>(key::DISCARDS)?;
        let mut events = self.list_host_discard_events()?;
        events.extend(discards.iter().map(Discard::create_event));
        Ok(events)
    }
}

impl Discard {
    /// Returns whether it covers the machine's records of `seed` in `campaign`, which is among `blocks`.
    fn covers_seed(&self, campaign: CampaignId, blocks: &[(Campaign, Block)], seed: Seed) -> bool {
        // A later campaign may have copied a discarded result as a conflicting one. It cannot be
        // told from a new result of the machine, which must count.
        let has_new_result = |(campaign, block): &(Campaign, Block)| {
            let mut origins = block.get_slot(seed).origins.iter();
            campaign.get_id() > self.last_campaign
                && origins.any(|origin| origin.machine == self.machine)
        };
        campaign <= self.last_campaign || !blocks.iter().any(has_new_result)
    }

    fn create_event(&self) -> SchedulerEvent {
        SchedulerEvent::MachineDiscarded {
            machine: self.machine,
            last_campaign: self.last_campaign,
        }
    }
}

impl Transaction<'_> {
    pub(super) fn start_discard(
        &mut self,
        idempotency_key: &str,
        machine: MachineId,
    ) -> Result<(), StoreError> {
        let previous = self.rows.get_discard(machine)?;
        if previous.is_some_and(|discard| discard.idempotency_key == idempotency_key) {
            return Ok(());
        }
        let discard = Discard {
            idempotency_key: idempotency_key.to_owned(),
            machine,
            last_campaign: CampaignId(self.rows.get_totals()?.last_campaign_id),
            progress: DiscardProgress {
                machine: self.rows.get_machine_name(machine)?,
                ..DiscardProgress::default()
            },
        };
        self.events.push(discard.create_event());
        (self.rows).put(key::encode_machine(key::DISCARDS, machine), &discard);
        (self.rows).put(
            key::encode_machine(key::DISCARD_CURSORS, machine),
            &key::BLOCKS,
        );
        Ok(())
    }

    /// Scans the next blocks, or after those the next campaigns, for one unfinished discard, if there is any.
    pub(super) fn continue_discard(&mut self) -> Result<(), StoreError> {
        let cursor = self.rows.get_first::<Vec<u8>>(key::DISCARD_CURSORS)?;
        let Some((cursor_key, first_key)) = cursor else {
            return Ok(());
        };
        let machine = MachineId(key::read_last_number(&cursor_key));
        let discard_key = key::encode_machine(key::DISCARDS, machine);
        let mut discard: Discard = self.rows.get_required(&discard_key)?;
        let next_key = match first_key.starts_with(key::CAMPAIGNS) {
            true => self.discard_queue_outputs(machine, discard.last_campaign, &first_key)?,
            false => (self.discard_from_next_blocks(&mut discard, first_key)?)
                .or_else(|| self.rows.has_version_4().then(|| key::CAMPAIGNS.into())),
        };
        discard.progress.is_complete = next_key.is_none();
        match next_key {
            None => self.rows.remove(cursor_key),
            Some(next_key) => self.rows.put(cursor_key, &next_key),
        }
        self.rows.put(discard_key, &discard);
        Ok(())
    }

    /// Scans blocks from `next_key` on, and returns where to continue unless it has reached the end.
    fn discard_from_next_blocks(
        &mut self,
        discard: &mut Discard,
        mut next_key: Vec<u8>,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let mut block_count = 0;
        while block_count < MAX_SCANNED_BLOCK_COUNT {
            let mut prefix = None;
            self.rows.scan(key::BLOCKS, &next_key, |row| {
                prefix = Some(key::remove_last_number(row.key).to_vec());
                Ok(ControlFlow::Break(()))
            })?;
            let Some(prefix) = prefix else {
                return Ok(None);
            };
            block_count += self.discard_from_blocks(discard, &prefix)?;
            next_key = key::append_number(prefix, u64::MAX);
        }
        Ok(Some(next_key))
    }

    /// Changes the blocks that all campaigns have for one input and range of seeds together, because
    /// their verdicts depend on each other. Returns the number of blocks.
    fn discard_from_blocks(
        &mut self,
        discard: &mut Discard,
        prefix: &[u8],
    ) -> Result<usize, StoreError> {
        let block_index = key::read_last_number(prefix);
        let ids = self.rows.list_keys(prefix, key::read_last_number)?;
        let mut groups = [Vec::new(), Vec::new()];
        for &id in &ids {
            if let Some(campaign) = self.rows.find_full_campaign(CampaignId(id))? {
                let block = self.rows.get_block(&campaign, block_index)?;
                let is_downgraded = self.rows.has_downgraded_results(&campaign)?;
                groups[usize::from(is_downgraded)].push((campaign, block));
            }
        }
        for blocks in groups {
            self.discard_from_comparable_blocks(discard, block_index, blocks)?;
        }
        Ok(ids.len())
    }

    fn discard_from_comparable_blocks(
        &mut self,
        discard: &mut Discard,
        block_index: u64,
        mut blocks: Vec<(Campaign, Block)>,
    ) -> Result<(), StoreError> {
        let revisions = Vec::from_iter(blocks.iter().map(|block| block.0.overview.revision));
        for offset in 0..BLOCK_SEED_COUNT {
            let seed = Seed(block_index * BLOCK_SEED_COUNT + offset);
            self.discard_from_seed(discard, &mut blocks, seed)?;
        }
        for ((mut campaign, block), revision) in blocks.into_iter().zip(revisions) {
            if campaign.overview.revision != revision {
                self.rows.put_block(&mut campaign, block_index, &block)?;
                if campaign.get_id() <= discard.last_campaign && self.rows.has_version_4() {
                    (self.rows).put(
                        key::encode_revised_marker(campaign.get_id(), discard.machine),
                        &(),
                    );
                    (self.rows).remove_coverage(campaign.get_id(), discard.machine)?;
                }
                self.request_returned_shrinks(&mut campaign)?;
                self.save_campaign(campaign)?;
            }
        }
        Ok(())
    }

    fn discard_from_seed(
        &mut self,
        discard: &mut Discard,
        blocks: &mut [(Campaign, Block)],
        seed: Seed,
    ) -> Result<(), StoreError> {
        let mut changes = Vec::new();
        for (campaign, block) in &*blocks {
            let id = campaign.get_id();
            let mut previous = (self.rows).load_seed(id, seed, block.get_slot(seed).clone())?;
            let mut state = previous.clone();
            let mut discarded = None;
            if state.has_record_of(discard.machine) && discard.covers_seed(id, blocks, seed) {
                discarded = self.remove_discarded_records(discard, id, blocks, &mut state)?;
            }
            if self.rows.has_version_4() {
                if discarded.is_some() {
                    state.remove_unfounded_shrink(&previous);
                } else if state.reset_unfounded_verdict(&mut previous) {
                    discarded = Some(DiscardedRecords::default());
                }
            }
            changes.push(SeedChange {
                before: Contribution::new(&previous, campaign.execution_count),
                previous,
                state,
                discarded,
            });
        }
        if changes.iter().all(|change| change.discarded.is_none()) {
            return Ok(());
        }
        // Once a seed was nondeterministic, its campaigns stopped comparing their results.
        let mut remaining_evidence = SeedState::new(seed);
        for change in &changes {
            remaining_evidence.add_mismatch(&change.state);
        }
        remaining_evidence.update_verdict(1);
        let has_mismatch = remaining_evidence.slot.verdict == Some(Verdict::NONDETERMINISM);
        for (mut change, (campaign, block)) in changes.into_iter().zip(blocks) {
            let Some(mut discarded) = change.discarded.take() else {
                continue;
            };
            if has_mismatch {
                change.state.add_mismatch(&remaining_evidence);
            }
            let [previous_count, count] =
                [&change.previous, &change.state].map(|state| state.slot.execution_ids.len());
            let result_count = (previous_count - count) as u64;
            campaign.overview.counts.result_count -= result_count;
            discard.progress.result_count += result_count;
            discard.progress.seed_count += 1;
            discarded.machine = discard.progress.machine.clone();
            let previous_verdict = change.previous.slot.verdict;
            (self.rows).add_revision(campaign, seed, previous_verdict, Some(discarded))?;
            if result_count > 0
                && self.rows.has_version_4()
                && self.rows.remove_unattributed_coverage(campaign.get_id())?
            {
                change
                    .state
                    .require_attributed_coverage(campaign.execution_count);
            }
            *block.get_slot_mut(seed) = self.save_changed_seed(campaign, change)?.slot;
        }
        Ok(())
    }

    /// A discard leaves a seed that has a result beyond the stored ones, because that differs from
    /// them. So a later discard also removes the records that earlier ones have left.
    fn remove_discarded_records(
        &mut self,
        discard: &Discard,
        campaign: CampaignId,
        blocks: &[(Campaign, Block)],
        state: &mut SeedState,
    ) -> Result<Option<DiscardedRecords>, StoreError> {
        let mut others = Vec::new();
        if self.rows.has_version_4() && state.has_unstored_result() {
            others = self.rows.list::<Discard>(key::DISCARDS)?;
            others.retain(|other| {
                other.machine != discard.machine
                    && state.has_record_of(other.machine)
                    && other.covers_seed(campaign, blocks, state.seed)
            });
        }
        let machines = others
            .iter()
            .chain([discard])
            .map(|discard| discard.machine);
        let discarded = state.remove_records(&Vec::from_iter(machines));
        for other in others
            .iter()
            .filter(|other| campaign <= other.last_campaign)
        {
            self.rows.remove_coverage(campaign, other.machine)?;
        }
        Ok(discarded)
    }

    /// Decides the verdict from the remaining evidence, and creates the tasks that it lacks.
    fn save_changed_seed(
        &mut self,
        campaign: &mut Campaign,
        change: SeedChange,
    ) -> Result<SeedState, StoreError> {
        let mut state = change.state;
        let had_detail = change.previous.slot.has_detail;
        state.update_verdict(campaign.execution_count);
        if state.slot.verdict.is_none() {
            campaign.decided_at_unix_millis = None;
            state.slot.rerun_start = Some(state.slot.execution_ids.len() as u8);
            state.detail.reset_shrink();
        }
        let was_requested = change.previous.detail.has_shrink_task();
        let is_by_arrival = campaign.shrink_order == ShrinkOrder::ByArrival;
        let was_failure = matches!(change.previous.slot.verdict, Some(Verdict::Fail(_)));
        if was_requested && was_failure && !is_by_arrival && state.slot.verdict.is_none() {
            self.reserve_shrink(campaign, state.seed);
        } else if was_requested {
            campaign.return_canceled_shrink(&state.detail);
        }
        if state.detail.shrink == ShrinkState::NotRequested {
            let is_failure = matches!(state.slot.verdict, Some(Verdict::Fail(_)));
            let needs_shrink = (is_failure && (was_requested || is_by_arrival))
                || (was_requested && state.detail.get_hang_location().is_some());
            if needs_shrink {
                campaign.request_shrink(&mut state.detail);
            }
        }
        if state.slot.verdict.is_none() || state.detail.shrink == ShrinkState::Pending {
            self.reopen_campaign(campaign)?;
        }
        self.store_seed(campaign, &state, had_detail, change.before)?;
        Ok(state)
    }
}
