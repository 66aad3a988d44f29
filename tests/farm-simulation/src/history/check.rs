//! The checks of one reply. A read must show all that was confirmed before it was sent, and nothing
//! that was not sent before it was answered.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{
    CampaignState, CampaignStatus, CodeSharing, FarmError, Request, Response, VerdictEntry,
};
use syncsim_farm::verdict::{Fingerprint, Verdict};

use super::{ConfirmedCampaign, EventNumber, ObservedVerdict, Record, SentResult};
use crate::code_sharing::is_leaking;
use crate::engine::Behavior;

/// The store ignores further equal results of one seed.
const MAX_COUNTED_RESULT_COUNT: usize = 16;

impl SentResult {
    fn is_confirmed_before(&self, event: EventNumber) -> bool {
        self.confirmed_at
            .is_some_and(|confirmed_at| confirmed_at < event)
    }
}

/// Returns whether the counts are those of the engine. An expired campaign lists no verdict that could be checked.
fn has_expected_counts(status: &CampaignStatus) -> bool {
    let spec = &status.spec;
    let counts = status.overview.counts;
    let count_seeds = |behavior| {
        let has_behavior = |&seed: &Seed| Behavior::for_seed(&spec.scenario, seed) == behavior;
        spec.seeds.iter().filter(has_behavior).count() as u64
    };
    let fail_count = count_seeds(Behavior::Fail);
    let min_pass_count = count_seeds(Behavior::Pass);
    let max_pass_count = min_pass_count + count_seeds(Behavior::Nondeterministic);
    if status.overview.state != CampaignState::Complete {
        return counts.fail_count <= fail_count && counts.pass_count <= max_pass_count;
    }
    counts.fail_count == fail_count
        && (min_pass_count..=max_pass_count).contains(&counts.pass_count)
        && counts.shrunk_count == fail_count.min(spec.max_shrink_count.unwrap_or(u64::MAX))
}

