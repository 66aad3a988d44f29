//! Sets, counters, text and lists: the elements that edits insert and remove.

use syncsim_core::contract::ConflictScope;
use syncsim_core::model::schema::{
    Change, Element, ElementType, FieldPolicy, FieldType, Item, Value,
};

use super::ItemRules;
use super::register::Unit;
use crate::exhaustive::history::*;

/// Returns the element of a list that `event` inserts, deletes, moves or changes.
pub fn find_target(event: &Event) -> Option<u32> {
    match event.edit.change {
        Change::InsertElement { element, .. }
        | Change::DeleteElement { element, .. }
        | Change::MoveElement { element, .. }
        | Change::SetElement { element, .. }
        | Change::IncrementElement { element, .. } => Some(element),
        _ => None,
    }
}

impl<'a> ItemRules<'a> {
    pub fn select_element_edits(&self) -> EditSet {
        self.select_updates(|event| !event.inserted.is_empty() || !event.removed.is_empty())
    }

    pub fn select_insertions(&self, element: &String) -> EditSet {
        self.select_updates(|event| event.inserted.contains(element))
    }

    fn list_authored_elements(&self, edit: usize) -> Vec<String> {
        list_elements(
            &self.history.field,
            self.history.events[edit].result.as_ref().unwrap(),
        )
    }

    /// Returns the insertions of what `edit` removes, and of the neighbors of what it inserts.
    pub fn select_dependencies(&self, edit: usize) -> EditSet {
        let event = &self.history.events[edit];
        let elements = self.list_authored_elements(edit);
        let is_ordered = matches!(
            self.history.field.field_type,
            FieldType::Text | FieldType::List(_)
        );
        let neighbors = elements.windows(2).filter(|pair| {
            is_ordered && pair.iter().any(|element| event.inserted.contains(element))
        });
        (neighbors.flatten().chain(&event.removed))
            .fold(0, |edits, element| edits | self.select_insertions(element))
            & !(1 << edit)
    }

    /// Returns true if `applied` give the elements of `item`, in any order.
    pub fn has_elements_of(&self, applied: EditSet, item: &Item) -> bool {
        let events = list_edits(applied).map(|edit| &self.history.events[edit]);
        let mut expected: Vec<_> = events.clone().flat_map(|event| &event.inserted).collect();
        expected.retain(|element| !events.clone().any(|event| event.removed.contains(element)));
        let mut actual = list_elements(&self.history.field, item);
        expected.sort();
        actual.sort();
        expected.into_iter().eq(&actual)
    }

    /// Returns true if the removal `edit` may lose to a clock or to an update of its element.
    pub fn may_lose_removal(&self, edit: usize) -> bool {
        let history = self.history;
        let Some(element) = history.events[edit].removed.first() else {
            return false;
        };
        let is_concurrent = |update| {
            !history.is_order_kept(update, edit) || !history.precedes_in_program_order(update, edit)
        };
        (history.field.field_type != FieldType::Text
            && list_edits(self.select_insertions(element))
                .any(|insertion| !history.is_order_kept(insertion, edit)))
            || list_edits(self.select_winning_updates(edit)).any(is_concurrent)
    }

    /// Returns the updates that the policy lets restore the element of `edit`.
    fn select_winning_updates(&self, edit: usize) -> EditSet {
        if self.history.field.policy != Some(FieldPolicy::UpdateMayWin) {
            return 0;
        }
        self.select_updates(|event| find_target(event) == find_target(&self.history.events[edit]))
            & self.accepted
            & !self.select_element_edits()
    }

    pub fn allows_elements(&self, item: &Item) -> bool {
        let edits = self.select_element_edits();
        list_subsets(edits & self.accepted).any(|applied| {
            let may_be_lost = |edit| {
                self.select_dependencies(edit) & !applied != 0 || self.may_lose_removal(edit)
            };
            self.has_elements_of(applied, item)
                && list_edits(edits & self.binding & !applied).all(may_be_lost)
                && self.allows_order(item, edits & !applied)
        }) && item
            .get_list(FIELD)
            .iter()
            .all(|element| self.allows_element_content(element))
    }

