//! Which writes to a register must win over which, and so which may be its final value.
//!
//! The final value is valid if one of its writes is not superseded by a required write. A required
//! write that is merely concurrent with it may have lost the conflict.

use std::cell::OnceCell;

use super::happens_before::HappensBefore;
use super::{FailureKind, ReadSemantics, Register, Report, Write, quote_text};
use crate::id::EditId;
use crate::model::conflict_rule::JudgedState;

/// How the final value of a register relates to its writes.
pub enum Resolution<'a, V> {
    Valid,
    /// No edit wrote it.
    Unknown,
    /// Only rejected edits wrote it.
    Rejected(EditId),
    /// `writer` wrote it, but the required write `superseding` must win.
    Stale {
        writer: EditId,
        superseding: &'a Write<V>,
    },
}

/// The order of a register's writes under the conflict policy. Every call needs the same ledger.
pub struct WriteOrder<'a, V> {
    register: &'a Register<V>,
    is_always_applied: fn(&V) -> bool,
    /// It is derived on demand: most registers end with their last write, which needs no order.
    relation: OnceCell<HappensBefore>,
}

impl<'a, V: Clone + Ord> WriteOrder<'a, V> {
    /// For a register whose writes lose only to other writes.
    pub fn new(register: &'a Register<V>) -> Self {
        Self::with_exceptions(register, |_| true)
    }

    /// `is_always_applied` is false for the values whose writes may have no effect for other reasons.
    pub fn with_exceptions(register: &'a Register<V>, is_always_applied: fn(&V) -> bool) -> Self {
        Self {
            register,
            is_always_applied,
            relation: OnceCell::new(),
        }
    }

