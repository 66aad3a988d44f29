//! Plans have an optional edit kind only if the contract declares it.

use std::collections::BTreeSet;

use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::id::Seed;
use syncsim_core::plan::Action;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

#[test]
fn plans_have_exactly_the_declared_edit_kinds() {
    let scenario = Scenario::get_preset("quick").unwrap();
    for (edit_kinds, expected_count) in [
        (Contract::default().edit_kinds, 8),
        (EditKind::ROW_KINDS.into(), 3),
        (EditKind::list_model_kinds("notebook"), 15),
        (EditKind::list_model_kinds("rows"), 8),
    ] {
        let contract = Contract {
            edit_kinds,
            ..Contract::default()
        };
        let steps = (0..50).flat_map(|seed| {
            generate_plan(&scenario, &contract, Seed(seed))
                .unwrap()
                .steps
        });
        let generated_kinds: BTreeSet<EditKind> = steps
            .filter_map(|step| match step.action {
                Action::Edit(intent) => Some(intent.kind),
                _ => None,
            })
            .collect();
        assert_eq!(generated_kinds, contract.edit_kinds);
        assert_eq!(generated_kinds.len(), expected_count);
    }
}
