//! The checks of one reply. A read must show all that was confirmed before it was sent, and nothing
//! that was not sent before it was answered.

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

    fn list_results(&self, campaign: CampaignId, seed: Seed) -> impl Iterator<Item = &SentResult> {
        let executions = self
            .results
            .get(&campaign)
            .and_then(|seeds| seeds.get(&seed));
        executions
            .into_iter()
            .flat_map(|executions| executions.values())
    }

    fn check_status(&self, sent_at: EventNumber, status: &CampaignStatus) -> Result<(), String> {
        let id = status.overview.id;
        let counts = status.overview.counts;
        let campaign = &self.campaigns[&id];
        let mut confirmed_count = 0;
        let mut sent_count = 0;
        for executions in self
            .results
            .get(&id)
            .into_iter()
            .flat_map(|seeds| seeds.values())
        {
            let confirmed = executions
                .values()
                .filter(|record| record.is_confirmed_before(sent_at))
                // A mismatch with separate contexts removes them.
                .filter(|record| {
                    !record.has_shared_code || status.code_sharing.mismatch_seed.is_none()
                });
            confirmed_count += confirmed.count().min(MAX_COUNTED_RESULT_COUNT) as u64;
            sent_count += executions.len() as u64;
        }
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
        } else if counts.result_count < confirmed_count
            // Neither a canceled nor an expired campaign saves a late result.
            && !campaign.is_cancel_requested
            && !status.overview.is_expired()
        {
            format!("results are lost: {confirmed_count} were confirmed")
        } else if status.overview.is_expired()
            && !(self.allows_expiry && status.overview.state.has_ended())
        {
            "it has expired without a policy, or before its end".into()
        } else if counts.result_count > sent_count
            && sent_at >= self.first_checked_event
            // Such a campaign still counts the results of the faulty machine.
            && !status.overview.is_revised_after_expiry()
        {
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
        let input_digest = self.campaigns[&id].spec.compute_input_digest();
        (self.campaigns.iter())
            .filter(|(_, other)| !other.is_cancel_requested && !other.is_delete_requested)
            .filter(|&(&other_id, _)| other_id == id || !self.allows_expiry)
            .filter(|(_, other)| other.spec.compute_input_digest() == input_digest)
            .flat_map(|(&other_id, _)| self.list_results(other_id, seed))
            .filter(|result| result.is_confirmed_before(sent_at))
            .map(|result| result.fingerprint)
            .collect()
    }

    /// Returns true if the faulty machine has sent a record of the seed in a campaign with the same input.
    fn has_faulty_record(&self, id: CampaignId, seed: Seed) -> bool {
        let compute_input_digest = |id| self.campaigns[id].spec.compute_input_digest();
        let mut other_ids = self.faulty_seeds.get(&seed).into_iter().flatten();
        other_ids.any(|other_id| compute_input_digest(other_id) == compute_input_digest(&id))
    }

    /// Returns true if shared code may have given a result that differs from one of separate contexts.
    fn has_refutable_result(&self, id: CampaignId, seed: Seed) -> bool {
        let spec = &self.campaigns[&id].spec;
        let may_differ = is_leaking(&spec.scenario)
            || Behavior::for_seed(&spec.scenario, seed) == Behavior::Nondeterministic;
        let is_shared = |&other_id: &CampaignId| {
            (self.list_results(other_id, seed)).any(|result| result.has_shared_code)
        };
        may_differ && self.results.keys().any(is_shared)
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
        if self.has_refutable_result(id, entry.seed) {
            // `code_sharing::check_export` checks the final verdict.
            return Ok(());
        }
        let expected = (behavior.get_outcome().as_ref())
            .map_or(Verdict::ATTEMPTS_EXHAUSTED, Verdict::from_outcome);
        let required_count = match expected {
            Verdict::Pass => campaign.spec.execution_count.into(),
            Verdict::ATTEMPTS_EXHAUSTED => 0,
            _ => 2,
        };
        let results = || self.list_results(id, entry.seed);
        let is_listed = |fingerprint: Fingerprint| Some(fingerprint.trace_hash) == entry.trace_hash;
        let confirmed_count = results()
            .filter(|record| record.is_confirmed_before(sent_at) && is_separate(record))
            .count();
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
        let has_shared_code =
            (self.list_results(id, entry.seed)).any(|result| result.has_shared_code);
        match self.verdicts.get(&key) {
            // A failed audit takes the verdict of a pass.
            Some(earlier)
                if has_shared_code
                    && earlier.verdict == Verdict::Pass
                    && revision > earlier.revision => {}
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
