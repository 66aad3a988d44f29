//! The history of a list: which elements it must hold, and the register or counter of each.

use std::collections::BTreeMap;

use super::counter::CounterHistory;
use super::list_order::ListOrder;
use super::placements::ListEdit;
use crate::contract::ConflictPolicy;
use crate::contract::schema::{ElementType, FieldPolicy};
use crate::id::EditId;
use crate::model::history::{ElementIndex, ElementSet, FailureKind, Register, Report, WriteOrder};
use crate::model::schema::item::{Element, ElementId};

enum Content {
    Register(Register<String>),
    Counter(CounterHistory),
}

struct ElementHistory {
    content: Content,
    /// Its moves and the changes of its content.
    updates: Vec<EditId>,
    deletions: Vec<EditId>,
}

impl ElementHistory {
    fn may_be_deleted(&self, report: &Report<'_>) -> bool {
        self.deletions.iter().any(|&edit| !report.is_rejected(edit))
    }

    fn may_be_updated(&self, report: &Report<'_>) -> bool {
        self.updates.iter().any(|&edit| !report.is_rejected(edit))
    }
}

pub(in crate::model) struct ListHistory {
    element_type: ElementType,
    policy: ConflictPolicy,
    update_may_win: bool,
    /// Whether a creation of the item, or another version of it, may have replaced the whole list.
    may_be_replaced: bool,
    presence: ElementSet,
    order: ListOrder,
    indexes: BTreeMap<ElementId, ElementIndex>,
    elements: Vec<ElementHistory>,
}

impl ListHistory {
    pub(super) fn new(
        element_type: ElementType,
        field_policy: Option<FieldPolicy>,
        policy: ConflictPolicy,
    ) -> Self {
        Self {
            element_type,
            policy,
            update_may_win: field_policy == Some(FieldPolicy::UpdateMayWin),
            may_be_replaced: policy.keeps_whole_versions(),
            presence: ElementSet::with_policy(policy),
            order: ListOrder::new(policy),
            indexes: BTreeMap::new(),
            elements: Vec::new(),
        }
    }

    pub(super) fn record_recreation(&mut self) {
        self.may_be_replaced = true;
    }

    pub fn find_element(&self, id: ElementId) -> Option<ElementIndex> {
        self.indexes.get(&id).copied()
    }

    /// Returns the elements of `list` that an edit inserted.
    fn resolve_elements(&self, list: &[Element]) -> Vec<ElementIndex> {
        (list
            .iter()
            .filter_map(|element| self.find_element(element.id)))
        .collect()
    }

    /// Records an insertion at `index` of `seen`.
    pub fn record_insertion(&mut self, edit: EditId, seen: &[Element], index: usize, value: &str) {
        let element = self.elements.len() as ElementIndex;
        let insertion = ListEdit::new(edit, element, &self.resolve_elements(seen), Some(index));
        (self.presence).record_insertion(edit, 1, insertion.find_neighbors());
        self.order.record_edit(insertion);
        self.indexes.insert(edit.0, element);
        let content = match self.element_type {
            ElementType::Register => {
                Content::Register(Register::from_text(edit, value.into(), self.policy))
            }
            ElementType::Counter => Content::Counter(CounterHistory::for_element()),
        };
        self.elements.push(ElementHistory {
            content,
            updates: Vec::new(),
            deletions: Vec::new(),
        });
    }

    pub fn record_deletion(&mut self, edit: EditId, element: ElementIndex, seen: &[Element]) {
        self.presence.record_removal(edit, vec![element]);
        let deletion = ListEdit::new(edit, element, &self.resolve_elements(seen), None);
        self.order.record_edit(deletion);
        self.elements[element as usize].deletions.push(edit);
    }

    /// Records that `element` of `seen` gets the index `new_index`.
    pub fn record_move(
        &mut self,
        edit: EditId,
        element: ElementIndex,
        seen: &[Element],
        new_index: usize,
    ) {
        let list = self.resolve_elements(seen);
        (self.order).record_edit(ListEdit::new(edit, element, &list, Some(new_index)));
        self.elements[element as usize].updates.push(edit);
    }

    pub fn record_write(&mut self, edit: EditId, element: ElementIndex, seen: &str, value: String) {
        let history = &mut self.elements[element as usize];
        if let Content::Register(register) = &mut history.content {
            register.record_write(edit, seen, value);
            history.updates.push(edit);
        }
    }

    /// Returns the amount of the increment, or `None` if the counter has no digit left.
    pub fn record_increment(&mut self, edit: EditId, element: ElementIndex) -> Option<u64> {
        let history = &mut self.elements[element as usize];
        let Content::Counter(counter) = &mut history.content else {
            return None;
        };
        (counter.record_increment(edit)).inspect(|_| history.updates.push(edit))
    }

    pub(super) fn record_read(&mut self, edit: EditId, list: &[Element]) {
        for element in list {
            if let Some(index) = self.find_element(element.id)
                && let Content::Register(register) = &mut self.elements[index as usize].content
            {
                register.record_read(edit, &element.value);
            }
        }
    }

    fn count_elements(&self, list: &[Element]) -> Vec<u32> {
        (self.presence).count_occurrences(self.resolve_elements(list).into_iter())
    }