    pub fn get_register(&self) -> &'a Register<V> {
        self.register
    }

    fn get_relation(&self, report: &Report<'_>) -> &HappensBefore {
        self.relation.get_or_init(|| {
            HappensBefore::derive(&self.register.log, report, |index| {
                let write = &self.register.writes[index];
                self.register.policy.is_causal()
                    && must_take_effect(write, report)
                    && (self.is_always_applied)(&write.value)
            })
        })
    }

    /// Returns true if the write at `first_index` happens before that at `second_index`.
    pub fn precedes(&self, first_index: usize, second_index: usize, report: &Report<'_>) -> bool {
        self.get_relation(report)
            .precedes(first_index, second_index)
    }

    /// Returns a predicate for the indexes of the writes that the process of `edit` certainly knew.
    pub fn select_known_writes(&self, edit: EditId, report: &Report<'_>) -> impl Fn(usize) -> bool {
        let known = self.get_relation(report).find_known_writes(edit, report);
        move |index| {
            known.as_ref().is_some_and(|known| known.contains(index))
                || report.precedes_in_program_order(self.register.writes[index].edit, edit)
        }
    }

    /// Returns the edits whose writes the process of `edit` certainly knew.
    pub fn list_known_edits(&self, edit: EditId, report: &Report<'_>) -> Vec<EditId> {
        let is_known = self.select_known_writes(edit, report);
        let indexes = (0..self.register.writes.len()).filter(|&index| is_known(index));
        indexes
            .map(|index| self.register.writes[index].edit)
            .collect()
    }

    /// Returns true if the write at `winner_index`, once applied, must win over that at `index`.
    pub fn supersedes(&self, winner_index: usize, index: usize, report: &Report<'_>) -> bool {
        let writes = &self.register.writes;
        self.register.policy.must_supersede(
            JudgedState::Final,
            || self.precedes(index, winner_index, report),
            || report.has_later_wall_clock(writes[winner_index].edit, writes[index].edit),
            || {
                writes[winner_index].base_index == Some(index)
                    && !self.may_follow_dropped_write(winner_index, index, report)
            },
        )
    }

    /// Returns true if the write at `index` may have been made on top of a pending write of its own
    /// client that the version at `base_index` lacks. The backend then drops both, even if the read
    /// between them equals that version.
    fn may_follow_dropped_write(
        &self,
        index: usize,
        base_index: usize,
        report: &Report<'_>,
    ) -> bool {
        let writes = &self.register.writes;
        (1..index).any(|earlier_index| {
            earlier_index != base_index
                && report.may_be_in_outbox(writes[earlier_index].edit, writes[index].edit)
                && !self.precedes(earlier_index, base_index, report)
        })
    }

    /// Returns the indexes of the required writes that must win over the write at `index`, unless
    /// the engine may ignore them.
    pub fn list_superseding_indexes(
        &self,
        index: usize,
        report: &Report<'_>,
    ) -> impl Iterator<Item = usize> {
        let first_index = if self.register.policy.uses_wall_clock() {
            1
        } else {
            index + 1
        };
        (first_index..self.register.writes.len()).filter(move |&winner_index| {
            must_take_effect(&self.register.writes[winner_index], report)
                && self.supersedes(winner_index, index, report)
        })
    }

    /// Returns the required writes that must win over all writes at `explanations`, so that a
    /// process which read one of those had not seen them.
    pub fn list_unseen_writes(
        &self,
        explanations: &[usize],
        report: &Report<'_>,
    ) -> Vec<&'a Write<V>> {
        let Some((&last_index, others)) = explanations.split_last() else {
            return Vec::new();
        };
        (self.list_superseding_indexes(last_index, report))
            .filter(|&winner_index| {
                others
                    .iter()
                    .all(|&index| self.supersedes(winner_index, index, report))
            })
            .map(|index| &self.register.writes[index])
            .collect()
    }

    /// Returns the edits of the required writes that a reader of `value` had certainly not seen.
    pub fn list_unseen_edits(&self, value: &V, report: &Report<'_>) -> Vec<EditId> {
        if self.register.get_read_semantics(value) == ReadSemantics::Uninformative {
            return Vec::new();
        }
        let mut writes = self.list_unseen_writes(self.register.list_write_indexes(value), report);
        writes.retain(|write| (self.is_always_applied)(&write.value));
        writes.iter().map(|write| write.edit).collect()
    }

    /// Judges a final value that is shown as it was written.
    pub fn resolve_value(&self, value: &V, report: &Report<'_>) -> Resolution<'a, V> {
        let indexes = self.register.list_write_indexes(value).iter().copied();
        self.resolve_writes(indexes.rev(), report, |write| {
            !(self.is_always_applied)(&write.value)
        })
    }

    /// Returns the indexes of the writes that happen before that at `writer_index`, and that must take
    /// effect and win over the write at `index`.
    pub(super) fn list_known_replacements(
        &self,
        index: usize,
        writer_index: usize,
        report: &Report<'_>,
    ) -> impl Iterator<Item = usize> {
        (self.list_superseding_indexes(index, report))
            .take_while(move |&other| other < writer_index)
            .filter(move |&other| {
                (self.is_always_applied)(&self.register.writes[other].value)
                    && self.precedes(other, writer_index, report)
            })
    }

    /// Returns true if the write at `index` is neither rejected nor superseded.
    pub(super) fn may_be_final(&self, index: usize, report: &Report<'_>) -> bool {
        let may_be_ignored = |write: &Write<V>| !(self.is_always_applied)(&write.value);
        let resolution = self.resolve_writes([index].into_iter(), report, may_be_ignored);
        matches!(resolution, Resolution::Valid)
    }

    /// Judges a final value. `explanations` are the indexes of the writes that would be shown as it,
    /// latest first, and `may_be_ignored` selects the writes that the engine need not apply.
    pub fn resolve_writes(
        &self,
        explanations: impl Iterator<Item = usize>,
        report: &Report<'_>,
        may_be_ignored: impl Fn(&Write<V>) -> bool,
    ) -> Resolution<'a, V> {
        let writes = &self.register.writes;
        let mut resolution = Resolution::Unknown;
        for index in explanations {
            let writer = writes[index].edit;
            if report.is_rejected(writer) {
                if matches!(resolution, Resolution::Unknown) {
                    resolution = Resolution::Rejected(writer);
                }
                continue;
            }
            let mut superseding_writes =
                (self.list_superseding_indexes(index, report)).map(|index| &writes[index]);
            let Some(superseding) = superseding_writes.find(|write| !may_be_ignored(write)) else {
                return Resolution::Valid;
            };
            if !matches!(resolution, Resolution::Stale { .. }) {
                resolution = Resolution::Stale {
                    writer,
                    superseding,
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
            Resolution::Valid => self.count_checked_write(actual, report),
            Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
                format!("{}, which no edit wrote", describe_actual())
            }),
            Resolution::Rejected(edit) => report.add(FailureKind::RejectedEdit, &[edit], || {
                format!("{}, but {edit} was rejected", describe_actual())
            }),
            Resolution::Stale {
                writer,
                superseding,
            } => {
                let reason = self.register.policy.describe_order();
                let edit = superseding.edit;
                report.add(FailureKind::MissingEdit, &[edit, writer], || {
                    format!(
                        "{} from {writer}, but {edit} set it to {} {reason}",
                        describe_actual(),
                        describe_value(&superseding.value)
                    )
                });
            }
        }
    }

    /// The creation is counted with its item, and an equal write may hide the loss of another.
    pub(super) fn count_checked_write(&self, actual: &V, report: &mut Report<'_>) {
        let indexes = self.register.list_write_indexes(actual).iter();
        let mut indexes = indexes.filter(|&&index| !self.register.writes[index].is_redundant);
        if let (Some(&index @ 1..), None) = (indexes.next(), indexes.next()) {
            report.count_checked(self.register.writes[index].edit);
        }
    }
}

fn must_take_effect<V>(write: &Write<V>, report: &Report<'_>) -> bool {
    !write.is_redundant && report.is_required(write.edit)
}

impl Register<bool> {
    /// Returns true if a restore of the backend may have lost a removal. In an observed-remove set that
    /// uncovers an addition, which the removals of other additions do not cancel.
    pub fn may_lack_removal(&self, report: &Report<'_>) -> bool {
        let mut writes = self.writes[1..].iter();
        writes.clone().filter(|write| write.value).count() > 1
            && writes.any(|write| !write.value && report.may_be_retracted(write.edit))
    }
}

impl Register<String> {
    /// Checks the final value of a register of text.
    pub fn check_text(&self, field: &str, actual: &String, report: &mut Report<'_>) {
        // Without causal delivery, an update can outlive its item's optional creation.
        let creation = &self.writes[0];
        let is_unset = actual.is_empty() && !report.is_required(creation.edit);
        let order = WriteOrder::new(self);
        let resolution = match order.resolve_value(actual, report) {
            Resolution::Valid => Resolution::Valid,
            _ if is_unset => order.resolve_writes([0].into_iter(), report, |_| false),
            resolution => resolution,
        };
        order.report_resolution(resolution, report, field, actual, |text| quote_text(text));
    }
}
