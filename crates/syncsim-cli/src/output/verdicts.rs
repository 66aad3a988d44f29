//! Streams `verdicts.jsonl` from the farm, one page at a time.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{HarnessErrorReason, Oracle};
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::message::{CampaignStatus, VerdictEntry};
use syncsim_farm::verdict::Verdict;
use syncsim_report::html::{VerdictClass, VerdictIndex};

use super::problems::ProblemAnalysis;
use crate::error::CliResult;

const VERDICT_LINE_VERSION: u32 = 1;
/// If more seeds are pending, none of them gets a line, because writing millions would outlast `--timeout`.
const MAX_PENDING_LINE_COUNT: u64 = 100_000;

#[derive(Serialize, Deserialize)]
struct VerdictLine<'a> {
    seed: Seed,
    verdict: &'a str,
    trace_hash: Option<TraceHash>,
    oracle: Option<Oracle>,
    reason: Option<HarnessErrorReason>,
    problem: Option<&'a str>,
    execution_count: u32,
    client_count: u32,
    edit_count: u32,
    event_count: u64,
    version: u32,
}

impl From<&VerdictEntry> for VerdictLine<'_> {
    fn from(entry: &VerdictEntry) -> Self {
        let (oracle, reason) = match entry.verdict {
            Some(Verdict::Fail(oracle)) => (Some(oracle), None),
            Some(Verdict::HarnessError(reason)) => (None, Some(reason)),
            Some(Verdict::Pass) | None => (None, None),
        };
        Self {
            seed: entry.seed,
            verdict: entry.verdict.map_or("pending", Verdict::get_name),
            trace_hash: entry.trace_hash,
            oracle,
            reason,
            problem: None,
            execution_count: entry.execution_count,
            client_count: entry.client_count,
            edit_count: entry.edit_count,
            event_count: entry.event_count,
            version: VERDICT_LINE_VERSION,
        }
    }
}

/// The counts of the lines that were written. The summary uses these, so that the two files agree
/// even if the campaign is still running.
#[derive(Default)]
pub struct VerdictTally {
    pub pass_count: u64,
    pub fail_count: u64,
    pub harness_error_count: u64,
    pub pending_count: u64,
    pub verified_count: u64,
    /// Ascending.
    pub failing_seeds: Vec<Seed>,
    /// Those of the failures and the harness errors.
    pub trace_hashes: BTreeMap<Seed, Option<TraceHash>>,
    entry_count: u64,
}

impl VerdictTally {
    fn add_entry(&mut self, entry: &VerdictEntry) {
        *match entry.verdict {
            Some(Verdict::Pass) => &mut self.pass_count,
            Some(Verdict::Fail(_)) => &mut self.fail_count,
            Some(Verdict::HarnessError(_)) => &mut self.harness_error_count,
            None => &mut self.pending_count,
        } += 1;
        self.verified_count += u64::from(entry.verdict.is_some() && entry.execution_count >= 2);
        self.entry_count += 1;
        if let Some(Verdict::Fail(_)) = entry.verdict {
            self.failing_seeds.push(entry.seed);
        }
        if entry
            .verdict
            .is_some_and(|verdict| verdict != Verdict::Pass)
        {
            self.trace_hashes.insert(entry.seed, entry.trace_hash);
        }
    }
}

