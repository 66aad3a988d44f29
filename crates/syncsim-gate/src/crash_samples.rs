//! Whether the baseline has the message of a crash.
//!
//! A message has constant text and values, and no syntax tells them apart: `404` may be an error code or a row's ID.
//! So a token counts as a value only once it has varied between two executions that crash at one call site of one build.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_core::stage::Stage;
use syncsim_runner::failure::{CallSite, CrashMessage, ShrunkFailure, Symptom};
use syncsim_shrink::{
    EngineHost, Recording, Subsearch, SubsearchResult, SubsearchSeries, hash_plan,
};

use crate::conclusion::CheckedEdits;
use crate::execution::{BuildRole, GateError, PlanExecutor, RecordVisitor};
use crate::variants::VariantSearch;

/// How many variants of one plan are executed for their messages in each round. Most values vary in the first.
const SAMPLED_VARIANT_COUNTS: [usize; 2] = [12, 32];
/// A message or line that recurs with this many seeds of a plan has no random value, so it must be found exactly. One line may
/// throw several codes, and a new one.
const CONSTANT_MESSAGE_SEED_COUNT: usize = 3;
/// A plain word is a value, such as a random ID, only if this many messages differ in it. One line may throw a few
/// different exceptions.
const MIN_DISTINCT_WORD_COUNT: usize = 4;
const MAX_VARIABLE_WORD_COUNT: usize = 2;

/// The messages of one call site on one build.
struct SiteSamples {
    symptom: Symptom,
    /// Each with the seeds of the plans that have it.
    messages: BTreeMap<CrashMessage, BTreeSet<Seed>>,
}

impl SiteSamples {
    /// Returns true if `other` differs from `own`, which is one of `messages`, only where those differ among themselves.
    fn can_produce_message(&self, own: &CrashMessage, other: &CrashMessage) -> bool {
        let has_equal_words = own.words == other.words;
        let relatives = Vec::from_iter(self.messages.keys().filter(|it| match has_equal_words {
            true => it.words == own.words,
            false => has_similar_words(it, own),
        }));
        let word_lists = BTreeSet::from_iter(relatives.iter().map(|it| &it.words));
        let is_constant = |token: &&String| {
            (relatives.iter()).all(|message| message.list_tokens().any(|it| it == *token))
        };
        let mut other_tokens = other.list_tokens();
        let has_variable_words =
            || has_similar_words(own, other) && word_lists.len() >= MIN_DISTINCT_WORD_COUNT;
        (has_equal_words || has_variable_words())
            && (own.list_tokens().filter(is_constant))
                .all(|token| other_tokens.any(|it| it == token))
    }
}

pub(crate) fn has_similar_words(first: &CrashMessage, second: &CrashMessage) -> bool {
    [(first, second), (second, first)]
        .iter()
        .all(|(own, other)| {
            let missing_words = own.words.iter().filter(|it| !other.words.contains(it));
            missing_words.count() <= MAX_VARIABLE_WORD_COUNT
        })
}

/// An executor that keeps the message of every crash, and executes no plan twice on the baseline or the fixed build.
pub(crate) struct CrashRecorder<'a> {
    executor: &'a mut dyn PlanExecutor,
    /// By [`BuildRole`].
    samples: [BTreeMap<CallSite, SiteSamples>; 3],
    /// By the plan's hash. The current build has none, because a shrink verifies its result by executing it twice.
    results: BTreeMap<(BuildRole, u128), Option<ExecutionResult>>,
    /// The hashes of the plans whose crash on the current build is in `samples`.
    sampled_plans: BTreeSet<u128>,
}

impl<'a> CrashRecorder<'a> {
    pub fn new(executor: &'a mut dyn PlanExecutor) -> Self {
        Self {
            executor,
            samples: Default::default(),
            results: BTreeMap::new(),
            sampled_plans: BTreeSet::new(),
        }
    }

    /// Takes a result of the current build from the campaign, so that no search for a message repeats it.
    pub fn add_current_failure(&mut self, plan: &Plan, violation: &Violation) {
        self.add_sample(BuildRole::Current, plan, violation);
        self.sampled_plans.insert(hash_plan(plan));
    }

    fn add_sample(&mut self, build: BuildRole, plan: &Plan, violation: &Violation) {
        if let Some(message) = CrashMessage::from_violation(violation) {
            let site = self.samples[build as usize].entry(violation.into());
            let site = site.or_insert_with(|| SiteSamples {
                symptom: violation.into(),
                messages: BTreeMap::new(),
            });
            site.messages.entry(message).or_default().insert(plan.seed);
        }
    }

    pub fn list_baseline_messages(&self) -> BTreeSet<CrashMessage> {
        let sites = self.samples[BuildRole::Baseline as usize].values();
        sites
            .flat_map(|site| site.messages.keys().cloned())
            .collect()
    }

    /// Returns true unless `violation`, a failure of the current build, is a crash whose message the baseline has not
    /// shown. As long as it has not, both builds execute `plans`, and then variants of the first two.
    pub fn find_message_on_baseline(
        &mut self,
        violation: &Violation,
        plans: &[&Plan],
    ) -> Result<bool, GateError> {
        let Some(message) = CrashMessage::from_violation(violation) else {
            return Ok(true);
        };
        let symptom = Symptom::from(violation);
        let is_found = |recorder: &Self, has_variants: bool| {
            let sites = recorder.samples[BuildRole::Baseline as usize].values();
            let mut sites = sites.filter(|site| site.symptom.matches_other_build(&symptom));
            sites.any(|site| {
                site.messages.contains_key(&message)
                    || has_variants
                        && site.messages.keys().any(|other| {
                            site.can_produce_message(other, &message)
                                && recorder.can_produce_message(violation, &message, other)
                        })
            })
        };
        let builds = [BuildRole::Baseline, BuildRole::Current];
        self.collect_samples(violation, plans, &builds, is_found)
    }

