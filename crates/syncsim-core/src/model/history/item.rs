//! The life of one item: its creation, its deletions and, where the conflict policy keeps or drops
//! an item as a whole, its versions.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::{FailureKind, History, Register, Report, Resolution, WriteOrder};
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

    /// Checks the final state of a visible item under [`ConflictScope::PerField`].
    fn check_fields(&self, item: &Self::Item, report: &mut Report<'_>);

    /// Checks what involves several items, under every conflict scope.
    fn check_relations<'a>(
        history: &'a History<Self>,
        state: &BTreeMap<ItemId, Self::Item>,
        report: &mut Report<'a>,
    );

    /// Identifies a version by the fields that do not depend on other items.
    fn hash_version(&self, item: &Self::Item) -> u128;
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
    /// The item as one register, unless the scope is per field. The value `None` is a deletion.
    pub(super) versions: Option<Register<Option<u128>>>,
    /// Whether it exists, from its first deletion on, if the contract may create it again.
    pub(super) existence: Option<Box<Register<bool>>>,
    pub(super) is_recreated: bool,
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
            versions: (policy.scope != ConflictScope::PerField)
                .then(|| Register::new(creation, Some(fields.hash_version(item)), policy)),
            fields,
            existence: None,
            is_recreated: false,
        }
    }

    pub(super) fn record_read(&mut self, edit: EditId, item: &F::Item) {
        self.fields.record_read(edit, item);
        if let Some(existence) = &mut self.existence {
            existence.record_read(edit, &true);
        }
        if let Some(versions) = &mut self.versions {
            versions.record_read(edit, &Some(self.fields.hash_version(item)));
        }
    }

    /// Records an edit that turns the `seen` version into `apply(seen)`. The caller records the
    /// change in `fields`.
    pub fn record_update(
        &mut self,
        edit: EditId,
        applicability: Applicability,
        seen: &F::Item,
        apply: impl FnOnce(Option<F::Item>) -> Option<F::Item>,
    ) {
        self.updates.push((edit, applicability));
        if let Some(versions) = &mut self.versions {
            let seen_hash = Some(self.fields.hash_version(seen));
            let hash = apply(Some(seen.clone())).map(|item| self.fields.hash_version(&item));
            versions.record_write(edit, &seen_hash, hash);
        }
    }

    /// `seen` is `None` if the author read the item as absent.
    pub(super) fn record_deletion(&mut self, edit: EditId, seen: Option<&F::Item>) {
        self.deletions.push(Deletion {
            edit,
            is_redundant: seen.is_none(),
            seen_item: seen
                .filter(|_| self.collection.policy.deletion != DeletionPolicy::DeleteWins)
                .cloned(),
        });
        if let Some(existence) = &mut self.existence {
            existence.record_write(edit, &seen.is_some(), false);
        }
        if let (Some(versions), Some(seen)) = (&mut self.versions, seen) {
            versions.record_write(edit, &Some(self.fields.hash_version(seen)), None);
        }
    }

    /// Returns the order of the versions, unless the scope is per field.
    pub fn create_version_order(&self) -> Option<WriteOrder<'_, Option<u128>>> {
        let versions = self.versions.as_ref()?;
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
        match self.create_version_order() {
            Some(order) => self.check_version(&order, item, report),
            None => self.fields.check_fields(item, report),
        }
        self.fields.check_declaration(item, report);
    }

    fn check_version(
        &self,
        order: &WriteOrder<'_, Option<u128>>,
        item: &F::Item,
        report: &mut Report<'_>,
    ) {
        let actual = Some(self.fields.hash_version(item));
        match order.resolve_version(&actual, report) {
            Resolution::Stale { superseding, .. } if superseding.value.is_none() => {
                self.report_resurrection(superseding.edit, report);
            }
            Resolution::Unknown => report.add(FailureKind::UnknownValue, &[], || {
                "no client wrote this version, but the conflict policy keeps whole versions".into()
            }),
            resolution => {
                let describe_version = |hash: &Option<u128>| {
                    let text = if *hash == actual {
                        "a version"
                    } else {
                        "another"
                    };
                    text.to_string()
                };
                order.report_resolution(resolution, report, "content", &actual, describe_version);
            }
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
