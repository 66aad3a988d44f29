//! A library that keeps only 32 bits of an author's ID, as yrs does up to 0.25.

use std::collections::BTreeSet;

use syncsim::model::convergence::ConvergenceModel;
use syncsim::{Contract, EngineError, EngineResult, ItemId};
use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;
use syncsim_relay::{Replica, ReplicaId};

use crate::execute_seeds;
use crate::numbers::{Additions, Numbers};

/// The author's ID, the author's count of earlier edits, and the added number.
type Operation = (u64, u32, u32);

struct ShortIds {
    id: ReplicaId,
    edit_count: u32,
    operations: BTreeSet<Operation>,
}

fn encode_operations(operations: impl Iterator<Item = Operation>) -> EngineResult<Vec<u8>> {
    let truncated = operations.map(|(id, index, number)| (id as u32, index, number));
    Ok(postcard::to_allocvec(&truncated.collect::<Vec<_>>())?)
}

impl Replica for ShortIds {
    type Model = ConvergenceModel<Additions>;

    fn get_contract() -> Contract {
        Numbers::<true>::get_contract()
    }

    fn create(id: ReplicaId) -> EngineResult<Self> {
        Ok(Self {
            id,
            edit_count: 0,
            operations: BTreeSet::new(),
        })
    }

    fn apply_edit(&mut self, &number: &u32) -> EngineResult<Vec<u8>> {
        let operation = (self.id.0, self.edit_count, number);
        self.edit_count += 1;
        self.operations.insert(operation);
        encode_operations([operation].into_iter())
    }

    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()> {
        for (id, index, number) in postcard::from_bytes::<Vec<(u32, u32, u32)>>(update)? {
            let id = u64::from(id);
            self.operations.insert((id, index, number));
            let same_position = (id, index, 0)..=(id, index, u32::MAX);
            if self.operations.range(same_position).count() > 1 {
                return Err(EngineError::new(format!("two replicas have the ID {id}")));
            }
        }
        Ok(())
    }

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        Ok(Vec::from_iter(
            (!self.operations.is_empty()).then_some(ItemId(0)),
        ))
    }

    fn read_item(&mut self, _: ItemId) -> EngineResult<Option<Vec<u32>>> {
        let numbers = self.operations.iter().map(|&(_, _, number)| number);
        Ok((!self.operations.is_empty()).then(|| numbers.collect()))
    }

    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>> {
        encode_operations(self.operations.iter().copied())
    }
}

#[test]
fn library_with_32_bit_ids_passes_under_every_fault() {
    let scenario = Scenario::get_preset("quick").unwrap();
    for (seed, result) in execute_seeds::<ShortIds>(&scenario, 100).iter().enumerate() {
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
    }
}
