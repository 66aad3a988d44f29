//! Continues from a sample that has another failure than the best plan.
//!
//! The failure kind often depends on the edit that a race hits: a lost insertion is missing, and a lost deletion comes
//! back. Such a sample has the race, which is the rare part, so only that edit is changed. The kind may also
//! depend on which probe finds the failure, which the plan's seed and its client count select.

use syncsim_core::id::Seed;
use syncsim_core::plan::{EditIntent, Plan};

use crate::passes::edit_values::change_edit;
use crate::search::{Search, SearchResult};

/// The selector decides, for example, whether an edit adds or deletes a tag. The witness edit's own is tried first.
const OTHER_SELECTORS: [u32; 3] = [0, 1, 2];

/// A seed has each variant of a probe with a probability of at least a quarter.
const OTHER_SEED_COUNT: u64 = 2;

/// After the initial near misses of a series, one in so many samples is continued. Frequent ones are
/// not the rare race but another bug.
const NEAR_MISS_INTERVAL: usize = 64;

/// The near misses of one series of samples.
pub(crate) struct NearMisses {
    initial_count: usize,
    sample_count: usize,
    continued_count: usize,
}

impl NearMisses {
    /// The first `initial_count` near misses are continued whenever they occur.
    pub fn new(initial_count: usize) -> Self {
        Self {
            initial_count,
            sample_count: 0,
            continued_count: 0,
        }
    }

    /// If the latest candidate, which `create_sample` returns, has failed in another way, tries small
    /// changes of it. Returns true if one is the new best plan.
    pub fn try_near_miss(
        &mut self,
        search: &mut Search<'_>,
        create_sample: impl Fn(&Search<'_>) -> Option<Plan>,
    ) -> SearchResult<bool> {
        self.sample_count += 1;
        let near_miss = search.get_near_miss();
        let max_count = self.initial_count + self.sample_count / NEAR_MISS_INTERVAL;
        if (near_miss.witness_index.is_none() && !near_miss.has_same_oracle)
            || self.continued_count >= max_count
        {
            return Ok(false);
        }
        self.continued_count += 1;
        search.is_interposing = true;
        let result = match try_witness_edits(search, near_miss.witness_index, &create_sample) {
            Ok(false) if near_miss.has_same_oracle => try_other_seeds(search, &create_sample),
            result => result,
        };
        search.is_interposing = false;
        result
    }
}

fn try_other_seeds(
    search: &mut Search<'_>,
    create_sample: impl Fn(&Search<'_>) -> Option<Plan>,
) -> SearchResult<bool> {
    for index in 0..OTHER_SEED_COUNT {
        // A new key would change every later sample, and so all that were predicted.
        let seed = Seed(
            search
                .get_random_key()
                .derive_named("seed")
                .derive(index)
                .draw_below(u64::MAX),
        );
        if search.try_plan(|search| {
            Some(Plan {
                seed,
                ..create_sample(search)?
            })
        })? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Replaces the sample's witness edit, which is at `witness_index`, by that of the best plan.
fn try_witness_edits(
    search: &mut Search<'_>,
    witness_index: Option<usize>,
    create_sample: impl Fn(&Search<'_>) -> Option<Plan>,
) -> SearchResult<bool> {
    let witness = search
        .get_witness_step()
        .and_then(|step| step.action.get_edit());
    let Some((index, witness)) = witness_index.zip(witness.cloned()) else {
        return Ok(false);
    };
    for selector in [witness.selector].into_iter().chain(OTHER_SELECTORS) {
        let create_plan = |search: &Search<'_>| {
            let mut plan = create_sample(search)?;
            plan.steps.sort_by_key(|step| step.at);
            change_edit(&mut plan.steps[index], |edit| {
                let is_same_notebook = edit.notebook == witness.notebook;
                *edit = EditIntent {
                    client: edit.client,
                    notebook: edit.notebook,
                    target: witness.target.filter(|_| is_same_notebook).or(edit.target),
                    selector,
                    ..witness.clone()
                };
            });
            Some(plan)
        };
        if search.try_plan(create_plan)? {
            return Ok(true);
        }
    }
    Ok(false)
}
