//! The writes to a register, and which of them may be its final value.
//!
//! A write supersedes the write whose value its author saw, and transitively all that one
//! superseded. The final value is valid if no required write superseded it: a required write that
//! is merely concurrent with it may have lost the conflict.

use std::collections::BTreeMap;

use super::{FailureKind, Report, quote_text};
use crate::contract::ConflictScope;
use crate::id::EditId;

struct Write<V> {
    edit: EditId,
    value: V,
    /// The index of the write whose value the author saw, if only one write had that value.
    seen_index: Option<usize>,
}

/// How the final value of a register relates to its writes.
pub enum Resolution<'a, V> {
    Valid(EditId),
    /// No edit wrote it.
    Unknown,
    /// Only rejected edits wrote it.
    Rejected(EditId),
    /// `writer` wrote it, but the required edit `superseding_edit` must win.
    Stale {
        writer: EditId,
        superseding_edit: EditId,
        superseding_value: &'a V,
    },
}

pub struct Register<V> {
    /// In execution order. The first is the item's creation.
    writes: Vec<Write<V>>,
    /// For each value, the index of its write, or `None` if there are several.
    indexes: BTreeMap<V, Option<usize>>,
}

impl<V: Clone + Ord> Register<V> {
    pub fn new(creation: EditId, value: V) -> Self {
        Self {
            indexes: BTreeMap::from([(value.clone(), Some(0))]),
            writes: vec![Write {
                edit: creation,
                value,
                seen_index: None,
            }],
        }
    }

    pub fn record_write(&mut self, edit: EditId, seen_value: &V, value: V) {
        let seen_index = self.find_index(seen_value);
        (self.indexes.entry(value.clone()))
            .and_modify(|index| *index = None)
            .or_insert(Some(self.writes.len()));
        self.writes.push(Write {
            edit,
            value,
            seen_index,
        });
    }

    pub fn list_writes(&self) -> impl Iterator<Item = (EditId, &V)> {
        self.writes.iter().map(|write| (write.edit, &write.value))
    }

    /// Returns the last edit that wrote one of `values`.
    pub fn find_last_write(&self, values: &[&V]) -> Option<EditId> {
        let mut writes = self.writes.iter().rev();
        Some(writes.find(|write| values.contains(&&write.value))?.edit)
    }

    /// Returns the write of `value` and every write that it superseded.
    pub fn list_reflected_edits(&self, value: &V) -> impl Iterator<Item = EditId> {
        std::iter::successors(self.find_index(value), |&i| self.writes[i].seen_index)
            .map(|index| self.writes[index].edit)
    }

    /// Returns the required writes that must win over `value`, so that a reader of `value` has not
    /// seen them. A merely concurrent write may have lost without a trace.
    pub fn list_unseen_edits(
        &self,
        value: &V,
        report: &Report<'_>,
        may_be_ignored: impl Fn(&V) -> bool,
    ) -> impl Iterator<Item = EditId> {
        let index = self.find_index(value);
        let writes = index.map(|index| self.list_superseding_writes(index, report, may_be_ignored));
        writes.into_iter().flatten().map(|write| write.edit)
    }

    /// Returns true if several edits wrote `value`.
    pub fn is_repeated(&self, value: &V) -> bool {
        self.indexes.get(value) == Some(&None)
    }

