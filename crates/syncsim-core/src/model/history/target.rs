//! Resolves the target of an edit intent against what its author sees.
//!
//! A fallback is chosen by rendezvous hashing, so it changes only if the chosen item disappears.
//! That keeps an edit's meaning while the shrinker deletes unrelated steps.

use std::collections::BTreeSet;

use super::{FieldHistory, History};
use crate::contract::EditKind;
use crate::engine::EngineResult;
use crate::id::ItemId;
use crate::model::{Model, StateReader};
use crate::plan::{Action, EditIntent, Plan};
use crate::random::RandomKey;

fn is_deletion(intent: &EditIntent) -> bool {
    matches!(intent.kind, EditKind::DeleteNote | EditKind::DeleteRow)
}

/// Returns the items that `plan` both creates and deletes.
pub(super) fn find_deletion_targets(plan: &Plan) -> BTreeSet<ItemId> {
    let targets: BTreeSet<ItemId> = (plan.steps.iter())
        .filter_map(|step| match &step.action {
            Action::Edit(intent) if is_deletion(intent) => intent.target,
            _ => None,
        })
        .collect();
    let created_items = plan.steps.iter().map(|step| ItemId(step.id.0));
    created_items.filter(|id| targets.contains(id)).collect()
}

impl<F: FieldHistory> History<F> {
    /// Returns the intent's target, or another visible item, or `None` if there is none.
    ///
    /// A deletion falls back only to an item that the plan deletes anyway, so that the items which
    /// the plan keeps still show every loss.
    pub fn select_target<M: Model<Item = F::Item>>(
        &self,
        intent: &EditIntent,
        reader: &mut dyn StateReader<M>,
    ) -> EngineResult<Option<(ItemId, F::Item)>> {
        if let Some(id) = intent.target
            && self.is_item_of(intent.notebook, id)
            && let Some(item) = reader.read_item(id)?
        {
            return Ok(Some((id, item)));
        }
        let is_restricted = is_deletion(intent)
            && (intent.target).is_some_and(|id| self.deletion_targets.contains(&id));
        let key = RandomKey(intent.target.map_or(u64::MAX, |id| id.0.into()));
        let mut candidates = reader.list_items()?;
        candidates.retain(|id| !is_restricted || self.deletion_targets.contains(id));
        let compute_rank = |id: ItemId| key.derive(id.0.into());
        while let Some(index) = (0..candidates.len()).min_by_key(|&i| compute_rank(candidates[i])) {
            let id = candidates.swap_remove(index);
            if self.is_item_of(intent.notebook, id)
                && let Some(item) = reader.read_item(id)?
            {
                return Ok(Some((id, item)));
            }
        }
        Ok(None)
    }
}
