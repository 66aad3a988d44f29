//! The history of the fields of one note.

use std::collections::{BTreeMap, BTreeSet};

use super::Note;
use super::body::BodyHistory;
use crate::id::{EditId, ItemId};
use crate::model::history::{
    ElementIndex, ElementSet, FailureKind, FieldHistory, History, Register, Report, hash_value,
    parse_edit_id, quote_text,
};

/// Increment `n` of a counter is 4^n, so base-4 digit `n` of the sum tells how often it was
/// applied, and the sum stays below 2^53.
const MAX_INCREMENT_COUNT: usize = 26;

pub(super) struct NoteFields {
    pub title: Register<String>,
    pub parent: Register<Option<ItemId>>,
    pub body: BodyHistory,
    tags: ElementSet,
    tag_elements: BTreeMap<String, ElementIndex>,
    increments: ElementSet,
}

impl NoteFields {
    pub fn record_tag_addition(&mut self, edit: EditId, tag: String) {
        let element = self.tags.record_insertion(edit, 1, [None; 2]).start;
        self.tag_elements.insert(tag, element);
    }

    pub fn record_tag_removal(&mut self, edit: EditId, tag: &str) {
        let elements = self.tag_elements.get(tag).into_iter().copied().collect();
        self.tags.record_removal(edit, elements);
    }

    /// Returns the amount of the increment, or `None` if the counter has no digit left.
    pub fn record_increment(&mut self, edit: EditId) -> Option<u64> {
        (self.increments.get_element_count() < MAX_INCREMENT_COUNT)
            .then(|| compute_amount(self.increments.record_insertion(edit, 1, [None; 2]).start))
    }

    /// Returns the first increment that two values of the counter apply a different number of times.
    pub fn find_differing_increment(&self, first: u64, second: u64) -> Option<EditId> {
        let element = (first ^ second).trailing_zeros() / 2;
        ((element as usize) < self.increments.get_element_count())
            .then(|| self.increments.get_origin(element).0)
    }

    fn list_tag_elements(&self, tags: &BTreeSet<String>) -> impl Iterator<Item = ElementIndex> {
        (tags.iter()).filter_map(|tag| self.tag_elements.get(tag).copied())
    }

    fn count_increments(&self, counter: u64) -> Vec<u32> {
        (0..self.increments.get_element_count())
            .map(|index| (counter >> (2 * index)) as u32 % 4)
            .collect()
    }

    fn check_counter(&self, counter: u64, report: &mut Report<'_>) {
        let mut counts = self.count_increments(counter);
        if counter >> (2 * counts.len()) != 0 {
            // The digits of such a sum, which may be negative, do not identify increments.
            return report.add(FailureKind::UnknownValue, &[], || {
                format!("its counter is {counter}, which is more than all of its increments")
            });
        }
        // An increment that is applied four times carries into the next digit and leaves a 0.
        if let Some(index) = counts.iter().rposition(|&count| count > 1) {
            for (element, count) in (0..).zip(&mut counts[..index]) {
                if report.is_required(self.increments.get_origin(element).0) {
                    *count = (*count).max(1);
                }
            }
        }
        self.increments
            .check_occurrences(&counts, report, &|element| {
                format!(
                    "the increment by {} (counter: {counter})",
                    compute_amount(element)
                )
            });
    }

    fn check_tags(&self, tags: &BTreeSet<String>, report: &mut Report<'_>) {
        let mut counts = vec![0; self.tags.get_element_count()];
        for tag in tags {
            match self.tag_elements.get(tag) {
                Some(&element) => counts[element as usize] = 1,
                None => report.add(
                    FailureKind::UnknownValue,
                    parse_edit_id(tag).as_slice(),
                    || {
                        format!(
                            "it has the tag {}, which no edit added to it",
                            quote_text(tag)
                        )
                    },
                ),
            }
        }
        self.tags.check_occurrences(&counts, report, &|element| {
            let entry = self.tag_elements.iter().find(|entry| *entry.1 == element);
            format!("the tag {}", quote_text(entry.map_or("", |entry| entry.0)))
        });
    }
}

fn compute_amount(element: ElementIndex) -> u64 {
    1 << (2 * element)
}

impl FieldHistory for NoteFields {
    type Item = Note;
    const ITEM_NOUN: &'static str = "note";

    fn new(creation: EditId, note: &Note) -> Self {
        Self {
            title: Register::new(creation, note.title.clone()),
            parent: Register::new(creation, note.parent),
            body: BodyHistory::default(),
            tags: ElementSet::with_timestamps(),
            tag_elements: BTreeMap::new(),
            increments: ElementSet::default(),
        }
    }

    fn list_reflected_edits(&self, note: &Note) -> BTreeSet<EditId> {
        let tags =
            (self.list_tag_elements(&note.tags)).map(|element| self.tags.get_origin(element).0);
        let increments = (0..)
            .zip(self.count_increments(note.counter))
            .filter(|&(_, count)| count > 0)
            .map(|(element, _)| self.increments.get_origin(element).0);
        (self.title.list_reflected_edits(&note.title))
            .chain(self.parent.list_reflected_edits(&note.parent))
            .chain(self.body.list_reflected_edits(&note.body))
            .chain(tags)
            .chain(increments)
            .collect()
    }

    fn list_unseen_edits(&self, note: &Note, report: &Report<'_>) -> BTreeSet<EditId> {
        let tag_counts = self
            .tags
            .count_occurrences(self.list_tag_elements(&note.tags));
        let increment_counts = self.count_increments(note.counter);
        (self.title.list_unseen_edits(&note.title, report, |_| false))
            .chain(self.body.list_unseen_edits(&note.body, report))
            .chain(self.tags.list_unseen_edits(&tag_counts, report))
            .chain(self.increments.list_unseen_edits(&increment_counts, report))
            .collect()
    }

    fn check_fields(&self, note: &Note, report: &mut Report<'_>) {
        self.title.check_text("title", &note.title, report);
        self.check_tags(&note.tags, report);
        self.check_counter(note.counter, report);
        self.body.check_body(&note.body, report);
    }

    fn check_relations(
        history: &History<Self>,
        state: &BTreeMap<ItemId, Note>,
        report: &mut Report<'_>,
    ) {
        super::tree::check_tree(history, state, report);
    }

    fn hash_version(note: &Note) -> u128 {
        hash_value(&(&note.title, &note.tags, note.counter, &note.body))
    }
}