    /// Judges a final value. `is_final` selects the written values that would be shown as it, and
    /// `may_be_ignored` those that the engine need not apply.
    pub fn resolve(
        &self,
        report: &Report<'_>,
        is_final: impl Fn(&V) -> bool,
        may_be_ignored: impl Fn(&V) -> bool,
    ) -> Resolution<'_, V> {
        let mut resolution = Resolution::Unknown;
        for (index, write) in self.writes.iter().enumerate().rev() {
            if !is_final(&write.value) {
                continue;
            }
            if report.is_rejected(write.edit) {
                if matches!(resolution, Resolution::Unknown) {
                    resolution = Resolution::Rejected(write.edit);
                }
                continue;
            }
            let mut superseding_writes =
                self.list_superseding_writes(index, report, &may_be_ignored);
            let Some(superseding) = superseding_writes.next() else {
                return Resolution::Valid(write.edit);
            };
            if !matches!(resolution, Resolution::Stale { .. }) {
                resolution = Resolution::Stale {
                    writer: write.edit,
                    superseding_edit: superseding.edit,
                    superseding_value: &superseding.value,
                };
            }
        }
        resolution
    }

    /// Adds `resolution` of the register `field`, whose final value is `actual`, to `report`.
    pub fn report_resolution(
        &self,
        resolution: Resolution<'_, V>,
        report: &mut Report<'_>,
        field: &str,
        actual: &V,
        describe_value: impl Fn(&V) -> String,
    ) {
        let describe_actual = || format!("its {field} is {}", describe_value(actual));
        match resolution {
            // The creation is counted with its item, and a repeated value would hide a loss.
            Resolution::Valid(edit) if self.find_index(actual) > Some(0) => {
                report.count_checked(edit)
            }
            Resolution::Valid(_) => {}
            Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
                format!("{}, which no edit wrote", describe_actual())
            }),
            Resolution::Rejected(edit) => report.add(FailureKind::RejectedEdit, &[edit], || {
                format!("{}, but {edit} was rejected", describe_actual())
            }),
            Resolution::Stale {
                writer,
                superseding_edit,
                superseding_value,
            } => {
                let reason = if report.uses_wall_clock() {
                    "at a later wall-clock time"
                } else {
                    "causally later"
                };
                report.add(
                    FailureKind::MissingEdit,
                    &[superseding_edit, writer],
                    || {
                        format!(
                            "{} from {writer}, but {superseding_edit} set it to {} {reason}",
                            describe_actual(),
                            describe_value(superseding_value)
                        )
                    },
                );
            }
        }
    }

    fn find_index(&self, value: &V) -> Option<usize> {
        self.indexes.get(value).copied().flatten()
    }

    /// Returns the required writes that must win over the write at `index`.
    fn list_superseding_writes(
        &self,
        index: usize,
        report: &Report<'_>,
        may_be_ignored: impl Fn(&V) -> bool,
    ) -> impl Iterator<Item = &Write<V>> {
        // The backend drops a write to any version but its own, whatever the clocks say.
        let is_server_ordered = report.policy.scope == ConflictScope::ServerWins;
        let is_clock_ordered = report.uses_wall_clock() && !is_server_ordered;
        let first_index = if is_clock_ordered { 1 } else { index + 1 };
        // Entry `offset` tells whether the write at `index + offset` descends from `index`.
        let mut is_descendant = vec![true];
        self.writes[first_index..].iter().filter(move |write| {
            let supersedes = if is_server_ordered {
                write.seen_index == Some(index)
            } else if is_clock_ordered {
                report.has_later_wall_clock(write.edit, self.writes[index].edit)
            } else {
                let seen_offset = write.seen_index.and_then(|seen| seen.checked_sub(index));
                let descends =
                    index == 0 || seen_offset.is_some_and(|offset| is_descendant[offset]);
                is_descendant.push(descends);
                descends
            };
            supersedes && report.is_required(write.edit) && !may_be_ignored(&write.value)
        })
    }
}

impl Register<String> {
    /// Checks the final value of a register of text.
    pub fn check_text(&self, field: &str, actual: &String, report: &mut Report<'_>) {
        // Without causal delivery, an update can outlive its item's optional creation.
        let creation = &self.writes[0];
        let is_unset = actual.is_empty() && !report.is_required(creation.edit);
        let expected = if is_unset { &creation.value } else { actual };
        let resolution = self.resolve(report, |value| value == expected, |_| false);
        self.report_resolution(resolution, report, field, actual, |text| quote_text(text));
    }
}
