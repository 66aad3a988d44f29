//! Writes `machines.jsonl` and `revisions.jsonl`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::{CampaignStatus, MachineEntry, RevisionEntry, SeedRevision};
use syncsim_farm::verdict::Verdict;

use syncsim_report::summary::Summary;

use super::directory::OutputDirectory;
use super::file::{AtomicFile, remove_path};
use super::paths::{MACHINES_FILE_NAME, REVISIONS_FILE_NAME, get_relative_hang_path};
use crate::error::CliResult;
use crate::terminal::print_warning;

const LINE_VERSION: u32 = 1;

#[derive(Serialize)]
struct MachineLine {
    first_seed: Seed,
    seed_count: u64,
    machines: Vec<String>,
    version: u32,
}

impl From<MachineEntry> for MachineLine {
    fn from(entry: MachineEntry) -> Self {
        Self {
            first_seed: entry.seeds.first,
            seed_count: entry.seeds.count,
            machines: entry.machines,
            version: LINE_VERSION,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct RevisionLine {
    seed: Seed,
    verdict: Option<Verdict>,
    /// Whether the seed has ever had another verdict.
    is_changed: bool,
    revisions: Vec<SeedRevision>,
    version: u32,
}

impl From<RevisionEntry> for RevisionLine {
    fn from(entry: RevisionEntry) -> Self {
        let mut verdicts =
            (entry.revisions.iter()).filter_map(|revision| revision.previous_verdict);
        Self {
            seed: entry.seed,
            verdict: entry.verdict,
            is_changed: verdicts.any(|verdict| Some(verdict) != entry.verdict),
            revisions: entry.revisions,
            version: LINE_VERSION,
        }
    }
}

/// Returns the files for the caller to commit. It deletes the failure and hang files that an
/// earlier export wrote for revised seeds, so call it before those are written.
pub async fn write_provenance(
    client: &FarmClient,
    status: &CampaignStatus,
    directory: &OutputDirectory,
) -> CliResult<Vec<AtomicFile>> {
    let campaign = status.overview.id;
    let first_seed = status.has_provenance.then_some(status.spec.seeds.first);
    let mut machines_file = AtomicFile::create(&directory.path.join(MACHINES_FILE_NAME))?;
    let mut next_seed = first_seed;
    while let Some(first) = next_seed {
        let page = client.list_machines(campaign, first).await?;
        next_seed = page.next;
        for entry in (page.entries.into_iter()).filter(|entry| !entry.machines.is_empty()) {
            machines_file.write_json_line(&MachineLine::from(entry))?;
        }
    }

    let mut revisions_file = AtomicFile::create(&directory.path.join(REVISIONS_FILE_NAME))?;
    let mut changed_count = 0;
    let mut next_seed = first_seed.filter(|_| status.overview.revision > 0);
    while let Some(first) = next_seed {
        let page = client.list_revisions(campaign, first).await?;
        next_seed = page.next;
        for line in page.entries.into_iter().map(RevisionLine::from) {
            remove_path(&directory.get_failure_path(line.seed))?;
            remove_path(&directory.path.join(get_relative_hang_path(line.seed)))?;
            changed_count += u64::from(line.is_changed);
            revisions_file.write_json_line(&line)?;
        }
    }
    if changed_count > 0 {
        print_warning(format!(
            "the farm has changed {changed_count} of the saved verdicts; {REVISIONS_FILE_NAME} \
             lists them"
        ));
    }
    Ok(vec![machines_file, revisions_file])
}

/// Returns whether the farm has a revision or a failure that `directory` and its `summary` lack.
///
/// A restored farm uses revision numbers again, so they alone cannot tell. If it has only lost
/// revisions, the directory stays the better record.
pub async fn has_unsaved_changes(
    client: &FarmClient,
    status: &CampaignStatus,
    directory: &OutputDirectory,
    summary: &Summary,
) -> CliResult<bool> {
    let overview = &status.overview;
    if overview.revision > summary.revision
        || overview.counts.fail_count + overview.counts.harness_error_count
            > summary.fail_count + summary.harness_error_count
    {
        return Ok(true);
    }
    if overview.revision == 0 || !status.has_provenance {
        return Ok(false);
    }
    // The first releases wrote no such file, and an export replaces a damaged one.
    let text = std::fs::read_to_string(directory.path.join(REVISIONS_FILE_NAME));
    let lines = text.iter().flat_map(|text| text.lines());
    let lines = lines.flat_map(serde_json::from_str::<RevisionLine>);
    let saved_lines = BTreeMap::from_iter(lines.map(|line| (line.seed, line)));
    let is_saved = |entry: &RevisionEntry| {
        saved_lines.get(&entry.seed).is_some_and(|line| {
            let is_superseded = line.revisions.len() > entry.revisions.len();
            line.revisions.starts_with(&entry.revisions)
                && (is_superseded || entry.verdict.is_none() || entry.verdict == line.verdict)
        })
    };
    let mut next_seed = Some(status.spec.seeds.first);
    while let Some(first) = next_seed {
        let page = client.list_revisions(overview.id, first).await?;
        if !page.entries.iter().all(is_saved) {
            return Ok(true);
        }
        next_seed = page.next;
    }
    Ok(false)
}

/// Returns whether a discard has revised only the outputs of task queues. Such a revision has nothing
/// but its number, so one that follows a restore cannot be told from one that the restore has lost.
pub async fn has_unlisted_revision(
    client: &FarmClient,
    status: &CampaignStatus,
) -> CliResult<bool> {
    let overview = &status.overview;
    if overview.revision == 0 || overview.counts.fail_count == 0 || !status.has_provenance {
        return Ok(false);
    }
    let mut listed_count = 0;
    let mut next_seed = Some(status.spec.seeds.first);
    while let Some(first) = next_seed {
        let page = client.list_revisions(overview.id, first).await?;
        listed_count += (page.entries.iter().flat_map(|entry| &entry.revisions)).count() as u64;
        next_seed = page.next;
    }
    Ok(listed_count < overview.revision)
}
