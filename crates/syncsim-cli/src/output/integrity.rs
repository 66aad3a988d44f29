//! Checks that the files of an output directory support its summary, before a command reports it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_farm::id::Digest;
use syncsim_report::summary::{SUMMARY_VERSION, Summary};
use syncsim_runner::BuildDigest;

use super::paths::*;
use super::record::CampaignRecord;
use super::saved_build::open_saved_build;
use super::saved_verdict::SavedVerdict;
use crate::error::ExitStatus;
use crate::input::load_failure;

/// Why an output directory does not hold a complete campaign's results.
#[derive(Debug, thiserror::Error)]
pub enum IntegrityError {
    #[error("the campaign is incomplete")]
    Incomplete,
    #[error("{} is missing", .0.display())]
    Missing(PathBuf),
    #[error("{} was edited or truncated: {cause}", path.display())]
    Altered { path: PathBuf, cause: String },
}

impl IntegrityError {
    fn from_cause(path: &Path, cause: impl ToString) -> Self {
        Self::Altered {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }

    fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| match error.kind() {
            io::ErrorKind::NotFound => Self::Missing(path.to_owned()),
            _ => Self::from_cause(path, error),
        }
    }

    pub fn get_exit_status(&self) -> ExitStatus {
        match self {
            Self::Incomplete | Self::Missing(_) => ExitStatus::Incomplete,
            Self::Altered { .. } => ExitStatus::HarnessError,
        }
    }
}

/// A complete campaign whose summary agrees with its record and with `verdicts.jsonl`.
pub struct SavedResults<'a> {
    pub summary: Summary,
    directory: &'a Path,
    record: &'a CampaignRecord,
    failing_verdicts: Vec<SavedVerdict>,
}

impl<'a> SavedResults<'a> {
    /// Also requires a failure file for each failing seed, without reading it.
    pub fn load(directory: &'a Path, record: &'a CampaignRecord) -> Result<Self, IntegrityError> {
        let mut results = Self {
            summary: load_summary(directory, record)?,
            directory,
            record,
            failing_verdicts: Vec::new(),
        };
        results.read_verdicts()?;
        for name in [SUMMARY_FILE_NAME, VERDICTS_FILE_NAME] {
            results.check_digest(name)?;
        }
        match results
            .list_failure_paths()
            .into_iter()
            .find(|path| !path.exists())
        {
            Some(path) => Err(IntegrityError::Missing(path)),
            None => Ok(results),
        }
    }

    /// Returns them in ascending order.
    pub fn list_failing_seeds(&self) -> Vec<Seed> {
        self.failing_verdicts.iter().map(|it| it.seed).collect()
    }

    /// Returns them by ascending seed.
    pub fn list_failure_paths(&self) -> Vec<PathBuf> {
        (self.failing_verdicts.iter())
            .map(|verdict| self.directory.join(get_relative_failure_path(verdict.seed)))
            .collect()
    }

    pub fn check_other_files(&self) -> Result<(), IntegrityError> {
        self.check_exported_files()?;
        self.check_derived_files()
    }

    /// Checks the files whose content only the campaign's executions can give.
    pub fn check_exported_files(&self) -> Result<(), IntegrityError> {
        self.check_digest(HARNESS_ERRORS_FILE_NAME)?;
        (PROVENANCE_FILE_NAMES.into_iter())
            .filter(|name| self.record.file_digests.contains_key(*name))
            .try_for_each(|name| self.check_digest(name))?;
        (self.summary.harness_error_groups.iter())
            .filter_map(|group| group.failure_file.as_deref())
            .try_for_each(|name| self.check_named_failure_file(name))?;
        (self.failing_verdicts.par_iter()).try_for_each(|verdict| self.check_failure_file(verdict))
    }

    /// Checks the files that can be written again from the others and the command's inputs.
    pub fn check_derived_files(&self) -> Result<(), IntegrityError> {
        for (name, last_tag) in [
            (HTML_REPORT_FILE_NAME, "</html>"),
            (JUNIT_REPORT_FILE_NAME, "</testsuites>"),
        ] {
            let path = self.directory.join(name);
            let text = std::fs::read_to_string(&path).map_err(IntegrityError::from_io(&path))?;
            if !text.trim_end().ends_with(last_tag) {
                let cause = format!("it does not end with {last_tag}");
                return Err(IntegrityError::from_cause(&path, cause));
            }
        }
        for name in list_result_file_names(&self.summary) {
            self.check_digest(name)?;
        }
        let build_path = (self.directory.join(BUILDS_DIRECTORY_NAME)).join(&self.summary.build);
        (self
            .summary
            .build
            .parse::<BuildDigest>()
            .map_err(|error| error.to_string()))
        .and_then(|digest| open_saved_build(&build_path, digest))
        .map_err(|cause| IntegrityError::from_cause(&build_path, cause))?;
        (self.summary.problems.iter())
            .try_for_each(|problem| self.check_named_failure_file(&problem.failure_file))
    }

    /// `name` is a path that the summary has.
    fn check_named_failure_file(&self, name: &str) -> Result<(), IntegrityError> {
        let path = self.directory.join(name);
        path.metadata().map_err(IntegrityError::from_io(&path))?;
        match load_failure(&path) {
            Ok(failure) if self.record.matches_failure(&failure) => Ok(()),
            Ok(_) => Err(IntegrityError::from_cause(
                &path,
                "it has another build or scenario",
            )),
            Err(error) => Err(IntegrityError::from_cause(&path, error)),
        }
    }

