//! Decides whether docs/reference/oracles.md and docs/reference/model-rules.md allow the state that a corruption produced.
//!
//! Where the trace does not decide whether a rule applies, it counts as applying. So a corruption
//! without an [`Allowance`] must be reported.

use std::collections::BTreeSet;

use syncsim::model::schema::{Change, Edit, Item};
use syncsim::{ItemId, NodeId};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::corruption::{Corruption, CorruptionKind, find_element, has_position, list_neighbors};
use crate::history::{History, NodeEvent, ObservedEdit};
use crate::subscriptions::SubscriptionRules;
use crate::units::{is_creation, reflects_write, writes_unit};

/// The `persistence_delay` of the engines, and a margin for running syncs.
const DISPLAY_TIMEOUT: VirtualDuration = VirtualDuration::from_secs(150);
/// The timeout grows by this many of the execution's longest sync.
const TIMEOUT_SYNC_COUNT: u64 = 8;

/// A replica recovers from a revocation no sooner than this, the engines' `max_convergence_time`.
const RECOVERY_TIME: VirtualDuration = VirtualDuration::from_secs(600);

/// A reason why a correct engine may show the corrupted state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Allowance {
    /// The edit was rejected, or its author lost it before a sufficient acknowledgement.
    Unacknowledged,
    Revocation,
    BackendRestore,
    /// The author lost its disk before the read.
    DiskLoss,
    /// The author has not run for [`DISPLAY_TIMEOUT`] before the read.
    NotDue,
    /// An edit that does not happen before it explains the state.
    Superseded,
    /// No required edit supersedes the edit that the state shows.
    ConcurrentWinner,
    /// The item was created again, and the author may not have known that.
    Recreation,
    /// The parent may be absent, or the move may form a cycle.
    IneffectiveMove,
    /// An edit that it builds on or removes is optional.
    OptionalDependency,
    /// The item or its parent may be outside a query.
    Subscription,
}

pub struct Specification<'a> {
    pub plan: &'a Plan,
    pub history: &'a History,
    pub subscriptions: SubscriptionRules<'a>,
    /// Returns true if an update may win over this deletion.
    pub may_update_win: fn(&Edit) -> bool,
}

