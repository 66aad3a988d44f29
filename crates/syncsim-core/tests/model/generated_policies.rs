//! Seeded histories with restarts, wipes and skewed clocks, on a correct replica of each policy.

use std::collections::BTreeSet;

use syncsim_core::contract::{
    ConflictPolicy, ConflictScope, DeletionPolicy, EditKind, RegisterPolicy,
};
use syncsim_core::id::Seed;
use syncsim_core::ledger::Requirement;
use syncsim_core::model::NotebookState;
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::rows::RowModel;
use syncsim_core::plan::EditIntent;
use syncsim_core::random::RandomKey;

use crate::harness::{Harness, create_intent};
use crate::policy_replica::{FieldMerge, Update, compute_state, select_accepted_updates};
use crate::replica::Variant;

const CLIENT_COUNT: usize = 3;
const EDIT_COUNT: usize = 60;
/// Set this environment variable to test more seeds of each policy.
const SEED_COUNT_VARIABLE: &str = "MODEL_SEED_COUNT";

#[derive(Clone, Default)]
struct Client {
    /// The numbers of the updates that it has.
    received: BTreeSet<usize>,
    /// What of `received` survives a crash.
    stored: BTreeSet<usize>,
    /// Its updates that are not in the backend's log, oldest first.
    outbox: Vec<usize>,
}

struct Execution<M: FieldMerge> {
    harness: Harness<M>,
    policy: ConflictPolicy,
    variant: Variant,
    /// Whether the backend's log orders the updates. Otherwise Lamport timestamps do, and clients
    /// receive updates in no causal order.
    is_server_ordered: bool,
    updates: Vec<Update<M>>,
    timestamps: Vec<usize>,
    log: Vec<usize>,
    clients: Vec<Client>,
}

impl<M: FieldMerge> Execution<M> {
    /// The replicas follow `policy`, and the contract declares `declared_policy`.
    fn generate(seed: u64, policy: ConflictPolicy, declared_policy: ConflictPolicy) -> Self {
        let mut execution = Self {
            harness: Harness::new(declared_policy),
            policy,
            variant: Variant {
                anchors_right: seed & 1 != 0,
                ignores_cyclic_moves: seed & 2 != 0 && policy.registers == RegisterPolicy::Causal,
                hides_deleted_parents: seed & 4 != 0,
                is_update_wins: false,
            },
            is_server_ordered: seed & 8 != 0 || policy.scope == ConflictScope::ServerWins,
            updates: Vec::new(),
            timestamps: Vec::new(),
            log: Vec::new(),
            clients: vec![Client::default(); CLIENT_COUNT],
        };
        let key = RandomKey::from_seed(Seed(seed));
        let all_kinds = Vec::from_iter(EditKind::list_model_kinds(M::NAME));
        // A few kinds get most edits, so that their conflicts are frequent.
        let frequent_kinds = [0, 1].map(|index| {
            all_kinds[key
                .derive_named("frequent")
                .derive(index)
                .draw_below(all_kinds.len() as u64) as usize]
                .clone()
        });
        let kinds: Vec<_> = all_kinds
            .iter()
            .chain(frequent_kinds.iter().cycle().take(12))
            .collect();
        for number in 0..EDIT_COUNT {
            let key = key.derive(number as u64);
            let draw =
                |name, bound: usize| key.derive_named(name).draw_below(bound as u64) as usize;
            let client = draw("client", CLIENT_COUNT);
            match draw("fault", 30) {
                0..=2 => execution.restart_client(client, false, key),
                3 => execution.restart_client(client, true, key),
                4..16 => execution.sync_client(client, key),
                _ => {}
            }
            let kind = kinds[draw("kind", kinds.len())].clone();
            let intent = create_intent(
                client as u32,
                kind,
                draw("target", 4) as u32,
                draw("selector", 1 << 30) as u32,
            );
            execution.harness.wall_clock_millis =
                (1_000_000 + 3 * number + 20 * client + draw("skew", 10)) as u64;
            execution.apply_edit(client, &intent, draw("sync", 3) > 0);
        }
        for client in 0..CLIENT_COUNT {
            execution.log.append(&mut execution.clients[client].outbox);
        }
        execution
    }

