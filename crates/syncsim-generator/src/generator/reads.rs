//! Reads of a client's notebooks, for the `view` oracle.
//!
//! A read can make an engine fetch or merge, which hides some bugs, so half of the seeds have none.
//! The number of reads does not grow with the plan, because each one costs as much as its notebooks
//! are large.

use std::collections::BTreeMap;

use syncsim_core::contract::EditKind;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::{Action, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::{Generator, choose_value};

/// The most edits and the most restarts that reads are aimed at.
const MAX_AIMED_COUNT: usize = 8;
/// A plan with more edits than this has proportionally fewer reads, down to `MIN_AIMED_COUNT`.
const FULL_RATE_EDIT_COUNT: usize = 1_000;
const MIN_AIMED_COUNT: usize = 3;
/// The delays of a second read: within a round trip, and beyond each timeout of the oracle.
const READ_DELAYS: [VirtualDuration; 5] = [
    VirtualDuration::from_millis(30),
    VirtualDuration::from_secs(1),
    VirtualDuration::from_secs(20),
    VirtualDuration::from_secs(20),
    VirtualDuration::from_secs(300),
];
/// The time after a restart by which a client has loaded its storage, even with slow syncs.
pub(super) const LOAD_TIME: VirtualDuration = VirtualDuration::from_secs(25);

/// A client that stops at `stopped_at` and starts again at `started_at`.
#[derive(Clone, Copy)]
struct Restart {
    client: ClientId,
    stopped_at: VirtualTime,
    started_at: VirtualTime,
}

impl Generator<'_> {
    /// Adds the reads to a plan that is otherwise complete.
    pub(super) fn add_reads(&mut self) {
        let key = self.key.derive_named("reads");
        let mut edit_kinds = self.features.contract.edit_kinds.iter();
        let has_custom_model = self.features.contract.schema.is_none()
            && edit_kinds.all(|kind| matches!(kind, EditKind::Custom(_)));
        if has_custom_model || self.edit_count == 0 || key.draw_bool(Probability::from_percent(50))
        {
            return;
        }
        let count = (MAX_AIMED_COUNT * FULL_RATE_EDIT_COUNT / self.edit_count)
            .clamp(MIN_AIMED_COUNT, MAX_AIMED_COUNT);
        let restarts = self.select_restarts(count, key.derive_named("restarts"));
        for (index, restart) in (0..).zip(restarts) {
            self.add_restart_reads(restart, key.derive_named("restart").derive(index));
        }
        for index in 0..count.min(self.edit_count) {
            self.add_edit_reads(key.derive_named("edit").derive(index as u64));
        }
    }

    /// Adds reads that follow one edit through its confirmation, or through its arrival on a peer.
    fn add_edit_reads(&mut self, key: RandomKey) {
        let draw_edit = |name| {
            let step =
                &self.steps[key.derive_named(name).draw_below(self.edit_count as u64) as usize];
            (
                step.at,
                step.action
                    .get_edit()
                    .expect("the edits are the first steps"),
            )
        };
        let (at, edit) = draw_edit("edit");
        let (_, other_edit) = draw_edit("peer");
        let reads_peer =
            other_edit.notebook == edit.notebook && key.draw_bool(Probability::from_percent(50));
        let client = if reads_peer {
            other_edit.client
        } else {
            edit.client
        };
        let message_count = choose_value(key.derive_named("message_count"), &[0, 2, 3, 6]);
        self.add_read(at + VirtualDuration(1), client, message_count);
        self.add_read(
            at + choose_value(key.derive_named("delay"), &READ_DELAYS),
            client,
            0,
        );
    }

    /// Adds reads before the persistence delay that precedes a restart, at the start, and once the
    /// client has loaded its storage.
    fn add_restart_reads(&mut self, restart: Restart, key: RandomKey) {
        let lead_time = self
            .features
            .contracts
            .get_contract(restart.client)
            .persistence_delay
            + LOAD_TIME;
        if let Some(time) = restart.stopped_at.0.checked_sub(lead_time.0) {
            self.add_read(VirtualTime(time), restart.client, 0);
        }
        let message_count = choose_value(key, &[0, 0, 3]);
        self.add_read(
            restart.started_at + VirtualDuration(1),
            restart.client,
            message_count,
        );
        self.add_read(restart.started_at + LOAD_TIME, restart.client, 0);
    }

    pub(super) fn add_read(&mut self, at: VirtualTime, client: ClientId, message_count: u32) {
        self.add_step(
            at,
            Action::Read(action::Read {
                client,
                message_count,
            }),
        );
    }

    /// Returns up to `count` restarts. Two in three are of an offline client, if there are enough.
    fn select_restarts(&self, count: usize, key: RandomKey) -> Vec<Restart> {
        let mut offline_periods = BTreeMap::<ClientId, Vec<_>>::new();
        let mut restarts = Vec::new();
        for step in &self.steps {
            let Some(NodeId::Client(client)) = step.action.find_node() else {
                continue;
            };
            if let Action::Offline(offline) = step.action {
                let periods = offline_periods.entry(client).or_default();
                periods.push(step.at..step.at + offline.duration);
            }
            if !step.action.as_kind().restarts_process() {
                continue;
            }
            let started_at = step
                .action
                .list_durations()
                .fold(step.at, |time, duration| time + duration);
            restarts.push(Restart {
                client,
                stopped_at: step.at,
                started_at,
            });
        }
        restarts.sort_by_cached_key(|restart| {
            key.derive(restart.client.0.into())
                .derive(restart.stopped_at.0)
        });
        let (mut selected, others): (Vec<_>, Vec<_>) =
            restarts.into_iter().partition(|restart: &Restart| {
                let mut periods = offline_periods.get(&restart.client).into_iter().flatten();
                periods.any(|period| {
                    period.start <= restart.started_at
                        && restart.started_at + LOAD_TIME < period.end
                })
            });
        selected.truncate((count * 2 / 3).max(count.saturating_sub(others.len())));
        selected.extend(others);
        selected.truncate(count);
        selected
    }
}
