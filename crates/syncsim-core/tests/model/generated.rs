//! Seeded histories on correct engines must pass, and seeded corruptions of them must fail.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::contract::{ConflictPolicy, DeletionPolicy, EditKind};
use syncsim_core::id::{ItemId, Seed};
use syncsim_core::ledger::Requirement;
use syncsim_core::model::notebook::{Note, NotebookModel};
use syncsim_core::random::RandomKey;

use crate::harness::{Harness, create_intent};
use crate::replica::{Operation, State, Variant, replay_operations};

const CLIENT_COUNT: usize = 3;
const EDIT_COUNT: usize = 80;

struct Execution {
    harness: Harness<NotebookModel>,
    variant: Variant,
    /// Each operation with its Lamport timestamp, by edit number.
    operations: Vec<(usize, Operation)>,
}

impl Execution {
    fn generate(seed: u64) -> Self {
        Self::generate_with_policy(seed, DeletionPolicy::DeleteWins)
    }

    /// Clients receive random subsets of the operations, in no causal order, and lose some again.
    fn generate_with_policy(seed: u64, deletion: DeletionPolicy) -> Self {
        let key = RandomKey::from_seed(Seed(seed));
        let mut execution = Self {
            harness: Harness::new(ConflictPolicy {
                deletion,
                ..ConflictPolicy::default()
            }),
            variant: Variant {
                anchors_right: seed & 1 != 0,
                ignores_cyclic_moves: seed & 2 != 0,
                hides_deleted_parents: seed & 4 != 0,
                is_update_wins: deletion == DeletionPolicy::UpdateWins,
            },
            operations: Vec::new(),
        };
        let mut received = vec![BTreeSet::new(); CLIENT_COUNT];
        for edit in 0..EDIT_COUNT {
            let draw = |name, bound| key.derive(edit as u64).derive_named(name).draw_below(bound);
            let client = draw("client", CLIENT_COUNT as u64) as usize;
            let percent = [0, 0, 50, 100][draw("delivery", 4) as usize];
            let delivery_key = key.derive_named("message").derive(edit as u64);
            let is_delivered =
                |other: &usize| delivery_key.derive(*other as u64).draw_below(100) < percent;
            if draw("wipe", 40) == 0 {
                received[client].clear();
                execution.harness.restart_client(client as u32, true);
            }
            received[client].extend((0..edit).filter(is_delivered));
            let kind = match draw("kind", 24) as usize {
                8..16 => EditKind::InsertText,
                index => {
                    EditKind::NOTEBOOK_KINDS[if index < 8 { index } else { 2 + index % 6 }].clone()
                }
            };
            let target = draw("target", 5) as u32;
            let selector = draw("selector", 1 << 32) as u32;
            let mut intent = create_intent(client as u32, kind, target, selector);
            intent.size_bytes = 1 << draw("size", 8);
            intent.non_ascii = draw("non_ascii", 4) == 0;

            let seen = execution.replay_subset(|edit| received[client].contains(&edit));
            let note_edit = execution.harness.prepare_edit(&intent, &seen);
            let timestamps = received[client]
                .iter()
                .map(|&edit| execution.operations[edit].0);
            let timestamp = timestamps.max().unwrap_or(0) + 1;
            let operation = Operation::new(
                edit,
                note_edit,
                &seen,
                received[client].clone(),
                execution.variant,
            );
            execution.operations.push((timestamp, operation));
            received[client].insert(edit);
        }
        execution
    }

    fn replay_subset(&self, is_included: impl Fn(usize) -> bool) -> State {
        let edits = (0..self.operations.len()).filter(|&edit| is_included(edit));
        let mut operations: Vec<_> = edits.map(|edit| &self.operations[edit]).collect();
        operations.sort_by_key(|entry| entry.0);
        replay_operations(operations.iter().map(|entry| &entry.1), self.variant)
    }
}

#[test]
fn correct_engines_pass_with_lost_optional_and_rejected_edits() {
    let policies = [DeletionPolicy::DeleteWins, DeletionPolicy::UpdateWins];
    for (seed, deletion) in (0..600).flat_map(|seed| policies.map(|deletion| (seed, deletion))) {
        let mut execution = Execution::generate_with_policy(seed, deletion);
        let state = execution.replay_subset(|_| true);
        let checked_count = execution.harness.check_state(&state).unwrap();
        assert!(
            (1..=EDIT_COUNT as u64).contains(&checked_count),
            "seed {seed}"
        );

        let draw = |edit: usize| RandomKey(seed).derive(edit as u64).draw_below(24);
        for edit in 0..EDIT_COUNT {
            match draw(edit) {
                0 => execution
                    .harness
                    .set_requirement(edit as u32, Requirement::Rejected),
                1..=4 => execution
                    .harness
                    .set_requirement(edit as u32, Requirement::Optional),
                _ => {}
            }
        }
        let state = execution.replay_subset(|edit| draw(edit) > 2);
        assert_eq!(
            execution.harness.check_state(&state).err(),
            None,
            "seed {seed}"
        );
    }
}