    fn sync_client(&mut self, client: usize, key: RandomKey) {
        let client = &mut self.clients[client];
        self.log.append(&mut client.outbox);
        let percent = [50, 100][key.derive_named("delivery").draw_below(2) as usize];
        let is_delivered = |number: &&usize| {
            self.is_server_ordered || key.derive(**number as u64).draw_below(100) < percent
        };
        client.received.extend(self.log.iter().filter(is_delivered));
        // A deletion covers its ancestors, so its author must have seen them.
        if self.policy.deletion == DeletionPolicy::UpdateWins {
            let ancestors = client
                .received
                .iter()
                .flat_map(|&number| &self.updates[number].ancestors);
            let ancestors: Vec<usize> = ancestors
                .filter(|number| self.log.contains(number))
                .copied()
                .collect();
            client.received.extend(ancestors);
        }
    }

    /// An update that the device loses may have left it in a message.
    fn restart_client(&mut self, index: usize, is_wiped: bool, key: RandomKey) {
        self.harness.restart_client(index as u32, is_wiped);
        let client = &mut self.clients[index];
        if is_wiped {
            client.stored.clear();
        }
        client.received = client.stored.clone();
        if client
            .outbox
            .iter()
            .all(|number| client.stored.contains(number))
        {
            return;
        }
        let lost_updates = client
            .outbox
            .iter()
            .filter(|number| !client.stored.contains(number));
        for &number in lost_updates {
            self.harness
                .set_requirement(number as u32, Requirement::Optional);
        }
        let sent_count = key
            .derive_named("sent")
            .draw_below(client.outbox.len() as u64 + 1);
        self.log.extend(client.outbox.drain(..sent_count as usize));
        client
            .outbox
            .retain(|number| client.stored.contains(number));
    }

    fn apply_edit(&mut self, index: usize, intent: &EditIntent, is_synced: bool) {
        let number = self.updates.len();
        let client = &self.clients[index];
        let applied_updates = self.list_applied_updates(&client.received);
        let seen = compute_state(&applied_updates, self.policy, self.variant);
        let applied_items: Vec<_> = applied_updates
            .iter()
            .map(|update| (update.item, update.number))
            .collect();
        let wall_clock_millis = self.harness.wall_clock_millis;
        let edit = self.harness.prepare_edit(intent, &seen);
        let (item, effect) = M::classify_edit(&edit);
        let mut state = seen.clone();
        M::apply_edit(&edit, &mut state);
        let dependencies = client
            .received
            .iter()
            .flat_map(|&number| &self.updates[number].ancestors);
        let ancestors = client
            .received
            .iter()
            .chain(dependencies)
            .copied()
            .collect();
        let timestamp = client
            .received
            .iter()
            .map(|&number| self.timestamps[number])
            .max();
        self.timestamps.push(timestamp.unwrap_or(0) + 1);
        self.updates.push(Update {
            number,
            item,
            effect,
            operation: M::create_operation(edit, &seen, self.variant),
            version: state.remove(&item),
            base: applied_items
                .iter()
                .rfind(|entry| entry.0 == item)
                .map(|entry| entry.1),
            ancestors,
            wall_clock_millis,
        });
        let client = &mut self.clients[index];
        client.received.insert(number);
        client.outbox.push(number);
        if is_synced {
            client.stored = client.received.clone();
            self.harness.acknowledge_locally(number as u32);
        }
    }

