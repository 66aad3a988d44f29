//! The record of each item's edits and of what their authors saw,
//! and the checks that do not depend on the fields of an item.
//!
//! The history never merges edits. It derives constraints that every correct merge satisfies, and
//! so leaves the choice among concurrent edits to the engine.

mod ancestry;
mod creation;
mod deletion;
mod edge_case;
mod element_set;
mod happens_before;
mod item;

mod lifetime;
mod recreation;
mod register;
mod report;
mod target;
mod value;
mod versions;
mod write_order;
mod write_set;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub(super) use self::edge_case::{
    format_nul_value, format_special_value, is_large_size, select_edge_case,
};
pub(super) use self::element_set::{ElementIndex, ElementSet};
pub(super) use self::item::{Applicability, FieldHistory, ItemHistory};
pub(super) use self::lifetime::Lifetime;
pub(super) use self::register::{ReadSemantics, Register, Write};
pub(super) use self::report::{FailureKind, Report};
pub(crate) use self::value::quote_text;
pub(super) use self::value::{
    combine_hashes, format_value, hash_value, parse_edit_id, select_repeated_value,
};
pub(super) use self::versions::FieldHashes;
pub(super) use self::write_order::{Resolution, WriteOrder};
pub(super) use self::write_set::WriteSet;
use super::Difference;
use super::item_table::ItemTable;
use crate::contract::schema::Collection;
use crate::contract::{Check, Contract, OptionalEditKind};
use crate::id::{ClientId, EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::Plan;
use crate::result::{Coverage, Violation};

/// The edits of one execution, by item.
pub(super) struct History<F: FieldHistory> {
    pub collections: Vec<Rc<Collection>>,
    /// The name in messages of an item that no edit created.
    item_noun: &'static str,
    checks_interleaving: bool,
    recreates_items: bool,
    /// Whether a client may list an item that it has not loaded.
    pub has_partial_cache: bool,
    /// Each client with each notebook in which it has a query at some time. An item that it lacks may exist.
    pub subscribers: BTreeSet<(ClientId, NotebookId)>,
    /// Whether `subscribers` has the author of the edit that is being prepared.
    pub is_author_subscriber: bool,
    items: ItemTable<ItemHistory<F>>,
    notebook_items: BTreeMap<NotebookId, Vec<ItemId>>,
    /// The items of each notebook that an edit has deleted, in that order.
    deleted_items: BTreeMap<NotebookId, Vec<ItemId>>,
    /// The items that the plan both creates and deletes.
    deletion_targets: BTreeSet<ItemId>,
    /// Those of them that have been created and not yet deleted.
    pending_deletions: BTreeSet<(NotebookId, ItemId)>,
    /// The `model` oracle's result for each notebook that `check_durability` has evaluated.
    model_violations: BTreeMap<NotebookId, Option<Box<Violation>>>,
}

impl<F: FieldHistory> History<F> {
    pub fn new(
        plan: &Plan,
        contract: &Contract,
        collections: Vec<Rc<Collection>>,
        item_noun: &'static str,
    ) -> Self {
        Self {
            collections,
            item_noun,
            checks_interleaving: contract.forbids_interleaving
                && contract.is_check_enabled(Check::InterleavedText),
            recreates_items: contract
                .edit_kinds
                .contains(&OptionalEditKind::RecreateItem.into()),
            has_partial_cache: contract.partial_cache,
            subscribers: plan.list_subscribers(),
            is_author_subscriber: false,
            items: ItemTable::default(),
            notebook_items: BTreeMap::new(),
            deleted_items: BTreeMap::new(),
            deletion_targets: target::find_deletion_targets(plan),
            pending_deletions: BTreeSet::new(),
            model_violations: BTreeMap::new(),
        }
    }

    pub fn record_creation(
        &mut self,
        notebook: NotebookId,
        edit: EditId,
        collection: &Rc<Collection>,
        item: &F::Item,
    ) {
        let id = ItemId(edit.0);
        let history = ItemHistory::new(notebook, edit, item, collection);
        self.items.insert(id, history);
        self.notebook_items.entry(notebook).or_default().push(id);
        if self.deletion_targets.contains(&id) {
            self.pending_deletions.insert((notebook, id));
        }
    }

    /// `seen` is `None` if the author read the item as absent.
    pub fn record_deletion(&mut self, id: ItemId, edit: EditId, seen: Option<&F::Item>) {
        let recreates_items = self.recreates_items;
        let item = self.get_item_mut(id);
        if recreates_items && item.deletions.is_empty() {
            item.track_existence();
        }
        item.record_deletion(edit, seen);
        if item.deletions.len() == 1 {
            let notebook = item.notebook;
            self.deleted_items.entry(notebook).or_default().push(id);
            self.pending_deletions.remove(&(notebook, id));
        }
    }

    pub fn get_item(&self, id: ItemId) -> Option<&ItemHistory<F>> {
        self.items.get(id)
    }

    /// # Panics
    /// If `id` was not created. Every selected target was.
    pub fn get_item_mut(&mut self, id: ItemId) -> &mut ItemHistory<F> {
        self.items.get_mut(id).expect("the target was created")
    }

    /// Returns every item that was created in `notebook`, in the order of creation.
    pub fn list_items(
        &self,
        notebook: NotebookId,
    ) -> impl Iterator<Item = (ItemId, &ItemHistory<F>)> {
        let ids = self.notebook_items.get(&notebook).into_iter().flatten();
        ids.map(|&id| (id, &self.items[id]))
    }

    pub fn list_recreated_items(
        &self,
        notebook: NotebookId,
    ) -> impl Iterator<Item = (ItemId, &ItemHistory<F>)> {
        let ids = self.deleted_items.get(&notebook).into_iter().flatten();
        (ids.map(|&id| (id, &self.items[id]))).filter(|(_, item)| item.is_recreated)
    }

    pub fn is_item_of(&self, notebook: NotebookId, id: ItemId) -> bool {
        self.get_item(id)
            .is_some_and(|item| item.notebook == notebook)
    }

    /// The `durability` oracle. The same pass evaluates the `model` oracle for `check_state`.
    pub fn check_durability(
        &mut self,
        notebook: NotebookId,
        state: &BTreeMap<ItemId, F::Item>,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        let report = self.evaluate_notebook(notebook, state, ledger);
        coverage.checked_edit_count += report.checked_edit_count;
        if self.checks_interleaving {
            let name = Check::InterleavedText.to_string();
            *coverage.check_counts.entry(name).or_default() += report.concurrent_run_count;
        }
        let Report {
            model_violation,
            durability_violation,
            ..
        } = report;
        self.model_violations.insert(notebook, model_violation);
        durability_violation.map_or(Ok(()), Err)
    }

    /// The `model` oracle, for the state that `check_durability` received.
    pub fn check_state(
        &mut self,
        notebook: NotebookId,
        state: &BTreeMap<ItemId, F::Item>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        let evaluated = self.model_violations.remove(&notebook);
        evaluated
            .unwrap_or_else(|| {
                self.evaluate_notebook(notebook, state, ledger)
                    .model_violation
            })
            .map_or(Ok(()), Err)
    }

    /// Explains a difference in presence, and leaves any other to `describe_items`.
    pub fn describe_difference(
        &self,
        id: ItemId,
        first: Option<&F::Item>,
        second: Option<&F::Item>,
        describe_items: impl FnOnce(Option<&F>, &F::Item, &F::Item) -> Difference,
    ) -> Difference {
        let history = self.get_item(id);
        if let (Some(first), Some(second)) = (first, second) {
            return describe_items(history.map(|history| &history.fields), first, second);
        }
        let [first, second] = [first, second].map(|item| item.map_or("absent", |_| "present"));
        let mut difference = Difference::default();
        let noun = history.map_or(self.item_noun, |history| &history.collection.name);
        let field = format!("{noun} {}", id.0);
        difference.add_field(
            &field,
            first,
            second,
            history.map(ItemHistory::get_presence_edit),
        );
        difference
    }

    /// Makes `id` the item that `report` is about.
    pub fn select_item<'a>(&'a self, id: ItemId, report: &mut Report<'a>) {
        report.item = id;
        report.item_noun = (self.get_item(id)).map_or(self.item_noun, |item| &item.collection.name);
    }

    fn evaluate_notebook<'a>(
        &'a self,
        notebook: NotebookId,
        state: &BTreeMap<ItemId, F::Item>,
        ledger: &'a Ledger,
    ) -> Report<'a> {
        let mut report = Report::new(ledger, notebook, self.item_noun);
        report.checks_interleaving = self.checks_interleaving;
        for &id in state.keys().filter(|&&id| !self.is_item_of(notebook, id)) {
            report.item = id;
            match self.get_item(id) {
                Some(item) => report.add(FailureKind::ForeignItem, &[item.creation], || {
                    format!("it belongs to {}", item.notebook)
                }),
                None => report.add(FailureKind::UnknownItem, &[], || {
                    "no edit created it".into()
                }),
            }
        }
        let list_unseen_relation_edits = |reader, item: &F::Item, report: &Report<'_>| {
            F::list_unseen_relation_edits(self, state, reader, item, report)
        };
        for (id, history) in self.list_recreated_items(notebook) {
            self.select_item(id, &mut report);
            history.check_existence(state.get(&id), &mut report);
        }
        for (id, history) in self.list_items(notebook) {
            report.item = id;
            report.item_noun = &history.collection.name;
            match state.get(&id) {
                Some(item) => history.check_present(item, &mut report),
                None if history.is_recreated => {}
                None => history.check_absent(&list_unseen_relation_edits, &mut report),
            }
        }
        F::check_relations(self, state, &mut report);
        report
    }
}
