//! Writes `failures/`, mostly while the campaign still runs.
//!
//! A shrunk failure changes only with the campaign's revision. So the file of such a seed is written once, and the
//! final export downloads only the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use rayon::prelude::*;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignStatus, FailureEntry, Request, Response};
use syncsim_farm::verdict::Verdict;
use syncsim_runner::failure::Failure;

use super::directory::OutputDirectory;
use super::exported_failures::FailureCache;
use super::file::{AtomicFile, StagedFile, commit_staged_files, remove_path};
use crate::campaign::{CampaignInput, fetch_failure_entry, parse_failure};
use crate::error::CliResult;

/// More threads that create files in one directory only contend for its lock.
const WRITER_THREAD_COUNT: usize = 4;
/// The entries of one request. A failure file is open until it is committed, so this bounds the open files too.
const MAX_RANGE_ENTRY_COUNT: usize = 128;
/// Downloading this many written entries again is cheaper than one more request.
const MAX_GAP_ENTRY_COUNT: usize = 8;
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// A pass waits for this many new shrinks, and for one in `MAX_WASTE_FACTOR` of the unwritten failures. The farm lists
/// the unfinished ones too, so that bounds the bytes that it sends in vain.
pub(super) const MIN_NEW_SHRINK_COUNT: u64 = 64;
const MAX_WASTE_FACTOR: u64 = 8;
/// After this time a pass lets the command show its progress.
const MAX_PASS_DURATION: Duration = Duration::from_secs(2);

/// Consecutive entries of the farm's list of failures and harness errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct EntryRange {
    first: Seed,
    last: Seed,
    entry_count: usize,
}

pub struct FailureExporter<'a> {
    input: &'a CampaignInput,
    directory: &'a OutputDirectory,
    /// The campaign's revision that the other fields describe.
    revision: u64,
    /// The shrunk failures whose files this process has written, with the trace hashes of their seeds.
    written_seeds: BTreeMap<Seed, TraceHash>,
    cache: FailureCache,
    /// The failures and harness errors that the passes have seen.
    listed_seeds: BTreeSet<Seed>,
    /// Every lower seed has a verdict. `None` if all have one.
    first_pending_seed: Option<Seed>,
    /// The last seed of a pass that `MAX_PASS_DURATION` has ended.
    interrupted_seed: Option<Seed>,
    /// The campaign's `shrunk_count` before the latest whole pass.
    shrunk_count: u64,
}

impl<'a> FailureExporter<'a> {
    pub fn new(input: &'a CampaignInput, directory: &'a OutputDirectory) -> Self {
        Self {
            input,
            directory,
            revision: 0,
            written_seeds: BTreeMap::new(),
            cache: FailureCache::default(),
            listed_seeds: BTreeSet::new(),
            first_pending_seed: Some(input.spec.seeds.first),
            interrupted_seed: None,
            shrunk_count: 0,
        }
    }

    /// Writes the files of the failures that were shrunk since the last pass, if they are enough for another one.
    pub async fn write_new_failures(
        &mut self,
        client: &FarmClient,
        status: &CampaignStatus,
    ) -> CliResult<()> {
        let deadline = Instant::now() + MAX_PASS_DURATION;
        let campaign = status.overview.id;
        let counts = status.overview.counts;
        self.set_revision(status.overview.revision);
        let unwritten_count = counts
            .fail_count
            .saturating_sub(self.written_seeds.len() as u64);
        let min_count = MIN_NEW_SHRINK_COUNT.max(unwritten_count / MAX_WASTE_FACTOR);
        if self.interrupted_seed.is_none() {
            if counts.shrunk_count < self.shrunk_count + min_count {
                return Ok(());
            }
            self.shrunk_count = counts.shrunk_count;
            self.list_new_seeds(client, campaign).await?;
        }
        let start = self.interrupted_seed.take().map_or(Unbounded, Excluded);
        let seeds = self.listed_seeds.range((start, Unbounded));
        let ranges = list_ranges(seeds.map(|seed| (*seed, !self.written_seeds.contains_key(seed))));
        let mut reader = RangeReader::new(client, campaign, ranges);
        while let Some((range, mut entries)) = reader.read_next_range().await? {
            entries.retain(|entry| entry.is_failure() && entry.is_shrunk());
            self.write_entries(entries)?;
            if Instant::now() >= deadline {
                self.interrupted_seed = Some(range.last);
                break;
            }
        }
        Ok(())
    }