impl Specification<'_> {
    /// `item` is what a read at `time` returned.
    pub fn find_allowance(
        &self,
        corruption: &Corruption,
        time: VirtualTime,
        item: Option<&Item>,
    ) -> Option<Allowance> {
        let index = self
            .history
            .find_index(corruption.target.id)
            .expect("the edit precedes its corruption");
        let target = &self.history.edits[index];
        let unit = Edit {
            item: corruption.item,
            ..target.edit.clone()
        };
        let is_move = |edit: &Edit| matches!(edit.change, Change::MoveElement { .. });
        // A list's order is open as soon as another element moves.
        let has_other_move = self.list_edits(unit.item).any(|(_, other)| {
            other.id != target.id
                && other.edit.field == unit.field
                && is_move(&other.edit)
                && !self.is_in_program_order(other, target)
        });
        // A move may follow a neighbor that is deleted concurrently.
        let neighbors = list_neighbors(&unit, target.seen_item.as_ref());
        let has_deleted_neighbor = is_move(&unit)
            && self.list_edits(unit.item).any(|(other_index, other)| {
                matches!(other.edit.change, Change::DeleteElement { element, .. }
                if other_index < index && neighbors.iter().any(|neighbor| neighbor.id == element))
            });
        let changes_order = is_move(&unit) || corruption.kind == CorruptionKind::Misplace;
        // An element that an update has restored may be at any index.
        let may_restore_element = (self.may_update_win)(&unit)
            && self.list_edits(unit.item).any(|(_, other)| {
                other.edit.field == unit.field
                    && matches!(other.edit.change, Change::DeleteElement { .. })
            });
        // It may also lack its changes.
        let may_lack_changes = may_restore_element
            && matches!(
                unit.change,
                Change::SetElement { .. } | Change::IncrementElement { .. }
            )
            && self
                .list_writes(&unit)
                .any(|(_, other)| matches!(other.edit.change, Change::DeleteElement { .. }));
        // So may one that has outlived an optional deletion, and what was placed next to it.
        let is_involved = |id| {
            find_element(&unit.change) == Some(id) || neighbors.iter().any(|other| other.id == id)
        };
        let list = item.map_or(&[][..], |item| item.get_list(&unit.field));
        let has_outlived_deletion = self.list_edits(unit.item).any(|(_, other)| {
            matches!(other.edit.change, Change::DeleteElement { element, .. }
                if is_involved(element) && list.iter().any(|shown| shown.id == element))
                && self.find_loss_allowance(other).is_some()
        });
        if (has_other_move || has_deleted_neighbor || may_restore_element || has_outlived_deletion)
            && changes_order
            || may_lack_changes
        {
            return Some(Allowance::Superseded);
        }
        match corruption.kind {
            CorruptionKind::Drop | CorruptionKind::Revert => self
                .find_loss_allowance(target)
                .or_else(|| self.find_conflict_allowance(index, item, false)),
            CorruptionKind::Hide => self
                .find_read_allowance(target, time)
                .or_else(|| {
                    self.subscriptions
                        .allows_omission(target, time, item)
                        .then_some(Allowance::Subscription)
                })
                .or_else(|| self.find_conflict_allowance(index, item, true))
                .or_else(|| self.find_deletion_allowance(target, time, item?)),
            // A read step may still be pending at the barrier.
            CorruptionKind::RevertOnSubscribers if time < self.plan.barrier + RECOVERY_TIME => {
                Some(Allowance::NotDue)
            }
            // A subscriber must equal the agreed state, except in a parent that it cannot resolve.
            CorruptionKind::RevertOnSubscribers => {
                let is_reparented =
                    matches!(unit.change, Change::SetParent { .. }) && item.is_some();
                is_reparented.then_some(Allowance::Subscription)
            }
            CorruptionKind::Misplace if is_move(&unit) => self
                .find_loss_allowance(target)
                .or_else(|| self.find_dependency_allowance(index))
                .or_else(|| (self.has_unknown_creation(index)).then_some(Allowance::Recreation)),
            CorruptionKind::Misplace if find_element(&unit.change).is_some() => {
                self.find_dependency_allowance(index)
            }
            CorruptionKind::Misplace if has_position(&unit.change) => self
                .has_lost_text(index, item)
                .then_some(Allowance::OptionalDependency),
            CorruptionKind::Repeat | CorruptionKind::Misplace => {
                self.find_write_allowance(&unit, item)
            }
        }
    }

    fn list_edits(&self, item: ItemId) -> impl Iterator<Item = (usize, &ObservedEdit)> {
        (self.history.edits.iter().enumerate())
            .filter(move |(_, other)| other.edit.item == item && !other.is_rejected)
    }

    fn list_writes(&self, unit: &Edit) -> impl Iterator<Item = (usize, &ObservedEdit)> {
        self.list_edits(unit.item)
            .filter(|(_, other)| writes_unit(&other.edit, unit))
    }

    fn has_event(&self, edit: &ObservedEdit, end: VirtualTime, event: NodeEvent) -> bool {
        self.history
            .list_events(edit.author, edit.time, end)
            .any(|other| other == event)
    }

    /// Returns true if the author of `edit` may have learned of a revocation between the edit and `end`.
    fn has_revocation(&self, edit: &ObservedEdit, end: VirtualTime) -> bool {
        let mut steps = self.plan.steps.iter().take_while(|step| step.at <= end);
        // A process that starts learns of it without an event.
        self.has_event(edit, end, NodeEvent::Revocation(edit.notebook))
            || self.has_event(edit, end, NodeEvent::Restart)
                && steps.any(|step| matches!(step.action, Action::Revoke(revocation) if edit.author == revocation.client.into() && revocation.notebook == edit.notebook))
    }

    /// Returns true if the author of `edit` learned of a revocation that followed the item's creation,
    /// less than [`RECOVERY_TIME`] before the edit, or made the edit during a revocation.
    fn is_recovering_from_revocation(&self, edit: &ObservedEdit) -> bool {
        let earliest_time = VirtualTime(edit.time.0.saturating_sub(RECOVERY_TIME.0));
        let is_revoked = self.plan.steps.iter().any(|step| {
            matches!(step.action, Action::Revoke(revocation)
                if edit.author == revocation.client.into()
                    && revocation.notebook == edit.notebook
                    && step.at <= edit.time
                    && revocation.duration.is_none_or(|duration| edit.time < step.at + duration))
        });
        is_revoked
            || (self.list_edits(edit.edit.item).next()).is_some_and(|(_, creation)| {
                (self.history)
                    .list_events(edit.author, creation.time.max(earliest_time), edit.time)
                    .any(|event| event == NodeEvent::Revocation(edit.notebook))
            })
    }

    /// The tables of required edits, under the restore policy `reupload`.
    fn find_loss_allowance(&self, edit: &ObservedEdit) -> Option<Allowance> {
        let end = self.history.now;
        let is_kept = !self.has_event(edit, end, NodeEvent::DiskLoss)
            && (edit.acknowledged_local_at.is_some()
                || !self.has_event(edit, end, NodeEvent::Restart));
        let is_revoked = self.has_revocation(edit, end);
        let Some(acknowledged_at) = edit.acknowledged_backend_at else {
            let is_lost = edit.is_rejected || !is_kept;
            return is_lost
                .then_some(Allowance::Unacknowledged)
                .or(is_revoked.then_some(Allowance::Revocation));
        };
        let lacks_backup = self.plan.steps.iter().any(|step| {
            let Action::RestoreBackend(restore) = step.action else {
                return false;
            };
            match restore.backup_age {
                Some(age) => acknowledged_at >= step.at && edit.time <= step.at + age,
                None => edit.time <= step.at,
            }
        });
        let may_be_dropped = || self.subscriptions.may_drop_item(edit, edit.edit.item, end);
        (lacks_backup && (is_revoked || !is_kept || may_be_dropped()))
            .then_some(Allowance::BackendRestore)
    }

    /// The table of what a read must reflect.
    fn find_read_allowance(&self, edit: &ObservedEdit, time: VirtualTime) -> Option<Allowance> {
        let history = self.history;
        let timeout = DISPLAY_TIMEOUT.0 + TIMEOUT_SYNC_COUNT * history.longest_sync.0;
        let due_time = VirtualTime(time.0.saturating_sub(timeout));
        let count_pauses = |has_begun| {
            history
                .list_events(edit.author, VirtualTime(0), time)
                .filter(|&event| event == NodeEvent::Pause { has_begun })
                .count()
        };
        let acknowledged_at = edit.acknowledged_local_at.unwrap_or(time).min(time);
        if edit.time > due_time
            || history
                .list_events(edit.author, due_time, time)
                .next()
                .is_some()
            || count_pauses(true) > count_pauses(false)
        {
            Some(Allowance::NotDue)
        } else if self.has_event(edit, time, NodeEvent::DiskLoss) {
            Some(Allowance::DiskLoss)
        } else if edit.is_rejected || self.has_event(edit, acknowledged_at, NodeEvent::Restart) {
            Some(Allowance::Unacknowledged)
        } else if self.has_revocation(edit, time) || self.is_recovering_from_revocation(edit) {
            Some(Allowance::Revocation)
        } else {
            let mut created_at = self.list_edits(edit.edit.item).next()?.1.time;
            // A client that has discarded the parent may ignore the move.
            if let Change::SetParent {
                parent: Some(parent),
            } = edit.edit.change
            {
                created_at = created_at.min(self.list_edits(parent).next()?.1.time);
            }
            let mut events = history.list_events(NodeId::Backend, created_at, time);
            events
                .any(|event| event == NodeEvent::DiskLoss)
                .then_some(Allowance::BackendRestore)
        }
    }

    /// Another client's deletion of the item may arrive field by field, once it can have reached the reader.
    fn find_deletion_allowance(
        &self,
        edit: &ObservedEdit,
        time: VirtualTime,
        item: &Item,
    ) -> Option<Allowance> {
        let field = &edit.edit.field;
        let last = (self.list_edits(edit.edit.item).map(|(_, other)| other))
            .filter(|other| other.time <= time && other.edit.field.is_empty())
            .last()?;
        let is_empty = !field.is_empty() && !item.get_fields().contains_key(field);
        let may_have_arrived = self.history.has_delivery(edit.author, last.time, time);
        (is_empty && may_have_arrived && !is_creation(&last.edit) && last.author != edit.author)
            .then_some(Allowance::Superseded)
    }

    fn is_in_program_order(&self, first: &ObservedEdit, second: &ObservedEdit) -> bool {
        let keeps_replica =
            |event| matches!(event, NodeEvent::Pause { .. } | NodeEvent::StorageError);
        let mut backend_events =
            self.history
                .list_events(NodeId::Backend, VirtualTime(0), second.time);
        first.time < second.time
            && (first.author, &first.process) == (second.author, &second.process)
            && self
                .history
                .list_events(first.author, first.time, second.time)
                .all(keeps_replica)
            && backend_events.all(|event| event != NodeEvent::DiskLoss)
    }

    /// Returns the indexes of the writes to `unit` that certainly happen before the edit at `index`.
    fn list_predecessors(&self, index: usize, unit: &Edit) -> BTreeSet<usize> {
        let mut predecessors = BTreeSet::new();
        let mut pending_indexes = vec![index];
        while let Some(index) = pending_indexes.pop() {
            let edit = &self.history.edits[index];
            let writes: Vec<_> = self
                .list_writes(unit)
                .take_while(|write| write.0 < index)
                .collect();
            let is_read =
                |write: &ObservedEdit| reflects_write(edit.seen_item.as_ref(), &write.edit, unit);
            // A read without a value does not show which write it reflects.
            let has_value = edit.seen_item.as_ref().is_some_and(|item| {
                unit.field.is_empty() || item.get_fields().contains_key(&unit.field)
            });
            let is_read_unique =
                has_value && writes.iter().filter(|write| is_read(write.1)).count() == 1;
            for &(write_index, write) in &writes {
                let is_removal = matches!(write.edit.change, Change::RemoveFromSet { .. });
                let is_known = write_index == writes[0].0
                    || self.is_in_program_order(write, edit)
                    || is_read_unique && is_read(write) && !is_removal;
                if is_known && predecessors.insert(write_index) {
                    pending_indexes.push(write_index);
                }
            }
        }
        predecessors
    }

    /// Returns why other edits allow that `item` lacks the edit at `index`. In a read before
    /// settlement, any edit may be undelivered.
    fn find_conflict_allowance(
        &self,
        index: usize,
        item: Option<&Item>,
        is_early_read: bool,
    ) -> Option<Allowance> {
        let unit = &self.history.edits[index].edit;
        let predecessors = self.list_predecessors(index, unit);
        let is_deletion = matches!(
            unit.change,
            Change::Delete {} | Change::DeleteElement { .. }
        );
        // A replica may apply the removal that an overwrite implies before its new value.
        let may_await_value = is_early_read
            && item.is_some_and(|item| match unit.change {
                Change::Set { .. } => item.get_string(&unit.field).is_empty(),
                Change::SetParent { .. } => item.get_number(&unit.field).is_none(),
                _ => false,
            });
        let explains_item = |(other_index, other): (usize, &ObservedEdit)| {
            let is_optional_twin =
                other.edit == *unit && (is_early_read || self.find_loss_allowance(other).is_some());
            let may_win = writes_unit(&other.edit, unit)
                && (reflects_write(item, &other.edit, unit)
                    || self.may_be_ineffective(&other.edit)
                    || may_await_value)
                || is_deletion && (self.may_update_win)(unit);
            other_index != index
                && (is_optional_twin || may_win && !predecessors.contains(&other_index))
        };
        if self.list_edits(unit.item).any(explains_item) || self.may_be_deleted_text(unit) {
            Some(Allowance::Superseded)
        } else if self.has_unknown_creation(index) {
            Some(Allowance::Recreation)
        } else if self.may_be_ineffective(unit) {
            Some(Allowance::IneffectiveMove)
        } else {
            self.find_dependency_allowance(index)
        }
    }

    /// Returns true if `unit` inserts text of which some edit, perhaps an optional one, deletes each atom.
    fn may_be_deleted_text(&self, unit: &Edit) -> bool {
        let Change::InsertText { text, .. } = &unit.change else {
            return false;
        };
        let deletes_atom = |other: &ObservedEdit, atom| match (&other.edit.change, &other.seen_item)
        {
            (Change::DeleteText { start, end }, Some(item)) if other.edit.field == unit.field => {
                let deleted_text = &item.get_string(&unit.field)[start.bytes..end.bytes];
                deleted_text.split_inclusive(' ').any(|other| other == atom)
            }
            _ => false,
        };
        text.split_inclusive(' ')
            .all(|atom| (self.list_edits(unit.item)).any(|(_, other)| deletes_atom(other, atom)))
    }

    /// Returns true if `item` has no atom of an optional insertion next to which the edit at `index`
    /// inserted its text, also indirectly.
    fn has_lost_text(&self, index: usize, item: Option<&Item>) -> bool {
        let target = &self.history.edits[index].edit;
        let body = item.map_or("", |item| item.get_string(&target.field));
        let shown_atoms = BTreeSet::from_iter(body.split_inclusive(' '));
        let mut neighbors = BTreeSet::new();
        for (other_index, other) in self.history.edits[..=index].iter().enumerate().rev() {
            let (Change::InsertText { offset, text }, Some(seen_item)) =
                (&other.edit.change, &other.seen_item)
            else {
                continue;
            };
            let atoms = BTreeSet::from_iter(text.split_inclusive(' '));
            if other_index != index && atoms.is_disjoint(&neighbors) {
                continue;
            }
            if atoms.is_disjoint(&shown_atoms) && self.find_loss_allowance(other).is_some() {
                return true;
            }
            let (left, right) = seen_item.get_string(&target.field).split_at(offset.bytes);
            neighbors.extend(left.split_inclusive(' ').next_back());
            neighbors.extend(right.split_inclusive(' ').next());
        }
        false
    }

    fn find_dependency_allowance(&self, index: usize) -> Option<Allowance> {
        let unit = &self.history.edits[index].edit;
        let mut earlier_edits = self
            .list_edits(unit.item)
            .take_while(|other| other.0 < index);
        let is_dependency = |other: &Edit| {
            is_creation(other) || has_position(&unit.change) && other.field == unit.field
        };
        earlier_edits
            .any(|(_, other)| {
                is_dependency(&other.edit) && self.find_loss_allowance(other).is_some()
            })
            .then_some(Allowance::OptionalDependency)
    }

    /// Returns why `item` may reflect `unit`, which the corruption has applied last.
    fn find_write_allowance(&self, unit: &Edit, item: Option<&Item>) -> Option<Allowance> {
        let is_required = |write: &ObservedEdit| self.find_loss_allowance(write).is_none();
        let is_increment = matches!(
            unit.change,
            Change::Increment { .. } | Change::IncrementElement { .. }
        );
        // A copied removal equals the loss of the write that it removes.
        let is_removal = match &unit.change {
            Change::Set { value } => value.is_empty(),
            change => matches!(
                change,
                Change::Delete {}
                    | Change::RemoveFromSet { .. }
                    | Change::SetParent { parent: None }
            ),
        };
        let may_be_last = |(index, write): (usize, &ObservedEdit)| {
            if is_increment {
                return !is_creation(&write.edit) && !is_required(write);
            }
            (reflects_write(item, &write.edit, unit)
                || is_removal && self.may_be_ineffective(&write.edit))
                && !self.list_writes(unit).any(|(other_index, other)| {
                    let changes_item =
                        other.edit.apply_to(other.seen_item.clone()) != other.seen_item;
                    is_required(other)
                        && changes_item
                        && !self.may_be_ineffective(&other.edit)
                        && !matches!(other.edit.change, Change::MoveElement { .. })
                        && self.list_predecessors(other_index, unit).contains(&index)
                })
        };
        let mut creations = self
            .list_edits(unit.item)
            .filter(|other| is_creation(&other.1.edit));
        if self.list_writes(unit).any(may_be_last) {
            Some(Allowance::ConcurrentWinner)
        } else if is_removal && self.list_writes(unit).any(|write| !is_required(write.1)) {
            Some(Allowance::OptionalDependency)
        } else {
            creations.nth(1).map(|_| Allowance::Recreation)
        }
    }

    /// Returns true if the item of the edit at `index` was created again, and the edit may not belong to
    /// its last lifetime.
    fn has_unknown_creation(&self, index: usize) -> bool {
        let edit = &self.history.edits[index];
        let item = edit.edit.item;
        let is_read = |(field, value): (&String, &String)| {
            value.contains('-')
                && edit
                    .seen_item
                    .as_ref()
                    .is_some_and(|item| item.get_string(field) == value)
        };
        self.list_edits(item)
            .skip(1)
            .any(|(creation_index, creation)| {
                let Change::Create { values } = &creation.edit.change else {
                    return false;
                };
                let is_known = values.iter().any(is_read)
                    || self.is_in_program_order(creation, edit)
                        && !(self.may_update_win)(&creation.edit);
                let has_later_deletion = self.list_edits(item).any(|(index, other)| {
                    index > creation_index && other.edit.change == Change::Delete {}
                });
                // Nothing orders a pending deletion that the creation's author may have lacked.
                let has_concurrent_deletion = self.list_edits(item).any(|(_, other)| {
                    other.edit.change == Change::Delete {}
                        && (other.acknowledged_backend_at).is_none_or(|time| time >= edit.time)
                        && self.has_disk_loss(other, creation)
                });
                creation_index != index
                    && (!is_known || has_later_deletion || has_concurrent_deletion)
            })
    }

    /// Returns true if the backend lost its disk before `second`, or the author of `first` did so
    /// between the two edits.
    fn has_disk_loss(&self, first: &ObservedEdit, second: &ObservedEdit) -> bool {
        self.has_event(first, second.time, NodeEvent::DiskLoss)
            || (self.history)
                .list_events(NodeId::Backend, VirtualTime(0), second.time)
                .any(|event| event == NodeEvent::DiskLoss)
    }

    fn may_be_ineffective(&self, edit: &Edit) -> bool {
        let Change::SetParent {
            parent: Some(parent),
        } = edit.change
        else {
            return false;
        };
        let may_remove_item = |(_, other): (usize, &ObservedEdit)| {
            other.edit.change == Change::Delete {}
                || is_creation(&other.edit) && self.find_loss_allowance(other).is_some()
        };
        let mut ancestors = BTreeSet::from([parent]);
        let mut pending_items = vec![parent];
        while let Some(item) = pending_items.pop() {
            for (_, other) in self.list_edits(item) {
                if let Change::SetParent { parent } = other.edit.change {
                    pending_items.extend(parent.filter(|&parent| ancestors.insert(parent)));
                }
            }
        }
        ancestors.contains(&edit.item) || self.list_edits(parent).any(may_remove_item)
    }
}