    fn list_applied_updates(&self, received: &BTreeSet<usize>) -> Vec<&Update<M>> {
        let mut updates: Vec<_> = received
            .iter()
            .map(|&number| &self.updates[number])
            .collect();
        if !self.is_server_ordered {
            updates.sort_by_key(|update| self.timestamps[update.number]);
            return updates;
        }
        // The replica has a prefix of the log, and its own updates on top.
        let prefix: Vec<_> = self
            .log
            .iter()
            .take_while(|number| received.contains(number))
            .collect();
        updates.retain(|update| !prefix.contains(&&update.number));
        let mut applied_updates: Vec<_> = prefix
            .iter()
            .map(|&&number| &self.updates[number])
            .collect();
        if self.policy.scope == ConflictScope::ServerWins {
            applied_updates = select_accepted_updates(&applied_updates);
        }
        applied_updates.extend(updates);
        applied_updates
    }

    fn compute_final_state(&self) -> NotebookState<M> {
        let updates = self.list_applied_updates(&self.log.iter().copied().collect());
        compute_state(&updates, self.policy, self.variant)
    }
}

pub fn list_policies() -> Vec<ConflictPolicy> {
    let mut policies = Vec::new();
    for registers in [RegisterPolicy::Causal, RegisterPolicy::WallClock] {
        for scope in [
            ConflictScope::PerField,
            ConflictScope::PerRow,
            ConflictScope::ServerWins,
        ] {
            for deletion in [
                DeletionPolicy::DeleteWins,
                DeletionPolicy::UpdateWins,
                DeletionPolicy::LastWriterWins,
            ] {
                policies.push(ConflictPolicy {
                    registers,
                    scope,
                    deletion,
                });
            }
        }
    }
    policies
}

fn assert_correct_replicas_pass<M: FieldMerge>() {
    let seed_count = std::env::var(SEED_COUNT_VARIABLE).map_or(96, |text| text.parse().unwrap());
    let mut failures = Vec::new();
    for policy in list_policies() {
        failures.extend((0..seed_count).find_map(|seed| {
            let mut execution = Execution::<M>::generate(seed, policy, policy);
            let state = execution.compute_final_state();
            let violation = execution.harness.check_state(&state).err()?;
            Some(format!("{policy:?}, seed {seed}: {}", violation.message))
        }));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_correct_notebook_replica_of_each_policy_passes() {
    assert_correct_replicas_pass::<NotebookModel>();
}

#[test]
fn a_correct_row_replica_of_each_policy_passes() {
    assert_correct_replicas_pass::<RowModel>();
}

/// Asserts that some seed of a replica that follows `policy` fails under `declared_policy`.
fn assert_policies_differ<M: FieldMerge>(policy: ConflictPolicy, declared_policy: ConflictPolicy) {
    let fails = |seed| {
        let mut execution = Execution::<M>::generate(seed, policy, declared_policy);
        let state = execution.compute_final_state();
        execution.harness.check_state(&state).is_err()
    };
    assert!(
        (0..300).any(fails),
        "{} {policy:?} passes as {declared_policy:?}",
        M::NAME
    );
}

#[test]
fn a_replica_fails_under_each_policy_that_differs_in_one_choice() {
    let policies = list_policies();
    let policies = policies
        .iter()
        .filter(|policy| policy.scope != ConflictScope::ServerWins);
    for (&policy, &declared) in policies
        .clone()
        .flat_map(|policy| policies.clone().map(move |declared| (policy, declared)))
    {
        let differences = [
            policy.registers != declared.registers,
            policy.scope != declared.scope,
            policy.deletion != declared.deletion,
        ];
        // Of a concurrent update and deletion, causal `LastWriterWins` lets either win.
        let is_permitted = policy.deletion != declared.deletion
            && declared.deletion == DeletionPolicy::LastWriterWins
            && declared.registers == RegisterPolicy::Causal;
        // Under the wall clock, `UpdateWins` leaves every other conflict open.
        let is_subsumed = declared.registers == RegisterPolicy::WallClock
            && policy.deletion == DeletionPolicy::LastWriterWins
            && declared.deletion == DeletionPolicy::UpdateWins;
        if differences.iter().filter(|&&differs| differs).count() == 1
            && !is_permitted
            && !is_subsumed
        {
            assert_policies_differ::<NotebookModel>(policy, declared);
            assert_policies_differ::<RowModel>(policy, declared);
        }
    }
}