impl Record {
    pub(super) fn check_reply(
        &mut self,
        sent_at: EventNumber,
        request: &Request,
        result: &Result<Response, FarmError>,
    ) -> Result<(), String> {
        match (request, result) {
            (
                Request::SubmitCampaign {
                    idempotency_key,
                    spec,
                    ..
                },
                Ok(Response::Campaign(status)),
            ) => {
                let id = status.overview.id;
                let mut others = self
                    .campaigns
                    .iter()
                    .filter(|&(&other_id, _)| other_id != id);
                if others.any(|(_, other)| other.idempotency_key == *idempotency_key) {
                    return Err(format!("key {idempotency_key} has a second campaign, {id}"));
                }
                self.campaigns.entry(id).or_insert(ConfirmedCampaign {
                    idempotency_key: idempotency_key.clone(),
                    spec: (**spec).clone(),
                    input_digest: spec.compute_input_digest(),
                    last_unexpired_read: 0,
                    is_cancel_requested: false,
                    is_delete_requested: false,
                });
                self.check_status(sent_at, status)
            }
            (_, Ok(Response::Campaign(status))) => self.check_status(sent_at, status),
            (Request::ListVerdicts { campaign, .. }, Ok(Response::Verdicts(page)))
                if sent_at >= self.first_checked_event =>
            {
                page.entries.iter().try_for_each(|entry| {
                    let result = (self.check_verdict(sent_at, *campaign, entry)).and_then(|()| {
                        self.check_stability(sent_at, *campaign, page.revision, entry)
                    });
                    result.map_err(|message| format!("campaign {campaign}: {message}: {entry:?}"))
                })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn list_results(
        &self,
        campaign: CampaignId,
        seed: Seed,
    ) -> impl Iterator<Item = &SentResult> {
        let executions = self
            .results
            .get(&campaign)
            .and_then(|seeds| seeds.get(&seed));
        executions
            .into_iter()
            .flat_map(|executions| executions.values())
    }

    /// Returns how many results `status` must count at least, and how many it may count at most.
    fn bound_result_count(&self, sent_at: EventNumber, status: &CampaignStatus) -> (u64, u64) {
        let id = status.overview.id;
        // An expired campaign ignores a late result, so only those from before the expiry are certain.
        let saved_before = if status.overview.is_expired() {
            self.campaigns[&id].last_unexpired_read
        } else {
            sent_at
        };
        let mut confirmed_count = 0;
        let mut sent_count = 0;
        for (&seed, executions) in self.results.get(&id).into_iter().flatten() {
            let is_refuted =
                status.code_sharing.mismatch_seed.is_some() && self.has_path_mismatch(id, seed);
            let confirmed = executions
                .values()
                .filter(|record| record.is_confirmed_before(saved_before))
                .filter(|record| !(record.has_shared_code && is_refuted));
            confirmed_count += confirmed.count().min(MAX_COUNTED_RESULT_COUNT) as u64;
            sent_count += executions.len() as u64;
        }
        if status.overview.is_revised_after_expiry() {
            // The discard could not remove them.
            sent_count += self.faulty_results.get(&id).map_or(0, BTreeSet::len) as u64;
        }
        (confirmed_count, sent_count)
    }

    fn check_status(
        &mut self,
        sent_at: EventNumber,
        status: &CampaignStatus,
    ) -> Result<(), String> {
        let id = status.overview.id;
        let counts = status.overview.counts;
        if !status.overview.is_expired() {
            let campaign = self.campaigns.get_mut(&id).expect("it was submitted");
            campaign.last_unexpired_read = campaign.last_unexpired_read.max(sent_at);
        }
        let campaign = &self.campaigns[&id];
        let (confirmed_count, sent_count) = self.bound_result_count(sent_at, status);
        let verdict_count = counts.pass_count + counts.fail_count + counts.harness_error_count;
        let is_open = status.spec.has_open_range();
        let is_finished = counts.pending_count == 0 && counts.pending_shrink_count == 0 && !is_open;
        let mut submitted_spec = status.spec.clone();
        if let Some(duration) = &mut submitted_spec.duration {
            duration.remaining_millis = duration.total_millis;
            submitted_spec.seeds.count = duration.min_seed_count;
        }
        let last_leased_seed = self.last_leased_seeds.get(&id).copied();
        let message = if submitted_spec != campaign.spec {
            "a confirmed campaign was replaced by another".into()
        } else if status.spec.seeds.count < campaign.spec.seeds.count {
            "it has fewer seeds than were submitted".into()
        } else if !is_open && last_leased_seed > status.spec.seeds.get_last() {
            format!("its final range lacks the leased seed {last_leased_seed:?}")
        } else if counts.result_count < confirmed_count && !campaign.is_cancel_requested {
            format!("results are lost: {confirmed_count} were confirmed")
        } else if status.overview.is_expired()
            && !(self.allows_expiry && status.overview.state.has_ended())
        {
            "it has expired without a policy, or before its end".into()
        } else if status.overview.is_revised_after_expiry() && !self.has_faulty_input(id) {
            "it is revised after its expiry, but the faulty machine had no part in it".into()
        } else if status.overview.is_expired()
            && !status.overview.is_revised_after_expiry()
            && sent_at >= self.first_checked_event
            && !has_expected_counts(status)
        {
            "it has expired with wrong verdicts or unshrunk failures".into()
        } else if let Some(seed) = status.code_sharing.mismatch_seed
            && !self.has_path_mismatch(id, seed)
        {
            format!("its audit has failed, but the results of seed {seed} do not differ")
        } else if counts.result_count > sent_count && sent_at >= self.first_checked_event {
            format!("results are counted twice: {sent_count} were sent")
        } else if verdict_count + counts.pending_count != status.spec.seeds.count {
            "the counts do not add up to the seed count".into()
        } else if status.overview.state == CampaignState::Complete && !is_finished {
            "it is complete, but has pending work".into()
        } else {
            return Ok(());
        };
        Err(format!("campaign {id}: {message}: {counts:?}"))
    }

    /// Returns the results for the seed that the store must have compared with each other.
    fn list_confirmed_fingerprints(
        &self,
        sent_at: EventNumber,
        id: CampaignId,
        seed: Seed,
    ) -> Vec<Fingerprint> {
        let campaigns = Vec::from_iter(self.list_comparable_campaigns(id));
        let has_path_mismatch = campaigns.iter().any(|&other_id| {
            self.campaigns.contains_key(&other_id) && self.has_path_mismatch(other_id, seed)
        });
        let list_saved_results = |other_id, saved_before| {
            self.list_results(other_id, seed)
                .filter(move |result| result.is_confirmed_before(saved_before))
                .filter(move |result| !(result.has_shared_code && has_path_mismatch))
        };
        if has_path_mismatch && list_saved_results(id, sent_at).next().is_none() {
            // A pass from shared code stays until the cursor of the failed audit reaches it.
            return Vec::new();
        }
        let mut fingerprints = Vec::new();
        for other_id in campaigns {
            let Some(other) = self.campaigns.get(&other_id) else {
                continue;
            };
            let mut saved_before = sent_at;
            if other_id != id && self.allows_expiry {
                // The other campaign is compared only if it was still whole when both had a result.
                saved_before = saved_before.min(other.last_unexpired_read);
                if !self
                    .list_results(id, seed)
                    .any(|result| result.is_confirmed_before(saved_before))
                {
                    continue;
                }
            }
            if !other.is_cancel_requested && !other.is_delete_requested {
                fingerprints
                    .extend(list_saved_results(other_id, saved_before).map(|it| it.fingerprint));
            }
        }
        fingerprints
    }

    /// Returns true if the faulty machine has sent a record of the seed in a campaign with the same input.
    fn has_faulty_record(&self, id: CampaignId, seed: Seed) -> bool {
        let get_input_digest = |id| self.campaigns[id].input_digest;
        let mut other_ids = self.faulty_seeds.get(&seed).into_iter().flatten();
        other_ids.any(|other_id| get_input_digest(other_id) == get_input_digest(&id))
    }

    /// Returns true if the faulty machine has sent a record that may have affected campaign `id`.
    fn has_faulty_input(&self, id: CampaignId) -> bool {
        let seeds = self.campaigns[&id].spec.seeds;
        self.faulty_results.contains_key(&id)
            || seeds.iter().any(|seed| self.has_faulty_record(id, seed))
    }

    fn check_verdict(
        &self,
        sent_at: EventNumber,
        id: CampaignId,
        entry: &VerdictEntry,
    ) -> Result<(), String> {
        let campaign = &self.campaigns[&id];
        let behavior = Behavior::for_seed(&campaign.spec.scenario, entry.seed);
        let is_separate = |result: &SentResult| !result.has_shared_code;
        let has_separate_result = self.list_results(id, entry.seed).any(is_separate);
        let needs_separate_result = match entry.verdict {
            Some(Verdict::Pass) => CodeSharing::is_audited(entry.seed),
            verdict => matches!(verdict, Some(Verdict::Fail(_))),
        };
        if needs_separate_result && !has_separate_result {
            return Err("the verdict rests on shared code alone".into());
        }
        let results = || self.list_results(id, entry.seed);
        let confirmed_results = || results().filter(|record| record.is_confirmed_before(sent_at));
        let is_listed = |fingerprint: Fingerprint| Some(fingerprint.trace_hash) == entry.trace_hash;
        let is_shared_pass = |record: &SentResult| {
            record.has_shared_code && record.fingerprint.outcome == Verdict::Pass
        };
        // Shared code may turn a failure into a pass, which only a result from separate contexts refutes.
        let is_leaked_pass = is_leaking(&campaign.spec.scenario)
            && entry.verdict == Some(Verdict::Pass)
            && results().any(|record| is_shared_pass(record) && is_listed(record.fingerprint));
        if is_leaked_pass && confirmed_results().any(is_separate) {
            return Err("the pass rests on refuted results".into());
        }
        let expected = match behavior.get_outcome() {
            _ if is_leaked_pass => Verdict::Pass,
            Some(outcome) => Verdict::from_outcome(&outcome),
            None => Verdict::ATTEMPTS_EXHAUSTED,
        };
        let required_count = match expected {
            Verdict::Pass => campaign.spec.execution_count.into(),
            Verdict::ATTEMPTS_EXHAUSTED => 0,
            _ => 2,
        };
        let is_deciding = |record: &&SentResult| {
            let needs_audit = CodeSharing::is_audited(entry.seed)
                || !is_shared_pass(record)
                || expected != Verdict::Pass;
            is_separate(record)
                || (entry.verdict.is_none()
                    && (!needs_audit || confirmed_results().any(is_separate))
                    && !self.may_have_failed_audit(id))
        };
        let confirmed_count = confirmed_results().filter(is_deciding).count();
        // A discard may leave one result, and the seed then needs two more.
        let deciding_count = match self.has_faulty_record(id, entry.seed) {
            true => 3,
            false => required_count.max(1),
        };
        let message = match entry.verdict {
            None if confirmed_count >= deciding_count && !campaign.is_cancel_requested => {
                "the seed is pending, but its results were confirmed"
            }
            None => return Ok(()),
            Some(Verdict::NONDETERMINISM) if behavior == Behavior::Nondeterministic => {
                return Ok(());
            }
            Some(verdict) if verdict != expected => "the verdict is wrong",
            Some(_)
                if results()
                    .filter(|record| is_listed(record.fingerprint))
                    .count()
                    < required_count =>
            {
                "the verdict rests on too few executions"
            }
            Some(_)
                if behavior == Behavior::Nondeterministic
                    && !self
                        .list_confirmed_fingerprints(sent_at, id, entry.seed)
                        .into_iter()
                        .all(is_listed) =>
            {
                "the seed passed, but a different result was confirmed"
            }
            Some(_) => return Ok(()),
        };
        Err(message.into())
    }

    fn check_stability(
        &mut self,
        sent_at: EventNumber,
        id: CampaignId,
        revision: u64,
        entry: &VerdictEntry,
    ) -> Result<(), String> {
        let key = (id, entry.seed);
        match self.verdicts.get(&key) {
            // A failed audit takes the verdict of a pass from shared code.
            Some(earlier)
                if earlier.verdict == Verdict::Pass
                    && revision > earlier.revision
                    && self
                        .list_results(id, entry.seed)
                        .any(|it| it.has_shared_code)
                    && self.may_have_failed_audit(id) => {}
            Some(earlier)
                if earlier.observed_at > sent_at || entry.verdict == Some(earlier.verdict) =>
            {
                return Ok(());
            }
            Some(earlier)
                if entry.verdict != Some(Verdict::NONDETERMINISM)
                    || revision <= earlier.revision =>
            {
                return Err(format!(
                    "the verdict was {:?} at revision {}",
                    earlier.verdict, earlier.revision
                ));
            }
            _ => {}
        }
        if let Some(verdict) = entry.verdict {
            let observed_at = self.event_count;
            self.verdicts.insert(
                key,
                ObservedVerdict {
                    verdict,
                    revision,
                    observed_at,
                },
            );
        }
        Ok(())
    }
}
