//! The life of one item: its creation, its deletions and, where the conflict policy keeps or drops
//! an item as a whole, its versions.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::versions::{Versions, hash_version};
use super::{FailureKind, FieldHashes, History, Register, Report, WriteOrder};
use crate::contract::schema::Collection;
use crate::contract::{ConflictScope, DeletionPolicy};
use crate::id::{EditId, ItemId, NotebookId};

/// The model-specific part of an item's history.
pub trait FieldHistory: Sized {
    type Item: Clone;

    fn new(creation: EditId, collection: &Rc<Collection>, item: &Self::Item) -> Self;

    /// Records that `edit` creates the deleted item again, as `item`.
    fn record_recreation(&mut self, edit: EditId, item: &Self::Item);

    /// Records that the author of `edit` read `item` just before it.
    fn record_read(&mut self, edit: EditId, item: &Self::Item);

    /// Returns updates that the author of `reader`, who read `item`, had certainly received.
    fn list_known_edits(
        &self,
        reader: EditId,
        item: &Self::Item,
        report: &Report<'_>,
    ) -> BTreeSet<EditId>;

    /// Returns those of [`Self::list_known_edits`] that involve other items. No version shows them.
    fn list_known_relation_edits(&self, reader: EditId, report: &Report<'_>) -> Vec<EditId>;

    /// Returns required updates that the author of `reader`, who read `item`, had certainly not
    /// seen, and that would have changed it. Those that involve other items are not among them.
    fn list_unseen_edits(
        &self,
        reader: EditId,
        item: &Self::Item,
        report: &Report<'_>,
    ) -> BTreeSet<EditId>;

    /// Like [`Self::list_unseen_edits`], for the updates of `report.item` that involve other items.
    /// `state` is the final state.
    fn list_unseen_relation_edits(
        history: &History<Self>,
        state: &BTreeMap<ItemId, Self::Item>,
        reader: EditId,
        item: &Self::Item,
        report: &Report<'_>,
    ) -> Vec<EditId>;

    /// Checks that a visible item has only the fields of its collection.
    fn check_declaration(&self, item: &Self::Item, report: &mut Report<'_>);

    /// Checks the final value of the field at `index` under [`ConflictScope::PerField`].
    fn check_field(&self, index: usize, item: &Self::Item, report: &mut Report<'_>);

    /// Checks what involves several items, under every conflict scope.
    fn check_relations<'a>(
        history: &'a History<Self>,
        state: &BTreeMap<ItemId, Self::Item>,
        report: &mut Report<'a>,
    );

    /// Returns a hash of each field, or 0 for one that depends on other items.
    fn hash_fields(&self, item: &Self::Item) -> FieldHashes;

    /// Returns each register, with its value in `item`.
    fn list_registers<'a>(
        &'a self,
        item: &'a Self::Item,
    ) -> impl Iterator<Item = (&'a Register<String>, &'a str)>;
}

/// Whether an engine applies an update that reaches an existing item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Applicability {
    Always,
    /// It depends on other edits, as a move or a text edit does, or it changes nothing.
    Conditional,
}

pub(super) struct Deletion<I> {
    pub edit: EditId,
    /// Whether its author read the item as absent. An engine may skip such a deletion.
    pub is_redundant: bool,
    /// The version that its author read. Not recorded under [`DeletionPolicy::DeleteWins`].
    pub seen_item: Option<I>,
}

pub struct ItemHistory<F: FieldHistory> {
    pub notebook: NotebookId,
    pub creation: EditId,
    pub fields: F,
    pub collection: Rc<Collection>,
    pub(super) updates: Vec<(EditId, Applicability)>,
    pub(super) deletions: Vec<Deletion<F::Item>>,
    /// The item as one register, unless the scope is per field.
    pub(super) versions: Option<Box<Versions>>,
    /// Whether it exists, from its first deletion on, if the contract may create it again.
    pub(super) existence: Option<Box<Register<bool>>>,
    /// The edits whose authors read it before that.
    pub(super) early_readers: Vec<EditId>,
    pub is_recreated: bool,
}

impl<F: FieldHistory> ItemHistory<F> {
    pub(super) fn new(
        notebook: NotebookId,
        creation: EditId,
        item: &F::Item,
        collection: &Rc<Collection>,
    ) -> Self {
        let policy = collection.policy;
        let fields = F::new(creation, collection, item);
        Self {
            notebook,
            creation,
            collection: collection.clone(),
            updates: Vec::new(),
            deletions: Vec::new(),
            versions: (policy.keeps_whole_versions())
                .then(|| Box::new(Versions::new(creation, fields.hash_fields(item), policy))),
            fields,
            existence: None,
            early_readers: Vec::new(),
            is_recreated: false,
        }
    }