    /// Writes the files that are still missing, and calls `visit` with each entry that it downloads for that.
    /// `verdicts` are the trace hashes of the failures and harness errors of `status`, by seed.
    pub async fn write_remaining_failures(
        &mut self,
        client: &FarmClient,
        status: &CampaignStatus,
        verdicts: &BTreeMap<Seed, Option<TraceHash>>,
        mut visit: impl FnMut(&FailureEntry) -> CliResult<()>,
    ) -> CliResult<()> {
        self.set_revision(status.overview.revision);
        let directory = self.directory;
        // A restored farm uses revision numbers again, and `write_provenance` deletes the files of revised seeds.
        self.written_seeds.retain(|seed, trace_hash| {
            verdicts.get(seed) == Some(&Some(*trace_hash))
                && directory.get_failure_path(*seed).exists()
        });
        let seeds = verdicts.keys();
        let ranges = list_ranges(seeds.map(|seed| (*seed, !self.written_seeds.contains_key(seed))));
        let mut reader = RangeReader::new(client, status.overview.id, ranges);
        while let Some((_, mut entries)) = reader.read_next_range().await? {
            // A running campaign has further entries by now.
            entries.retain(|entry| verdicts.contains_key(&entry.seed));
            entries.iter().try_for_each(&mut visit)?;
            self.write_entries(entries)?;
        }
        Ok(())
    }

    pub fn get_cache(&self) -> &FailureCache {
        &self.cache
    }

    pub fn into_cache(self) -> FailureCache {
        self.cache
    }

    fn set_revision(&mut self, revision: u64) {
        if revision != self.revision {
            *self = Self {
                revision,
                ..Self::new(self.input, self.directory)
            };
        }
    }

    async fn list_new_seeds(&mut self, client: &FarmClient, campaign: CampaignId) -> CliResult<()> {
        let mut next_seed = self.first_pending_seed;
        while let Some(first) = next_seed {
            let page = client.list_verdicts(campaign, first).await?;
            let entries = page.entries.iter();
            let listed_entries = entries
                .clone()
                .filter(|entry| entry.verdict.is_some_and(|it| it != Verdict::Pass));
            self.listed_seeds
                .extend(listed_entries.map(|entry| entry.seed));
            let pending_entry = entries.clone().find(|entry| entry.verdict.is_none());
            self.first_pending_seed = pending_entry.map(|entry| entry.seed).or(page.next);
            next_seed = page.next.filter(|_| pending_entry.is_none());
        }
        Ok(())
    }

    fn write_entries(&mut self, mut entries: Vec<FailureEntry>) -> CliResult<()> {
        entries.retain(|entry| !self.written_seeds.contains_key(&entry.seed));
        for failure in write_failure_files(&entries, self.input, self.directory)? {
            if failure.shrunk_failure.is_some() {
                self.written_seeds.insert(failure.seed, failure.trace_hash);
            }
            self.cache.add_failure(failure);
        }
        Ok(())
    }
}

/// Returns ranges that cover the required ones of `seeds`, which are all entries in ascending order.
fn list_ranges(seeds: impl Iterator<Item = (Seed, bool)>) -> Vec<EntryRange> {
    let mut ranges: Vec<EntryRange> = Vec::new();
    let mut gap_count = 0;
    for (seed, is_required) in seeds {
        if !is_required {
            gap_count += 1;
            continue;
        }
        match ranges.last_mut() {
            Some(range)
                if gap_count <= MAX_GAP_ENTRY_COUNT
                    && range.entry_count + gap_count < MAX_RANGE_ENTRY_COUNT =>
            {
                range.last = seed;
                range.entry_count += gap_count + 1;
            }
            _ => ranges.push(EntryRange {
                first: seed,
                last: seed,
                entry_count: 1,
            }),
        }
        gap_count = 0;
    }
    ranges
}

/// Downloads the next ranges while the caller writes the files of the current one.
struct RangeReader<'a> {
    client: &'a FarmClient,
    campaign: CampaignId,
    ranges: std::vec::IntoIter<EntryRange>,
    requests: VecDeque<(EntryRange, tokio::task::JoinHandle<RangeResult>)>,
}

