//! The `release` preset has long sessions and imports among its first seeds, and few of them.

use syncsim_core::contract::Contract;
use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, NetworkCondition, Plan, action};
use syncsim_core::time::VirtualDuration;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

fn count_release_plans(predicate: impl Fn(&Plan) -> bool) -> usize {
    let scenario = Scenario::get_preset("release").unwrap();
    (0..300)
        .map(|seed| generate_plan(&scenario, &Contract::default(), Seed(seed)).unwrap())
        .filter(predicate)
        .count()
}

#[test]
fn a_few_plans_close_no_connection_for_five_days() {
    let plan_count = count_release_plans(|plan| {
        plan.barrier >= VirtualDuration::from_secs(5 * 86_400).into()
            && plan.steps.iter().all(|step| {
                matches!(
                    step.action,
                    Action::Edit(_)
                        | Action::Read(_)
                        | Action::ShiftClock(_)
                        | Action::DriftClock(_)
                        | Action::SyncLatency(_)
                        | Action::Network(action::Network {
                            condition: NetworkCondition::Latency(_),
                            ..
                        })
                )
            })
    });
    assert!((1..=15).contains(&plan_count), "{plan_count} plans");
}

#[test]
fn a_few_plans_insert_more_than_a_mebibyte_during_their_last_outage() {
    let plan_count = count_release_plans(|plan| {
        plan.steps.iter().enumerate().any(|(index, step)| {
            let Action::Offline(action::Offline {
                client, duration, ..
            }) = step.action
            else {
                return false;
            };
            let later_edits = plan.steps[index..]
                .iter()
                .filter_map(|step| step.action.get_edit());
            let own_edits = later_edits.filter(|edit| edit.client == client);
            step.at + duration >= plan.barrier
                && own_edits.map(|edit| edit.size_bytes).sum::<u32>() > 1 << 20
        })
    });
    assert!((1..=20).contains(&plan_count), "{plan_count} plans");
}
