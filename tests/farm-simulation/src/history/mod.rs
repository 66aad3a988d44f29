//! Records what clients and workers send and receive. [`check`] compares each reply with the record.

mod check;
mod paths;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, ExecutionId, MachineId};
use syncsim_farm::message::{CampaignSpec, ExchangeRequest, Reply, Request, Response};
use syncsim_farm::record::RecordBatch;
use syncsim_farm::verdict::{Fingerprint, Verdict};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use crate::RunReport;

/// Orders requests and replies.
pub type EventNumber = u64;

struct SentResult {
    fingerprint: Fingerprint,
    confirmed_at: Option<EventNumber>,
    has_shared_code: bool,
}

struct ConfirmedCampaign {
    idempotency_key: String,
    spec: CampaignSpec,
    input_digest: Digest,
    /// The latest request that found it unexpired.
    last_unexpired_read: EventNumber,
    is_cancel_requested: bool,
    is_delete_requested: bool,
}

struct ObservedVerdict {
    verdict: Verdict,
    revision: u64,
    observed_at: EventNumber,
}

#[derive(Default)]
struct Record {
    event_count: EventNumber,
    results: BTreeMap<CampaignId, BTreeMap<Seed, BTreeMap<ExecutionId, SentResult>>>,
    campaigns: BTreeMap<CampaignId, ConfirmedCampaign>,
    verdicts: BTreeMap<(CampaignId, Seed), ObservedVerdict>,
    /// The highest seed that any leader has leased in each campaign.
    last_leased_seeds: BTreeMap<CampaignId, Seed>,
    /// Its results are not recorded, because none may count in the end.
    faulty_machine: Option<MachineId>,
    /// For each seed, the campaigns in which the faulty machine has sent a record of it.
    faulty_seeds: BTreeMap<Seed, BTreeSet<CampaignId>>,
    /// The results of the faulty machine, for each campaign to which it has sent any record.
    faulty_results: BTreeMap<CampaignId, BTreeSet<(Seed, ExecutionId)>>,
    /// The replies to earlier requests may show results of the faulty machine.
    first_checked_event: EventNumber,
    allows_expiry: bool,
    hasher: Xxh3Default,
    report: RunReport,
}

#[derive(Clone)]
pub struct History {
    record: Arc<Mutex<Record>>,
    start: Instant,
}

impl History {
    pub fn new() -> Self {
        Self {
            record: Arc::default(),
            start: Instant::now(),
        }
    }

    /// Keeps the first violation.
    pub fn report_violation(&self, message: String) {
        tracing::error!("{message}");
        let message = format!("at {:?}: {message}", self.start.elapsed());
        self.record
            .lock()
            .unwrap()
            .report
            .violation
            .get_or_insert(message);
    }

    /// Checks no count or verdict until [`Self::resume_checks`].
    pub fn suspend_checks(&self, faulty_machine: MachineId) {
        let mut record = self.record.lock().unwrap();
        record.faulty_machine = Some(faulty_machine);
        record.first_checked_event = EventNumber::MAX;
    }

    pub fn resume_checks(&self) {
        let mut record = self.record.lock().unwrap();
        record.first_checked_event = record.event_count + 1;
    }

    /// From now on, a campaign that has ended may expire.
    pub fn allow_expiry(&self) {
        self.record.lock().unwrap().allows_expiry = true;
    }

    pub fn has_violation(&self) -> bool {
        self.record.lock().unwrap().report.violation.is_some()
    }

    pub fn count_event(&self, name: impl Into<String>) {
        self.add_to_count(name, 1);
    }

    pub fn add_to_count(&self, name: impl Into<String>, count: u64) {
        let report = &mut self.record.lock().unwrap().report;
        *report.event_counts.entry(name.into()).or_default() += count;
    }

    pub fn get_report(&self) -> RunReport {
        let record = self.record.lock().unwrap();
        RunReport {
            history_hash: record.hasher.digest(),
            ..record.report.clone()
        }
    }

    pub fn record_request(&self, request: &Request) -> EventNumber {
        let mut record = self.record.lock().unwrap();
        match request {
            Request::Exchange(exchange) => {
                for batch in &exchange.batches {
                    if Some(batch.machine) == record.faulty_machine {
                        let results = record.faulty_results.entry(batch.campaign).or_default();
                        results.extend(batch.results.iter().map(|it| (it.seed, it.execution_id)));
                        let seeds = (batch.results.iter().map(|result| result.seed))
                            .chain(batch.attempts.iter().map(|attempt| attempt.seed))
                            .chain(batch.shrinks.iter().map(|shrink| shrink.seed));
                        for seed in seeds {
                            let campaigns = record.faulty_seeds.entry(seed).or_default();
                            campaigns.insert(batch.campaign);
                        }
                    }
                }
                for batch in list_trusted_batches(exchange, record.faulty_machine) {
                    let seeds = record.results.entry(batch.campaign).or_default();
                    for result in &batch.results {
                        let executions = seeds.entry(result.seed).or_default();
                        executions.entry(result.execution_id).or_insert(SentResult {
                            fingerprint: result.into(),
                            confirmed_at: None,
                            has_shared_code: batch.has_shared_code,
                        });
                    }
                }
            }
            Request::CancelCampaign { campaign } | Request::DeleteCampaign { campaign } => {
                if let Some(campaign) = record.campaigns.get_mut(campaign) {
                    campaign.is_cancel_requested |=
                        matches!(request, Request::CancelCampaign { .. });
                    campaign.is_delete_requested |=
                        matches!(request, Request::DeleteCampaign { .. });
                }
            }
            _ => {}
        }
        record.event_count += 1;
        record.event_count
    }

    pub fn record_reply(&self, sent_at: EventNumber, request: &Request, reply: &Reply) {
        let mut record = self.record.lock().unwrap();
        record.event_count += 1;
        let event = postcard::to_stdvec(&(self.start.elapsed(), sent_at, reply));
        record
            .hasher
            .update(&event.expect("replies are serializable"));
        if let (Request::Exchange(exchange), Ok(Response::Exchange(_))) = (request, &reply.result) {
            let now = record.event_count;
            for batch in list_trusted_batches(exchange, record.faulty_machine) {
                let seeds = record.results.entry(batch.campaign).or_default();
                for result in &batch.results {
                    let executions = seeds.get_mut(&result.seed);
                    let sent =
                        executions.and_then(|executions| executions.get_mut(&result.execution_id));
                    sent.expect("the request was recorded")
                        .confirmed_at
                        .get_or_insert(now);
                }
            }
        }
        if let Ok(Response::Exchange(response)) = &reply.result {
            for lease in &response.leases {
                let seed = lease.seeds.get_last().expect("a lease has a seed");
                let last_seed = record
                    .last_leased_seeds
                    .entry(lease.campaign)
                    .or_insert(seed);
                *last_seed = seed.max(*last_seed);
            }
        }
        let result = record.check_reply(sent_at, request, &reply.result);
        drop(record);
        if let Err(message) = result {
            self.report_violation(message);
        }
    }
}

fn list_trusted_batches(
    exchange: &ExchangeRequest,
    faulty_machine: Option<MachineId>,
) -> impl Iterator<Item = &RecordBatch> {
    (exchange.batches.iter()).filter(move |batch| Some(batch.machine) != faulty_machine)
}
