//! Saves workers' records, and derives counts, groups, shrink tasks and scheduler events from each
//! changed seed in the same transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_core::result::Coverage;
use syncsim_farm::id::{CampaignId, MachineId, SeedRange};
use syncsim_farm::message::CampaignState;
use syncsim_farm::record::{AttemptRecord, RecordBatch, ResultRecord, ShrinkRecord, TaskKind};
use syncsim_farm::verdict::Verdict;

use super::block::Block;
use super::campaign::{Campaign, ShrinkOrder};
use super::group::Membership;
use super::key::get_block_index;
use super::key::{self, CampaignData};
use super::seed::SeedState;
use super::slot::{ExecutionPath, ResultCoverage, Slot};
use super::transaction::Transaction;
use crate::error::StoreError;
use crate::scheduler::{PendingShrink, SchedulerEvent};
use crate::settings::Defect;

#[derive(Clone, Copy)]
enum Record<'a> {
    Result(&'a ResultRecord, ResultCoverage, ExecutionPath),
    Attempt(&'a AttemptRecord),
    Shrink(&'a ShrinkRecord),
}

/// What a seed contributes to its campaign.
pub(super) struct Contribution {
    verdict: Option<Verdict>,
    is_verified: bool,
    is_shared_pass: bool,
    is_audited: bool,
    membership: Option<Membership>,
    pending_shrink: Option<PendingShrink>,
    has_shrink_task: bool,
    /// The location, if the seed is a hang that has a shrink task.
    shrunk_hang_location: Option<String>,
}

impl Contribution {
    pub fn new(state: &SeedState, execution_count: u8) -> Self {
        let verdict = state.slot.verdict;
        let has_only_shared_results = state.slot.has_only_shared_results();
        Self {
            verdict,
            is_shared_pass: verdict == Some(Verdict::Pass) && has_only_shared_results,
            is_audited: matches!(verdict, Some(Verdict::Pass | Verdict::Fail(_)))
                && state.slot.shared_bits != 0
                && !has_only_shared_results,
            is_verified: verdict.is_some() && state.slot.count_used_results(execution_count) >= 2,
            membership: Membership::from_detail(&state.detail),
            pending_shrink: state.detail.get_pending_shrink(),
            has_shrink_task: state.detail.has_shrink_task(),
            shrunk_hang_location: (state.detail.get_hang_location())
                .filter(|_| state.detail.has_shrink_task())
                .map(str::to_owned),
        }
    }

    fn is_shrunk(&self) -> bool {
        let membership = self.membership.as_ref();
        membership.is_some_and(|membership| membership.step_count.is_some())
    }

    fn add_to_counts(&self, campaign: &mut Campaign, sign: i64) {
        let counts = &mut campaign.overview.counts;
        let sharing = &mut campaign.sharing.status;
        let verdict_count = match self.verdict {
            None => &mut counts.pending_count,
            Some(Verdict::Pass) => &mut counts.pass_count,
            Some(Verdict::Fail(_)) => &mut counts.fail_count,
            Some(Verdict::HarnessError(_)) => &mut counts.harness_error_count,
        };
        for (count, applies) in [
            (verdict_count, true),
            (&mut counts.verified_count, self.is_verified),
            (&mut sharing.shared_pass_count, self.is_shared_pass),
            (&mut sharing.audited_count, self.is_audited),
            (&mut counts.shrunk_count, self.is_shrunk()),
            (
                &mut counts.pending_shrink_count,
                self.pending_shrink.is_some(),
            ),
        ] {
            *count = count.strict_add_signed(sign * i64::from(applies));
        }
    }
}

/// The slots of other campaigns with the same input that have a result, one for each seed.
type OtherSlots = BTreeMap<Seed, (CampaignId, Slot)>;

impl Transaction<'_> {
    pub(super) fn save_records(&mut self, mut batch: RecordBatch) -> Result<(), StoreError> {
        let Some(mut campaign) = self.rows.find_full_campaign(batch.campaign)? else {
            return Ok(());
        };
        if self.rows.is_discarded(&batch)? {
            return Ok(());
        }
        // The task of an ignored shrink stays pending, and gets a new lease.
        for shrink in std::mem::take(&mut batch.shrinks) {
            if self
                .rows
                .accepts_helpers(batch.campaign, &shrink.helper_machines)?
            {
                batch.shrinks.push(shrink);
            }
        }
        // A canceled campaign may have a later gate.
        let has_new_seed_record = campaign.overview.state != CampaignState::Canceled
            && self.save_seed_records(&mut campaign, &batch)?;
        let has_new_gate_record = self.save_gate_records(&mut campaign, &batch)?;
        if !has_new_seed_record && !has_new_gate_record {
            return Ok(());
        }
        if self.rows.keeps_provenance() {
            campaign.has_provenance = true;
            self.rows
                .register_machine(batch.machine, batch.machine_name)?;
        }
        if has_new_seed_record {
            campaign.cpu_micros = campaign.cpu_micros.saturating_add(batch.cpu_micros);
            self.rows
                .add_coverage(batch.campaign, batch.machine, batch.coverage)?;
        }
        self.save_campaign(campaign)
    }

    /// Returns whether any record was new.
    fn save_gate_records(
        &mut self,
        campaign: &mut Campaign,
        batch: &RecordBatch,
    ) -> Result<bool, StoreError> {
        let machine = batch.machine;
        let mut has_new_record = false;
        for record in &batch.file_checks {
            has_new_record |= self.save_file_check(campaign, record, machine)?;
        }
        for record in &batch.judgements {
            has_new_record |= self.save_judgement(campaign, record, machine)?;
        }
        for attempt in &batch.attempts {
            has_new_record |= match attempt.task {
                TaskKind::Execute | TaskKind::Shrink | TaskKind::Precompute(..) => false,
                TaskKind::CheckFiles(gate) => {
                    self.save_file_check_attempt(campaign, gate, attempt, machine)?
                }
                TaskKind::Judge(gate) | TaskKind::JudgeThoroughly(gate) => {
                    self.save_judgement_attempt(campaign, gate, attempt, machine)?
                }
            };
        }
        Ok(has_new_record)
    }

    /// Saves the records of executions and shrinks, and returns whether any was new.
    fn save_seed_records(
        &mut self,
        campaign: &mut Campaign,
        batch: &RecordBatch,
    ) -> Result<bool, StoreError> {
        let coverage = match batch.coverage == Coverage::default() {
            true => ResultCoverage::Missing,
            false => ResultCoverage::Attributed,
        };
        let path = if batch.has_shared_code {
            ExecutionPath::Shared
        } else {
            ExecutionPath::Separate
        };
        let results = batch
            .results
            .iter()
            .map(|result| (result.seed, Record::Result(result, coverage, path)));
        let attempts = batch
            .attempts
            .iter()
            .filter(|attempt| attempt.task.get_gate().is_none())
            .map(|attempt| (attempt.seed, Record::Attempt(attempt)));
        let shrinks = batch
            .shrinks
            .iter()
            .map(|shrink| (shrink.seed, Record::Shrink(shrink)));
        let mut records: Vec<_> = (results.chain(attempts).chain(shrinks))
            .filter(|&(seed, _)| campaign.seeds.get_index(seed).is_some())
            .collect();
        records.sort_by_key(|&(seed, _)| seed);
        let mut has_new_record = false;
        for records in records.chunk_by(|a, b| get_block_index(a.0) == get_block_index(b.0)) {
            has_new_record |= self.save_block_records(campaign, batch.machine, records)?;
        }
        Ok(has_new_record)
    }

    /// Saves records whose seeds are in one block, and returns whether any was new.
    fn save_block_records(
        &mut self,
        campaign: &mut Campaign,
        machine: MachineId,
        records: &[(Seed, Record<'_>)],
    ) -> Result<bool, StoreError> {
        let block_index = get_block_index(records[0].0);
        let mut block = self.rows.get_block(campaign, block_index)?;
        // All retained results of a seed are equal or marked, so only a first result needs to be
        // compared with another campaign's, and with only one. Results from shared code are exempt
        // until their campaign has executed them again, so the first from separate contexts is compared too.
        let is_first = |&&(seed, record): &&(Seed, Record<'_>)| {
            let slot = block.get_slot(seed);
            let is_separate = matches!(record, Record::Result(_, _, ExecutionPath::Separate));
            slot.first_result.is_none() || (is_separate && slot.has_only_shared_results())
        };
        let first_seeds = records.iter().filter(is_first).map(|&(seed, _)| seed);
        let other_slots = self.find_other_slots(campaign, block_index, first_seeds.collect())?;
        let mut has_new_record = false;
        for &(seed, record) in records {
            let mut state =
                (self.rows).load_seed(campaign.get_id(), seed, block.get_slot(seed).clone())?;
            let before = Contribution::new(&state, campaign.execution_count);
            let revision = campaign.overview.revision;
            if !self.add_record(
                &mut state,
                campaign,
                record,
                machine,
                other_slots.get(&seed),
            )? {
                // A refuted result is not saved, but may have ended the campaign's code sharing.
                has_new_record |= campaign.overview.revision != revision;
                continue;
            }
            has_new_record = true;
            let was_nondeterministic = before.verdict == Some(Verdict::NONDETERMINISM);
            self.save_seed(campaign, &mut state, before)?;
            if state.slot.verdict == Some(Verdict::NONDETERMINISM) && !was_nondeterministic {
                self.revise_other_campaigns(campaign, &state)?;
            }
            *block.get_slot_mut(seed) = state.slot;
        }
        if has_new_record {
            self.rows.put_block(campaign, block_index, &block)?;
        }
        Ok(has_new_record)
    }

    fn add_record(
        &mut self,
        state: &mut SeedState,
        campaign: &mut Campaign,
        record: Record<'_>,
        machine: MachineId,
        mut other_slot: Option<&(CampaignId, Slot)>,
    ) -> Result<bool, StoreError> {
        let (result, mut coverage, path) = match record {
            Record::Result(result, coverage, path) => (result, coverage, path),
            Record::Shrink(shrink) => return Ok(state.add_shrink(shrink, machine)),
            Record::Attempt(attempt)
                if self.rows.keeps_provenance() && state.is_stale_attempt(attempt) =>
            {
                return Ok(false);
            }
            Record::Attempt(attempt) => {
                let is_counted = state.add_attempt(attempt, machine);
                campaign.overview.counts.attempt_count += u64::from(is_counted);
                if self.rows.has_version_4() && state.slot.verdict.is_none() {
                    state.detail.attempt_count_at_result.get_or_insert(0);
                }
                return Ok(is_counted);
            }
        };
        let is_resend = state.slot.execution_ids.contains(&result.execution_id)
            && !self.settings.has_defect(Defect::DoubleCounting);
        if is_resend
            || !self.resolve_path_mismatch(
                campaign,
                state,
                (result, path),
                &mut coverage,
                &mut other_slot,
            )?
            || !state.add_result(result, machine, coverage, path)
        {
            return Ok(false);
        }
        state.slot.distrusts_shared_results |= campaign.has_ended_code_sharing();
        if self.rows.has_version_4() && state.slot.verdict.is_none() {
            state.detail.attempt_count_at_result = Some(state.detail.attempts.len());
        }
        campaign.overview.counts.result_count += 1;
        self.result_count += 1;
        if let Some((other_id, slot)) = other_slot
            && (slot.verdict == Some(Verdict::NONDETERMINISM)
                || slot.first_result.as_ref().map(|first| first.fingerprint) != Some(result.into()))
        {
            state.add_mismatch(&self.rows.load_seed(*other_id, state.seed, slot.clone())?);
        }
        Ok(true)
    }

    /// Decides the verdict of a changed seed, and updates all that depends on it but its block.
    fn save_seed(
        &mut self,
        campaign: &mut Campaign,
        state: &mut SeedState,
        before: Contribution,
    ) -> Result<(), StoreError> {
        let seed = state.seed;
        let had_detail = state.slot.has_detail;
        state.update_verdict(campaign.execution_count);
        if before.has_shrink_task && self.rows.keeps_provenance() {
            campaign.return_canceled_shrink(&state.detail);
        }
        if before.verdict.is_none() && state.slot.verdict.is_some() {
            match campaign.shrink_order {
                ShrinkOrder::ByArrival => self.offer_shrink(campaign, state)?,
                ShrinkOrder::BySeed(_) => self.use_reserved_shrink(campaign, state)?,
            }
        }
        if before.verdict.is_some() && before.verdict != state.slot.verdict {
            self.rows
                .add_revision(campaign, seed, before.verdict, None)?;
            if state.slot.verdict.is_none() {
                // A result from separate contexts has replaced those from shared code.
                campaign.decided_at_unix_millis = None;
                self.reopen_campaign(campaign)?;
            }
        }
        self.store_seed(campaign, state, had_detail, before)
    }

    /// Updates all that depends on a seed's verdict and evidence but its block.
    pub(super) fn store_seed(
        &mut self,
        campaign: &mut Campaign,
        state: &SeedState,
        had_detail: bool,
        before: Contribution,
    ) -> Result<(), StoreError> {
        let id = campaign.get_id();
        let seed = state.seed;
        let encode_key = |data| key::encode_seed_data(id, data, seed);
        if state.slot.has_detail {
            self.rows
                .put(encode_key(CampaignData::SeedDetails), &state.detail);
        } else if had_detail {
            self.rows.remove(encode_key(CampaignData::SeedDetails));
        }

        if state.detail.has_shrink_mismatch() && self.rows.has_version_4() {
            let key = encode_key(CampaignData::ContradictedFailures);
            match state.detail.contradicted_failure {
                Some(failure) => self.rows.put(key, &failure),
                None => self.rows.remove(key),
            }
        }

        let after = Contribution::new(state, campaign.execution_count);
        before.add_to_counts(campaign, -1);
        after.add_to_counts(campaign, 1);
        if before.membership != after.membership {
            for (membership, difference) in [(&before.membership, -1), (&after.membership, 1)] {
                if let Some(membership) = membership {
                    self.rows
                        .change_membership(id, seed, membership, difference)?;
                }
            }
        }
        if let (Some(location), None) = (&before.shrunk_hang_location, &after.shrunk_hang_location)
            && self.rows.has_version_4()
        {
            self.rows.return_hang_shrink(id, location)?;
        }
        // A shrunk failure changes only by way of a state in which the seed has none.
        if before.is_shrunk() != after.is_shrunk() {
            self.update_seed_judgements(campaign, seed, &state.detail)?;
        }
        // The scheduler has a canceled campaign during a later gate, and must not run its seeds.
        let is_canceled = campaign.overview.state == CampaignState::Canceled;
        match (before.verdict, after.verdict) {
            _ if is_canceled => {}
            (_, None) => self.events.push(SchedulerEvent::SeedProgressed {
                campaign: id,
                seed,
                progress: state.get_progress(campaign.execution_count),
            }),
            (None, Some(_)) => push_decided_seeds(&mut self.events, id, SeedRange::from_seed(seed)),
            (Some(_), Some(_)) => {}
        }
        if before.pending_shrink != after.pending_shrink {
            let event = self.save_pending_shrink(id, seed, after.pending_shrink);
            self.events.extend((!is_canceled).then_some(event));
        }
        Ok(())
    }

    fn save_pending_shrink(
        &mut self,
        campaign: CampaignId,
        seed: Seed,
        task: Option<PendingShrink>,
    ) -> SchedulerEvent {
        let key = key::encode_seed_data(campaign, CampaignData::PendingShrinks, seed);
        match task {
            Some(task) => {
                self.rows.put(key, &());
                SchedulerEvent::ShrinkPending {
                    campaign,
                    seed,
                    task,
                }
            }
            None => {
                self.rows.remove(key);
                SchedulerEvent::ShrinkEnded { campaign, seed }
            }
        }
    }

    /// Visits the blocks that other retained campaigns have for the same input and seeds.
    pub(super) fn scan_other_blocks(
        &self,
        campaign: &Campaign,
        block_index: u64,
        mut visit: impl FnMut(CampaignId, Block) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let prefix = key::encode_block_prefix(&campaign.input_digest, block_index);
        let is_comparable = |other: Campaign| -> Result<_, StoreError> {
            let rows = &self.rows;
            Ok(rows.has_downgraded_results(&other)? == rows.has_downgraded_results(campaign)?)
        };
        self.rows.scan(&prefix, &prefix, |row| {
            let id = CampaignId(key::read_last_number(row.key));
            if id == campaign.get_id()
                || !self
                    .rows
                    .find_full_campaign(id)?
                    .map_or(Ok(false), is_comparable)?
            {
                return Ok(ControlFlow::Continue(()));
            }
            Ok(visit(id, row.decode()?))
        })
    }

    fn find_other_slots(
        &self,
        campaign: &Campaign,
        block_index: u64,
        mut seeds: BTreeSet<Seed>,
    ) -> Result<OtherSlots, StoreError> {
        let mut slots = OtherSlots::new();
        if seeds.is_empty() {
            return Ok(slots);
        }
        self.scan_other_blocks(campaign, block_index, |id, block| {
            seeds.retain(|&seed| {
                let slot = block.get_slot(seed);
                if slot.first_result.is_some() {
                    slots.insert(seed, (id, slot.clone()));
                }
                // A later campaign may have a result from separate contexts.
                slot.first_result.is_none()
                    || (slot.has_only_shared_results()
                        && slot.verdict != Some(Verdict::NONDETERMINISM))
            });
            match seeds.is_empty() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        Ok(slots)
    }

    /// Marks the seed as nondeterministic in every other retained campaign that has a result for it.
    fn revise_other_campaigns(
        &mut self,
        campaign: &Campaign,
        evidence: &SeedState,
    ) -> Result<(), StoreError> {
        let seed = evidence.seed;
        let block_index = get_block_index(evidence.seed);
        let mut blocks = Vec::new();
        self.scan_other_blocks(campaign, block_index, |id, block| {
            let slot = block.get_slot(seed);
            if slot.first_result.is_some() && slot.verdict != Some(Verdict::NONDETERMINISM) {
                blocks.push((id, block));
            }
            ControlFlow::Continue(())
        })?;
        for (id, mut block) in blocks {
            let mut other: Campaign = self.rows.get_required(&key::encode_campaign(id))?;
            let mut state = self
                .rows
                .load_seed(id, seed, block.get_slot(seed).clone())?;
            let before = Contribution::new(&state, other.execution_count);
            state.add_mismatch(evidence);
            self.save_seed(&mut other, &mut state, before)?;
            *block.get_slot_mut(seed) = state.slot;
            self.rows.put_block(&mut other, block_index, &block)?;
            self.save_campaign(other)?;
        }
        Ok(())
    }
}

/// Adds a `SeedsDecided` event, or extends the last one.
pub(super) fn push_decided_seeds(
    events: &mut Vec<SchedulerEvent>,
    campaign: CampaignId,
    seeds: SeedRange,
) {
    match events.last_mut() {
        Some(SchedulerEvent::SeedsDecided {
            campaign: last_campaign,
            seeds: last,
        }) if *last_campaign == campaign
            && last.first.0.checked_add(last.count) == Some(seeds.first.0) =>
        {
            last.count += seeds.count;
        }
        _ => events.push(SchedulerEvent::SeedsDecided { campaign, seeds }),
    }
}
