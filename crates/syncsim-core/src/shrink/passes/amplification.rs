//! Makes the remaining steps stronger, so that fewer of them suffice.
//!
//! A failure that needs a threshold, such as the log size that starts a compaction, keeps many edits
//! that only add volume. One large edit, or one of the engine's fault points, can replace them.

use super::edit_values::change_edit;
use super::steps::remove_step_chunks;
use crate::plan::{Action, Plan, Step};
use crate::random::Probability;
use crate::shrink::search::{Search, SearchResult};
use crate::time::VirtualTime;

const LARGE_EDIT_BYTES: [u32; 2] = [512, 16_384];

pub(super) fn amplify_steps(search: &mut Search<'_, '_>) -> SearchResult {
    for name in search.contract.fault_points.clone() {
        let id = search.allocate_step_id();
        try_amplification(search, |plan| {
            plan.steps.retain(|step| !matches!(&step.action, Action::FaultPoint { name: other, .. } if *other == name));
            let action = Action::FaultPoint {
                name,
                probability: Probability::ONE,
            };
            plan.steps.insert(
                0,
                Step {
                    id,
                    at: VirtualTime::default(),
                    action,
                },
            );
        })?;
    }
    for size_bytes in LARGE_EDIT_BYTES {
        try_amplification(search, |plan| {
            for step in &mut plan.steps {
                change_edit(step, |edit| {
                    edit.size_bytes = edit.size_bytes.max(size_bytes)
                });
            }
        })?;
    }
    Ok(())
}

fn try_amplification(
    search: &mut Search<'_, '_>,
    amplify_plan: impl FnOnce(&mut Plan),
) -> SearchResult<bool> {
    search.try_detour(|search| {
        if search.try_change(amplify_plan)? {
            remove_step_chunks(search, usize::MAX)?;
        }
        Ok(())
    })
}
