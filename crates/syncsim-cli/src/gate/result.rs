//! Tallies the conclusions of a gate, wherever they were computed.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_farm::message::GateSpec;
use syncsim_gate::{Conclusion, GateTally, KnownFailure, apply_samples};
use syncsim_report::problem::{KnownFailureFile, KnownFailures};
use syncsim_report::text::escape_control_characters;
use syncsim_triage::{FileChecks, GateInputs};

use super::progress_file::compute_digest;
use crate::terminal::print_diagnostic;

/// The errors of later seeds are only counted.
const MAX_PRINTED_ERROR_COUNT: usize = 5;

pub struct GateResult {
    /// It has counted no seed yet, lists no undecided failure or harness error, and its files have no `problem`.
    pub known_failures: KnownFailures,
    /// By index in the `files` of `known_failures`.
    pub failing_files: BTreeMap<usize, KnownFailure>,
    /// A seed that is pending, unjudged or not shrunk has none.
    pub conclusions: BTreeMap<Seed, Conclusion>,
    errors: Vec<String>,
}

impl GateResult {
    /// `file_checks` is `None` while they are pending.
    pub(super) fn new(
        spec: &GateSpec,
        inputs: &GateInputs,
        file_checks: Option<Result<FileChecks, String>>,
        judgements: impl IntoIterator<Item = (Seed, Result<Conclusion, String>)>,
    ) -> Self {
        let mut result = Self {
            known_failures: KnownFailures {
                digest: compute_digest(spec).to_string(),
                files: Vec::new(),
                baseline: spec.baseline.as_ref().map(|key| key.digest.to_string()),
                fixed_build: spec.fixed_build.as_ref().map(|key| key.digest.to_string()),
                tally: GateTally::from_files(inputs.saved_failures.len(), &FileChecks::default()),
                undecided_failures: Vec::new(),
                masked_harness_errors: Vec::new(),
            },
            failing_files: BTreeMap::new(),
            conclusions: BTreeMap::new(),
            errors: Vec::new(),
        };
        for (seed, judgement) in judgements {
            match judgement {
                Ok(conclusion) => _ = result.conclusions.insert(seed, conclusion),
                Err(error) => result
                    .errors
                    .push(format!("Seed {seed} is not judged: {error}")),
            }
        }
        result.errors.truncate(MAX_PRINTED_ERROR_COUNT);
        apply_samples(result.conclusions.values_mut());
        match file_checks {
            Some(Ok(checks)) => result.add_file_checks(inputs, checks),
            Some(Err(error)) => result
                .errors
                .push(format!("The known failures have no result: {error}")),
            None => {}
        }
        result
    }

    /// Returns the tally of a campaign with `fail_count` failing seeds, of which `unshrunk_count` never get a shrunk plan.
    pub fn count_seeds(&self, fail_count: u64, unshrunk_count: u64) -> GateTally {
        let mut tally = self.known_failures.tally;
        for conclusion in self.conclusions.values() {
            tally.add_seed(Some(conclusion));
        }
        tally.add_unjudged_seeds(fail_count, self.conclusions.len() as u64, unshrunk_count);
        tally
    }

    /// Prints why seeds or files have no result.
    pub fn print_errors(&self) {
        for error in &self.errors {
            print_diagnostic(escape_control_characters(error));
        }
    }

    fn add_file_checks(&mut self, inputs: &GateInputs, checks: FileChecks) {
        let KnownFailures { files, tally, .. } = &mut self.known_failures;
        *tally = GateTally::from_files(inputs.saved_failures.len(), &checks);
        for (saved, check) in std::iter::zip(&inputs.saved_failures, checks.checks) {
            let name = saved.name.clone();
            match check {
                Ok(check) => {
                    let known_failure = check.known_failure.map(|known| (files.len(), known));
                    self.failing_files.extend(known_failure);
                    files.push(KnownFailureFile {
                        name,
                        status: check.status,
                        fails_with_fix: check.fails_with_fix,
                        problem: None,
                    });
                }
                Err(error) => self
                    .errors
                    .push(format!("The known failure {name} has no result: {error}")),
            }
        }
    }
}
