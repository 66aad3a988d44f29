//! Decides which moves an engine need not apply.
//!
//! A move may be ineffective, or leave its item at the top level, if its parent may be absent or if
//! it forms a cycle with moves that may be in effect together with it. A move is not in effect once
//! an effective move has superseded it, so it excuses no move whose author knew the latter, or saw
//! the item return to the top level.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use super::Fields;
use crate::contract::ConflictPolicy;
use crate::id::{EditId, ItemId};
use crate::model::history::{
    History, Lifetime, ReadSemantics, Register, Report, Write, WriteOrder,
};
use crate::model::record::Record;

/// Whether a move is effective depends on earlier ones. Beyond this depth they count as ineffective.
const MAX_RECURSION_DEPTH: usize = 16;

pub(super) type Move = Write<Option<ItemId>>;

/// The history of a reference to a parent.
pub(in crate::model) struct ParentHistory {
    pub register: Register<Option<ItemId>>,
    /// The edits whose authors read no parent after the item had been moved, in execution order.
    top_level_readers: Vec<EditId>,
}

impl ParentHistory {
    pub fn new(creation: EditId, policy: ConflictPolicy) -> Self {
        Self {
            register: Register::with_read_semantics(
                creation,
                None,
                policy,
                |parent| match parent {
                    Some(_) => ReadSemantics::Exact,
                    // An engine shows no parent for one that it lacks, or that is in a cycle.
                    None => ReadSemantics::Uninformative,
                },
            ),
            top_level_readers: Vec::new(),
        }
    }

    pub fn record_read(&mut self, edit: EditId, parent: Option<ItemId>) {
        self.register.record_read(edit, &parent);
        if parent.is_none() && self.register.get_writes().len() > 1 {
            self.top_level_readers.push(edit);
        }
    }

    /// No move is certain to be applied when it arrives: its parent or a cycle may prevent that.
    pub fn create_order(&self) -> WriteOrder<'_, Option<ItemId>> {
        WriteOrder::with_exceptions(&self.register, |_| false)
    }
}

/// The moves of one notebook, given its final state.
pub(super) struct Moves<'a, I: Record> {
    history: &'a History<Fields<I>>,
    state: &'a BTreeMap<ItemId, I>,
    orders: BTreeMap<ItemId, WriteOrder<'a, Option<ItemId>>>,
    /// Of each visible item that was created again.
    lifetimes: BTreeMap<ItemId, Lifetime<'a>>,
    /// The results of `is_avoidable` so far.
    avoidable_moves: RefCell<BTreeMap<EditId, bool>>,
}

impl<'a, I: Record> Moves<'a, I> {
    pub fn new(
        history: &'a History<Fields<I>>,
        state: &'a BTreeMap<ItemId, I>,
        report: &Report<'_>,
    ) -> Self {
        let orders = history
            .list_items(report.notebook)
            .filter_map(|(id, item)| {
                let (_, parent) = item.fields.find_parent()?;
                (parent.register.get_writes().len() > 1).then(|| (id, parent.create_order()))
            });
        let lifetimes = (history.list_recreated_items(report.notebook))
            .filter_map(|(id, item)| Some((id, item.find_lifetime(Some(state.get(&id)?))?)));
        Self {
            history,
            state,
            orders: orders.collect(),
            lifetimes: lifetimes.collect(),
            avoidable_moves: RefCell::default(),
        }
    }

    /// Returns true if the state need not reflect `write` to `item`, even if no move superseded it.
    pub fn may_be_ignored(&self, item: ItemId, write: &Move, report: &Report<'_>) -> bool {
        self.may_be_ineffective(item, write, report)
            || self.may_lose_version_conflict(item, write, report)
    }

    /// Returns true if the engine may ignore `write` to `item`, or show the item at the top level.
    pub fn may_be_ineffective(&self, item: ItemId, write: &Move, report: &Report<'_>) -> bool {
        self.is_avoidable(item, write, report, 0)
    }

