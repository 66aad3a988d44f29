//! The failures that `max_shrink_count` selects, and so those that a gate judges, depend only on the seeds.

use proptest::prelude::*;
use proptest::sample::Index;
use syncsim_core::id::Seed;
use syncsim_farm::id::MachineId;
use syncsim_farm::message::CampaignState;

use super::fixture::{Fixture, create_gate};
use crate::state::command::Operation;

/// The failing seeds from 67 on have another symptom. Each symptom gets a task in turn.
const SELECTION_ORDER: [u64; 9] = [58, 67, 59, 69, 61, 62, 63, 65, 66];

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn the_shrunk_seeds_do_not_depend_on_the_order_of_verdicts_or_on_discards(
        max_shrink_count in 0..11usize,
        steps in prop::collection::vec((any::<Index>(), 1..4u64, prop::bool::weighted(0.05)), 0..80),
    ) {
        let mut fixture = Fixture::with_spec(Some(create_gate("gate")), |spec| {
            spec.max_shrink_count = Some(max_shrink_count as u64);
        });
        for (task, machine, discards_machine) in steps {
            let tasks = Vec::from_iter(fixture.work.tasks.keys().copied());
            if discards_machine && machine > 1 {
                fixture.start_discard(MachineId(machine));
                fixture.finish_discards();
            } else if tasks.is_empty() {
                fixture.apply_operation(Operation::ContinueCursors);
            } else {
                let batch = fixture.run_task(*task.get(&tasks), MachineId(machine), Vec::new());
                fixture.save_batch(batch);
            }
        }
        fixture.run_all_tasks();
        let status = fixture.get_status();
        assert_eq!(status.overview.state, CampaignState::Complete);
        let mut expected = Vec::from_iter(SELECTION_ORDER.into_iter().take(max_shrink_count).map(Seed));
        expected.sort();
        let seeds = fixture.list_judgements(0).into_iter().map(|entry| entry.seed);
        assert_eq!(Vec::from_iter(seeds), expected);
    }
}