type RangeResult = Result<Vec<FailureEntry>, ClientError>;

impl<'a> RangeReader<'a> {
    fn new(client: &'a FarmClient, campaign: CampaignId, ranges: Vec<EntryRange>) -> Self {
        Self {
            client,
            campaign,
            ranges: ranges.into_iter(),
            requests: VecDeque::new(),
        }
    }

    async fn read_next_range(&mut self) -> CliResult<Option<(EntryRange, Vec<FailureEntry>)>> {
        while self.requests.len() < CONCURRENT_REQUEST_COUNT
            && let Some(range) = self.ranges.next()
        {
            let request = fetch_range(self.client.clone(), self.campaign, range);
            self.requests.push_back((range, tokio::spawn(request)));
        }
        let Some((range, request)) = self.requests.pop_front() else {
            return Ok(None);
        };
        let entries = request.await.expect("listing failures does not panic")?;
        Ok(Some((range, entries)))
    }
}

async fn fetch_range(client: FarmClient, campaign: CampaignId, range: EntryRange) -> RangeResult {
    let mut entries = Vec::new();
    let mut next_seed = Some(range.first);
    // A page also ends at a byte limit, and at the rows of passing seeds that had failed attempts.
    while let Some(first) = next_seed.filter(|&seed| seed <= range.last) {
        let request = Request::ListFailures {
            campaign,
            first,
            max_count: range.entry_count.saturating_sub(entries.len()).max(1) as u32,
        };
        let Response::Failures(page) = client.call_leader(&request).await? else {
            let message = "the answer to ListFailures is no page of failures";
            return Err(ClientError::InvalidResponse(message.to_owned()));
        };
        next_seed = page.next;
        entries.extend(page.entries.into_iter().filter(|it| it.seed <= range.last));
    }
    Ok(entries)
}

/// Writes the failure file of `seed`, so that it can be replayed while the campaign is running.
pub async fn export_single_failure(
    client: &FarmClient,
    campaign: CampaignId,
    seed: Seed,
    input: &CampaignInput,
    directory: &OutputDirectory,
) -> CliResult<()> {
    let entry = fetch_failure_entry(client, campaign, seed).await?;
    write_failure_files(entry.as_slice(), input, directory).map(drop)
}

/// Returns the failures among `entries`, in order.
fn write_failure_files(
    entries: &[FailureEntry],
    input: &CampaignInput,
    directory: &OutputDirectory,
) -> CliResult<Vec<Failure>> {
    let stage_entry = |entry| stage_failure_file(entry, input, directory).transpose();
    let (failures, files) = entries
        .par_chunks(entries.len().div_ceil(WRITER_THREAD_COUNT).max(1))
        .flat_map_iter(|chunk| chunk.iter().filter_map(stage_entry))
        .collect::<CliResult<(Vec<_>, Vec<_>)>>()?;
    commit_staged_files(files)?;
    Ok(failures)
}

/// If the verdict is not `fail`, it deletes the file that an earlier revision may have left.
fn stage_failure_file(
    entry: &FailureEntry,
    input: &CampaignInput,
    directory: &OutputDirectory,
) -> CliResult<Option<(Failure, StagedFile)>> {
    let path = directory.get_failure_path(entry.seed);
    if !matches!(entry.verdict, Verdict::Fail(_)) {
        return remove_path(&path).map(|()| None);
    }
    let failure = parse_failure(entry, input)?;
    let mut file = AtomicFile::create(&path)?;
    file.write_bytes(failure.to_json().as_bytes())?;
    Ok(Some((failure, file.start_writeback()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_the_required_entries_and_skip_long_gaps() {
        let is_required = |index: u64| [0, 9, 19].contains(&index) || index >= 100;
        let ranges = list_ranges((0..300).map(|index| (Seed(index * 3), is_required(index))));
        let expected = [(0, 9), (19, 19), (100, 227), (228, 299)].map(|(first, last)| EntryRange {
            first: Seed(first * 3),
            last: Seed(last * 3),
            entry_count: (last - first + 1) as usize,
        });
        assert_eq!(ranges, expected);
    }
}
