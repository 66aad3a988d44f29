//! Reference models. A model turns edit intents into edits and judges the state that all clients
//! agreed on. It shares no merge code with any engine.

mod checker;
pub(crate) mod conflict_rule;
pub mod convergence;
mod edit_kinds;
mod field;
mod history;
mod item_table;
mod kind_table;
pub mod notebook;
mod operation;
mod queried_register;
mod record;
pub mod rich_text;
pub mod rows;
pub mod schema;
mod subset;
mod text_offset;
mod undo_stack;
pub(crate) mod view;
mod workload;

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::checker::Checker;
pub(crate) use self::field::tree::describe_cycle;
pub(crate) use self::history::quote_text;
pub(crate) use self::queried_register::QueriedRegister;
pub use self::view::ViewSchema;
use crate::contract::schema::SchemaError;
use crate::contract::{Contract, EditKind};
use crate::engine::error::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The visible state of one notebook on one client.
pub type NotebookState<M> = BTreeMap<ItemId, <M as Model>::Item>;

/// The visible state of one notebook on the author of an edit.
pub trait StateReader<M: Model> {
    /// Returns the IDs of the visible items.
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>>;
    /// Returns `None` for an item that is unknown or deleted.
    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<M::Item>>;
    /// Returns false if the author's version lacks `kind`, which then cannot stand in for another.
    fn has_edit_kind(&self, _kind: &EditKind) -> bool {
        true
    }
    /// Returns a number that is equal for two edits of one client and notebook if the process of the second must
    /// still have the first in its undo history. `None` means that it need keep no history.
    fn find_undo_session(&mut self) -> Option<u64> {
        Some(0)
    }
}

/// Makes the edits of an execution, and judges the state that they lead to.
pub trait Model: Sized + 'static {
    /// The name in reports, such as `notebook`.
    const NAME: &'static str;
    /// Whether `check_durability` and `check_state` accept every state.
    const CHECKS_CONVERGENCE_ONLY: bool = false;
    /// What the `view` oracle knows about the items. Only the notebook, row and schema models have one.
    const VIEW_SCHEMA: Option<ViewSchema<Self>> = None;
    /// Whether a listed item may read as absent, as one whose whole content is JSON's `null` does.
    const ALLOWS_UNREADABLE_ITEMS: bool = false;
    /// An edit as the engine receives it.
    type Edit: Clone + Debug + Serialize + DeserializeOwned;
    /// The visible state of a note or row. Its postcard encoding is the canonical view that the
    /// harness digests, so equal states must serialize equally.
    type Item: Clone + Debug + PartialEq + Serialize + DeserializeOwned;

    /// Checks that `contract` suits this model, before any plan is generated.
    fn check_contract(contract: &Contract) -> Result<(), SchemaError> {
        contract.check_schema(Self::NAME, false, false)?;
        contract.check_subscription(Self::NAME, false)
    }

    /// Gives `item`, which a client has returned, the form that all equal items share.
    fn normalize_item(_item: &mut Self::Item, _contract: &Contract) {}

    /// Creates the model of one execution.
    fn new(plan: &Plan, contract: &Contract) -> Self;

    /// Resolves `intent` against what its author sees, and records what the author saw. The edit is
    /// handed to the engine next. `None` means that no edit is possible.
    ///
    /// Return an error of `reader` before recording the edit: if a read must wait, this is called again.
    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<Self::Edit>>;

    /// Returns true if the latest prepared edit stands in for one that was not possible. It then does
    /// not count as a test of its intent's kind.
    fn is_last_edit_substitute(&self) -> bool {
        false
    }

    /// Returns the kind and the target of the latest prepared edit, for traces and shrunk plans. They
    /// differ from those of its `intent` if that was not possible. It must not allocate.
    fn identify_last_edit<'a>(&'a self, intent: &'a EditIntent) -> (&'a EditKind, Option<ItemId>) {
        (&intent.kind, intent.target)
    }

    /// Returns true if `state` shows that an edit took effect. An execution in which no state does
    /// is a harness error.
    fn shows_any_edit(&self, _notebook: NotebookId, state: &NotebookState<Self>) -> bool {
        !state.is_empty()
    }

    /// Returns the items that edits created in `notebook`. After settlement, the harness tries to
    /// read some of those that a client does not list.
    fn list_created_items(&self, _notebook: NotebookId) -> Vec<ItemId> {
        Vec::new()
    }

    /// The `durability` oracle for one notebook. It adds to `coverage.checked_edit_count`.
    fn check_durability(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
        coverage: &mut Coverage,
    ) -> Result<(), Box<Violation>>;

    /// The `model` oracle for one notebook. It runs after `check_durability` passed for all.
    fn check_state(
        &mut self,
        notebook: NotebookId,
        state: &NotebookState<Self>,
        ledger: &Ledger,
    ) -> Result<(), Box<Violation>>;

    /// Explains how two clients' versions of `item` differ, for the oracles that compare clients.
    fn describe_difference(
        &self,
        item: ItemId,
        first: Option<&Self::Item>,
        second: Option<&Self::Item>,
    ) -> Difference;
}

/// How two versions of an item differ.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Difference {
    /// An edit that only one version reflects.
    pub edit: Option<EditId>,
    /// A bounded diff: `-` lines are from the first version and `+` lines from the second.
    pub lines: Vec<String>,
}

impl Difference {
    /// Adds the two values of `field`. The first `edit` that is added becomes the witness.
    pub fn add_field(
        &mut self,
        field: &str,
        first: impl Display,
        second: impl Display,
        edit: Option<EditId>,
    ) {
        self.edit = self.edit.or(edit);
        self.lines.push(format!("- {field}: {first}"));
        self.lines.push(format!("+ {field}: {second}"));
    }
}