    /// Returns true if the message of `violation`, which `plan` has on the current build, differs from that of `saved`
    /// only in values.
    pub fn find_saved_message(
        &mut self,
        plan: &Plan,
        violation: &Violation,
        saved: &Violation,
    ) -> Result<bool, GateError> {
        let messages = [violation, saved].map(CrashMessage::from_violation);
        let [Some(message), Some(saved)] = &messages else {
            return Ok(messages[0] == messages[1]);
        };
        let is_found = |recorder: &Self, has_variants: bool| {
            message == saved
                || has_variants && recorder.can_produce_message(violation, message, saved)
        };
        self.collect_samples(violation, &[plan], &[BuildRole::Current], is_found)
    }

    /// `message` is that of `violation`, a crash of the current build.
    fn can_produce_message(
        &self,
        violation: &Violation,
        message: &CrashMessage,
        other: &CrashMessage,
    ) -> bool {
        (self.samples[BuildRole::Current as usize].get(&violation.into())).is_some_and(|site| {
            let seed_count = site.messages.get(message).map_or(0, BTreeSet::len);
            let is_constant = |line: &Vec<String>| {
                let samples = site
                    .messages
                    .iter()
                    .filter(|(it, _)| it.lines.contains(line));
                BTreeSet::from_iter(samples.flat_map(|(_, seeds)| seeds)).len()
                    >= CONSTANT_MESSAGE_SEED_COUNT
            };
            seed_count < CONSTANT_MESSAGE_SEED_COUNT
                && (message.lines.iter())
                    .all(|line| other.lines.contains(line) || !is_constant(line))
                && site.can_produce_message(message, other)
        })
    }

    /// Returns true as soon as `is_found` does. Its second argument says whether variants of the first plan have run on all `builds`.
    fn collect_samples(
        &mut self,
        violation: &Violation,
        plans: &[&Plan],
        builds: &[BuildRole],
        is_found: impl Fn(&Self, bool) -> bool,
    ) -> Result<bool, GateError> {
        self.add_current_failure(plans[0], violation);
        for &build in builds {
            for plan in plans {
                if is_found(self, false) {
                    return Ok(true);
                }
                if build != BuildRole::Current || self.sampled_plans.insert(hash_plan(plan)) {
                    self.execute_plan(build, plan, None)?;
                }
            }
        }
        let mut has_variants = false;
        for variant_count in SAMPLED_VARIANT_COUNTS {
            for plan in plans.iter().take(2) {
                for &build in builds {
                    if is_found(self, has_variants) {
                        return Ok(true);
                    }
                    let mut search = VariantSearch::with_random_variants(plan, variant_count);
                    search.find_variant(self, build, violation, |_, _, _| Ok(false))?;
                }
                has_variants = true;
            }
        }
        Ok(is_found(self, true))
    }
}

impl PlanExecutor for CrashRecorder<'_> {
    fn execute_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        recording: Option<&mut Recording>,
    ) -> Result<Option<ExecutionResult>, GateError> {
        let key =
            (build != BuildRole::Current && recording.is_none()).then(|| (build, hash_plan(plan)));
        if let Some(result) = key.and_then(|key| self.results.get(&key)) {
            return Ok(result.clone());
        }
        let result = self.executor.execute_plan(build, plan, recording)?;
        self.results.extend(key.map(|key| (key, result.clone())));
        if let Some(Outcome::Fail(violation)) = result.as_ref().map(|result| &result.outcome) {
            self.add_sample(build, plan, violation);
        }
        Ok(result)
    }

    fn get_contract(&self) -> Contract {
        self.executor.get_contract()
    }

    fn get_host(&self) -> EngineHost {
        self.executor.get_host()
    }

    fn has_bulk_steps(&self) -> bool {
        self.executor.has_bulk_steps()
    }

    fn has_build(&self, build: BuildRole) -> bool {
        self.executor.has_build(build)
    }

    fn has_checked_edits(&self, edits: CheckedEdits) -> bool {
        self.executor.has_checked_edits(edits)
    }

    fn start_masked_search(&mut self) {
        self.executor.start_masked_search();
    }

    fn set_last_stage(&mut self, stage: Option<Stage>) {
        self.executor.set_last_stage(stage);
    }

    fn trace_plan(
        &mut self,
        build: BuildRole,
        plan: &Plan,
        visit_record: RecordVisitor<'_>,
    ) -> Result<(), GateError> {
        self.executor.trace_plan(build, plan, visit_record)
    }

    fn start_shrink(&mut self) -> Option<ShrunkFailure> {
        self.executor.start_shrink()
    }

    fn end_shrink(&mut self, failure: &ShrunkFailure) {
        self.executor.end_shrink(failure);
    }

    fn prefetch_plans(&mut self, build: BuildRole, plans: &[Plan]) {
        self.executor.prefetch_plans(build, plans);
    }

    fn cancel_prefetched_plans(&mut self, build: BuildRole) {
        self.executor.cancel_prefetched_plans(build);
    }

    fn execute_sample(&mut self, plan: &Plan) -> Result<Option<ExecutionResult>, GateError> {
        self.executor.execute_sample(plan)
    }

    fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        self.executor.poll_subsearch(plan, subsearch, successors)
    }

    fn cancel_subsearches(&mut self) {
        self.executor.cancel_subsearches();
    }

    fn count_predictions(&mut self, next_plan: &Plan) -> usize {
        self.executor.count_predictions(next_plan)
    }

    fn replace_predictions(&mut self, predictions: &[Plan]) {
        self.executor.replace_predictions(predictions);
    }
}
