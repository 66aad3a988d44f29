//! The life of one item: its creation, its deletions and, where the conflict policy keeps or drops
//! an item as a whole, its versions.

use std::collections::{BTreeMap, BTreeSet};

use super::register::Resolution;
use super::{FailureKind, History, Register, Report};
use crate::contract::{ConflictPolicy, ConflictScope, DeletionPolicy};
use crate::id::{EditId, ItemId, NotebookId};

/// The model-specific part of an item's history.
pub trait FieldHistory: Sized {
    type Item: Clone;
    /// The name of an item in messages.
    const ITEM_NOUN: &'static str;

    fn new(creation: EditId, item: &Self::Item) -> Self;

    /// Returns updates that an author who sees `item` has certainly received.
    fn list_reflected_edits(&self, item: &Self::Item) -> BTreeSet<EditId>;

    /// Checks the final state of a visible item under [`ConflictScope::PerField`].
    fn check_fields(&self, item: &Self::Item, report: &mut Report<'_>);

    /// Checks what involves several items, under every conflict scope.
    fn check_relations(
        _history: &History<Self>,
        _state: &BTreeMap<ItemId, Self::Item>,
        _report: &mut Report<'_>,
    ) {
    }

    /// Identifies a version by the fields that do not depend on other items.
    fn hash_version(item: &Self::Item) -> u128;
}

struct Deletion {
    edit: EditId,
    /// The number of updates that were executed before it, on any client.
    earlier_update_count: usize,
    /// Recorded only under [`DeletionPolicy::UpdateWins`].
    reflected_edits: BTreeSet<EditId>,
}

pub struct ItemHistory<F> {
    pub notebook: NotebookId,
    pub creation: EditId,
    pub fields: F,
    policy: ConflictPolicy,
    updates: Vec<EditId>,
    deletions: Vec<Deletion>,
    /// The item as one register, unless the scope is per field. The value `None` is a deletion.
    versions: Option<Register<Option<u128>>>,
}

impl<F: FieldHistory> ItemHistory<F> {
    pub(super) fn new(
        notebook: NotebookId,
        creation: EditId,
        item: &F::Item,
        policy: ConflictPolicy,
    ) -> Self {
        Self {
            notebook,
            creation,
            fields: F::new(creation, item),
            policy,
            updates: Vec::new(),
            deletions: Vec::new(),
            versions: (policy.scope != ConflictScope::PerField)
                .then(|| Register::new(creation, Some(F::hash_version(item)))),
        }
    }

    /// Records an edit that turns the `seen` version into `apply(seen)`. The caller records the
    /// change in `fields`.
    pub fn record_update(
        &mut self,
        edit: EditId,
        seen: F::Item,
        apply: impl FnOnce(Option<F::Item>) -> Option<F::Item>,
    ) {
        self.updates.push(edit);
        if let Some(versions) = &mut self.versions {
            let seen_hash = Some(F::hash_version(&seen));
            let hash = apply(Some(seen)).map(|item| F::hash_version(&item));
            versions.record_write(edit, &seen_hash, hash);
        }
    }

    pub fn record_deletion(&mut self, edit: EditId, seen: &F::Item) {
        self.deletions.push(Deletion {
            edit,
            earlier_update_count: self.updates.len(),
            reflected_edits: match self.policy.deletion {
                DeletionPolicy::DeleteWins => BTreeSet::new(),
                DeletionPolicy::UpdateWins => self.fields.list_reflected_edits(seen),
            },
        });
        if let Some(versions) = &mut self.versions {
            versions.record_write(edit, &Some(F::hash_version(seen)), None);
        }
    }

    /// Returns the first deletion, or the creation if there is none.
    pub(super) fn get_presence_edit(&self) -> EditId {
        (self.deletions.first()).map_or(self.creation, |deletion| deletion.edit)
    }

    /// An absent item takes its updates with it, so they are not checked.
    pub(super) fn check_absent(&self, report: &mut Report<'_>) {
        let mut deletions = (self.deletions.iter()).filter(|entry| !report.is_rejected(entry.edit));
        match (deletions.next(), deletions.next()) {
            (None, _) if report.is_required(self.creation) => {
                report.add(FailureKind::MissingEdit, &[self.creation], || {
                    let creation = self.creation;
                    format!("it is absent, but {creation} created it and no edit deleted it")
                });
            }
            (Some(deletion), None) => report.count_checked(deletion.edit),
            _ => {}
        }
    }

    pub(super) fn check_present(&self, item: &F::Item, report: &mut Report<'_>) {
        if report.is_rejected(self.creation) {
            return report.add(FailureKind::RejectedEdit, &[self.creation], || {
                format!("it exists, but {} was rejected", self.creation)
            });
        }
        // The fields of a resurrected item say nothing about the edits that it lost when deleted.
        if let Some(deletion) = (self.deletions.iter()).find(|entry| self.must_win(entry, report)) {
            return self.report_resurrection(deletion.edit, report);
        }
        report.count_checked(self.creation);
        match &self.versions {
            Some(versions) => self.check_version(versions, item, report),
            None => self.fields.check_fields(item, report),
        }
    }

    /// Returns true if the item must be absent, whichever of its versions is the final one.
    fn must_win(&self, deletion: &Deletion, report: &Report<'_>) -> bool {
        report.is_required(deletion.edit)
            && match (self.policy.scope, self.policy.deletion) {
                (ConflictScope::ServerWins, _) => false,
                (_, DeletionPolicy::DeleteWins) => true,
                (ConflictScope::PerRow, DeletionPolicy::UpdateWins) => false,
                (ConflictScope::PerField, DeletionPolicy::UpdateWins) => {
                    !self.has_competing_update(deletion, report)
                }
            }
    }

    fn has_competing_update(&self, deletion: &Deletion, report: &Report<'_>) -> bool {
        let wins_by_clock =
            |edit| report.uses_wall_clock() && !report.has_later_wall_clock(deletion.edit, edit);
        wins_by_clock(self.creation)
            || self.updates.iter().enumerate().any(|(index, &update)| {
                let was_seen = deletion.reflected_edits.contains(&update)
                    || (index < deletion.earlier_update_count
                        && report.has_same_process(update, deletion.edit));
                !report.is_rejected(update) && (!was_seen || wins_by_clock(update))
            })
    }

    fn check_version(
        &self,
        versions: &Register<Option<u128>>,
        item: &F::Item,
        report: &mut Report<'_>,
    ) {
        let actual = Some(F::hash_version(item));
        match versions.resolve(report, |hash| *hash == actual, |_| false) {
            Resolution::Stale {
                superseding_edit,
                superseding_value: None,
                ..
            } => self.report_resurrection(superseding_edit, report),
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
                versions.report_resolution(
                    resolution,
                    report,
                    "content",
                    &actual,
                    describe_version,
                );
            }
        }
    }

    fn report_resurrection(&self, deletion: EditId, report: &mut Report<'_>) {
        let edits = [deletion, self.creation];
        report.add(FailureKind::ResurrectedItem, &edits, || {
            format!("it exists, but {deletion} deleted it")
        });
    }
}
