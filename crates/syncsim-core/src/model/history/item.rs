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

    /// Returns required updates that an author who sees `item` has certainly not seen, and that
    /// would have changed it. A move is never among them, because an engine may ignore it.
    fn list_unseen_edits(&self, item: &Self::Item, report: &Report<'_>) -> BTreeSet<EditId>;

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

struct Deletion<I> {
    edit: EditId,
    /// The number of updates that were executed before it, on any client.
    earlier_update_count: usize,
    /// Recorded only under [`DeletionPolicy::UpdateWins`].
    reflected_edits: BTreeSet<EditId>,
    /// The version that its author saw. Recorded only under [`DeletionPolicy::UpdateWins`].
    seen_item: Option<I>,
}

pub struct ItemHistory<F: FieldHistory> {
    pub notebook: NotebookId,
    pub creation: EditId,
    pub fields: F,
    policy: ConflictPolicy,
    updates: Vec<EditId>,
    deletions: Vec<Deletion<F::Item>>,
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
        let seen_item = Some(seen).filter(|_| self.policy.deletion == DeletionPolicy::UpdateWins);
        self.deletions.push(Deletion {
            edit,
            earlier_update_count: self.updates.len(),
            reflected_edits: (seen_item.map(|item| self.fields.list_reflected_edits(item)))
                .unwrap_or_default(),
            seen_item: seen_item.cloned(),
        });
        if let Some(versions) = &mut self.versions {
            versions.record_write(edit, &Some(F::hash_version(seen)), None);
        }
    }

    /// Returns the first deletion, or the creation if there is none.
    pub(super) fn get_presence_edit(&self) -> EditId {
        (self.deletions.first()).map_or(self.creation, |deletion| deletion.edit)
    }

    /// An absent item takes its updates with it, so only those that must keep it are checked.
    pub(super) fn check_absent(&self, report: &mut Report<'_>) {
        let deletions: Vec<_> = (self.deletions.iter())
            .filter(|deletion| !report.is_rejected(deletion.edit))
            .collect();
        if let [deletion] = deletions[..] {
            report.count_checked(deletion.edit);
        }
        let creation = self.creation;
        if !report.is_required(creation) {
            return;
        }
        let Some(deletion) = deletions.first().map(|deletion| deletion.edit) else {
            return report.add(FailureKind::MissingEdit, &[creation], || {
                format!("it is absent, but {creation} created it and no edit deleted it")
            });
        };
        let winning_updates = (deletions.iter())
            .map(|deletion| self.list_winning_updates(deletion, report))
            .reduce(|first, second| &first & &second);
        if let Some(&update) = winning_updates.iter().flatten().next() {
            report.add(FailureKind::MissingEdit, &[update, deletion], || {
                format!(
                    "it is absent, but {update} updated it concurrently with its deletion by \
                     {deletion}, and the conflict policy is `update_wins`"
                )
            });
        }
    }

    /// Returns the updates that must keep the item in spite of `deletion`.
    fn list_winning_updates(
        &self,
        deletion: &Deletion<F::Item>,
        report: &Report<'_>,
    ) -> BTreeSet<EditId> {
        let mut updates = match (&deletion.seen_item, &self.versions) {
            (Some(item), None) => self.fields.list_unseen_edits(item, report),
            (Some(item), Some(versions)) if self.policy.scope == ConflictScope::PerRow => {
                // A move repeats the version that its author saw, and an engine may ignore it.
                let may_be_ignored =
                    |hash: &Option<u128>| hash.is_none() || versions.is_repeated(hash);
                let seen_hash = Some(F::hash_version(item));
                (versions.list_unseen_edits(&seen_hash, report, may_be_ignored)).collect()
            }
            _ => BTreeSet::new(),
        };
        // One client's edits may be ordered by an outbox that its reads do not show.
        updates.retain(|&update| {
            !report.has_same_author(update, deletion.edit)
                && (!report.uses_wall_clock() || report.has_later_wall_clock(update, deletion.edit))
        });
        updates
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
    fn must_win(&self, deletion: &Deletion<F::Item>, report: &Report<'_>) -> bool {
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

    fn has_competing_update(&self, deletion: &Deletion<F::Item>, report: &Report<'_>) -> bool {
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
