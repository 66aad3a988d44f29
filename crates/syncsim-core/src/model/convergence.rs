//! A model for any data type that checks no more than that clients agree.
//!
//! It is the quickest way to test an engine whose data fits neither built-in model. It cannot notice
//! that all clients lost the same edit, and every output says so.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Difference, Model, NotebookState, StateReader};
use crate::contract::Contract;
use crate::engine::EngineResult;
use crate::id::{EditId, ItemId, NotebookId};
use crate::ledger::Ledger;
use crate::plan::{EditIntent, Plan};
use crate::result::{Coverage, Violation};

/// The number of characters that a diff shows before and after the first differing one.
const CONTEXT_CHAR_COUNTS: (usize, usize) = (40, 120);

/// The edits and items of a [`ConvergenceModel`].
pub trait Workload: Default + 'static {
    /// What the engine's `apply_edit` receives.
    type Edit: Clone + Debug + Serialize + DeserializeOwned;
    /// Equal items must serialize equally. `serde_json::Value` works.
    type Item: Clone + Debug + PartialEq + Serialize + DeserializeOwned;

    /// See [`Model::prepare_edit`]. Derive every choice from `edit`, `intent` and `reader`.
    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<ConvergenceModel<Self>>,
    ) -> EngineResult<Option<Self::Edit>>;
}

/// The model whose `durability` and `model` oracles accept every state.
pub struct ConvergenceModel<W>(W);

impl<W: Workload> Model for ConvergenceModel<W> {
    const NAME: &'static str = "convergence";
    const CHECKS_CONVERGENCE_ONLY: bool = true;
    type Edit = W::Edit;
    type Item = W::Item;

    fn new(_: &Plan, _: &Contract) -> Self {
        Self(W::default())
    }

    fn prepare_edit(
        &mut self,
        edit: EditId,
        intent: &EditIntent,
        reader: &mut dyn StateReader<Self>,
    ) -> EngineResult<Option<W::Edit>> {
        self.0.prepare_edit(edit, intent, reader)
    }

    fn check_durability(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
        _: &mut Coverage,
    ) -> Result<(), Box<Violation>> {
        Ok(())
    }

    fn check_state(
        &mut self,
        _: NotebookId,
        _: &NotebookState<Self>,
        _: &Ledger,
    ) -> Result<(), Box<Violation>> {
        Ok(())
    }

    fn describe_difference(
        &self,
        _: ItemId,
        first: Option<&W::Item>,
        second: Option<&W::Item>,
    ) -> Difference {
        let texts =
            [first, second].map(|item| item.map_or("absent".into(), |item| format!("{item:?}")));
        let pairs = texts[0].chars().zip(texts[1].chars());
        let equal_count = pairs.take_while(|pair| pair.0 == pair.1).count();
        let (before_count, after_count) = CONTEXT_CHAR_COUNTS;
        let start = equal_count.saturating_sub(before_count);
        let [first, second] = texts.map(|text| {
            let excerpt = text.chars().take(equal_count + after_count).skip(start);
            excerpt.collect::<String>()
        });
        let mut difference = Difference::default();
        difference.add_field(&format!("from character {start}"), first, second, None);
        difference
    }
}
