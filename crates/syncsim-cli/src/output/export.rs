//! Copies a campaign from the farm into its output directory.
//!
//! `summary.json` is written last, so a summary that says `complete` vouches for every other file.

use std::io::{BufReader, BufWriter, Seek, Write};
use std::time::Instant;

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignState, FailureEntry};
use syncsim_farm::verdict::Verdict;
use syncsim_report::summary::Summary;
use syncsim_timeline::Purpose;

use super::analysis::{Analysis, GateLocation, limit_waiting};
use super::earlier_verdicts::check_export;
use super::exported_failures::ExportedFailures;
use super::file::AtomicFile;
use super::follower::CampaignFollower;
use super::groups::GroupAnalyzer;
use super::hangs::write_hang_file;
use super::harness_error::{HarnessErrorGrouper, HarnessErrorLine};
use super::paths::HARNESS_ERRORS_FILE_NAME;
use super::provenance::write_provenance;
use super::results::ResultWriter;
use super::summary::create_summary;
use super::timeline::CampaignEvents;
use super::verdicts::write_verdicts;
use crate::campaign::{InterruptiblePhase, check_identity};
use crate::error::{CliError, CliResult};
use crate::gate::download_gate_result;
use crate::task::select_dispatch_options;

/// How often the export starts again because a verdict was revised while it was read.
const MAX_EXPORT_ROUND_COUNT: u32 = 5;

pub async fn export_campaign(
    client: &FarmClient,
    campaign: CampaignId,
    analysis: &Analysis<'_>,
    follower: CampaignFollower<'_>,
) -> CliResult<Summary> {
    // The follower may have moved the gate to this machine.
    let analysis = &Analysis {
        gate: follower.analysis.gate,
        ..*analysis
    };
    let Analysis {
        input, directory, ..
    } = *analysis;
    let CampaignFollower {
        coverage_sampler,
        evidence_prefetch,
        client_tasks,
        mut exporter,
        mut gate_duration,
        ..
    } = follower;
    check_export(client, campaign, directory).await?;
    let options = select_dispatch_options(analysis.farm, analysis.job_count).await;
    let options = client_tasks.record_tasks(options);
    let coverage_sampler = coverage_sampler.or_else(|| {
        input.start_coverage_sampler(limit_waiting(options.clone()), analysis.deadline)
    });
    let queue = analysis.create_queue(options);
    let spool_error = || CliError::from_io("write a temporary file in", &directory.path);
    let start = Instant::now();
    for _ in 0..MAX_EXPORT_ROUND_COUNT {
        let status = check_identity(client.get_campaign(campaign).await?, &input.spec)?;
        // The lines get their problems once all failures are known.
        let mut spool =
            BufWriter::new(tempfile::tempfile_in(&directory.path).map_err(spool_error())?);
        let write_line = |line: &[u8]| spool.write_all(line).map_err(spool_error());
        let download_events = CampaignEvents::download(
            client,
            &status,
            client_tasks.clone(),
            start,
            queue.get_deadline(),
        );
        let download_gate = async {
            match analysis.gate.and_then(GateLocation::get_farm_index) {
                Some(gate) => download_gate_result(client, campaign, gate).await.map(Some),
                None => Ok(None),
            }
        };
        // Each list takes a round trip for each page, and all of them may follow `--timeout`.
        let (verdicts, mut files, events, mut gate) = tokio::try_join!(
            write_verdicts(client, &status, write_line),
            write_provenance(client, &status, directory),
            async { Ok(download_events.await) },
            download_gate,
        )?;
        let mut harness_errors_file =
            AtomicFile::create(&directory.path.join(HARNESS_ERRORS_FILE_NAME))?;
        let mut harness_errors = HarnessErrorGrouper::default();
        let add_harness_error = |entry: &FailureEntry| {
            if let Verdict::HarnessError(reason) = entry.verdict {
                let step_count = write_hang_file(entry, input, directory)?;
                let line = HarnessErrorLine::new(entry, reason, step_count);
                harness_errors_file.write_json_line(&line)?;
                harness_errors.add_line(line);
            }
            Ok(())
        };
        exporter
            .write_remaining_failures(client, &status, &verdicts.trace_hashes, add_harness_error)
            .await?;
        if client.get_campaign(campaign).await?.overview.revision != status.overview.revision {
            continue;
        }
        client_tasks.add_phase(Purpose::Export, start);
        let complete =
            status.overview.state == CampaignState::Complete && verdicts.pending_count == 0;
        let failures = ExportedFailures {
            directory: &directory.path,
            seeds: verdicts.failing_seeds,
            cache: exporter.into_cache(),
        };
        if complete
            && let Some((result, duration)) = analysis.run_local_gate(&failures, &client_tasks)?
        {
            gate = Some(result);
            gate_duration += duration;
        }
        let analyzer = GroupAnalyzer::new(input, directory, &queue);
        let mut summary = Summary {
            complete,
            pass_count: verdicts.pass_count,
            fail_count: verdicts.fail_count,
            harness_error_count: verdicts.harness_error_count,
            pending_count: verdicts.pending_count,
            verified_count: verdicts.verified_count,
            harness_error_groups: harness_errors
                .into_groups()
                .map(|group| analyzer.analyze_harness_error_group(group))
                .collect(),
            line_coverage: coverage_sampler
                .and_then(|(sampler, _queue)| sampler.finish(queue.get_deadline())),
            ..create_summary(input, &status)
        };
        summary.total_seconds += gate_duration.as_secs_f64();
        files.push(harness_errors_file);
        spool.rewind().map_err(spool_error())?;
        let verdicts = BufReader::new(spool.get_ref());
        // A signal during this wait must not lose the results.
        let _phase = InterruptiblePhase::start();
        let evidence_cache =
            evidence_prefetch.map(|it| it.wait_for_cache(status.overview.revision));
        let writer = ResultWriter {
            input,
            directory,
            queue: &queue,
            evidence_cache: &evidence_cache.unwrap_or_default(),
        };
        return writer.write_results(summary, failures, gate, verdicts, files, Some(events));
    }
    Err(CliError::Incomplete(format!(
        "verdicts of campaign {campaign} were revised during each of {MAX_EXPORT_ROUND_COUNT} exports; export it again"
    )))
}
