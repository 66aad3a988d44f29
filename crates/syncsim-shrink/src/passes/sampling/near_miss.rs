//! Continues from a sample that has another failure than the best plan.
//!
//! The failure kind often depends on the edit that a race hits: a lost insertion is missing, and a lost deletion comes
//! back. Such a sample has the race, which is the rare part, so only that edit is changed.

use syncsim_core::plan::{EditIntent, Plan};

use crate::passes::edit_values::change_edit;
use crate::search::{Search, SearchResult};

/// The selector decides, for example, whether an edit adds or deletes a tag. The witness edit's own is tried first.
const OTHER_SELECTORS: [u32; 3] = [0, 1, 2];

/// If the latest candidate, which `create_sample` returns, has failed in another way, replaces its witness edit by that
/// of the best plan. Returns true if the result is the new best plan.
pub(super) fn try_witness_edits(
    search: &mut Search<'_, '_>,
    create_sample: impl Fn(&Search<'_, '_>) -> Option<Plan>,
) -> SearchResult<bool> {
    let witness = search
        .get_witness_step()
        .and_then(|step| step.action.get_edit());
    let Some((index, witness)) = search.get_other_witness_index().zip(witness.cloned()) else {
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
