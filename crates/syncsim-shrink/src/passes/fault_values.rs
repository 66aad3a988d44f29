//! Simplifies the values of faults, and replaces what is still random with constants.

use crate::candidate::is_edit;
use crate::search::{Search, SearchResult};

pub(super) fn simplify_faults(search: &mut Search<'_>) -> SearchResult {
    for id in search.list_step_ids(|step| !is_edit(step)) {
        // Each accepted variant is simpler, and may itself have simpler variants.
        'variants: while let Some(step) = search.get_plan().find_step(id) {
            for action in step.action.as_kind().list_simpler_actions() {
                if search.try_step_change(id, |step| step.action = action)? {
                    continue 'variants;
                }
            }
            break;
        }
    }
    Ok(())
}