    /// What rests on a `lost` insertion may be anywhere.
    fn allows_order(&self, item: &Item, mut lost: EditSet) -> bool {
        for edit in list_edits(self.select_element_edits()) {
            lost |= EditSet::from(self.select_dependencies(edit) & lost != 0) << edit;
        }
        if self.history.field.field_type != FieldType::Text {
            // An update may restore an element that a creation or another version has removed, at any index.
            let may_remove_elements =
                self.is_recreated() || self.history.policy.scope != ConflictScope::PerField;
            let mut item = item.clone();
            for insertion in list_edits(self.select_element_edits() & !self.required) {
                let event = &self.history.events[insertion];
                if may_remove_elements
                    && event.removed.is_empty()
                    && self.select_winning_updates(insertion) != 0
                {
                    let mut list = item.get_list(FIELD).to_vec();
                    list.retain(|element| Some(element.id) != find_target(event));
                    item.set_field(FIELD, Value::List(list));
                    lost |= 1 << insertion;
                }
            }
            return self.allows_list_order(&item, lost);
        }
        let mut atoms = list_elements(&self.history.field, item);
        atoms.retain(|atom| self.select_insertions(atom) & lost == 0);
        list_edits(self.select_element_edits()).all(|edit| {
            let authored = self.list_authored_elements(edit);
            authored
                .iter()
                .filter_map(|atom| atoms.iter().position(|other| other == atom))
                .is_sorted()
        })
    }

    pub fn select_element_deletions(&self, id: u32) -> EditSet {
        self.accepted
            & self
                .select_updates(|event| find_target(event) == Some(id) && !event.removed.is_empty())
    }

    pub fn derive_element_register(&self, id: u32) -> Unit<&'a str> {
        let writes = self.select_updates(|event| {
            find_target(event) == Some(id)
                && matches!(
                    event.edit.change,
                    Change::InsertElement { .. } | Change::SetElement { .. }
                )
        });
        self.derive_text_unit(writes, |item| {
            item.get_list(FIELD)
                .iter()
                .find(|other| other.id == id)
                .map_or("", |other| &other.value)
        })
    }

    /// Returns all increments of `element`, and the subset whose sum it has.
    pub fn explain_element_counter(&self, element: &Element) -> (EditSet, Option<EditSet>) {
        let get_amount = |event: &Event| match event.edit.change {
            Change::IncrementElement {
                element: id,
                amount,
                ..
            } if id == element.id => amount,
            _ => 0,
        };
        let increments = self.select_updates(|event| get_amount(event) > 0);
        let has_sum = |&subset: &EditSet| {
            list_edits(subset)
                .map(|edit| get_amount(&self.history.events[edit]))
                .sum::<u64>()
                == element.counter
        };
        (increments, list_subsets(increments).find(has_sum))
    }

    /// A replica may drop the updates that it gets while the element is deleted.
    fn allows_element_content(&self, element: &Element) -> bool {
        let may_undo_deletion = self.history.field.policy == Some(FieldPolicy::UpdateMayWin)
            || self.history.uses_wall_clock()
            || self.history.policy.scope != ConflictScope::PerField
            || self.is_recreated();
        let binding = if self.select_element_deletions(element.id) == 0 || !may_undo_deletion {
            self.binding
        } else {
            0
        };
        if self.history.field.field_type == FieldType::List(ElementType::Register) {
            let rules = Self { binding, ..*self };
            let unit = rules.derive_element_register(element.id);
            // Without an update, only its insertion explains the element.
            let updates = self.select_updates(|event| find_target(event) == Some(element.id))
                & self.accepted
                & !self.select_element_edits();
            return rules.allows_text(&unit, &element.value)
                && (updates != 0 || unit.select_writes(&&*element.value) & self.accepted != 0);
        }
        let (increments, applied) = self.explain_element_counter(element);
        applied.is_some_and(|applied| {
            applied & !self.accepted == 0 && increments & binding & !applied == 0
        })
    }
}
