//! Collects the first violation of each of the two oracles for one notebook.

use std::collections::BTreeSet;
use std::fmt::Arguments;

use crate::excuse::ExcuseReason;
use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::ledger::{Ledger, Requirement};
use crate::result::{Oracle, Violation, Witness};

/// The failure kinds of the built-in models. They do not name the field, so that the shrinker may
/// reduce any lost edit to a lost creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    MissingEdit,
    UnknownItem,
    ForeignItem,
    UnknownValue,
    DuplicatedValue,
    ResurrectedItem,
    ResurrectedValue,
    RejectedEdit,
    PartialEdit,
    MisorderedText,
    MisorderedList,
    InterleavedText,
    ParentCycle,
    WrongMark,
    WrongUndo,
}

impl FailureKind {
    fn get_name(self) -> &'static str {
        match self {
            Self::MissingEdit => "missing_edit",
            Self::UnknownItem => "unknown_item",
            Self::ForeignItem => "foreign_item",
            Self::UnknownValue => "unknown_value",
            Self::DuplicatedValue => "duplicated_value",
            Self::ResurrectedItem => "resurrected_item",
            Self::ResurrectedValue => "resurrected_value",
            Self::RejectedEdit => "rejected_edit",
            Self::PartialEdit => "partial_edit",
            Self::MisorderedText => "misordered_text",
            Self::MisorderedList => "misordered_list",
            Self::InterleavedText => "interleaved_text",
            Self::ParentCycle => "parent_cycle",
            Self::WrongMark => "wrong_mark",
            Self::WrongUndo => "wrong_undo",
        }
    }
}

pub struct Report<'a> {
    ledger: &'a Ledger,
    /// The name in messages of the item that is being checked.
    pub item_noun: &'a str,
    pub notebook: NotebookId,
    /// The item that is being checked.
    pub item: ItemId,
    /// The visible items that must be absent. Their fields say nothing about the edits that they lack.
    pub invalid_items: BTreeSet<ItemId>,
    pub durability_violation: Option<Box<Violation>>,
    pub model_violation: Option<Box<Violation>>,
    pub checked_edit_count: u64,
    /// The edits that count as optional, because a creation, a deletion or an update may have undone them.
    pub excused_edits: BTreeSet<EditId>,
    /// If set, every other edit counts as optional, unless it is rejected.
    binding_edits: Option<BTreeSet<EditId>>,
    pub checks_interleaving: bool,
    /// The pairs of concurrent runs of text that were judged.
    pub concurrent_run_count: u64,
}

impl<'a> Report<'a> {
    pub fn new(ledger: &'a Ledger, notebook: NotebookId, item_noun: &'a str) -> Self {
        Self {
            ledger,
            item_noun,
            notebook,
            item: ItemId::default(),
            invalid_items: BTreeSet::new(),
            durability_violation: None,
            model_violation: None,
            checked_edit_count: 0,
            excused_edits: BTreeSet::new(),
            binding_edits: None,
            checks_interleaving: false,
            concurrent_run_count: 0,
        }
    }

    /// Returns an empty report on the same notebook, which excuses no edit.
    pub fn create_empty_copy(&self) -> Self {
        Self::new(self.ledger, self.notebook, self.item_noun)
    }

    /// Returns an empty report on the same item, in which no edit but `binding_edits` is required.
    pub fn relax_requirements(&self, binding_edits: impl IntoIterator<Item = EditId>) -> Self {
        let binding_edits = BTreeSet::from_iter(binding_edits);
        Self {
            item: self.item,
            excused_edits: &self.excused_edits & &binding_edits,
            binding_edits: Some(binding_edits),
            ..self.create_empty_copy()
        }
    }

    /// Takes the violation of `other` for each oracle that has none.
    pub fn adopt_violations(&mut self, other: Self) {
        self.durability_violation =
            (self.durability_violation.take()).or(other.durability_violation);
        self.model_violation = self.model_violation.take().or(other.model_violation);
    }

    /// An edit without a record never reached the engine, so it must be absent.
    fn get_requirement(&self, edit: EditId) -> Requirement {
        let record = self.ledger.get_record(edit);
        let requirement = record.map_or(Requirement::Rejected, |record| record.requirement);
        let is_relaxed = (self.binding_edits.as_ref()).is_some_and(|edits| !edits.contains(&edit));
        // Another client may have built a version on an edit that is rejected only after a restore.
        if is_relaxed && (requirement != Requirement::Rejected || self.may_be_retracted(edit)) {
            return Requirement::Optional;
        }
        requirement
    }

    pub fn is_required(&self, edit: EditId) -> bool {
        self.get_requirement(edit) == Requirement::Required && !self.excused_edits.contains(&edit)
    }

    /// Returns true if `edit` was rejected before `later` was made, or is required and had been
    /// acknowledged `backend` by then.
    pub fn was_decided_before(&self, edit: EditId, later: EditId) -> bool {
        let records = self
            .ledger
            .get_record(edit)
            .zip(self.ledger.get_record(later));
        records.is_some_and(|(record, later)| {
            let acknowledged_at =
                (record.acknowledged_backend_at).filter(|_| self.is_required(edit));
            (record.rejected_at.or(acknowledged_at)).is_some_and(|time| time < later.time)
        })
    }

    pub fn is_rejected(&self, edit: EditId) -> bool {
        self.get_requirement(edit) == Requirement::Rejected
    }

    /// Returns true if `edit` may have been lost after other clients had seen it.
    pub fn may_be_retracted(&self, edit: EditId) -> bool {
        (self.ledger.get_record(edit))
            .is_some_and(|record| record.has_excuse(ExcuseReason::BackendRestore))
    }

