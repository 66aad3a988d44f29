//! Keeps a campaign that runs again from changing the verdicts that its output directory has.
//!
//! It runs again if a file is lost that only executions can give, and no farm has the campaign any
//! more. Rare nondeterminism would seldom recur, so the new verdicts are no substitute for the old.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use syncsim_farm::client::FarmClient;
use syncsim_farm::id::CampaignId;
use syncsim_farm::message::{CampaignSpec, CampaignState, CampaignStatus};

use super::directory::OutputDirectory;
use super::integrity::{check_file_digest, load_summary};
use super::paths::{SUMMARY_FILE_NAME, VERDICTS_FILE_NAME};
use super::provenance::has_unsaved_changes;
use super::saved_verdict::SavedVerdict;
use super::verdicts::write_verdicts;
use crate::error::{CliError, CliResult};

/// What is left of a verdict for every seed.
pub enum EarlierVerdicts {
    /// `verdicts.jsonl`, with this many lines.
    Lines(u64),
    /// The numbers of passes, failures and harness errors in the summary.
    Counts([u64; 3]),
}

impl EarlierVerdicts {
    /// Returns `None` if some seed never had a verdict, or if both files are lost.
    pub fn find(directory: &OutputDirectory) -> Option<Self> {
        let OutputDirectory { path, record, .. } = directory;
        let is_unaltered = |name: &str| {
            (record.file_digests.get(name)).is_none_or(|digest| {
                check_file_digest(&path.join(name), &digest.to_string()).is_ok()
            })
        };
        let counts = (load_summary(path, record).ok())
            .filter(|_| is_unaltered(SUMMARY_FILE_NAME))
            .map(|summary| {
                [
                    summary.pass_count,
                    summary.fail_count,
                    summary.harness_error_count,
                ]
            });
        let seeds = record.get_possible_seeds();
        let line_count = read_saved_verdicts(path).try_fold(0, |count, line| {
            let is_next = seeds.get_index(line.seed) == Some(count);
            (is_next && line.verdict != "pending").then_some(count + 1)
        });
        // An interrupted export leaves new lines beside the old digests, and no summary.
        line_count
            .filter(|&count| record.allows_seed_count(count))
            .filter(|_| counts.is_none() || is_unaltered(VERDICTS_FILE_NAME))
            .map(Self::Lines)
            .or(counts.map(Self::Counts))
    }

    /// Makes a campaign with a duration run exactly the seeds that have these verdicts.
    pub fn restrict_spec(&self, spec: &mut CampaignSpec) {
        if let Some(duration) = &mut spec.duration {
            duration.remaining_millis = 0;
            spec.seeds.count = match self {
                Self::Lines(line_count) => *line_count,
                Self::Counts(counts) => counts.iter().sum(),
            };
        }
    }

    /// Returns an error unless the campaign of `status` is complete and has these verdicts.
    async fn check_campaign(
        &self,
        client: &FarmClient,
        status: &CampaignStatus,
        directory: &Path,
    ) -> CliResult<()> {
        let path = directory.display();
        if status.overview.state != CampaignState::Complete {
            return Err(CliError::Incomplete(format!(
                "the lost files of {path} are not computed yet; its saved verdicts are unchanged"
            )));
        }
        let create_error = |difference: String| {
            CliError::Harness(format!(
                "the results of {path} were computed again, and {difference}. That is \
                 nondeterminism, a machine's fault or a restore of the farm, so the saved verdicts \
                 are unchanged; pass --overwrite to delete them"
            ))
        };
        let counts = status.overview.counts;
        let counts = [
            counts.pass_count,
            counts.fail_count,
            counts.harness_error_count,
        ];
        if let Self::Counts(expected) = self {
            return match counts == *expected {
                true => Ok(()),
                false => Err(create_error(format!(
                    "its passes, failures and harness errors number {counts:?}, not {expected:?}"
                ))),
            };
        }
        let mut saved_verdicts = read_saved_verdicts(directory);
        let compare_line = |line: &[u8]| {
            let verdict: SavedVerdict =
                serde_json::from_slice(line).expect("the line was just encoded");
            match saved_verdicts.next().is_some_and(|saved| saved == verdict) {
                true => Ok(()),
                false => Err(create_error(format!(
                    "seed {} gave another result than its line in {VERDICTS_FILE_NAME}",
                    verdict.seed
                ))),
            }
        };
        write_verdicts(client, status, compare_line).await.map(drop)
    }
}

/// Returns an error if exporting `campaign` would change saved verdicts, unless the farm has revised them.
pub async fn check_export(
    client: &FarmClient,
    campaign: CampaignId,
    directory: &OutputDirectory,
) -> CliResult<()> {
    let summary = load_summary(&directory.path, &directory.record).ok();
    let revised_summary = summary.filter(|summary| summary.revision > 0);
    if !directory.record.is_recomputing && revised_summary.is_none() {
        return Ok(());
    }
    let status = client.get_campaign(campaign).await?;
    // Only a restored farm lacks a revision that it has exported.
    if let Some(summary) = revised_summary.filter(|_| !directory.record.is_recomputing)
        && (status.overview.revision >= summary.revision
            || has_unsaved_changes(client, &status, directory, &summary).await?)
    {
        return Ok(());
    }
    match EarlierVerdicts::find(directory) {
        Some(verdicts) => {
            verdicts
                .check_campaign(client, &status, &directory.path)
                .await
        }
        None => Ok(()),
    }
}

/// Ends at the first line that cannot be read.
fn read_saved_verdicts(directory: &Path) -> impl Iterator<Item = SavedVerdict> + use<> {
    (File::open(directory.join(VERDICTS_FILE_NAME)).into_iter())
        .flat_map(|file| BufReader::new(file).lines())
        .map_while(|line| serde_json::from_str(&line.ok()?).ok())
}
