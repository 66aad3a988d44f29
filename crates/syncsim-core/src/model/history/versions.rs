//! The versions of an item whose conflict policy keeps or drops it as a whole.
//!
//! An update normally turns the version that its author read into a recorded one. If that read
//! lacked its client's previous update or had a rejected one, the engine may rebase it: apply it to
//! another version that the device had. The result is unrecorded, but each of its fields has a known source.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    FailureKind, FieldHistory, ItemHistory, Register, Report, Resolution, Write, WriteOrder,
};
use crate::contract::ConflictPolicy;
use crate::contract::schema::FieldType;
use crate::id::EditId;

/// The value `None` is a deletion.
type VersionOrder<'a> = WriteOrder<'a, Option<u128>>;

/// The result of [`FieldHistory::hash_fields`].
pub type FieldHashes = Vec<u128>;

pub(super) struct Versions {
    pub register: Register<Option<u128>>,
    /// For each write of `register`.
    contents: Vec<Content>,
}

struct Content {
    /// Empty for a deletion.
    field_hashes: FieldHashes,
    /// The field that an update changed.
    field_index: Option<usize>,
}

pub(super) fn hash_version(field_hashes: &[u128]) -> u128 {
    field_hashes.iter().copied().fold(0, super::combine_hashes)
}

impl Versions {
    pub fn new(creation: EditId, field_hashes: FieldHashes, policy: ConflictPolicy) -> Self {
        Self {
            register: Register::new(creation, Some(hash_version(&field_hashes)), policy),
            contents: vec![Content {
                field_hashes,
                field_index: None,
            }],
        }
    }

    /// Records that `edit` turns the version `seen` into the one with `field_hashes`.
    pub fn record_write(
        &mut self,
        edit: EditId,
        seen: Option<u128>,
        field_hashes: Option<FieldHashes>,
        field_index: Option<usize>,
    ) {
        (self.register).record_write(edit, &seen, field_hashes.as_deref().map(hash_version));
        self.contents.push(Content {
            field_hashes: field_hashes.unwrap_or_default(),
            field_index,
        });
    }

    /// Returns the updates whose read lacked their client's previous update, before that was due, or
    /// showed a version that only a rejected edit explains.
    fn list_rebased_updates(&self, report: &Report<'_>) -> Vec<usize> {
        let writes = &self.register.writes;
        let mut last_updates = BTreeMap::<_, (&Write<_>, bool)>::new();
        let mut indexes = Vec::new();
        let mut has_rejected_base = vec![false; writes.len()];
        for (index, write) in (writes.iter().enumerate()).filter(|entry| entry.1.value.is_some()) {
            let author = report.find_author(write.edit);
            let seen_version = write.base_index.and_then(|index| writes[index].value);
            let may_follow = |&(previous, was_rebased): &(&Write<_>, bool)| {
                let is_of_other_process =
                    report.find_process(previous.edit) != report.find_process(write.edit);
                let is_pending = report.has_same_process(previous.edit, write.edit)
                    && !report.is_due_before(previous.edit, write.edit);
                (was_rebased || seen_version != previous.value)
                    && (is_of_other_process || is_pending)
            };
            let is_update = self.contents[index].field_index.is_some();
            let is_rebased = is_update && last_updates.get(&author).is_some_and(may_follow);
            has_rejected_base[index] = is_update
                && (write.base_index).is_some_and(|base_index| {
                    let equal_indexes = self.register.list_write_indexes(&writes[base_index].value);
                    (equal_indexes.iter().take_while(|&&other| other < index)).all(|&other| {
                        has_rejected_base[other] || report.is_rejected(writes[other].edit)
                    })
                });
            indexes.extend((is_rebased || has_rejected_base[index]).then_some(index));
            last_updates.insert(author, (write, is_rebased));
        }
        indexes
    }
}

impl<F: FieldHistory> ItemHistory<F> {
    pub(super) fn check_version(
        &self,
        versions: &Versions,
        order: &VersionOrder<'_>,
        item: &F::Item,
        report: &mut Report<'_>,
    ) {
        let actual = self.hash_version(item);
        let writes = &versions.register.writes;
        let has_rejected_write = writes.iter().any(|write| report.is_rejected(write.edit));
        let check_sources = |report: &mut Report<'_>| {
            let mut relaxed = report.relax_requirements([self.creation; 2]);
            self.check_fields(item, &mut relaxed);
            report.adopt_violations(relaxed);
        };
        match order.resolve_value(&actual, report) {
            Resolution::Valid => {
                order.count_checked_write(&actual, report);
                // An update of a corrupt or rejected version is recorded, but does not make its
                // fields valid.
                if has_rejected_write || writes[1..].iter().any(|write| write.base_index.is_none())
                {
                    check_sources(report);
                }
            }
            _ if self.is_rebased_version(versions, order, item, report) => {
                if has_rejected_write {
                    check_sources(report);
                }
            }
            Resolution::Stale { superseding, .. } if superseding.value.is_none() => {
                self.report_resurrection(superseding.edit, report);
            }
            Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
                "no client wrote this version, but the conflict policy keeps whole versions".into()
            }),
            resolution => {
                let describe_version = |hash: &Option<u128>| {
                    String::from(if *hash == actual {
                        "a version"
                    } else {
                        "another"
                    })
                };
                order.report_resolution(resolution, report, "content", &actual, describe_version);
            }
        }
    }

    /// Returns true if a rebased update that may win gives `item`.
    fn is_rebased_version(
        &self,
        versions: &Versions,
        order: &VersionOrder<'_>,
        item: &F::Item,
        report: &Report<'_>,
    ) -> bool {
        let Versions { register, contents } = versions;
        let updates = versions.list_rebased_updates(report);
        let rebased_fields: BTreeSet<usize> = (updates.iter())
            .filter_map(|&index| contents[index].field_index)
            .collect();
        let hashes = self.fields.hash_fields(item);
        let has_source = |update: usize, field: usize| {
            let write = &register.writes[update];
            let has_value =
                |index: usize| contents[index].field_hashes.get(field) == hashes.get(field);
            let may_be_base = |index: usize| {
                !(order.list_superseding_indexes(index, report)).any(|other| {
                    order.must_apply_write(other) && order.precedes(other, update, report)
                })
            };
            match self.collection.fields[field].field_type {
                FieldType::Reference(_) => true,
                FieldType::Register
                    if contents[update].field_index == Some(field) && !write.is_redundant =>
                {
                    has_value(update)
                }
                FieldType::Set | FieldType::Counter | FieldType::Text | FieldType::List(_)
                    if rebased_fields.contains(&field) =>
                {
                    let mut relaxed = report.relax_requirements([self.creation, write.edit]);
                    self.fields.check_field(field, item, &mut relaxed);
                    relaxed.durability_violation.is_none() && relaxed.model_violation.is_none()
                }
                _ => (0..contents.len())
                    .rev()
                    .any(|index| has_value(index) && may_be_base(index)),
            }
        };
        updates.iter().rev().any(|&update| {
            order.may_be_final(update, report)
                && (0..hashes.len()).all(|field| has_source(update, field))
        })
    }
}
