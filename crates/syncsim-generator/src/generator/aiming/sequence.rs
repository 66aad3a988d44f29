//! Sequences of faults around one edit, and the function that turns one into steps.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::action::{self, TabChange};
use syncsim_core::plan::{
    CrashTrigger, EffectKind, StorageCondition, StorageFailure, UnsyncedWrites,
};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::targeting::EditTarget;
use crate::generator::faults::is_fault_stated;
use crate::generator::{Generator, choose_value};

const RELOAD_DOWNTIME: VirtualDuration = VirtualDuration::from_millis(1);

pub(super) type Sequence = &'static [Element];

/// An element moves the [`Cursor`], or adds a fault where the cursor is.
pub(super) enum Element {
    /// Continues with one of the sequences. The name selects the random value.
    OneOf(&'static str, &'static [Sequence]),
    /// Continues with the first sequence if a chain may have the fault, and otherwise with the second.
    IfAllowed(FaultKind, Sequence, Sequence),
    /// Runs the sequence with a key that is derived by the name, and then restores the cursor.
    Scope(&'static str, Sequence),
    /// Continues with the key of a pair's second fault.
    UseSecondKey,
    SelectBackend,
    SelectAuthor,
    /// Selects another member of the edit's notebook.
    SelectPeer,

    /// Waits for a log-uniform number of milliseconds.
    Wait(u64, u64),
    WaitForPersistence,
    /// Waits for the downtime of the fault that has the current key.
    WaitForRestart,
    /// Returns to the barrier if the cursor is past it. A step after the barrier is dropped.
    StopAtBarrier,
    /// Lets later faults aim at the author's return.
    RecordReturn,

    /// Crashes the node at one of the triggers, which are effects with their counts, or without any at
    /// once. The unsynced writes get one of the modes, or without any that of a drawn power loss.
    Crash(&'static [(EffectKind, u32)], &'static [UnsyncedWrites]),
    Wipe,
    /// Restores a backup that precedes the edit.
    Restore,
    /// An outage with a pair's second key, which outlasts the restart by at least this time.
    OutageOverRestart(VirtualDuration),
    /// An outage from the edit until after the cursor.
    OutageSinceEdit,
    /// An outage of each peer from the edit until `extension` after the cursor, unless there are more
    /// than `max_peer_count`.
    PeerOutagesSinceEdit {
        extension: VirtualDuration,
        max_peer_count: usize,
    },
    /// Gives the edit to a tab, and closes that tab.
    CloseAuthorTab,
    /// Reloads the tab that has been given the edit, so that it starts at the time of the edit.
    ReloadAuthorTab,
    /// In half of the sequences, writes fail for the first half of the time since the edit.
    FailWritesSinceEdit,
}

/// The time, the node and the random key of a sequence's next fault.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    edit: EditTarget,
    pub time: VirtualTime,
    node: NodeId,
    pub key: RandomKey,
    pub second_key: RandomKey,
}

impl Cursor {
    /// Returns a cursor at the time and on the author of `edit`.
    pub fn new(edit: EditTarget, key: RandomKey) -> Self {
        Self {
            edit,
            time: edit.time,
            node: edit.client.into(),
            key,
            second_key: key,
        }
    }

    /// Returns the index of the edit among the generator's steps.
    pub fn get_edit_index(&self) -> usize {
        self.edit.step_index as usize
    }

    fn get_client(&self) -> ClientId {
        match self.node {
            NodeId::Client(client) => client,
            NodeId::Backend => unreachable!("a sequence selects a client for a client's fault"),
        }
    }
}

