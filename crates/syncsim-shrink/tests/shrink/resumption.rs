//! A search continues from its saved state.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use syncsim_core::contract::Contract;
use syncsim_core::plan::Plan;
use syncsim_shrink::{CandidateExecutor, Recording, ShrinkOptions, ShrinkState, resume_shrink};

use crate::{Judgment, count_edits, create_plan, expect_shrunk, fail_if, run_shrinker};

/// Fails after `remaining_count` executions.
struct InterruptedExecutor {
    min_edit_count: usize,
    remaining_count: u32,
    saved_bytes: Vec<u8>,
}

impl CandidateExecutor for InterruptedExecutor {
    type Error = &'static str;

    fn get_contract(&self) -> Contract {
        Contract::default()
    }

    fn execute_candidate(&mut self, plan: &Plan, _: Option<&mut Recording>) -> Judgment {
        self.remaining_count = self.remaining_count.checked_sub(1).ok_or("interrupted")?;
        fail_if(count_edits(plan) >= self.min_edit_count)
    }

    fn save_progress(&mut self, state: &ShrinkState, _: &Plan) -> Result<(), Self::Error> {
        self.saved_bytes = state.to_bytes();
        Ok(())
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 16, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn interruptions_change_no_outcome_and_repeat_no_candidate(seed: u64, min_edit_count in 1_usize..8, interval in 3_u32..20) {
        let plan = create_plan(seed);
        let expected = expect_shrunk(run_shrinker(&plan, |plan| fail_if(count_edits(plan) >= min_edit_count)));
        let mut executor = InterruptedExecutor { min_edit_count, remaining_count: 0, saved_bytes: Vec::new() };
        // An interruption of the final two executions repeats them and the last candidate.
        let outcome = (0..=expected.execution_count.div_ceil(interval)).find_map(|_| {
            executor.remaining_count = interval;
            let state = ShrinkState::from_bytes(&executor.saved_bytes).unwrap_or_default();
            resume_shrink(&mut executor, &plan, ShrinkOptions::default(), state).ok()
        });
        prop_assert_eq!(expect_shrunk(outcome.ok_or("too many executions")), expected);
    }
}

#[test]
fn damaged_state_is_refused_and_that_of_another_plan_is_ignored() {
    let mut executor = InterruptedExecutor {
        min_edit_count: 3,
        remaining_count: u32::MAX,
        saved_bytes: Vec::new(),
    };
    let mut shrink = |seed, state| {
        let outcome = resume_shrink(
            &mut executor,
            &create_plan(seed),
            ShrinkOptions::default(),
            state,
        );
        (expect_shrunk(outcome), executor.saved_bytes.clone())
    };
    let (expected, _) = shrink(1, ShrinkState::default());
    let (_, mut bytes) = shrink(2, ShrinkState::default());
    assert_eq!(
        shrink(1, ShrinkState::from_bytes(&bytes).unwrap()).0,
        expected
    );
    assert_eq!(ShrinkState::from_bytes(&bytes[..bytes.len() - 1]), None);
    bytes[30] ^= 1;
    assert_eq!(ShrinkState::from_bytes(&bytes), None);
}
