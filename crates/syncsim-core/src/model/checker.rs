//! The one implementation of [`Model`] for every schema.

use super::field::{self, Fields};
use super::history::History;
use super::kind_table::KindTable;
use super::operation::Operation;
use super::queried_register::QueriedRegister;
use super::record::Record;
use super::subset::select_subset;
use super::undo_stack::{UndoSession, UndoStacks};
use super::workload::EditBuilder;
use super::{Difference, Model, NotebookState, StateReader, ViewSchema};
use crate::contract::Contract;
use crate::contract::EditKind;
use crate::contract::schema::SchemaError;
use crate::engine::{EngineResult, Query};
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The model whose items have the type `I`. See [`SchemaModel`](super::schema::SchemaModel),
/// [`NotebookModel`](super::notebook::NotebookModel) and [`RowModel`](super::rows::RowModel).
pub struct Checker<I: Record> {
    history: History<Fields<I>>,
    kinds: KindTable,
    /// `None` unless a client of the plan has a query.
    queried_register: Option<QueriedRegister>,
    /// The latest prepared edit, and whether it stands in for one that was not possible.
    last_edit: Option<(Operation, bool)>,
    /// The item of that edit as its author read it, unless it was absent.
    seen_item: Option<I>,
    undo_stacks: UndoStacks,
    rejects_edits: bool,
}

impl<I: Record> Checker<I> {
    /// Returns what a client with `query` must show if the whole notebook is `agreed_state`. Where two parents
    /// of an item are right, the result has the one of `actual_state`.
    ///
    /// # Panics
    /// If the plan has no `Subscribe` step.
    pub fn select_subset(
        &self,
        query: &Query,
        agreed_state: &NotebookState<Self>,
        actual_state: &NotebookState<Self>,
    ) -> NotebookState<Self> {
        let register = self
            .queried_register
            .as_ref()
            .expect("the plan has a query");
        select_subset(&self.history, register, query, agreed_state, actual_state)
    }
}

impl<I: Record> Model for Checker<I> {
    const NAME: &'static str = I::MODEL_NAME;
    const VIEW_SCHEMA: Option<ViewSchema<Self>> = Some(ViewSchema {
        item_noun: I::NOUN,
        get_collections: |model| &model.kinds.collections,
        get_operation: |model| &model.last_edit.as_ref().expect("an edit was prepared").0,
        get_seen_item: |model| model.seen_item.as_ref(),
        apply_edit: I::apply_edit,
        record_edit: field::view::record_edit,
        read_cells: field::view::read_cells,
        find_cycle: field::tree::find_cycle,
        is_large: field::view::is_large,
        find_queried_register: |model| model.queried_register.as_ref(),
        select_subset: Self::select_subset,
    });
    type Edit = I::Edit;
    type Item = I;

    fn check_contract(contract: &Contract) -> Result<(), SchemaError> {
        contract.check_schema(Self::NAME, I::USES_CONTRACT_SCHEMA, I::HAS_RICH_TEXT)?;
        let register = I::create_kind_table(contract).find_queried_register();
        contract.check_subscription(Self::NAME, register.is_some())
    }

    fn normalize_item(item: &mut I, contract: &Contract) {
        item.remove_empty_fields(contract);
    }

    fn new(plan: &Plan, contract: &Contract) -> Self {
        let kinds = I::create_kind_table(contract);
        let history = History::new(plan, contract, kinds.collections.clone(), I::NOUN);
        Self {
            queried_register: kinds
                .find_queried_register()
                .filter(|_| !history.subscribers.is_empty()),
            history,
            kinds,
            last_edit: None,
            seen_item: None,
            undo_stacks: UndoStacks::default(),
            rejects_edits: contract.rejects_edits,
        }
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<I::Edit>> {
        self.seen_item = None;
        self.history.is_author_subscriber = self
            .history
            .subscribers
            .contains(&(intent.client, intent.notebook));
        // A subscriber may drop an item, and its undo history with it.
        let has_undo = I::HAS_RICH_TEXT && !self.history.is_author_subscriber;
        let session_id = has_undo.then(|| reader.find_undo_session()).flatten();
        let mut builder = EditBuilder {
            undo_session: session_id.map(|id| UndoSession {
                client: intent.client,
                notebook: intent.notebook,
                id,
                may_be_rejected: self.rejects_edits,
            }),
            undo_stacks: &mut self.undo_stacks,
            history: &mut self.history,
            kinds: &self.kinds,
            queried_register: self.queried_register.as_ref(),
            edit,
            intent,
            reader,
            seen_item: &mut self.seen_item,
        };
        self.last_edit = builder.resolve_intent()?;
        if let Some((operation, _)) = &self.last_edit {
            builder.update_undo_stack(operation);
        }
        Ok((self.last_edit.as_ref()).map(|(operation, _)| I::convert_operation(operation)))
    }

    fn is_last_edit_substitute(&self) -> bool {
        matches!(self.last_edit, Some((_, true)))
    }

    fn identify_last_edit<'a>(&'a self, intent: &'a EditIntent) -> (&'a EditKind, Option<ItemId>) {
        let (operation, is_substitute) = self.last_edit.as_ref().expect("an edit was prepared");
        let substitute_kind = is_substitute.then(|| self.kinds.find_substitute_kind(operation));
        let kind = substitute_kind.flatten().unwrap_or(&intent.kind);
        (
            kind,
            (!self.kinds.is_creation(kind)).then_some(operation.item),
        )
    }

    fn list_created_items(&self, notebook: NotebookId) -> Vec<ItemId> {
        let items = self.history.list_items(notebook);
        items.map(|(id, _)| id).collect()
    }

    fn check_durability(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        self.history
            .check_durability(notebook, state, ledger, coverage)
            .map_err(|violation| attach_item(violation, state))
    }

    fn check_state(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>> {
        (self.history.check_state(notebook, state, ledger))
            .map_err(|violation| attach_item(violation, state))
    }

    fn describe_difference(
        &self,
        item: ItemId,
        first: Option<&I>,
        second: Option<&I>,
    ) -> Difference {
        self.history
            .describe_difference(item, first, second, |fields, first, second| {
                field::describe_items(&self.kinds.collections, fields, first, second)
            })
    }
}

fn attach_item<I: Record>(
    mut violation: Box<Violation>,
    state: &NotebookState<Checker<I>>,
) -> Box<Violation> {
    let item = violation.witness.item.and_then(|id| state.get(&id));
    violation.add_actual_item(item);
    violation
}
