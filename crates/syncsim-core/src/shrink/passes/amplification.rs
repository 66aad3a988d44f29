//! Makes the remaining steps stronger, so that fewer of them suffice.
//!
//! A failure that needs a threshold, such as the log size that starts a compaction, keeps many edits
//! that only add volume. One large edit, or one of the engine's fault points, can replace them.

use super::MAX_SMALL_STEP_COUNT;
use super::edit_values::change_edit;
use super::steps::remove_step_chunks;
use crate::contract::EditKind;
use crate::plan::{Action, Plan, Step};
use crate::random::Probability;
use crate::shrink::candidate::is_edit;
use crate::shrink::search::{Search, SearchResult};
use crate::time::VirtualTime;

const LARGE_EDIT_BYTES: [u32; 3] = [256, 2_048, 32_768];
/// Each of this many first edits is also enlarged on its own.
const MAX_SINGLE_EDIT_COUNT: usize = 4;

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
        let ids = search.list_step_ids(is_edit);
        let single_edits = ids
            .iter()
            .take(MAX_SINGLE_EDIT_COUNT)
            .map(std::slice::from_ref);
        for ids in single_edits.chain([&ids[..]]) {
            let has_text = search.contract.edit_kinds.contains(&EditKind::InsertText);
            let enlarge_edits = |plan: &mut Plan| {
                for step in plan.steps.iter_mut().filter(|step| ids.contains(&step.id)) {
                    change_edit(step, |edit| {
                        edit.size_bytes = edit.size_bytes.max(size_bytes);
                        if has_text && ids.len() == 1 {
                            edit.kind = EditKind::InsertText;
                        }
                    });
                }
            };
            if try_amplification(search, enlarge_edits)? {
                return Ok(());
            }
        }
    }
    Ok(())
}

fn try_amplification(
    search: &mut Search<'_, '_>,
    amplify_plan: impl FnOnce(&mut Plan),
) -> SearchResult<bool> {
    search.try_detour(|search| {
        if search.try_change(amplify_plan)? {
            let is_large = search.get_plan().steps.len() > MAX_SMALL_STEP_COUNT;
            remove_step_chunks(search, if is_large { 8 } else { usize::MAX })?;
        }
        Ok(())
    })
}
