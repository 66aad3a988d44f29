//! The versions of an item whose conflict policy keeps or drops it as a whole.
//!
//! An update normally turns the version that its author read into a recorded one. If that read
//! lacked its client's previous update or had a rejected one, the engine may rebase it: apply it to
//! another version that the device had. The result is unrecorded, but each of its fields has a known source.

use std::collections::{BTreeMap, BTreeSet};

use super::ancestry::{Ancestry, ChangedField};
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
    /// may have shown a rejected edit. They ascend.
    fn list_rebased_updates(&self, ancestry: &Ancestry, report: &Report<'_>) -> Vec<usize> {
        let writes = &self.register.writes;
        let mut last_updates = BTreeMap::<_, (&Write<_>, bool)>::new();
        let mut indexes = Vec::new();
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
            let has_rejected_base = ancestry.get_inheritance(index).may_have_rejected_base;
            indexes.extend((is_rebased || has_rejected_base).then_some(index));
            last_updates.insert(author, (write, is_rebased));
        }
        indexes
    }

    /// Returns the edits of the field at `field_index` that a rebased update cannot undo by its choice
    /// among the versions at `base_indexes`, if a rejected edit of that field could hide their loss.
    fn list_inherited_edits(
        &self,
        field_index: usize,
        base_indexes: impl Iterator<Item = usize>,
        ancestry: &Ancestry,
        report: &Report<'_>,
    ) -> Vec<EditId> {
        let get_edit = |index: usize| self.register.writes[index].edit;
        let (rejected_indexes, indexes): (Vec<_>, Vec<_>) = (0..self.contents.len())
            .filter(|&index| self.contents[index].field_index == Some(field_index))
            .partition(|&index| report.is_rejected(get_edit(index)));
        if rejected_indexes.is_empty() {
            return Vec::new();
        }
        let ancestors = ancestry.list_common_ancestors(base_indexes.filter(|&index| {
            self.register.writes[index].value.is_some() && !report.is_rejected(get_edit(index))
        }));
        // The check of a field orders its edits by their clocks, but a version has them in any order.
        let may_be_reversed = |index: usize, other: usize| {
            let [first, second] = [index.min(other), index.max(other)].map(get_edit);
            other != index
                && (self.register.policy)
                    .may_reverse_order(|| report.has_later_wall_clock(second, first))
        };
        (indexes.iter().copied())
            .filter(|index| ancestors.contains(index))
            .filter(|&index| !indexes.iter().any(|&other| may_be_reversed(index, other)))
            .map(get_edit)
            .collect()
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
            let mut relaxed = report.relax_requirements([self.creation]);
            self.check_fields(item, &mut relaxed);
            report.adopt_violations(relaxed);
        };
        let changed_fields = versions.contents.iter().map(|content| {
            content.field_index.map(|index| ChangedField {
                index,
                is_replaced: self.collection.fields[index].field_type == FieldType::Register,
            })
        });
        let ancestry = Ancestry::derive(order, changed_fields, report);
        let resolution = order.resolve_value(&actual, report);
        let inherited_rejection = (versions.register.list_write_indexes(&actual).iter().rev())
            .filter(|&&index| has_rejected_write && order.may_be_final(index, report))
            .map(|&index| {
                ancestry
                    .get_inheritance(index)
                    .rejected_changes
                    .first_key_value()
            })
            .reduce(Option::and)
            .flatten();
        match resolution {
            Resolution::Valid if inherited_rejection.is_none() => {
                order.count_checked_write(&actual, report);
                // An update of a corrupt or rejected version is recorded, but does not make its
                // fields valid.
                if has_rejected_write || writes[1..].iter().any(|write| write.base_index.is_none())
                {
                    check_sources(report);
                }
            }
            _ if self.is_rebased_version(versions, order, &ancestry, item, report) => {
                if has_rejected_write {
                    check_sources(report);
                }
            }
            Resolution::Valid => {
                if let Some((&field_index, &edit)) = inherited_rejection {
                    report.add(FailureKind::RejectedEdit, &[edit], || {
                        let name = &self.collection.fields[field_index].name;
                        format!("its {name} keeps the change of {edit}, which was rejected")
                    });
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
        ancestry: &Ancestry,
        item: &F::Item,
        report: &Report<'_>,
    ) -> bool {
        let Versions { register, contents } = versions;
        let updates = versions.list_rebased_updates(ancestry, report);
        let rebased_fields: BTreeSet<usize> = (updates.iter())
            .filter_map(|&index| contents[index].field_index)
            .collect();
        let hashes = self.fields.hash_fields(item);
        let has_source = |update: usize, field: usize| {
            let write = &register.writes[update];
            let has_value =
                |index: usize| contents[index].field_hashes.get(field) == hashes.get(field);
            // A rebased update replaces only its own field of the version that it is applied to.
            let may_be_base = |index: usize, field: Option<usize>| {
                (order.list_known_replacements(index, update, report)).all(|other| {
                    contents[other].field_index != field && updates.binary_search(&other).is_ok()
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
                    let bases = (0..contents.len()).filter(|&index| may_be_base(index, None));
                    let mut edits = versions.list_inherited_edits(field, bases, ancestry, report);
                    edits.extend([self.creation, write.edit]);
                    let mut relaxed = report.relax_requirements(edits);
                    self.fields.check_field(field, item, &mut relaxed);
                    relaxed.durability_violation.is_none() && relaxed.model_violation.is_none()
                }
                _ => (0..contents.len()).rev().any(|index| {
                    has_value(index)
                        && !(ancestry.get_inheritance(index).rejected_changes).contains_key(&field)
                        && may_be_base(index, Some(field))
                }),
            }
        };
        updates.iter().rev().any(|&update| {
            order.may_be_final(update, report)
                && (0..hashes.len()).all(|field| has_source(update, field))
        })
    }
}
