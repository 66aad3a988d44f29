//! Predicted candidates are those that follow, and change no outcome.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, shrink_plan};

use crate::costly_passes::create_edit_sequence;
use crate::{Judgment, count_edits, create_plan, expect_shrunk, fail_if, run_shrinker};

struct PrefetchingExecutor<F> {
    judge_plan: F,
    prefetch_count: usize,
    prefetched_plans: Vec<Plan>,
    candidate_count: u32,
    /// The candidates that were not prefetched.
    miss_count: u32,
    predicted_count: u32,
}

impl<F> PrefetchingExecutor<F> {
    fn new(prefetch_count: usize, judge_plan: F) -> Self {
        Self {
            judge_plan,
            prefetch_count,
            prefetched_plans: Vec::new(),
            candidate_count: 0,
            miss_count: 0,
            predicted_count: 0,
        }
    }
}

impl<F: Fn(&Plan) -> Judgment> CandidateExecutor for PrefetchingExecutor<F> {
    type Error = &'static str;

    fn get_contract(&self) -> Contract {
        Contract::default()
    }

    fn execute_candidate(&mut self, plan: &Plan, _: Option<&mut Recording>) -> Judgment {
        self.candidate_count += 1;
        self.miss_count += u32::from(!self.prefetched_plans.contains(plan));
        self.execute_failing_plan(plan)
    }

    fn execute_failing_plan(&mut self, plan: &Plan) -> Judgment {
        (self.judge_plan)(plan)
    }

    fn get_prefetch_count(&mut self, plan: &Plan) -> usize {
        if self.prefetched_plans.contains(plan) {
            0
        } else {
            self.prefetch_count
        }
    }

    fn prefetch_candidates(&mut self, plans: Vec<Plan>) {
        assert!(plans.len() <= self.prefetch_count);
        plans.iter().for_each(|plan| plan.validate().unwrap());
        self.predicted_count += plans.len() as u32;
        self.prefetched_plans = plans;
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn most_candidates_are_predicted_and_the_outcome_stays(seed: u64, min_edit_count in 2_usize..8, prefetch_count in 7_usize..32) {
        let plan = create_plan(seed);
        let expected = expect_shrunk(run_shrinker(&plan, |plan| fail_if(count_edits(plan) >= min_edit_count)));
        let mut executor = PrefetchingExecutor::new(prefetch_count, |plan: &Plan| fail_if(count_edits(plan) >= min_edit_count));
        let shrunk = expect_shrunk(shrink_plan(&mut executor, &plan, ShrinkOptions::default()));
        prop_assert!(executor.miss_count * 2 < executor.candidate_count, "{} of {}", executor.miss_count, executor.candidate_count);
        prop_assert_eq!(shrunk, expected);
    }
}

#[test]
fn improbable_candidates_are_not_derived_for_a_fast_engine() {
    let mut executor =
        PrefetchingExecutor::new(128, |plan: &Plan| fail_if(count_edits(plan) >= 20));
    let plan = create_edit_sequence(400, 1);
    expect_shrunk(shrink_plan(&mut executor, &plan, ShrinkOptions::default()));
    let count = executor.candidate_count;
    assert!(
        executor.predicted_count < 2 * count,
        "{} for {count}",
        executor.predicted_count
    );
}
