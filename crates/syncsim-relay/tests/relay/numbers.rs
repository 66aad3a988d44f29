//! A set of numbers under the convergence-only model, which needs no more than this file has.

use std::collections::BTreeSet;

use syncsim::model::StateReader;
use syncsim::model::convergence::{ConvergenceModel, Workload};
use syncsim::{Contract, EditId, EditKind, EngineResult, ItemId};
use syncsim_core::plan::EditIntent;
use syncsim_relay::{Replica, ReplicaId};

#[derive(Default)]
pub struct Additions;

impl Workload for Additions {
    type Edit = u32;
    type Item = Vec<u32>;

    fn prepare_edit(
        &mut self,
        edit: EditId,
        _: &EditIntent,
        _: &mut dyn StateReader<ConvergenceModel<Self>>,
    ) -> EngineResult<Option<u32>> {
        Ok(Some(edit.0))
    }
}

/// One item that lists the numbers, in the order of their arrival unless `IS_SORTED`.
pub struct Numbers<const IS_SORTED: bool>(Vec<u32>);

impl<const IS_SORTED: bool> Replica for Numbers<IS_SORTED> {
    type Model = ConvergenceModel<Additions>;

    fn get_contract() -> Contract {
        Contract {
            edit_kinds: BTreeSet::from([EditKind::Custom("add".into())]),
            ..Contract::default()
        }
    }

    fn create(_: ReplicaId) -> EngineResult<Self> {
        Ok(Self(Vec::new()))
    }

    fn apply_edit(&mut self, number: &u32) -> EngineResult<Vec<u8>> {
        let update = postcard::to_allocvec(&vec![number])?;
        self.apply_update(&update)?;
        Ok(update)
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        let mut numbers: Vec<u32> = postcard::from_bytes(update)?;
        numbers.retain(|number| !self.0.contains(number));
        self.0.extend(numbers);
        if IS_SORTED {
            self.0.sort_unstable();
        }
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        Ok(vec![ItemId(0)])
    }

    fn read_item(&mut self, _: ItemId) -> EngineResult<Option<Vec<u32>>> {
        Ok(Some(self.0.clone()).filter(|numbers| !numbers.is_empty()))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        Ok(postcard::to_allocvec(&self.0)?)
    }
}
