//! The history of a set of strings.
//!
//! Edits add each string once, except for [`SHARED_TAG`]. Its presence is a register, so of a
//! concurrent addition and removal the engine may keep either.

use std::collections::BTreeMap;

use crate::contract::ConflictPolicy;
use crate::contract::schema::Field;
use crate::id::EditId;
use crate::model::history::{
    ElementIndex, ElementSet, FailureKind, ReadSemantics, Register, Report, Resolution, WriteOrder,
    parse_edit_id, quote_text,
};
use crate::model::record::Record;

/// The tag of the edit kind `readd_tag`. Every other tag is added once.
pub const SHARED_TAG: &str = "starred";

/// Names `value` of the set `field` in a message.
pub(super) fn describe_element(field: &Field, value: &str) -> String {
    match field.name.as_str() {
        "tags" => format!("the tag {}", quote_text(value)),
        name => format!("{} in its {name}", quote_text(value)),
    }
}

pub(in crate::model) struct SetHistory {
    pub shared_tag: Register<bool>,
    /// The strings other than [`SHARED_TAG`].
    elements: ElementSet,
    indexes: BTreeMap<String, ElementIndex>,
}

impl SetHistory {
    pub fn new(creation: EditId, policy: ConflictPolicy) -> Self {
        let get_semantics = |&is_present: &bool| match is_present {
            true => ReadSemantics::Exact,
            false => ReadSemantics::Blank,
        };
        Self {
            shared_tag: Register::with_read_semantics(creation, false, policy, get_semantics),
            elements: ElementSet::with_policy(policy),
            indexes: BTreeMap::new(),
        }
    }

    pub fn record_addition(&mut self, edit: EditId, value: String) {
        let element = self.elements.record_insertion(edit, 1, [None; 2]).start;
        self.indexes.insert(value, element);
    }

    pub fn record_removal(&mut self, edit: EditId, value: &str) {
        let elements = self.indexes.get(value).into_iter().copied().collect();
        self.elements.record_removal(edit, elements);
    }

    pub(super) fn record_read(&mut self, edit: EditId, item: &impl Record, field: &Field) {
        if self.shared_tag.get_writes().len() > 1 {
            (self.shared_tag).record_read(edit, &item.has_set_element(field, SHARED_TAG));
        }
    }

    pub(super) fn list_known_edits<'a>(
        &self,
        reader: EditId,
        values: impl Iterator<Item = &'a String>,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let mut edits = WriteOrder::new(&self.shared_tag).list_known_edits(reader, report);
        edits.extend((self.elements).list_known_edits(
            reader,
            &self.count_elements(values),
            report,
        ));
        edits
    }

    pub(super) fn list_unseen_edits(
        &self,
        reader: EditId,
        item: &impl Record,
        field: &Field,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let has_shared_tag = item.has_set_element(field, SHARED_TAG);
        let counts = self.count_elements(item.read_set(field));
        let mut edits =
            WriteOrder::new(&self.shared_tag).list_unseen_edits(&has_shared_tag, report);
        edits.extend(self.elements.list_unseen_edits(reader, &counts, report));
        edits
    }

    fn count_elements<'a>(&self, values: impl Iterator<Item = &'a String>) -> Vec<u32> {
        let elements = values.filter_map(|value| self.indexes.get(value).copied());
        self.elements.count_occurrences(elements)
    }

    pub(super) fn check_set(&self, item: &impl Record, field: &Field, report: &mut Report<'_>) {
        let shared_count = item
            .read_set(field)
            .filter(|&value| value == SHARED_TAG)
            .count();
        self.check_shared_tag(field, shared_count, report);
        let is_unknown =
            |value: &&String| *value != SHARED_TAG && !self.indexes.contains_key(*value);
        if let Some(value) = item.read_set(field).find(is_unknown) {
            report.add(
                FailureKind::UnknownValue,
                parse_edit_id(value).as_slice(),
                || {
                    format!(
                        "it has {}, which no edit added to it",
                        describe_element(field, value)
                    )
                },
            );
        }
        let counts = self.count_elements(item.read_set(field));
        self.elements
            .check_occurrences(&counts, report, &|element| {
                let entry = self.indexes.iter().find(|entry| *entry.1 == element);
                describe_element(field, entry.map_or("", |entry| entry.0))
            });
    }

    fn check_shared_tag(&self, field: &Field, count: usize, report: &mut Report<'_>) {
        let tag = || describe_element(field, SHARED_TAG);
        let reason = self.shared_tag.policy.describe_order();
        match WriteOrder::new(&self.shared_tag).resolve_value(&(count > 0), report) {
            Resolution::Valid if count > 1 => report.add(FailureKind::DuplicatedValue, &[], || {
                format!("it has {count} copies of {}", tag())
            }),
            Resolution::Valid => {}
            Resolution::Stale { .. } if count == 1 && self.shared_tag.may_lack_removal(report) => {}
            Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
                format!("it has {}, which no edit added to it", tag())
            }),
            Resolution::Rejected(edit) => report.add(FailureKind::RejectedEdit, &[edit], || {
                format!("it has {}, but {edit} was rejected", tag())
            }),
            Resolution::Stale {
                writer,
                superseding,
            } if count > 0 => {
                let edit = superseding.edit;
                report.add(FailureKind::ResurrectedValue, &[edit, writer], || {
                    format!(
                        "it has {} from {writer}, but {edit} removed it {reason}",
                        tag()
                    )
                });
            }
            Resolution::Stale {
                writer,
                superseding,
            } => {
                let edit = superseding.edit;
                report.add(FailureKind::MissingEdit, &[edit, writer], || {
                    format!(
                        "it lacks {}, as it did after {writer}, but {edit} added it {reason}",
                        tag()
                    )
                });
            }
        }
    }
}
