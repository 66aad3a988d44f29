//! Folds the pages of a campaign into its summary.

mod example;
mod groups;
mod identity;
mod problems;
mod registry;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::result::Outcome;
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{
    CampaignStatus, CampaignSummary, FailureEntry, FileResult, JudgementEntry, Payload, ProblemId,
    ProblemStatus, ShrinkState,
};
use syncsim_farm::record::{JudgementOutcome, ShrinkResult};
use syncsim_gate::{
    Conclusion, FailureStatus, FileChecks, GATE_VERSION, GateInputs, GateTally, SampleFindings,
    SavedPlanStatus,
};
use syncsim_report::text::truncate_text;
use syncsim_runner::EngineDescription;
use syncsim_runner::failure::ShrunkFailure;

pub use self::example::ProblemExample;
use self::groups::{GroupTable, SeedFailure};
use self::identity::ProblemResolver;
use self::problems::list_problems;
pub use self::registry::{KnownProblem, Registry, RegistryQuery, Representative};
use self::registry::{compute_signature_digest, compute_symptom_digest};
use crate::outcome::{decide_outcome, get_exit_status};

const MAX_ENGINE_NAME_LENGTH: usize = 100;

/// What a store has of the gate that a summary reports.
pub struct GateData {
    pub triage_version: u32,
    pub inputs: Payload,
    /// `None` if the check has failed.
    pub file_checks: Option<Payload>,
}

/// All that a store saves for one summary. It has less than 10 MiB.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummaryRecord {
    pub summary: CampaignSummary,
    /// A [`ProblemExample`] for each problem.
    pub examples: Vec<(ProblemId, Document)>,
    pub registry_additions: Registry,
}

impl SummaryRecord {
    /// Returns the summary of a campaign whose failures are unreadable. It has only the counts.
    pub fn from_counts(status: &CampaignStatus, source: Digest) -> Self {
        let spec = &status.spec;
        let engine = spec.engine.parse::<EngineDescription>().ok();
        let engine_name = engine.as_ref().map_or("", |engine| &engine.engine_name);
        let promises = engine
            .as_ref()
            .map(|it| (&it.model_name, &it.contract, &it.platform));
        let workload = Document::from_value(&(&spec.scenario, engine_name, promises));
        Self {
            summary: CampaignSummary {
                source,
                revision: status.overview.revision,
                counts: status.overview.counts,
                exit_status: None,
                submitted_exit_status: None,
                build: spec.build,
                seeds: spec.seeds,
                engine_name: truncate_text(engine_name, MAX_ENGINE_NAME_LENGTH).into_owned(),
                workload: Digest::from_content(workload.as_str().as_bytes()),
                problems: Vec::new(),
                unclassified_count: status.overview.counts.fail_count,
                file_results: Vec::new(),
            },
            examples: Vec::new(),
            registry_additions: Registry::default(),
        }
    }
}

/// Call [`Self::add_samples`] for all judgements, then [`Self::add_failures`] for all seeds in ascending order, and
/// then [`Self::finish`]. Its memory is bounded, whatever the number of failures.
#[derive(Default)]
pub struct Summarizer {
    table: GroupTable,
    /// `None` without a gate.
    tally: Option<GateTally>,
    samples: SampleFindings,
    conclusion_count: u64,
    /// By the digest of a known failure's signature.
    file_results: BTreeMap<Digest, FileResult>,
    has_unreadable_gate: bool,
}

fn convert_status(status: FailureStatus) -> ProblemStatus {
    match status {
        FailureStatus::Regression => ProblemStatus::Regression,
        FailureStatus::New => ProblemStatus::New,
        FailureStatus::Review => ProblemStatus::Review,
        FailureStatus::Explained => ProblemStatus::Explained,
        FailureStatus::Known => ProblemStatus::Known,
    }
}

fn parse_conclusion(entry: &JudgementEntry) -> Option<Conclusion> {
    match &entry.outcome {
        JudgementOutcome::Concluded { conclusion, .. } => conclusion.parse().ok(),
        JudgementOutcome::Unjudged(_) => None,
    }
}

fn parse_shrunk_failure(entry: &FailureEntry) -> Option<ShrunkFailure> {
    match &entry.shrink {
        ShrinkState::Ended(ShrinkResult::Shrunk { shrunk_failure, .. }) => {
            shrunk_failure.parse().ok()
        }
        _ => None,
    }
}

impl Summarizer {
    pub fn new(gate: Option<&GateData>) -> Self {
        let mut summarizer = Self::default();
        if let Some(gate) = gate {
            summarizer.has_unreadable_gate = summarizer.add_files(gate).is_none();
        }
        summarizer
    }