#[test]
fn engine_in_which_deletions_win_fails_under_update_wins() {
    let fails = |&seed: &u64| {
        let mut execution = Execution::generate_with_policy(seed, DeletionPolicy::UpdateWins);
        execution.variant.is_update_wins = false;
        let state = execution.replay_subset(|_| true);
        execution.harness.check_state(&state).is_err()
    };
    let failure_count = (0..100).filter(fails).count();
    assert!(failure_count >= 75, "{failure_count}");
}

fn clear_registers(mut state: State) -> State {
    for note in state.values_mut() {
        (note.title, note.parent) = Default::default();
    }
    state
}

/// A register whose write is lost may show a concurrent write instead, which is valid.
#[test]
fn every_visible_loss_fails_unless_it_changes_only_a_register() {
    let mut failure_counts: BTreeMap<String, u32> = BTreeMap::new();
    for seed in 0..60 {
        let mut execution = Execution::generate(seed);
        let correct_state = execution.replay_subset(|_| true);
        for lost_edit in 0..EDIT_COUNT {
            let state = execution.replay_subset(|edit| edit != lost_edit);
            let edit = &execution.operations[lost_edit].1.edit;
            if execution.harness.check_state(&state).is_err() {
                let name = format!("{edit:?}").split(' ').next().unwrap().to_string();
                *failure_counts.entry(name).or_default() += 1;
            } else {
                let [actual, expected] = [state, correct_state.clone()].map(clear_registers);
                assert_eq!(actual, expected, "seed {seed}: {edit:?}");
            }
        }
    }
    assert_eq!(failure_counts.len(), 9, "{failure_counts:?}");
}

fn mutate_atoms(note: &mut Note, key: RandomKey, mutate: fn(&mut Vec<&str>, usize)) {
    let mut atoms: Vec<&str> = note.body.split_inclusive(' ').collect();
    if !atoms.is_empty() {
        let index = key.draw_below(atoms.len() as u64) as usize;
        mutate(&mut atoms, index);
        note.body = atoms.concat();
    }
}

#[test]
fn every_mutation_of_a_correct_state_fails() {
    type Mutation = fn(ItemId, &mut Note, RandomKey);
    let mutations: [(&str, Mutation); 9] = [
        ("missing_edit", |_, note, key| {
            mutate_atoms(note, key, |atoms, index| _ = atoms.remove(index))
        }),
        ("duplicated_value", |_, note, key| {
            mutate_atoms(note, key, |atoms, index| atoms.push(atoms[index]))
        }),
        ("unknown_value", |_, note, key| {
            mutate_atoms(note, key, |atoms, index| atoms.insert(index, "999a "))
        }),
        ("misordered_text", |_, note, key| {
            mutate_atoms(note, key, |atoms, index| {
                let get_run = |atom: &str| atom.split(char::is_alphabetic).next().map(String::from);
                if index > 0 && get_run(atoms[index - 1]) == get_run(atoms[index]) {
                    atoms.swap(index - 1, index);
                }
            })
        }),
        ("unknown_value", |_, note, _| note.title.push('x')),
        ("missing_edit", |_, note, _| _ = note.tags.pop_first()),
        ("missing_edit", |_, note, _| {
            note.counter &= note.counter.wrapping_sub(1)
        }),
        ("duplicated_value", |_, note, _| note.counter *= 2),
        ("parent_cycle", |id, note, _| note.parent = Some(id)),
    ];
    let mut mutation_counts = [0; 9];
    for seed in 0..60 {
        let mut execution = Execution::generate(seed);
        let correct_state = execution.replay_subset(|_| true);
        for (index, (expected_kind, mutate)) in mutations.iter().enumerate() {
            for &id in correct_state.keys() {
                let mut state = correct_state.clone();
                mutate(
                    id,
                    state.get_mut(&id).unwrap(),
                    RandomKey(seed).derive(id.0.into()),
                );
                if state != correct_state {
                    let violation = execution.harness.check_state(&state).unwrap_err();
                    assert_eq!(violation.kind, *expected_kind, "seed {seed}: {violation:?}");
                    assert_eq!(violation.witness.item, Some(id));
                    mutation_counts[index] += 1;
                }
            }
        }
    }
    assert!(
        mutation_counts.iter().all(|&count| count >= 30),
        "{mutation_counts:?}"
    );
}