    /// Returns true if `write` to `item` may be lost with a version that loses a conflict.
    fn may_lose_version_conflict(&self, item: ItemId, write: &Move, report: &Report<'_>) -> bool {
        let Some(history) = self.history.get_item(item) else {
            return true;
        };
        let Some(order) = history.create_version_order() else {
            return false;
        };
        let versions = order.get_register().get_writes();
        let Some(move_index) = versions
            .iter()
            .position(|version| version.edit == write.edit)
        else {
            return true;
        };
        let is_server_ordered = history.collection.policy.drops_stale_edits();
        // An author who read the parent writes it again with the whole item.
        let carrying_edits: BTreeSet<EditId> = self.orders[&item]
            .get_register()
            .list_readers(&write.value)
            .collect();
        let is_harmless = |index: usize| {
            let edit = versions[index].edit;
            if is_server_ordered && index < move_index {
                // The backend has the move's base only if it accepted each version before it.
                return report.is_required(edit) && order.precedes(index, index + 1, report);
            }
            index == move_index
                || report.is_rejected(edit)
                || carrying_edits.contains(&edit)
                || (!is_server_ordered && order.supersedes(move_index, index, report))
        };
        !(0..versions.len()).all(is_harmless)
    }

    fn is_avoidable(&self, item: ItemId, write: &Move, report: &Report<'_>, depth: usize) -> bool {
        let Some(parent) = write.value else {
            return false;
        };
        if let Some(&is_avoidable) = self.avoidable_moves.borrow().get(&write.edit) {
            return is_avoidable;
        }
        let is_avoidable = depth > MAX_RECURSION_DEPTH
            || self.may_be_absent(parent, write.edit, report)
            || self.may_be_ancestor(item, parent, write.edit, report, depth);
        self.avoidable_moves
            .borrow_mut()
            .insert(write.edit, is_avoidable);
        is_avoidable
    }

    /// Returns true if `item` may be absent when `edit` is applied, or afterwards.
    fn may_be_absent(&self, item: ItemId, edit: EditId, report: &Report<'_>) -> bool {
        if let Some(lifetime) = self.lifetimes.get(&item) {
            return !lifetime.exists_since(edit, report);
        }
        !self.state.contains_key(&item)
            || (self.history.get_item(item)).is_none_or(|item| item.may_be_deleted(report))
    }

    /// Returns true if moves that may be in effect together with `edit` put `item` below `ancestor`.
    fn may_be_ancestor(
        &self,
        ancestor: ItemId,
        item: ItemId,
        edit: EditId,
        report: &Report<'_>,
        depth: usize,
    ) -> bool {
        let mut visited = BTreeSet::from([item]);
        let mut pending = vec![item];
        while let Some(id) = pending.pop() {
            let Some(order) = self.orders.get(&id) else {
                continue;
            };
            for (index, write) in order.get_register().get_writes().iter().enumerate().rev() {
                let Some(parent) = write.value.filter(|parent| !visited.contains(parent)) else {
                    continue;
                };
                // Otherwise the author may have read no parent only because it lacked this one.
                let is_parent_visible = parent == ancestor
                    || (!self.history.has_partial_cache
                        && !self.is_made_by_subscriber(edit, report)
                        && report.has_same_process(write.edit, edit));
                if self.was_undone(id, index, edit, report, depth)
                    || (is_parent_visible && self.was_seen_undone(id, index, edit, report, depth))
                {
                    continue;
                }
                if parent == ancestor {
                    return true;
                }
                visited.insert(parent);
                pending.push(parent);
            }
        }
        false
    }

    /// Returns true if the author of `edit` may lack items that exist.
    fn is_made_by_subscriber(&self, edit: EditId, report: &Report<'_>) -> bool {
        let author = report.find_author(edit);
        author.is_some_and(|client| {
            self.history
                .subscribers
                .contains(&(client, report.notebook))
        })
    }