    fn read_verdicts(&mut self) -> Result<(), IntegrityError> {
        let path = self.directory.join(VERDICTS_FILE_NAME);
        let file = File::open(&path).map_err(IntegrityError::from_io(&path))?;
        let seeds = self.record.get_possible_seeds().iter();
        let mut expected_seeds = seeds.take(self.summary.seed_count as usize);
        let mut counts = BTreeMap::<String, u64>::new();
        for (line, line_number) in BufReader::new(file).lines().zip(1_u64..) {
            let verdict = serde_json::from_str::<SavedVerdict>(&line.unwrap_or_default())
                .ok()
                .filter(|verdict| Some(verdict.seed) == expected_seeds.next())
                .ok_or_else(|| {
                    let cause = format!("line {line_number} is not the next seed's verdict");
                    IntegrityError::from_cause(&path, cause)
                })?;
            *counts.entry(verdict.verdict.clone()).or_default() += 1;
            if verdict.verdict == "fail" {
                self.failing_verdicts.push(verdict);
            }
        }
        if let Some(seed) = expected_seeds.next() {
            let cause = format!("it ends before seed {seed}");
            return Err(IntegrityError::from_cause(&path, cause));
        }
        for (name, summary_count) in [
            ("pass", self.summary.pass_count),
            ("fail", self.summary.fail_count),
            ("harness_error", self.summary.harness_error_count),
            ("pending", 0),
        ] {
            let count = counts.get(name).copied().unwrap_or(0);
            if count != summary_count {
                return Err(IntegrityError::from_cause(
                    &self.directory.join(SUMMARY_FILE_NAME),
                    format_args!(
                        "it counts {summary_count} `{name}` verdicts, and {VERDICTS_FILE_NAME} has {count}"
                    ),
                ));
            }
        }
        Ok(())
    }

    fn check_digest(&self, name: &str) -> Result<(), IntegrityError> {
        let path = self.directory.join(name);
        match self.record.file_digests.get(name) {
            Some(digest) => check_file_digest(&path, &digest.to_string()),
            None => (path.metadata().map(drop)).map_err(IntegrityError::from_io(&path)),
        }
    }

    fn check_failure_file(&self, verdict: &SavedVerdict) -> Result<(), IntegrityError> {
        let path = self.directory.join(get_relative_failure_path(verdict.seed));
        let failure =
            load_failure(&path).map_err(|error| IntegrityError::from_cause(&path, error))?;
        let is_consistent = self.record.matches_failure(&failure)
            && failure.seed == verdict.seed
            && Some(failure.violation.oracle) == verdict.oracle
            && Some(failure.trace_hash) == verdict.trace_hash;
        if is_consistent {
            return Ok(());
        }
        let cause = format!("it differs from its line in {VERDICTS_FILE_NAME}");
        Err(IntegrityError::from_cause(&path, cause))
    }
}

/// Returns the digests that `campaign.json` records. `summary_bytes` are not in `directory` yet.
///
/// Failure files have none, because `shrink` rewrites them.
pub fn compute_file_digests(
    directory: &Path,
    summary: &Summary,
    summary_bytes: &[u8],
) -> io::Result<BTreeMap<String, Digest>> {
    let compute_entry = |name: &str| {
        let digest = match name {
            SUMMARY_FILE_NAME => Digest::from_content(summary_bytes),
            _ => compute_file_digest(&directory.join(name))?,
        };
        Ok((name.to_owned(), digest))
    };
    let provenance_names =
        (PROVENANCE_FILE_NAMES.into_iter()).filter(|name| directory.join(name).exists());
    (list_result_file_names(summary).chain(provenance_names))
        .map(compute_entry)
        .collect()
}

fn list_result_file_names(summary: &Summary) -> impl Iterator<Item = &'static str> {
    let coverage_name = summary
        .line_coverage
        .as_ref()
        .map(|_| LINE_COVERAGE_FILE_NAME);
    RESULT_FILE_NAMES.into_iter().chain(coverage_name)
}

pub(super) fn load_summary(
    directory: &Path,
    record: &CampaignRecord,
) -> Result<Summary, IntegrityError> {
    let path = directory.join(SUMMARY_FILE_NAME);
    if !path.exists() {
        return Err(IntegrityError::Incomplete);
    }
    let bytes = std::fs::read(&path).map_err(IntegrityError::from_io(&path))?;
    let summary: Summary =
        serde_json::from_slice(&bytes).map_err(|error| IntegrityError::from_cause(&path, error))?;
    if summary.version != SUMMARY_VERSION || !record.matches_summary(&summary) {
        let cause = "it describes another campaign than campaign.json";
        return Err(IntegrityError::from_cause(&path, cause));
    }
    match summary.complete {
        true => Ok(summary),
        false => Err(IntegrityError::Incomplete),
    }
}

fn compute_file_digest(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(Digest(hasher.finalize().into()))
}

pub(super) fn check_file_digest(path: &Path, expected_digest: &str) -> Result<(), IntegrityError> {
    let digest = compute_file_digest(path).map_err(IntegrityError::from_io(path))?;
    if digest.to_string() == expected_digest {
        return Ok(());
    }
    let cause = format!("its digest is {digest}, not {expected_digest}");
    Err(IntegrityError::from_cause(path, cause))
}