impl Generator<'_> {
    pub(super) fn add_sequence(&mut self, sequence: Sequence, cursor: &mut Cursor) {
        for element in sequence {
            self.apply_element(element, cursor);
        }
    }

    /// Returns whether the scenario states `kind` and the contract allows it, whatever the swarm selects.
    pub(super) fn may_chain_fault(&self, kind: FaultKind) -> bool {
        is_fault_stated(self.scenario, kind) && self.features.is_fault_allowed(kind)
    }

    fn apply_element(&mut self, element: &Element, cursor: &mut Cursor) {
        let Cursor {
            edit, time, key, ..
        } = *cursor;
        let elapsed = time - edit.time;
        match *element {
            Element::OneOf(name, sequences) => {
                self.add_sequence(choose_value(key.derive_named(name), sequences), cursor)
            }
            Element::IfAllowed(kind, sequence, _) if self.may_chain_fault(kind) => {
                self.add_sequence(sequence, cursor)
            }
            Element::IfAllowed(_, _, sequence) => self.add_sequence(sequence, cursor),
            Element::Scope(name, sequence) => {
                let key = key.derive_named(name);
                self.add_sequence(sequence, &mut Cursor { key, ..*cursor });
            }
            Element::UseSecondKey => cursor.key = cursor.second_key,
            Element::SelectBackend => cursor.node = NodeId::Backend,
            Element::SelectAuthor => cursor.node = edit.client.into(),
            Element::SelectPeer => {
                cursor.node = self
                    .targeting
                    .draw_peer(edit.client, edit.notebook, key)
                    .into()
            }
            Element::Wait(min_millis, max_millis) => {
                let [min, max] = [min_millis, max_millis].map(VirtualDuration::from_millis);
                cursor.time =
                    time + Distribution::LogUniform(min, max).sample(key.derive_named("delay"));
            }
            Element::WaitForPersistence => {
                cursor.time = time
                    + self
                        .features
                        .contracts
                        .get_contract(cursor.node)
                        .persistence_delay
            }
            Element::WaitForRestart => cursor.time = time + self.draw_downtime(key),
            Element::StopAtBarrier => cursor.time = time.min(self.end),
            Element::RecordReturn => self.targeting.record_return(time, edit.client),
            Element::Crash(triggers, modes) => self.add_sequence_crash(cursor, triggers, modes),
            Element::Wipe => {
                let wipe = action::Wipe {
                    client: cursor.get_client(),
                    downtime: self.draw_downtime(key),
                };
                self.add_step(time, wipe.into());
            }
            Element::Restore => {
                let backup_age = self.draw_backup_age(key).max(elapsed);
                let backup_time = VirtualTime(time.0.saturating_sub(backup_age.0));
                let restore = action::Restore {
                    client: cursor.get_client(),
                    backup_age: time - backup_time,
                    downtime: self.draw_downtime(key),
                };
                self.add_step(backup_time, restore.into());
            }
            Element::OutageOverRestart(extension) => {
                let duration = (self.draw_outage_duration(cursor.second_key))
                    .max(self.draw_downtime(key) + extension);
                self.add_offline_period(time, cursor.get_client(), duration, cursor.second_key);
            }
            Element::OutageSinceEdit => {
                let duration = elapsed + self.draw_outage_duration(key);
                self.add_offline_period(edit.time, cursor.get_client(), duration, key);
            }
            Element::PeerOutagesSinceEdit {
                extension,
                max_peer_count,
            } => {
                let peers = self.targeting.list_peers(edit.client, edit.notebook);
                for &peer in peers.iter().filter(|_| peers.len() <= max_peer_count) {
                    self.add_offline_period(
                        edit.time,
                        peer,
                        elapsed + extension,
                        key.derive(peer.0.into()),
                    );
                }
            }
            Element::CloseAuthorTab => {
                let tabs = self.topology.list_node_processes(edit.client.into());
                let tab = Some(choose_value(key.derive_named("tab"), &tabs));
                self.steps[cursor.get_edit_index()].process = tab;
                let close = action::Tab {
                    client: edit.client,
                    change: TabChange::Close,
                };
                self.add_process_step(time, close.into(), tab);
            }
            Element::ReloadAuthorTab => {
                let reload_time = VirtualTime(edit.time.0.saturating_sub(RELOAD_DOWNTIME.0));
                let reload = action::Tab {
                    client: edit.client,
                    change: TabChange::Reload(RELOAD_DOWNTIME),
                };
                let tab = self.steps[cursor.get_edit_index()].process;
                self.add_process_step(reload_time, reload.into(), tab);
            }
            Element::FailWritesSinceEdit => {
                self.add_failed_writes(edit, VirtualDuration(elapsed.0 / 2), key)
            }
        }
    }

    fn add_sequence_crash(
        &mut self,
        cursor: &Cursor,
        triggers: &[(EffectKind, u32)],
        modes: &[UnsyncedWrites],
    ) {
        let key = cursor.key;
        let trigger = (!triggers.is_empty()).then(|| {
            let (after_effect, count) = choose_value(key.derive_named("trigger"), triggers);
            CrashTrigger {
                after_effect,
                count,
            }
        });
        let crash = action::Crash {
            node: cursor.node,
            trigger,
            unsynced_writes: match modes {
                [] => self.draw_power_loss(key),
                modes => choose_value(key.derive_named("writes"), modes),
            },
            downtime: self.draw_downtime(key),
        };
        self.add_step(cursor.time, crash.into());
    }

    fn add_failed_writes(&mut self, edit: EditTarget, duration: VirtualDuration, key: RandomKey) {
        if self.scenario.storage.client_error_count.is_zero()
            || !self.features.is_fault_allowed(FaultKind::StorageError)
            || key.draw_below(2) == 0
        {
            return;
        }
        let failures = [
            StorageFailure::DiskFull,
            StorageFailure::Write,
            StorageFailure::Sync,
        ];
        let error = action::StorageError {
            node: edit.client.into(),
            condition: StorageCondition {
                failure: choose_value(key.derive_named("failure"), &failures),
                skip_count: 0,
                is_transient: false,
            },
            duration,
        };
        self.add_step(edit.time, error.into());
    }
}
