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
const OTHER_SEED_COUNT: usize = 2;

/// If the latest candidate, which `create_sample` returns, has failed in another way, tries small
/// changes of it. Returns true if one is the new best plan.
pub(crate) fn try_near_miss(
    search: &mut Search<'_, '_>,
    create_sample: impl Fn(&Search<'_, '_>) -> Option<Plan>,
) -> SearchResult<bool> {
    let near_miss = search.get_near_miss();
    Ok(
        try_witness_edits(search, near_miss.witness_index, &create_sample)?
            || near_miss.has_same_oracle && try_other_seeds(search, &create_sample)?,
    )
}

fn try_other_seeds(
    search: &mut Search<'_, '_>,
    create_sample: impl Fn(&Search<'_, '_>) -> Option<Plan>,
) -> SearchResult<bool> {
    for _ in 0..OTHER_SEED_COUNT {
        let seed = Seed(search.generate_random_key().draw_below(u64::MAX));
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
    search: &mut Search<'_, '_>,
    witness_index: Option<usize>,
    create_sample: impl Fn(&Search<'_, '_>) -> Option<Plan>,
) -> SearchResult<bool> {
    let witness = search
        .get_witness_step()
        .and_then(|step| step.action.get_edit());
    let Some((index, witness)) = witness_index.zip(witness.cloned()) else {
        return Ok(false);
    };
    for selector in [witness.selector].into_iter().chain(OTHER_SELECTORS) {
        let create_plan = |search: &Search<'_, '_>| {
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
