//! Copies a campaign from the farm into its output directory.
//!
//! It keeps few failures in memory. `summary.json` is written last, so a summary
//! that says `complete` vouches for every other file.

use std::io::{BufReader, BufWriter, Seek, Write};
use std::time::Instant;

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignState, FailureEntry};
use syncsim_farm::verdict::Verdict;
use syncsim_problems::CoverageSampler;
use syncsim_report::summary::Summary;
use syncsim_runner::failure::Failure;
use syncsim_task::OwnedQueue;
use syncsim_timeline::Purpose;

use super::directory::OutputDirectory;
use super::file::{AtomicFile, StagedFile, commit_staged_files, remove_path};
use super::groups::GroupAnalyzer;
use super::hangs::write_hang_file;
use super::harness_error::{HarnessErrorGrouper, HarnessErrorLine};
use super::paths::*;
use super::provenance::write_provenance;
use super::results::{FailureCollector, ResultWriter};
use super::summary::create_summary;
use super::timeline::{CampaignEvents, ClientTasks};
use super::verdicts::{VerdictTally, write_verdicts};
use crate::campaign::{CampaignInput, check_identity, fetch_failure_entry, parse_failure};
use crate::error::{CliError, CliResult};
use crate::gate::GateRun;

/// How often the export starts again because a verdict was revised while it was read.
const MAX_EXPORT_ROUND_COUNT: u32 = 5;
/// More threads that create files in one directory only contend for its lock.
const WRITER_THREAD_COUNT: usize = 4;
/// A failure file is open until it is committed.
const MAX_OPEN_FILE_COUNT: usize = 128;

#[derive(Default)]
struct FailureTally {
    failures: FailureCollector,
    harness_errors: HarnessErrorGrouper,
    /// The campaign's revision when the last page was read.
    revision: u64,
}

pub async fn export_campaign(
    client: &FarmClient,
    campaign: CampaignId,
    writer: &ResultWriter<'_>,
    gate: Option<GateRun>,
    coverage_sampler: Option<(CoverageSampler, OwnedQueue)>,
    client_tasks: ClientTasks,
) -> CliResult<Summary> {
    let ResultWriter {
        input, directory, ..
    } = *writer;
    let spool_error = || CliError::from_io("write a temporary file in", &directory.path);
    let start = Instant::now();
    for _ in 0..MAX_EXPORT_ROUND_COUNT {
        let status = check_identity(client.get_campaign(campaign).await?, &input.spec)?;
        // The lines get their problems once all failures are known.
        let mut spool =
            BufWriter::new(tempfile::tempfile_in(&directory.path).map_err(spool_error())?);
        let mut harness_errors_file =
            AtomicFile::create(&directory.path.join(HARNESS_ERRORS_FILE_NAME))?;
        let write_line = |line: &[u8]| spool.write_all(line).map_err(spool_error());
        let download = CampaignEvents::download(
            client,
            &status,
            client_tasks.clone(),
            start,
            writer.queue.get_deadline(),
        );
        // Each list takes a round trip for each page, and all of them may follow `--timeout`.
        let (verdicts, mut files, events) = tokio::try_join!(
            write_verdicts(client, &status, write_line),
            write_provenance(client, &status, directory),
            async { Ok(download.await) },
        )?;
        let tally = write_failures(
            client,
            campaign,
            input,
            directory,
            &verdicts,
            &mut harness_errors_file,
        )
        .await?;
        if tally.revision != status.overview.revision {
            continue;
        }
        events.add_phase(Purpose::Export, start);
        let analyzer = GroupAnalyzer::new(input, directory, writer.queue);
        let summary = Summary {
            complete: status.overview.state == CampaignState::Complete
                && verdicts.pending_count == 0,
            pass_count: verdicts.pass_count,
            fail_count: verdicts.fail_count,
            harness_error_count: verdicts.harness_error_count,
            pending_count: verdicts.pending_count,
            verified_count: verdicts.verified_count,
            harness_error_groups: tally
                .harness_errors
                .into_groups()
                .map(|group| analyzer.analyze_harness_error_group(group))
                .collect(),
            line_coverage: coverage_sampler
                .and_then(|(sampler, _queue)| sampler.finish(writer.queue.get_deadline())),
            ..create_summary(input, &status)
        };
        files.push(harness_errors_file);
        spool.rewind().map_err(spool_error())?;
        let verdicts = BufReader::new(spool.get_ref());
        return writer.write_results(summary, tally.failures, gate, verdicts, files, Some(events));
    }
    Err(CliError::Incomplete(format!(
        "verdicts of campaign {campaign} were revised during each of {MAX_EXPORT_ROUND_COUNT} exports; export it again"
    )))
}

async fn write_failures(
    client: &FarmClient,
    campaign: CampaignId,
    input: &CampaignInput,
    directory: &OutputDirectory,
    verdicts: &VerdictTally,
    harness_errors_file: &mut AtomicFile,
) -> CliResult<FailureTally> {
    let mut tally = FailureTally::default();
    let mut next_seed = Some(input.spec.seeds.first);
    while let Some(first) = next_seed {
        let mut page = client.list_failures(campaign, first).await?;
        (next_seed, tally.revision) = (page.next, page.revision);
        page.entries.retain(|entry| {
            input
                .spec
                .seeds
                .get_index(entry.seed)
                .is_some_and(|index| verdicts.has_verdict.get(index as usize) == Some(&true))
        });
        for entries in page.entries.chunks(MAX_OPEN_FILE_COUNT) {
            for failure in &write_failure_files(entries, input, directory)? {
                tally.failures.add_failure(failure);
            }
        }
        for entry in &page.entries {
            if let Verdict::HarnessError(reason) = entry.verdict {
                let step_count = write_hang_file(entry, input, directory)?;
                let line = HarnessErrorLine::new(entry, reason, step_count);
                harness_errors_file.write_json_line(&line)?;
                tally.harness_errors.add_line(line);
            }
        }
    }
    Ok(tally)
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