    /// Returns true if an effective move that the author of `edit` knew superseded the move of
    /// `item` at `index`.
    fn was_undone(
        &self,
        item: ItemId,
        index: usize,
        edit: EditId,
        report: &Report<'_>,
        depth: usize,
    ) -> bool {
        let order = &self.orders[&item];
        let writes = order.get_register().get_writes();
        let is_known = order.select_known_writes(edit, report);
        (order.list_superseding_indexes(index, report))
            .filter(|&index| is_known(index))
            .any(|index| self.is_effective_before(item, &writes[index], edit, report, depth))
    }

    /// Returns true if the author of `edit` knew the move of `item` at `index`, and then read no
    /// parent. That read does not name the move that won, so all that may have won must be effective.
    fn was_seen_undone(
        &self,
        item: ItemId,
        index: usize,
        edit: EditId,
        report: &Report<'_>,
        depth: usize,
    ) -> bool {
        let history = self.history.get_item(item);
        let mut readers = (history
            .and_then(|item| item.fields.find_parent())
            .into_iter())
        .flat_map(|(_, parent)| &parent.top_level_readers);
        if self.may_be_absent(item, edit, report) || !readers.any(|&reader| reader == edit) {
            return false;
        }
        let order = &self.orders[&item];
        let writes = order.get_register().get_writes();
        let mut candidates = (1..writes.len())
            .take_while(|&other| report.was_executed_before(writes[other].edit, edit))
            .filter(|&other| other != index && !order.supersedes(index, other, report))
            .peekable();
        let is_certain = |index: usize| {
            report.is_required(writes[index].edit)
                && self.is_effective_before(item, &writes[index], edit, report, depth)
        };
        // An engine need not show its own move at once, and until then it shows the earlier parent.
        let may_be_pending = report.precedes_in_program_order(writes[index].edit, edit)
            && !report.is_due_before(writes[index].edit, edit);
        order.select_known_writes(edit, report)(index)
            && !may_be_pending
            && candidates.peek().is_some()
            && report.is_required(writes[index].edit)
            && !self.may_be_hidden(item, &writes[index], edit, report)
            && candidates.all(is_certain)
    }

    /// Returns true if the author of `reader` may have read no parent although it had `write` to
    /// `item`: because that parent was absent, or in a cycle of any moves made before the read.
    fn may_be_hidden(
        &self,
        item: ItemId,
        write: &Move,
        reader: EditId,
        report: &Report<'_>,
    ) -> bool {
        let mut visited = BTreeSet::new();
        let mut pending = Vec::from_iter(write.value);
        while let Some(id) = pending.pop() {
            if let (true, Some(order)) = (visited.insert(id), self.orders.get(&id)) {
                let moves = (order.get_register().get_writes().iter())
                    .take_while(|write| report.was_executed_before(write.edit, reader));
                pending.extend(moves.filter_map(|write| write.value));
            }
        }
        visited.contains(&item)
            || self.may_be_absent(item, write.edit, report)
            || (write.value).is_some_and(|parent| {
                self.may_be_absent(parent, write.edit, report)
                    || self.may_be_absent(parent, reader, report)
            })
            || self.may_lose_version_conflict(item, write, report)
    }

    /// Returns true if `write` to `item` takes effect, and no wall clock orders it after `edit`.
    fn is_effective_before(
        &self,
        item: ItemId,
        write: &Move,
        edit: EditId,
        report: &Report<'_>,
        depth: usize,
    ) -> bool {
        !(self.orders[&item].get_register().policy).may_reverse_order(|| report.has_later_wall_clock(edit, write.edit))
            // An engine may ignore the moves of a deleted item, and still follow its last parent.
            && !self.may_be_absent(item, write.edit, report)
            && !self.is_avoidable(item, write, report, depth + 1)
            && !self.may_lose_version_conflict(item, write, report)
    }
}