    /// Returns `None` if this program does not know the gate's rules or data.
    fn add_files(&mut self, gate: &GateData) -> Option<()> {
        (gate.triage_version == GATE_VERSION).then_some(())?;
        let files = GateInputs::decode(&gate.inputs.0).ok()?.saved_failures;
        let checks = match &gate.file_checks {
            Some(payload) => FileChecks::decode(&payload.0).ok()?,
            None => FileChecks::default(),
        };
        self.tally = Some(GateTally::from_files(files.len(), &checks));
        for (file, check) in files.iter().zip(&checks.checks) {
            let result = match check.as_ref().map(|check| check.status) {
                Ok(SavedPlanStatus::Failing) => FileResult::Failing,
                Ok(SavedPlanStatus::Fixed) => FileResult::Passing,
                Ok(SavedPlanStatus::Changed) | Err(_) => FileResult::Changed,
            };
            let signature = compute_signature_digest(&file.failure.get_signature());
            merge_file_result(&mut self.file_results, signature, result);
        }
        Some(())
    }

    pub fn add_samples(&mut self, judgements: &[JudgementEntry]) {
        let samples = judgements.iter().filter(|entry| entry.is_thorough);
        for mut conclusion in samples.filter_map(parse_conclusion) {
            self.samples.add_conclusion(&mut conclusion);
        }
    }

    /// `judgements` ascend, and include those of `failures`.
    pub fn add_failures(&mut self, failures: &[FailureEntry], judgements: &[JudgementEntry]) {
        for entry in failures.iter().filter(|entry| entry.is_failure()) {
            let index = judgements.binary_search_by_key(&entry.seed, |it| it.seed);
            let conclusion = index
                .ok()
                .and_then(|index| self.count_judgement(&judgements[index]));
            self.add_failure(entry, conclusion.as_ref());
        }
    }

    fn count_judgement(&mut self, entry: &JudgementEntry) -> Option<Conclusion> {
        let tally = self.tally.as_mut()?;
        let mut conclusion = parse_conclusion(entry)?;
        self.samples.apply_to(&mut conclusion);
        tally.add_seed(Some(&conclusion));
        self.conclusion_count += 1;
        Some(conclusion)
    }

    fn add_failure(&mut self, entry: &FailureEntry, conclusion: Option<&Conclusion>) {
        let failure = entry
            .results
            .iter()
            .find_map(|result| match &result.outcome {
                Outcome::Fail(violation) => Some(SeedFailure {
                    seed: entry.seed,
                    violation,
                    trace_hash: result.trace_hash,
                }),
                _ => None,
            });
        let Some(failure) = failure else {
            self.table.omitted_count += 1;
            return;
        };
        let status = convert_status(conclusion.map_or(FailureStatus::New, Conclusion::get_status));
        let shrunk_failure = parse_shrunk_failure(entry);
        self.table
            .add_failure(&failure, shrunk_failure.as_ref(), status, false);
        for (status, masked) in conclusion.iter().flat_map(|it| it.list_masked_failures()) {
            self.table
                .add_failure(&failure, Some(masked), convert_status(status), true);
        }
    }

    /// Returns what [`Self::finish`] needs of the team's registry.
    pub fn create_registry_query(&self) -> RegistryQuery {
        let mut query = RegistryQuery::default();
        query.signatures.extend(self.file_results.keys());
        for key in self.table.groups.keys().filter(|key| key.is_shrunk) {
            let signature = &key.signature;
            query.signatures.insert(compute_signature_digest(signature));
            let symptom = compute_symptom_digest(&signature.get_symptom());
            query.symptoms.insert(symptom);
        }
        query
    }

    /// Returns `None` if the gate is unreadable.
    pub fn compute_exit_status(&self, status: &CampaignStatus) -> Option<u8> {
        let counts = status.overview.counts;
        let mut tally = self.tally;
        if let Some(tally) = &mut tally {
            let unshrunk_count = counts.fail_count.saturating_sub(counts.shrunk_count);
            tally.add_unjudged_seeds(counts.fail_count, self.conclusion_count, unshrunk_count);
        }
        (!self.has_unreadable_gate).then(|| get_exit_status(decide_outcome(status, tally)))
    }

    /// The caller replaces `submitted_exit_status` if this summarizer's gate is a later one.
    pub fn finish(
        self,
        status: &CampaignStatus,
        source: Digest,
        registry: &Registry,
    ) -> SummaryRecord {
        let exit_status = self.compute_exit_status(status);
        let resolver = ProblemResolver::new(registry, &self.table.groups);
        let list = list_problems(&self.table, &resolver);
        let mut file_results = BTreeMap::new();
        for (signature, &result) in &self.file_results {
            if let Some(problem) = resolver.find_problem(signature) {
                merge_file_result(&mut file_results, problem.id, result);
            }
        }
        SummaryRecord {
            summary: CampaignSummary {
                exit_status,
                submitted_exit_status: exit_status,
                problems: list.problems,
                unclassified_count: list.unclassified_count,
                file_results: file_results.into_iter().collect(),
                ..SummaryRecord::from_counts(status, source).summary
            },
            examples: list.examples,
            registry_additions: resolver.additions,
        }
    }
}

fn merge_file_result<K: Ord>(results: &mut BTreeMap<K, FileResult>, key: K, result: FileResult) {
    let merged = results.entry(key).or_insert(result);
    *merged = result.min(*merged);
}