    /// Returns each element of `list` that an edit inserted, with its history.
    fn list_histories<'a>(
        &'a self,
        list: &'a [Element],
    ) -> impl Iterator<Item = (&'a Element, ElementIndex, &'a Content)> {
        list.iter().filter_map(|element| {
            let index = self.find_element(element.id)?;
            Some((element, index, &self.elements[index as usize].content))
        })
    }

    /// See [`ElementSet::list_known_edits`].
    pub(super) fn list_known_edits(
        &self,
        reader: EditId,
        list: &[Element],
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let mut edits =
            (self.presence).list_known_edits(reader, &self.count_elements(list), report);
        for (element, _, content) in self.list_histories(list) {
            edits.extend(match content {
                Content::Register(register) => {
                    WriteOrder::new(register).list_known_edits(reader, report)
                }
                Content::Counter(counter) => {
                    counter.list_known_edits(reader, element.counter, report)
                }
            });
        }
        edits
    }

    /// See [`ElementSet::list_unseen_edits`].
    pub(super) fn list_unseen_edits(
        &self,
        reader: EditId,
        list: &[Element],
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let mut edits =
            (self.presence).list_unseen_edits(reader, &self.count_elements(list), report);
        let is_uncertain =
            (self.presence).find_unanchored_elements(&self.count_elements(&[]), report);
        for (element, index, content) in self.list_histories(list) {
            let history = &self.elements[index as usize];
            for &deletion in &history.deletions {
                if self.may_lose_deletion(history, deletion, report) {
                    edits.retain(|&edit| edit != deletion);
                }
            }
            if is_uncertain[index as usize] || history.may_be_deleted(report) {
                continue;
            }
            edits.extend(match content {
                Content::Register(register) => {
                    WriteOrder::new(register).list_unseen_edits(&element.value, report)
                }
                Content::Counter(counter) => {
                    counter.list_unseen_edits(reader, element.counter, report)
                }
            });
        }
        edits
    }

    pub(super) fn check_list(&self, name: &str, list: &[Element], report: &mut Report<'_>) {
        let describe_id = |id: ElementId| format!("element {id} of its {name}");
        let describe = |element| describe_id(self.presence.get_origin(element).0.0);
        if let Some(element) = list
            .iter()
            .find(|element| self.find_element(element.id).is_none())
        {
            report.add(FailureKind::UnknownValue, &[EditId(element.id)], || {
                format!(
                    "it has {}, which no edit inserted there",
                    describe_id(element.id)
                )
            });
        }
        let counts = self.count_elements(list);
        for (_, index, _) in self.list_histories(list) {
            let history = &self.elements[index as usize];
            for &deletion in &history.deletions {
                if self.may_lose_deletion(history, deletion, report) {
                    report.excused_edits.insert(deletion);
                }
            }
        }
        self.presence.check_occurrences(&counts, report, &describe);
        let mut is_lost = self.presence.find_unanchored_elements(&counts, report);
        for (element, is_lost) in (0..).zip(&mut is_lost) {
            *is_lost |= self.may_outlive_insertion(element, report);
        }
        let mut elements = self.resolve_elements(list);
        elements.retain(|&element| !self.may_outlive_insertion(element, report));
        (self.order).check_order(&elements, &is_lost, report, &describe);
        for (element, index, content) in self.list_histories(list) {
            let history = &self.elements[index as usize];
            // A replica may have dropped the updates that it got while the element was deleted.
            if self.may_outlive_deletion(history, report) {
                report.excused_edits.extend(&history.updates);
            }
            let name = format!("{name} element {}", element.id);
            match content {
                Content::Register(register) => {
                    register.check_text(&name, &element.value, report);
                    // Without an update, only its insertion explains the element.
                    let insertion = &register.get_writes()[0];
                    if !history.may_be_updated(report) && element.value != insertion.value {
                        report.add(FailureKind::PartialEdit, &[insertion.edit], || {
                            format!("part of {} is missing: its {name} is empty", insertion.edit)
                        });
                    }
                }
                Content::Counter(counter) => counter.check_counter(&name, element.counter, report),
            }
        }
    }

    /// Returns true if `element` may be present after a deletion of it has taken effect. Otherwise its
    /// presence proves that an optional deletion was lost as a whole.
    fn may_outlive_deletion(&self, element: &ElementHistory, report: &Report<'_>) -> bool {
        element.may_be_deleted(report)
            && (self.update_may_win
                || self.may_be_replaced
                || self.policy.uses_wall_clock()
                || (element.deletions.iter()).any(|&edit| report.may_be_retracted(edit)))
    }

    /// Returns true if `deletion` of `element` may lose to a concurrent update.
    fn may_lose_deletion(
        &self,
        element: &ElementHistory,
        deletion: EditId,
        report: &Report<'_>,
    ) -> bool {
        self.update_may_win
            && element.updates.iter().any(|&update| {
                !report.is_rejected(update)
                    && ((self.policy)
                        .may_reverse_order(|| report.has_later_wall_clock(deletion, update))
                        || !report.precedes_in_program_order(update, deletion))
            })
    }

    /// Returns true if an update may have restored `element` after a replica had applied its insertion
    /// and lost it: with the whole list, or in a restore of the backend.
    fn may_outlive_insertion(&self, element: ElementIndex, report: &Report<'_>) -> bool {
        let insertion = self.presence.get_origin(element).0;
        self.update_may_win
            && (self.may_be_replaced || report.may_be_retracted(insertion))
            && !report.is_required(insertion)
            && self.elements[element as usize].may_be_updated(report)
    }
}