    pub(super) fn record_read(&mut self, edit: EditId, item: &F::Item) {
        self.fields.record_read(edit, item);
        self.record_existence_read(edit, item);
        if let Some(versions) = &mut self.versions {
            let version = hash_version(&self.fields.hash_fields(item));
            versions.register.record_read(edit, &Some(version));
        }
    }

    /// Identifies the version `item`, unless the scope is per field.
    pub(super) fn hash_version(&self, item: &F::Item) -> Option<u128> {
        (self.versions.as_ref()).map(|_| hash_version(&self.fields.hash_fields(item)))
    }

    /// Records an edit that turns the `seen` version into `apply(seen)`. The caller records the
    /// change of the field at `field_index` in `fields`.
    pub fn record_update(
        &mut self,
        edit: EditId,
        field_index: usize,
        applicability: Applicability,
        seen: &F::Item,
        apply: impl FnOnce(Option<F::Item>) -> Option<F::Item>,
    ) {
        self.updates.push((edit, applicability));
        let seen_version = self.hash_version(seen);
        if let Some(versions) = &mut self.versions {
            let hashes = apply(Some(seen.clone())).map(|item| self.fields.hash_fields(&item));
            versions.record_write(edit, seen_version, hashes, Some(field_index));
        }
    }

    /// `seen` is `None` if the author read the item as absent.
    pub(super) fn record_deletion(&mut self, edit: EditId, seen: Option<&F::Item>) {
        self.deletions.push(Deletion {
            edit,
            is_redundant: seen.is_none(),
            seen_item: seen
                .filter(|_| self.collection.policy.may_undo_deletion())
                .cloned(),
        });
        if let Some(existence) = &mut self.existence {
            existence.record_write(edit, &seen.is_some(), false);
        }
        let seen_version = seen.and_then(|seen| self.hash_version(seen));
        if let (Some(versions), Some(_)) = (&mut self.versions, seen_version) {
            versions.record_write(edit, seen_version, None, None);
        }
    }

    /// Returns the order of the versions, unless the scope is per field.
    pub fn create_version_order(&self) -> Option<WriteOrder<'_, Option<u128>>> {
        let versions = &self.versions.as_ref()?.register;
        // An update that keeps the item may itself lose to the version that was deleted.
        let is_deletion_conditional = self.collection.policy.scope == ConflictScope::PerRow
            && self.collection.policy.deletion == DeletionPolicy::UpdateWins;
        Some(if is_deletion_conditional {
            WriteOrder::with_exceptions(versions, Option::is_some)
        } else {
            WriteOrder::new(versions)
        })
    }

    /// Returns true if a replica may have had the item as deleted.
    pub fn may_be_deleted(&self, report: &Report<'_>) -> bool {
        (self.deletions.iter()).any(|deletion| !report.is_rejected(deletion.edit))
    }

    /// Returns the first deletion, or the creation if there is none.
    pub(super) fn get_presence_edit(&self) -> EditId {
        (self.deletions.first()).map_or(self.creation, |deletion| deletion.edit)
    }

    pub(super) fn check_present(&self, item: &F::Item, report: &mut Report<'_>) {
        if report.invalid_items.contains(&report.item) {
            return;
        }
        if report.is_rejected(self.creation) && !self.is_recreated {
            report.invalid_items.insert(report.item);
            return report.add(FailureKind::RejectedEdit, &[self.creation], || {
                format!("it exists, but {} was rejected", self.creation)
            });
        }
        if let Some(deletion) = self.find_winning_deletion(report) {
            return self.report_resurrection(deletion, report);
        }
        report.count_checked(self.creation);
        match self.versions.as_deref().zip(self.create_version_order()) {
            Some((versions, order)) => self.check_version(versions, &order, item, report),
            None => {
                self.check_fields(item, report);
                self.check_shown_creations(item, report);
            }
        }
        self.fields.check_declaration(item, report);
    }

    pub(super) fn check_fields(&self, item: &F::Item, report: &mut Report<'_>) {
        for index in 0..self.collection.fields.len() {
            self.fields.check_field(index, item, report);
        }
    }

    pub(super) fn report_resurrection(&self, deletion: EditId, report: &mut Report<'_>) {
        report.invalid_items.insert(report.item);
        let edits = [deletion, self.creation];
        report.add(FailureKind::ResurrectedItem, &edits, || {
            format!("it exists, but {deletion} deleted it")
        });
    }
}
