//! A complete gate has the same conclusions after any order of records, duplicates, stale leases and discards.

use proptest::prelude::*;
use proptest::sample::Index;
use syncsim_farm::id::MachineId;
use syncsim_farm::limits::MAX_ATTEMPT_COUNT;
use syncsim_farm::message::{CampaignState, FileCheckState, GateState};
use syncsim_farm::record::{RecordBatch, TaskKind};

use super::fixture::{FAULTY_MACHINE, Fixture, create_gate};
use crate::state::command::Operation;

const DISCARDABLE_MACHINES: [MachineId; 3] = [MachineId(2), MachineId(3), FAULTY_MACHINE];

#[derive(Clone, Debug)]
enum Action {
    /// Runs a pending task. Its record arrives at once, or only with a `Resend`.
    Run {
        task: Index,
        machine: MachineId,
        helper: Option<MachineId>,
        is_delayed: bool,
    },
    FailAttempt(Index, MachineId),
    Resend(Index),
    StartDiscard(MachineId),
    ContinueDiscard,
    ContinueScan,
    AddGate,
    CancelLaterGate,
}

fn generate_action() -> impl Strategy<Value = Action> {
    let machine = || prop::sample::select(&DISCARDABLE_MACHINES[..]);
    let any_machine = || prop_oneof![Just(MachineId(1)), machine()];
    let run = (
        any::<Index>(),
        any_machine(),
        prop::option::weighted(0.2, machine()),
        prop::bool::weighted(0.2),
    );
    prop_oneof![
        120 => run.prop_map(|(task, machine, helper, is_delayed)| {
            Action::Run { task, machine, helper, is_delayed }
        }),
        20 => (any::<Index>(), any_machine()).prop_map(|(task, machine)| Action::FailAttempt(task, machine)),
        40 => any::<Index>().prop_map(Action::Resend),
        2 => machine().prop_map(Action::StartDiscard),
        12 => Just(Action::ContinueDiscard),
        12 => Just(Action::ContinueScan),
        2 => Just(Action::AddGate),
        2 => Just(Action::CancelLaterGate),
    ]
}

fn apply_action(fixture: &mut Fixture, batches: &mut Vec<RecordBatch>, action: Action) {
    let tasks = Vec::from_iter(fixture.work.tasks.keys().copied());
    match action {
        Action::Run {
            task,
            machine,
            helper,
            is_delayed,
        } if !tasks.is_empty() => {
            let task = *task.get(&tasks);
            let helper = helper.filter(|_| task.0 != TaskKind::Execute);
            let batch = fixture.run_task(task, machine, Vec::from_iter(helper));
            batches.push(batch.clone());
            if !is_delayed {
                fixture.save_batch(batch);
            }
        }
        Action::FailAttempt(task, machine) if !tasks.is_empty() => {
            let task = *task.get(&tasks);
            // Only the faulty machine exhausts a task, which its discard must undo.
            let is_last = usize::from(fixture.work.tasks[&task]) + 1 == MAX_ATTEMPT_COUNT;
            if task.0.get_gate().is_some() {
                let batch =
                    fixture.create_attempt(task, if is_last { FAULTY_MACHINE } else { machine });
                batches.push(batch.clone());
                fixture.save_batch(batch);
            }
        }
        Action::Resend(index) if !batches.is_empty() => {
            fixture.save_batch(index.get(batches).clone());
        }
        Action::StartDiscard(machine) => fixture.start_discard(machine),
        Action::ContinueDiscard => fixture.apply_operation(Operation::ContinueDiscard),
        Action::ContinueScan => fixture.apply_operation(Operation::ContinueGateScan),
        Action::AddGate => {
            fixture.add_gate(create_gate("later")).unwrap();
        }
        Action::CancelLaterGate if fixture.get_status().overview.state.has_ended() => {
            fixture.cancel_campaign();
        }
        _ => {}
    }
}

/// A gate must never look complete while a shrunk failure lacks its judgement.
fn check_completion(fixture: &Fixture) {
    let status = fixture.get_status();
    let counts = status.overview.counts;
    if status.overview.state == CampaignState::Complete {
        assert_eq!(status.gates[0].state, GateState::Complete);
    }
    for gate in status.gates {
        let entry_count = fixture.list_judgements(gate.index.0).len() as u64;
        let has_failed = matches!(gate.file_check, FileCheckState::Failed(_));
        if gate.state == GateState::Complete {
            assert_eq!(counts.pending_count + counts.pending_shrink_count, 0);
            assert_eq!(
                entry_count,
                if has_failed { 0 } else { counts.shrunk_count }
            );
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        max_shrink_iters: 200,
        ..ProptestConfig::default()
    })]

    #[test]
    fn conclusions_are_those_of_healthy_machines_in_the_order_of_the_seeds(
        actions in prop::collection::vec(generate_action(), 0..300),
    ) {
        let mut fixture = Fixture::new(Some(create_gate("submitted")));
        let mut batches = Vec::new();
        for action in actions {
            apply_action(&mut fixture, &mut batches, action);
            check_completion(&fixture);
        }
        fixture.start_discard(FAULTY_MACHINE);
        fixture.finish_discards();
        // Stale records get their chance before and after each kind of work.
        let is_check = |kind, _| matches!(kind, TaskKind::CheckFiles(_));
        let is_seed_work = |kind: TaskKind, _| kind.get_gate().is_none();
        for is_selected in [is_check, is_seed_work, |_, _| true] {
            for batch in &batches {
                fixture.save_batch(batch.clone());
            }
            fixture.run_tasks(MachineId(1), is_selected);
        }
        assert_eq!(fixture.get_status().overview.state, CampaignState::Complete);
        fixture.check_complete_gate(0);
        fixture.add_gate(create_gate("later")).unwrap();
        fixture.run_all_tasks();
        fixture.check_complete_gate(1);
        assert!(!fixture.work.has_campaign);
    }
}
