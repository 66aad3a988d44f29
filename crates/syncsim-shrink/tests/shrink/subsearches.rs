//! Subsearches change no outcome, wherever they run and whenever their results arrive.

use std::convert::Infallible;

use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_core::result::Oracle;
use syncsim_runner::failure::ShrunkFailure;
use syncsim_shrink::{
    CandidateExecutor, Recording, ShrinkOptions, ShrinkState, Subsearch, SubsearchResult,
    SubsearchSeries, hash_plan, resume_shrink,
};

use crate::costly_passes::create_edit_sequence;
use crate::{Judgment, create_result, expect_shrunk, has_steps};

const STEP_COUNT: u32 = 60;

/// The whole plan fails, and about one in 200 plans that have steps of their own. Many others are near misses.
fn judge_plan(plan: &Plan) -> Judgment {
    let has_new_step = plan.steps.iter().any(|step| step.id.0 > STEP_COUNT);
    let hash = hash_plan(&Plan {
        event_limit: 1,
        ..plan.clone()
    });
    let is_failing = has_steps(plan, &Vec::from_iter(1..=STEP_COUNT))
        || has_new_step && plan.steps.len() < 50 && hash.is_multiple_of(200);
    let kind = if is_failing { "kind" } else { "other kind" };
    let violation = (is_failing || hash.is_multiple_of(7)).then_some((Oracle::Model, kind));
    let mut result = create_result(violation);
    result.event_count = 1_000 + (hash % 997) as u64;
    Ok(Some(result))
}

/// Returns the result as another machine would, which gets and sends only encodings.
fn run_on_helper(plan: &Plan, subsearch: &Subsearch) -> Option<SubsearchResult> {
    let subsearch: Subsearch =
        postcard::from_bytes(&postcard::to_stdvec(subsearch).unwrap()).unwrap();
    let result = subsearch.run_samples(plan, Contract::default(), judge_plan);
    postcard::from_bytes(&postcard::to_stdvec(&result.unwrap()).unwrap()).unwrap()
}

#[derive(Default)]
struct HelpedExecutor {
    /// Every so many polls, the result has arrived. With 0, it never does.
    arrival_interval: u32,
    poll_count: u32,
    /// Those that the search has announced, with the results that a helper had at that time.
    announced: Vec<(Subsearch, Option<SubsearchResult>)>,
    first_subsearch: Option<(Plan, Subsearch)>,
    helped_count: u32,
    sample_count: u32,
    /// It fails after this many samples.
    max_sample_count: Option<u32>,
    saved_bytes: Vec<u8>,
}

impl CandidateExecutor for HelpedExecutor {
    type Error = &'static str;

    fn get_contract(&self) -> Contract {
        Contract::default()
    }

    fn execute_candidate(&mut self, plan: &Plan, _: Option<&mut Recording>) -> Judgment {
        judge_plan(plan)
    }

    fn execute_sample(&mut self, plan: &Plan) -> Judgment {
        if self.max_sample_count == Some(self.sample_count) {
            return Err("interrupted");
        }
        self.sample_count += 1;
        judge_plan(plan)
    }

    fn poll_subsearch(
        &mut self,
        plan: &Plan,
        subsearch: &Subsearch,
        successors: &SubsearchSeries,
    ) -> Option<SubsearchResult> {
        self.poll_count += 1;
        self.first_subsearch
            .get_or_insert_with(|| (plan.clone(), subsearch.clone()));
        for successor in successors
            .clone()
            .take(self.arrival_interval.min(3) as usize)
        {
            if self.announced.iter().all(|(it, _)| *it != successor) {
                let result = run_on_helper(plan, &successor);
                self.announced.push((successor, result));
            }
        }
        let (_, result) = self.announced.iter().find(|(it, _)| it == subsearch)?;
        let has_arrived = self.poll_count.is_multiple_of(self.arrival_interval);
        self.helped_count += u32::from(has_arrived);
        result.clone().filter(|_| has_arrived)
    }

    fn cancel_subsearches(&mut self) {
        self.announced.clear();
    }

    fn save_progress(&mut self, state: &ShrinkState, _: &Plan) -> Result<(), Self::Error> {
        if self.max_sample_count.is_some() {
            self.saved_bytes = state.to_bytes();
        }
        Ok(())
    }
}

fn run_search(executor: &mut HelpedExecutor) -> Option<ShrunkFailure> {
    let state = ShrinkState::from_bytes(&executor.saved_bytes).unwrap_or_default();
    let plan = create_edit_sequence(STEP_COUNT, 1);
    let outcome = resume_shrink(executor, &plan, ShrinkOptions::default(), state);
    outcome.is_ok().then(|| expect_shrunk(outcome))
}

#[test]
fn results_of_helpers_replace_samples_and_change_no_outcome() {
    let mut alone = HelpedExecutor::default();
    let expected = run_search(&mut alone).unwrap();
    assert!(expected.plan.steps.len() < 50, "no sample has failed");
    for arrival_interval in [1, 2, 5] {
        let mut executor = HelpedExecutor {
            arrival_interval,
            ..HelpedExecutor::default()
        };
        // The outcome has the sum of all executions' events, so it shows any other sample.
        assert_eq!(run_search(&mut executor).unwrap(), expected);
        assert!(executor.helped_count > 0);
        let counts = [executor.sample_count, alone.sample_count];
        assert!(
            arrival_interval > 1 || counts[0] * 5 < counts[1],
            "{counts:?}"
        );
    }
}

#[test]
fn interrupted_subsearch_continues_without_repeating_a_sample() {
    let mut uninterrupted = HelpedExecutor::default();
    let expected = run_search(&mut uninterrupted).unwrap();
    let mut executor = HelpedExecutor::default();
    let outcome = (1..=uninterrupted.sample_count).find_map(|round| {
        executor.max_sample_count = Some(round * 37);
        run_search(&mut executor)
    });
    assert_eq!(outcome, Some(expected));
    assert_eq!(executor.sample_count, uninterrupted.sample_count);
}

#[test]
fn helper_has_no_result_for_another_version_or_after_an_execution_without_one() {
    let mut executor = HelpedExecutor {
        max_sample_count: Some(0),
        ..HelpedExecutor::default()
    };
    assert_eq!(run_search(&mut executor), None);
    let (plan, subsearch) = executor.first_subsearch.unwrap();
    assert!(run_on_helper(&plan, &subsearch).is_some());
    let result = subsearch.run_samples(&plan, Contract::default(), |_| Ok::<_, Infallible>(None));
    assert_eq!(result, Ok(None));
    // The version is the first field.
    let mut bytes = postcard::to_stdvec(&subsearch).unwrap();
    bytes[0] += 1;
    assert_eq!(
        run_on_helper(&plan, &postcard::from_bytes(&bytes).unwrap()),
        None
    );
}
