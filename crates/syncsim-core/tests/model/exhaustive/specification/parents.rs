//! References: each is a register whose writes an engine may ignore to keep a tree.

use std::collections::BTreeMap;

use syncsim_core::contract::ConflictScope;
use syncsim_core::id::ItemId;
use syncsim_core::model::schema::FieldType;

use super::ItemRules;
use super::existence::Observation;
use super::register::{Read, Unit, select_winners};
use crate::exhaustive::history::*;

pub struct Tree<'a> {
    history: &'a History,
    /// Empty unless the field is a reference.
    items: BTreeMap<ItemId, (&'a ItemRules<'a>, Unit<Option<ItemId>>)>,
}

impl<'a> Tree<'a> {
    pub(super) fn new(history: &'a History, items: &'a [ItemRules<'a>]) -> Self {
        let derive_unit = |rules: &ItemRules<'_>| {
            let writes = rules.creations | rules.select_updates(|event| event.edit.field == FIELD);
            let get_value = |edit| {
                contains_edit(writes, edit)
                    .then(|| history.events[edit].result.as_ref().and_then(find_parent))
            };
            // An engine shows no parent for one that it lacks, or that is in a cycle.
            let get_read = |edit| {
                rules
                    .find_read(edit)
                    .and_then(find_parent)
                    .map_or(Read::Nothing, |parent| Read::Value(Some(parent)))
            };
            Unit::derive(history, 1 << rules.first_creation, 0, get_value, get_read)
        };
        let items = items
            .iter()
            .filter(|_| matches!(history.field.field_type, FieldType::Reference(_)));
        Self {
            history,
            items: items
                .map(|rules| (rules.id, (rules, derive_unit(rules))))
                .collect(),
        }
    }

    pub fn allows_parents(&self) -> bool {
        self.items.iter().all(|(&id, (rules, unit))| {
            let Some(item) = rules.item else { return true };
            let mut ancestors =
                std::iter::successors(Some(id), |id| self.items[id].0.item.and_then(find_parent));
            let winners = select_winners(
                unit.writes & rules.accepted,
                self.select_effective_moves(id),
                &|first, second| self.is_superseded_by(first, second),
            );
            let parent = find_parent(item);
            ancestors.nth(self.items.len()).is_none()
                && list_edits(winners).any(|edit| {
                    unit.values[edit] == Some(parent)
                        || (parent.is_none() && self.is_avoidable(edit))
                })
        })
    }

    pub(super) fn observe_moves(&self, rules: &ItemRules<'_>, reader: usize) -> Observation {
        let Some((_, unit)) = self.items.get(&rules.id) else {
            return Observation::default();
        };
        let seen = rules.find_read(reader).and_then(find_parent);
        let hidden = if seen.is_none() {
            unit.writes & select_earlier_edits(reader)
        } else {
            0
        };
        let is_unseen = |edit| {
            list_edits(unit.select_writes(&seen) | hidden)
                .all(|write| self.is_superseded_by(write, edit))
        };
        Observation {
            known: unit.known[reader],
            unseen: filter_edits(self.select_effective_moves(rules.id), is_unseen),
        }
    }

    fn get_entry(&self, edit: usize) -> &(&'a ItemRules<'a>, Unit<Option<ItemId>>) {
        &self.items[&self.history.events[edit].edit.item]
    }

    fn is_superseded_by(&self, first: usize, second: usize) -> bool {
        let (rules, unit) = self.get_entry(first);
        match self.history.policy.scope {
            ConflictScope::ServerWins => rules.is_direct_base(
                unit,
                &rules.find_read(second).and_then(find_parent),
                first,
                second,
            ),
            _ => rules.is_superseded_by(unit, first, second),
        }
    }

    fn select_effective_moves(&self, id: ItemId) -> EditSet {
        let (rules, unit) = &self.items[&id];
        filter_edits(unit.writes & rules.updates & rules.binding, |edit| {
            self.is_effective(edit)
        })
    }

    fn is_effective(&self, edit: usize) -> bool {
        !self.is_avoidable(edit) && !self.may_lose_with_version(edit)
    }

    /// Returns true if a version without the move `edit` may win.
    fn may_lose_with_version(&self, edit: usize) -> bool {
        let scope = self.history.policy.scope;
        if scope == ConflictScope::PerField {
            return false;
        }
        let (rules, unit) = self.get_entry(edit);
        let versions = rules.derive_versions();
        list_edits(versions.writes & !(1 << edit)).any(|other| {
            if scope == ConflictScope::ServerWins && other < edit {
                let next = (versions.writes & !select_earlier_edits(other + 1)).trailing_zeros();
                return !contains_edit(rules.required, other)
                    || !versions.precedes(other, next as usize);
            }
            let seen = rules.find_read(other).and_then(find_parent);
            contains_edit(rules.accepted, other)
                && (seen.is_none() || unit.values[edit] != Some(seen))
                && (scope == ConflictScope::ServerWins
                    || !rules.is_superseded_by(&versions, other, edit))
        })
    }

    /// Returns true if the parent of the move `edit` may be absent, or below its item.
    fn is_avoidable(&self, edit: usize) -> bool {
        let (rules, unit) = self.get_entry(edit);
        unit.values[edit].flatten().is_some_and(|parent| {
            !self.items[&parent].0.exists_since(edit)
                || self.has_path(parent, rules.id, 0, &|other| !self.was_undone(other, edit))
        })
    }

    /// Returns true if moves that satisfy `may_apply` and are not in `used` put `id` below `ancestor`.
    fn has_path(
        &self,
        id: ItemId,
        ancestor: ItemId,
        used: EditSet,
        may_apply: &dyn Fn(usize) -> bool,
    ) -> bool {
        let unit = &self.items[&id].1;
        id == ancestor
            || list_edits(unit.writes & !used).any(|edit| {
                unit.values[edit].flatten().is_some_and(|parent| {
                    may_apply(edit) && self.has_path(parent, ancestor, used | 1 << edit, may_apply)
                })
            })
    }

    /// Returns true if the author of `reader` knew that the move `edit` is no longer in effect.
    fn was_undone(&self, edit: usize, reader: usize) -> bool {
        let (rules, unit) = self.get_entry(edit);
        let is_certain = |other: usize| {
            contains_edit(rules.required, other)
                && self.history.is_order_kept(other, reader)
                && rules.exists_since(other)
                && self.is_effective(other)
        };
        let mut known_moves = list_edits(unit.known[reader] & rules.updates & rules.binding);
        if known_moves.any(|other| self.is_superseded_by(edit, other) && is_certain(other)) {
            return true;
        }
        // Or it read no parent, although nothing can have hidden the parent of `edit`.
        let parent = unit.values[edit].flatten().unwrap();
        let earlier_writes =
            unit.writes & select_earlier_edits(reader) & !(1 << rules.first_creation | 1 << edit);
        let successors = filter_edits(earlier_writes, |other| !self.is_superseded_by(other, edit));
        rules
            .find_read(reader)
            .is_some_and(|item| find_parent(item).is_none())
            && contains_edit(unit.known[reader] & rules.required, edit)
            && (parent == self.history.events[reader].edit.item
                || (self.history.has_same_process(edit, reader)
                    && !self.history.is_made_by_subscriber(reader)))
            && [edit, reader]
                .into_iter()
                .all(|since| rules.exists_since(since) && self.items[&parent].0.exists_since(since))
            && !self.has_path(parent, rules.id, 0, &|other| other < reader)
            && !self.may_lose_with_version(edit)
            && successors != 0
            && list_edits(successors).all(is_certain)
    }
}
