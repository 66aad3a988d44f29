//! Chains of up to four faults that interrupt code which rarely runs, and remove what would repair it.
//!
//! Swarm variation seldom enables all faults of a chain in a seed that has few others, and every other
//! fault may repair the damage. So a chain does not depend on that selection. Only swarm seeds have
//! chains, beyond the scenario's counts, and only of faults that it states and the contract allows.

use std::collections::BTreeSet;

use syncsim_core::contract::FaultKind::{self, BackendCrash, ClientCrash, Offline, Tab, TornWrite};
use syncsim_core::plan::EffectKind::{Delete, FileStart, Send, Storage, SyncCompletion, Write};
use syncsim_core::plan::UnsyncedWrites::{Keep, Tear};
use syncsim_core::plan::action::{self, TabChange};
use syncsim_core::plan::{Action, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::sequence::Element::*;
use super::sequence::{Cursor, Sequence};
use super::targeting::list_edits;
use crate::generator::Generator;

struct Chain {
    name: &'static str,
    required_fault: FaultKind,
    /// Returns where the chain can begin.
    list_cursors: fn(&Generator<'_>, RandomKey) -> Vec<Cursor>,
    /// One in this many of those gets the chain.
    divisor: u64,
    sequence: Sequence,
}

const CHAINS: [Chain; 5] = [
    // A power loss tears a file that is being written, and another crash follows the next rename. The
    // second start reads what the compaction after the first has made of the torn file, before a third
    // compaction replaces it. An engine without files fires neither trigger.
    Chain {
        name: "compaction",
        required_fault: TornWrite,
        list_cursors: select_early_edit,
        divisor: 4,
        sequence: &[OneOf(
            "node",
            &[
                &[SelectBackend, IfAllowed(BackendCrash, TORN_COMPACTION, &[])],
                &[IfAllowed(ClientCrash, TORN_COMPACTION, &[])],
            ],
        )],
    },
    // After a restore of the backend, a client crashes while it prepares to upload its edits again. That
    // code runs once for each restore, within one round trip, so an independent crash misses it.
    Chain {
        name: "reupload",
        required_fault: ClientCrash,
        list_cursors: list_backend_restarts,
        divisor: 1,
        sequence: &[
            Scope("peers", &[IfAllowed(Offline, PEER_OUTAGES, &[])]),
            IfAllowed(
                BackendCrash,
                &[OneOf("upload", &[LOST_UPLOAD, CRASH_AT_WRITE])],
                CRASH_AT_WRITE,
            ),
        ],
    },
    // A tab makes its client's last edit offline and closes, so that another tab must upload the edit. If
    // the first attempt to store the edit fails, the other tabs must learn of a write that a retry has made.
    Chain {
        name: "handover",
        required_fault: Offline,
        list_cursors: list_last_edits_in_tabs,
        divisor: 2,
        sequence: &[
            Wait(1_000, 120_000),
            StopAtBarrier,
            OutageSinceEdit,
            CloseAuthorTab,
            Scope("error", &[FailWritesSinceEdit]),
        ],
    },
    // The backend's process crashes between writing the last edit and syncing it. Any later sync would
    // hide that its next start serves the page cache. The recovery stage supplies the power loss.
    Chain {
        name: "last_write",
        required_fault: BackendCrash,
        list_cursors: select_last_edit,
        divisor: 2,
        sequence: &[SelectBackend, Crash(&[(Write, 1)], &[Keep])],
    },
    // A tab makes its client's last edit before it has connected, and closes. The other tabs keep their
    // connections, so no reconnection makes them look for that edit.
    Chain {
        name: "connected_handover",
        required_fault: Tab,
        list_cursors: list_unaimed_last_edits,
        divisor: 1,
        sequence: &[Wait(5, 100), StopAtBarrier, CloseAuthorTab, ReloadAuthorTab],
    },
];

const TORN_COMPACTION: Sequence = &[
    Crash(&[(FileStart, 1)], &[Tear]),
    Crash(&[(Delete, 1)], &[Keep, Tear]),
];
/// Keeps the edit from the peers that could upload it in place of its author. The outages of more peers
/// would take over the plan.
const PEER_OUTAGES: Sequence = &[PeerOutagesSinceEdit {
    extension: VirtualDuration::from_secs(90),
    max_peer_count: 4,
}];
/// The backend tells a client of the restore, and is gone when that client uploads its edits.
const LOST_UPLOAD: Sequence = &[
    Scope(
        "backend",
        &[
            SelectBackend,
            Crash(&[(Send, 1), (Send, 1), (Send, 1), (Send, 2)], &[Keep]),
        ],
    ),
    Crash(&[(SyncCompletion, 1)], &[Keep]),
];
/// Only the process crashes, because a power loss would mostly undo the interrupted writes as a whole.
const CRASH_AT_WRITE: Sequence = &[Crash(
    &[
        (Write, 1),
        (Storage, 1),
        (Storage, 2),
        (Storage, 3),
        (SyncCompletion, 1),
    ],
    &[Keep],
)];

impl Generator<'_> {
    /// Adds the chains. The plan must have its tabs and its restores of the backend.
    pub(in crate::generator) fn add_fault_chains(&mut self) {
        let key = self.key.derive_named("fault_chains");
        if !self.features.is_swarm() || !self.targeting.draw_is_aimed(key) {
            return;
        }
        for chain in CHAINS {
            if !self.may_chain_fault(chain.required_fault) {
                continue;
            }
            for mut cursor in (chain.list_cursors)(self, key.derive_named(chain.name)) {
                if cursor.key.draw_below(chain.divisor) == 0 {
                    self.add_sequence(chain.sequence, &mut cursor);
                }
            }
        }
    }
}

/// Selects an edit of the first half, so that two compactions can follow.
fn select_early_edit(generator: &Generator<'_>, key: RandomKey) -> Vec<Cursor> {
    let edits = list_edits(&generator.steps);
    let index = key.derive_named("edit").draw_below(edits.len() as u64 / 2);
    Vec::from_iter(
        edits
            .get(index as usize)
            .map(|&edit| Cursor::new(edit, key)),
    )
}

fn select_last_edit(generator: &Generator<'_>, key: RandomKey) -> Vec<Cursor> {
    let edits = list_edits(&generator.steps);
    Vec::from_iter(edits.last().map(|&edit| Cursor::new(edit, key)))
}

/// Returns the backend's start after each restore, with the latest edit before that restore.
fn list_backend_restarts(generator: &Generator<'_>, key: RandomKey) -> Vec<Cursor> {
    let edits = list_edits(&generator.steps);
    let restarts = generator.steps.iter().filter_map(|step| {
        let Action::RestoreBackend(restore) = step.action else {
            return None;
        };
        let restore_time = step.at + restore.backup_age.unwrap_or_default();
        let edit = edits[..edits.partition_point(|edit| edit.time < restore_time)].last()?;
        Some((*edit, restore_time + restore.downtime))
    });
    let create_cursor = |(index, (edit, time))| {
        let mut cursor = Cursor::new(edit, key.derive(index));
        cursor.time = time;
        cursor
    };
    (0..).zip(restarts).map(create_cursor).collect()
}

/// Returns those of [`list_last_edits_in_tabs`] that no earlier chain has given to a tab. It omits a client
/// that is revoked, whose edit may be excused, and one with a tab that a reload would take out of its freeze.
fn list_unaimed_last_edits(generator: &Generator<'_>, key: RandomKey) -> Vec<Cursor> {
    let mut cursors = list_last_edits_in_tabs(generator, key);
    cursors.retain(|cursor| {
        let edit = &generator.steps[cursor.get_edit_index()];
        let is_conflicting = |step: &Step| match step.action {
            Action::Revoke(_) => true,
            Action::Tab(action::Tab {
                change: TabChange::Freeze(duration),
                ..
            }) => step.at + duration >= edit.at,
            _ => false,
        };
        let mut conflicts = generator.steps.iter().filter(|step| is_conflicting(step));
        edit.process.is_none()
            && conflicts.all(|step| step.action.find_node() != edit.action.find_node())
    });
    cursors
}

/// Returns the last edit of each client that opens a tab, if the scenario closes tabs.
fn list_last_edits_in_tabs(generator: &Generator<'_>, key: RandomKey) -> Vec<Cursor> {
    if generator.scenario.devices.tab_change_count.is_zero() {
        return Vec::new();
    }
    let mut clients: BTreeSet<_> = (generator.steps.iter())
        .filter_map(|step| match step.action {
            Action::Tab(tab) => Some(tab.client),
            _ => None,
        })
        .collect();
    (list_edits(&generator.steps).iter().rev())
        .filter(|edit| clients.remove(&edit.client))
        .map(|&edit| Cursor::new(edit, key.derive(edit.client.0.into())))
        .collect()
}