/// Writes one line for each seed, or one for each run of pending seeds if those are many. It is an error if the farm
/// skips or repeats a seed.
pub async fn write_verdicts(
    client: &FarmClient,
    status: &CampaignStatus,
    mut write_line: impl FnMut(&[u8]) -> CliResult<()>,
) -> CliResult<VerdictTally> {
    let (campaign, seeds) = (status.overview.id, status.spec.seeds);
    let omits_pending_seeds = status.overview.counts.pending_count > MAX_PENDING_LINE_COUNT;
    let listed_count =
        (status.recorded_seed_count.filter(|_| omits_pending_seeds)).unwrap_or(seeds.count);
    let request_page = |first| {
        let client = client.clone();
        tokio::spawn(async move { client.list_verdicts(campaign, first).await })
    };
    let is_listed = |seed: &Seed| {
        seeds
            .get_index(*seed)
            .is_none_or(|index| index < listed_count)
    };
    let mut tally = VerdictTally::default();
    let mut line = Vec::new();
    let mut omitted_count = 0;
    let mut expected_seeds = seeds.iter();
    let mut pending_page = Some(request_page(seeds.first));
    while let Some(task) = pending_page {
        let page = task.await.expect("listing verdicts does not panic")?;
        // The farm reads the next page while this one is formatted.
        pending_page = page.next.filter(is_listed).map(request_page);
        for entry in &page.entries {
            if expected_seeds.next() != Some(entry.seed) {
                return Err(ClientError::InvalidResponse(format!(
                    "seed {} is out of sequence",
                    entry.seed
                ))
                .into());
            }
            tally.add_entry(entry);
            if omits_pending_seeds && entry.verdict.is_none() {
                omitted_count += 1;
                continue;
            }
            write_omission(std::mem::take(&mut omitted_count), &mut write_line)?;
            encode_line(&VerdictLine::from(entry), &mut line);
            write_line(&line)?;
        }
    }
    if let Some(seed) = expected_seeds.next().filter(is_listed) {
        return Err(
            ClientError::InvalidResponse(format!("the verdicts end before seed {seed}")).into(),
        );
    }
    let unlisted_count = seeds.count - tally.entry_count;
    tally.pending_count += unlisted_count;
    write_omission(omitted_count + unlisted_count, &mut write_line)?;
    Ok(tally)
}

/// The line is the bare number. `copy_verdicts_with_problems` drops it.
fn write_omission(
    seed_count: u64,
    write_line: &mut impl FnMut(&[u8]) -> CliResult<()>,
) -> CliResult<()> {
    match seed_count {
        0 => Ok(()),
        _ => write_line(format!("{seed_count}\n").as_bytes()),
    }
}

fn encode_line(verdict: &VerdictLine<'_>, line: &mut Vec<u8>) {
    line.clear();
    serde_json::to_writer(&mut *line, verdict).expect("a verdict has a JSON encoding");
    line.push(b'\n');
}

/// Copies the lines of `verdicts.jsonl`, and gives each failure the problem that `analysis` has for it.
/// It adds each line to `verdict_index`.
pub fn copy_verdicts_with_problems(
    mut reader: impl BufRead,
    analysis: &ProblemAnalysis,
    verdict_index: &mut VerdictIndex,
    mut writer: impl Write,
) -> io::Result<()> {
    let mut line = String::new();
    let mut new_line = Vec::new();
    while reader.read_line(&mut line)? > 0 {
        // Most lines are passes, which need not be parsed.
        if line.contains(r#""verdict":"pass""#) {
            verdict_index.add_verdict(VerdictClass::Pass);
            writer.write_all(line.as_bytes())?;
        } else if let Ok(omitted_count) = line.trim_end().parse::<u64>() {
            verdict_index.add_verdicts(VerdictClass::Pending, omitted_count);
        } else {
            let mut verdict: VerdictLine<'_> = serde_json::from_str(&line)?;
            let index = analysis.problem_indexes.get(&verdict.seed).copied();
            verdict.problem = index.map(|index| analysis.problems[index].id.as_str());
            let masked_index = analysis.masked_problem_indexes.get(&verdict.seed).copied();
            let class = (masked_index.or(index).map(VerdictClass::Problem))
                .or(verdict.oracle.map(VerdictClass::Unshrunk))
                .or(verdict.reason.map(VerdictClass::HarnessError));
            verdict_index.add_verdict(class.unwrap_or(VerdictClass::Pending));
            encode_line(&verdict, &mut new_line);
            writer.write_all(&new_line)?;
        }
        line.clear();
    }
    Ok(())
}
