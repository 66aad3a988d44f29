//! Reads a running campaign's failures, so that each is judged as soon as it is shrunk.

use std::collections::BTreeSet;
use std::time::Instant;

use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::CampaignStatus;

use super::run::{GateRun, THOROUGH_PREFIX_LENGTH};
use crate::campaign::{CampaignInput, parse_failure};
use crate::error::CliResult;

/// The interval is this multiple of a read's duration, which bounds the load on the store.
const INTERVAL_FACTOR: u32 = 10;

pub struct FailureFeed {
    failing_seeds: BTreeSet<Seed>,
    /// With whether each was thorough then.
    submitted_seeds: BTreeSet<(Seed, bool)>,
    /// The campaign's counts of failures and shrunk failures at the latest read.
    read_counts: (u64, u64),
    next_read_time: Instant,
}

impl FailureFeed {
    pub fn new() -> Self {
        Self {
            failing_seeds: BTreeSet::new(),
            submitted_seeds: BTreeSet::new(),
            read_counts: (0, 0),
            next_read_time: Instant::now(),
        }
    }

    /// A seed is judged again if lower failing seeds later end its thorough judgement.
    pub async fn submit_new_failures(
        &mut self,
        client: &FarmClient,
        status: &CampaignStatus,
        input: &CampaignInput,
        gate: &mut GateRun,
    ) -> CliResult<()> {
        let start = Instant::now();
        let counts = status.overview.counts;
        let counts = (counts.fail_count, counts.shrunk_count);
        if start < self.next_read_time || counts.1 == 0 || counts == self.read_counts {
            return Ok(());
        }
        let mut next_seed = Some(input.spec.seeds.first);
        while let Some(first) = next_seed {
            let page = client.list_failures(status.overview.id, first).await?;
            next_seed = page.next;
            for entry in page.entries.iter().filter(|entry| entry.is_failure()) {
                self.failing_seeds.insert(entry.seed);
                let lower_seeds = self.failing_seeds.range(..entry.seed);
                let index = lower_seeds.take(THOROUGH_PREFIX_LENGTH).count();
                let is_thorough = index < THOROUGH_PREFIX_LENGTH;
                if entry.is_shrunk() && self.submitted_seeds.insert((entry.seed, is_thorough)) {
                    gate.submit_failure(parse_failure(entry, input)?, is_thorough, page.revision);
                }
            }
        }
        self.read_counts = counts;
        self.next_read_time = start + start.elapsed() * INTERVAL_FACTOR;
        Ok(())
    }
}
