//! The samples that a prediction has derived, so that neither the next one nor the search derives them again.
//!
//! Deriving a sample takes about a tenth as long as executing it, which limits how many cores a search can use.

use std::cell::RefCell;
use std::collections::VecDeque;

use syncsim_core::plan::Plan;
use syncsim_core::random::RandomKey;

/// Twice the largest prediction.
const MAX_SAMPLE_COUNT: usize = 256;
/// About 60 MiB.
const MAX_STEP_COUNT: usize = 400_000;

/// All that a sample is a function of, within one search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SampleKey {
    /// That of the best plan, with its symptom.
    pub best_hash: u128,
    pub random_key: RandomKey,
    pub step_count: usize,
    pub next_step_id: u32,
}

/// A valid candidate with its hash.
pub(crate) type Candidate = Option<(u128, Plan)>;

/// The oldest first.
#[derive(Default)]
pub(crate) struct SampleCache(RefCell<VecDeque<(SampleKey, Candidate)>>);

impl SampleCache {
    /// A prediction keeps the sample in the cache, and the search itself, which needs it last, removes it.
    pub fn get_sample(
        &self,
        key: SampleKey,
        is_prediction: bool,
        derive_sample: impl FnOnce() -> Candidate,
    ) -> Candidate {
        let mut samples = self.0.borrow_mut();
        match samples.iter().position(|(other, _)| *other == key) {
            Some(index) if is_prediction => return samples[index].1.clone(),
            Some(index) => return samples.remove(index)?.1,
            None if !is_prediction => return derive_sample(),
            None => {}
        }
        let sample = derive_sample();
        samples.push_back((key, sample.clone()));
        let count_steps = |samples: &VecDeque<(SampleKey, Candidate)>| -> usize {
            let plans = samples.iter().flat_map(|(_, sample)| sample);
            plans.map(|(_, plan)| plan.steps.len()).sum()
        };
        while samples.len() > MAX_SAMPLE_COUNT || count_steps(&samples) > MAX_STEP_COUNT {
            samples.pop_front();
        }
        sample
    }
}
