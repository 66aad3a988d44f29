//! Submission of campaigns: idempotency, bounded queues and disk reservation.

use syncsim_core::result::Coverage;
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{CampaignSpec, FarmError};

use super::campaign::{Campaign, Totals};
use super::checkpoint::StoredSize;
use super::key::{self, CampaignData};
use super::rows::Rows;
use super::submission::Submission;
use super::transaction::{RequestError, Transaction};
use crate::error::StoreError;

/// Twice what a pass takes in the state file.
const RESERVED_BYTES_PER_SEED: u64 = 160;
/// Room for the evidence and the shrunk plan of the first seeds, should they all fail.
const RESERVED_BYTES_PER_FAILURE: u64 = 4096;
const RESERVED_FAILURE_COUNT: u64 = 16_384;

fn compute_reserved_bytes(seed_count: u64) -> u64 {
    seed_count * RESERVED_BYTES_PER_SEED
        + seed_count.min(RESERVED_FAILURE_COUNT) * RESERVED_BYTES_PER_FAILURE
}

/// Adds the pages that deletions have freed in the state file to the file system's `available_bytes`.
/// The log and builds cannot use them, so they count only while the file system has room too.
pub(crate) fn count_usable_bytes(
    available_bytes: u64,
    size: StoredSize,
    limits: &AdmissionConfig,
) -> u64 {
    match available_bytes < limits.min_free_disk_bytes / 4 {
        true => available_bytes,
        false => available_bytes.saturating_add(size.peak_bytes - size.current_bytes),
    }
}

/// `team_reservations` has one entry for each of the team's campaigns that has not ended.
fn check_admission(
    submission: &Submission,
    totals: &Totals,
    team_reservations: &[u64],
    counts_new_reservation: bool,
) -> Result<(), FarmError> {
    let Submission { team, limits, .. } = submission;
    let team_limit = limits.max_campaign_count_per_team;
    if team_reservations.len() as u64 >= team_limit {
        return Err(FarmError::Refused(format!(
            "team {team} has {team_limit} unfinished campaigns, which is its limit; wait for one \
             to end, or cancel one"
        )));
    }
    if totals.active_campaign_count >= limits.max_campaign_count {
        return Err(FarmError::Refused(format!(
            "the farm has {} unfinished campaigns, which is its limit; submit again later",
            limits.max_campaign_count
        )));
    }
    // A team may only add a campaign while as much space stays free as the team then holds,
    // so that one team cannot reserve the whole disk.
    let unreserved_bytes = (submission.available_bytes)
        .saturating_sub(limits.min_free_disk_bytes)
        .saturating_sub(totals.reserved_bytes)
        .saturating_sub(team_reservations.iter().sum())
        / (1 + u64::from(counts_new_reservation));
    let required_bytes = compute_reserved_bytes(submission.spec.seeds.count);
    if required_bytes > unreserved_bytes {
        return Err(FarmError::Refused(format!(
            "the campaign needs {required_bytes} bytes of disk space, but {unreserved_bytes} are \
             available to team {team}; delete old campaigns, or wait for others to end"
        )));
    }
    Ok(())
}

impl Rows {
    /// Returns the disk space that the unfinished campaigns of all teams have reserved.
    pub fn count_reserved_bytes(&self) -> Result<u64, StoreError> {
        Ok(self.get_totals()?.reserved_bytes)
    }

    /// Returns the ID and specification of the team's campaign with `idempotency_key`.
    pub fn find_submission(
        &self,
        team: &TeamName,
        idempotency_key: &str,
    ) -> Result<Option<(CampaignId, CampaignSpec)>, StoreError> {
        let id = self.get(&key::encode_idempotency_key(team, idempotency_key))?;
        id.map(|id| Ok((id, self.get_spec(id)?))).transpose()
    }
}

impl Transaction<'_> {
    pub(super) fn submit_campaign(
        &mut self,
        mut submission: Submission,
    ) -> Result<CampaignId, RequestError> {
        let gate = submission.gate.take();
        let Submission { team, spec, .. } = &submission;
        let idempotency_row = key::encode_idempotency_key(team, &submission.idempotency_key);
        if let Some((id, saved_spec)) = self
            .rows
            .find_submission(team, &submission.idempotency_key)?
        {
            if saved_spec == *spec {
                // The client refuses another gate. Adding it would still change the campaign's summary.
                return Ok(id);
            }
            return Err(FarmError::InvalidRequest(format!(
                "idempotency key {:?} belongs to campaign {id}, which has another specification",
                submission.idempotency_key
            ))
            .into());
        }
        self.rows.require_usable_build(team, spec.build)?;
        if let Some(gate) = &gate {
            self.check_gate_builds(team, &gate.spec)?;
        }
        let mut totals = self.rows.get_totals()?;
        let active_prefix = key::encode_active_campaigns(team);
        let reservations = self.rows.list(&active_prefix)?;
        check_admission(
            &submission,
            &totals,
            &reservations,
            self.rows.has_version_4(),
        )?;

        let reserved_bytes = compute_reserved_bytes(spec.seeds.count);
        let last_id = CampaignId(totals.last_campaign_id);
        let id = match submission.random_number {
            Some(random_number) => last_id.create_successor(random_number),
            None => CampaignId(last_id.0 + 1),
        };
        totals.last_campaign_id = id.0;
        totals.active_campaign_count += 1;
        totals.reserved_bytes += reserved_bytes;
        self.use_build(team, spec.build)?;
        let rows = &mut *self.rows;
        rows.put(key::TOTALS.to_vec(), &totals);
        rows.put(idempotency_row, &id);
        rows.put(key::append_number(active_prefix, id.0), &reserved_bytes);
        rows.put(
            key::append_number(key::encode_team_campaigns(team), id.0),
            &(),
        );
        rows.put(key::encode_data(id, CampaignData::Spec), spec);
        rows.put_coverage(id, Coverage::default());
        let mut campaign = Campaign::new(id, &submission, self.unix_millis);
        self.events.push(self.rows.create_added_event(&campaign)?);
        if let Some(gate) = gate {
            self.insert_gate(&mut campaign, gate, true)?;
        }
        self.rows.add_history_rows(&campaign);
        self.rows.put_campaign(&campaign)?;
        Ok(id)
    }
}