    /// Returns true if the engine's timestamp of `edit` must be later than that of `other`.
    pub fn has_later_wall_clock(&self, edit: EditId, other: EditId) -> bool {
        self.ledger.get_record(edit).is_some_and(|record| {
            (self.ledger.get_record(other)).is_none_or(|other| record.has_later_wall_clock(other))
        })
    }

    pub fn find_process(&self, edit: EditId) -> Option<ProcessIndex> {
        Some(self.ledger.get_record(edit)?.process)
    }

    pub fn find_author(&self, edit: EditId) -> Option<ClientId> {
        Some(self.ledger.get_record(edit)?.client)
    }

    pub fn has_same_author(&self, edit: EditId, other: EditId) -> bool {
        self.find_author(edit) == self.find_author(other)
    }

    /// Returns true if `edit` was handed to its client before `other` was handed to any.
    pub fn was_executed_before(&self, edit: EditId, other: EditId) -> bool {
        self.ledger.find_index(edit) < self.ledger.find_index(other)
    }

    /// Returns true if the process that made `second` had made `first`, or had it on its disk.
    pub fn precedes_in_program_order(&self, first: EditId, second: EditId) -> bool {
        let (Some(earlier), Some(later)) = (
            self.ledger.get_record(first),
            self.ledger.get_record(second),
        ) else {
            return false;
        };
        later.has_replica_of(earlier) && self.was_executed_before(first, second)
    }

    /// Returns true if the read before `reader` had to reflect `edit`, which precedes it in program
    /// order.
    pub fn is_due_before(&self, edit: EditId, reader: EditId) -> bool {
        self.ledger.is_due_before(edit, reader)
    }

    /// Returns true if the read before `reader` had to reflect `edit`, a required edit of its process.
    pub fn must_show_own_edit(&self, edit: EditId, reader: EditId) -> bool {
        self.is_required(edit)
            && self.precedes_in_program_order(edit, reader)
            && self.is_due_before(edit, reader)
    }

    /// Returns true if the outbox that `later` was appended to may still have held `earlier`. After a
    /// restart it may, because the removal of `earlier` need not have been durable.
    pub fn may_be_in_outbox(&self, earlier: EditId, later: EditId) -> bool {
        let (Some(first), Some(second)) = (
            self.ledger.get_record(earlier),
            self.ledger.get_record(later),
        ) else {
            return false;
        };
        let decided_at = first.acknowledged_backend_at.or(first.rejected_at);
        first.client == second.client
            && (first.start_count != second.start_count
                || first.replica_generation != second.replica_generation
                || decided_at.is_none_or(|time| time >= second.time))
    }

    /// Returns true if one client made both edits without a restart in between.
    pub fn has_same_process(&self, edit: EditId, other: EditId) -> bool {
        let get_process = |edit| {
            let record = self.ledger.get_record(edit)?;
            Some((record.client, record.start_count, record.replica_generation))
        };
        get_process(edit) == get_process(other)
    }

    /// Records that the loss of `edit` would have changed the state.
    pub fn count_checked(&mut self, edit: EditId) {
        self.checked_edit_count += u64::from(self.is_required(edit));
    }

    /// Like [`Self::add`], with the expected state.
    pub fn add_with_expected_state(
        &mut self,
        kind: FailureKind,
        edits: &[EditId],
        describe: impl FnOnce() -> String,
        describe_expected: impl FnOnce() -> String,
    ) {
        if self.get_violation(kind).is_none() {
            self.add(kind, edits, describe);
            if let Some(violation) = self.get_violation(kind) {
                violation.add_expected_state(&describe_expected());
            }
        }
    }

    fn get_violation(&mut self, kind: FailureKind) -> &mut Option<Box<Violation>> {
        match kind {
            FailureKind::MissingEdit => &mut self.durability_violation,
            _ => &mut self.model_violation,
        }
    }

    /// Records a violation, unless its oracle has one. The first of `edits` is the witness.
    pub fn add(&mut self, kind: FailureKind, edits: &[EditId], describe: impl FnOnce() -> String) {
        self.add_violation(kind, edits, format_args!("All clients agree on"), describe);
    }

    /// Like [`Self::add`], for the state that the author of `reader` read instead of the final one.
    pub fn add_wrong_read(
        &mut self,
        kind: FailureKind,
        edits: &[EditId],
        reader: EditId,
        describe: impl FnOnce() -> String,
    ) {
        self.add_violation(
            kind,
            edits,
            format_args!("The author of {reader} read"),
            describe,
        );
    }

    fn add_violation(
        &mut self,
        kind: FailureKind,
        edits: &[EditId],
        subject: Arguments<'_>,
        describe: impl FnOnce() -> String,
    ) {
        let oracle = match kind {
            FailureKind::MissingEdit => Oracle::Durability,
            _ => Oracle::Model,
        };
        if self.get_violation(kind).is_some() {
            return;
        }
        let records = || edits.iter().filter_map(|&id| self.ledger.get_record(id));
        let mut clients: Vec<_> = records().map(|record| record.client).collect();
        clients.sort_unstable();
        clients.dedup();
        let mut details: Vec<_> = records().map(|record| record.describe_history()).collect();
        details.dedup();
        *self.get_violation(kind) = Some(Box::new(Violation {
            oracle,
            kind: kind.get_name().into(),
            message: format!(
                "{subject} a wrong state of {} {} in {}: {}.",
                self.item_noun,
                self.item.0,
                self.notebook,
                describe()
            ),
            witness: Witness {
                edit: records().next().map(|record| record.id),
                notebook: Some(self.notebook),
                item: Some(self.item),
                clients,
            },
            details,
        }));
    }
}
