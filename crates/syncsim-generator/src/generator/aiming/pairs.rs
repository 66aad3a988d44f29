//! Pairs of faults in which one destroys or cuts off the copy that would have repaired the other.
//!
//! Two independent faults almost never hit the same edit in the right order. A pair takes both of
//! its faults from the scenario's counts, so a plan has no more faults than the scenario states.

use syncsim_core::contract::FaultKind;
use syncsim_core::plan::EffectKind::{Acknowledgement, Send, SyncStart};
use syncsim_core::plan::UnsyncedWrites::{Keep, Lose};
use syncsim_core::random::RandomKey;
use syncsim_core::time::VirtualDuration;

use super::fault_keys::FaultKeys;
use super::sequence::Element::{self, *};
use super::sequence::{Cursor, Sequence};
use crate::generator::Generator;

/// One in this many of the possible aimed pairs of each kind is formed.
const PAIR_DIVISOR: u64 = 3;

/// A client restarts without a network, so it has only its own disk.
const OFFLINE_RESTART: Sequence = &[OneOf(
    "author",
    &[
        // The author loses power as it acknowledges the edit.
        &[RESTART_OUTAGE, Crash(&[(Acknowledgement, 1)], &[])],
        // A peer's process crashes once it must have received the edit, even by polling, and stored it.
        &[
            SelectPeer,
            Wait(40_000, 300_000),
            WaitForPersistence,
            StopAtBarrier,
            RESTART_OUTAGE,
            Crash(&[], &[Keep]),
        ],
    ],
)];
const RESTART_OUTAGE: Element = OutageOverRestart(VirtualDuration::from_secs(30));

/// A process crashes between a write and its sync. Its successor reads that write and may act on it,
/// and then the device loses power: at its next sync or promise, or once it has answered a retry.
macro_rules! power_loss_after_crash {
    ($select_node:expr, $promise:expr) => {
        &[
            $select_node,
            Crash(&[(SyncStart, 1)], &[Keep]),
            WaitForRestart,
            UseSecondKey,
            OneOf(
                "trigger",
                &[
                    &[Crash(&[(SyncStart, 1)], &[])],
                    &[Crash(&[($promise, 1)], &[])],
                    &[Wait(100, 120_000), Crash(&[(SyncStart, 1)], &[])],
                    &[Wait(100, 120_000), Crash(&[], &[])],
                ],
            ),
            WaitForRestart,
            RecordReturn,
        ]
    };
}

/// The backend loses power right after it has answered an edit. Once the author has had the answer, it
/// loses the copy that it would have sent again.
macro_rules! loss_of_both_copies {
    ($author_fault:expr) => {
        &[
            SelectBackend,
            Crash(&[(Send, 1), (Send, 1), (Send, 2), (Send, 3)], &[Lose]),
            SelectAuthor,
            UseSecondKey,
            Wait(100, 5_000),
            $author_fault,
            WaitForRestart,
            RecordReturn,
        ]
    };
}

/// The kinds of the first and the second fault of each pair, and its sequence.
const PAIRS: [(FaultKind, FaultKind, Sequence); 6] = {
    use FaultKind::{BackendCrash, ClientCrash};
    [
        (ClientCrash, FaultKind::Offline, OFFLINE_RESTART),
        (
            BackendCrash,
            BackendCrash,
            power_loss_after_crash!(SelectBackend, Send),
        ),
        (
            ClientCrash,
            ClientCrash,
            power_loss_after_crash!(SelectAuthor, Acknowledgement),
        ),
        (BackendCrash, FaultKind::Wipe, loss_of_both_copies!(Wipe)),
        (
            BackendCrash,
            FaultKind::Restore,
            loss_of_both_copies!(Restore),
        ),
        (
            BackendCrash,
            ClientCrash,
            loss_of_both_copies!(Crash(&[], &[Lose])),
        ),
    ]
};

impl Generator<'_> {
    /// Adds the pairs, and returns the faults that remain to be added one by one.
    pub(in crate::generator) fn add_fault_pairs(&mut self) -> FaultKeys {
        let mut keys = self.draw_pairable_faults();
        for (first_kind, second_kind, sequence) in PAIRS {
            let second_keys = keys.list_keys(second_kind);
            let pair_count = self.draw_pair_count(match first_kind == second_kind {
                true => &second_keys[second_keys.len().div_ceil(2)..],
                false => &second_keys[..second_keys.len().min(keys.list_keys(first_kind).len())],
            });
            let client_fault = if first_kind.is_backend_fault() {
                second_kind
            } else {
                first_kind
            };
            let first_keys = keys.take_keys(first_kind, pair_count);
            for (key, second_key) in first_keys
                .into_iter()
                .zip(keys.take_keys(second_kind, pair_count))
            {
                let mut cursor = Cursor::new(self.targeting.draw_edit(client_fault, key), key);
                cursor.second_key = second_key;
                self.add_sequence(sequence, &mut cursor);
            }
        }
        keys
    }

    fn draw_pairable_faults(&self) -> FaultKeys {
        let crashes = &self.scenario.crashes;
        let devices = &self.scenario.devices;
        let counts = [
            (
                "backend_crashes",
                FaultKind::BackendCrash,
                &crashes.backend_crash_count,
            ),
            (
                "client_crashes",
                FaultKind::ClientCrash,
                &crashes.client_crash_count,
            ),
            (
                "outages",
                FaultKind::Offline,
                &self.scenario.connectivity.outage_count,
            ),
            ("wipes", FaultKind::Wipe, &devices.wipe_count),
            ("restores", FaultKind::Restore, &devices.restore_count),
        ];
        FaultKeys(
            counts
                .map(|(name, kind, count)| {
                    (kind, self.draw_fault_keys(name, kind, count).collect())
                })
                .into(),
        )
    }

    /// `keys` has one key for each possible pair.
    fn draw_pair_count(&self, keys: &[RandomKey]) -> usize {
        let is_paired = |key: &&RandomKey| {
            let key = key.derive_named("pair");
            self.targeting.draw_is_aimed(key) && key.derive(0).draw_below(PAIR_DIVISOR) == 0
        };
        keys.iter().filter(is_paired).count()
    }
}
