//! Absences: offline periods of days to months.
//!
//! Nearly all of a long plan's time passes in its pauses. An aimed absence spans the longest one, so
//! that the edits which the client has missed are old when it returns, and the backend may have
//! dropped their history or their tombstones.

use std::ops::Range;

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::ClientId;
use syncsim_core::plan::{EditIntent, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::{Generator, choose_value};
use syncsim_core::contract::{ItemEffect, get_item_effect};

/// The time after the pause at which the client returns from an aimed absence.
const RETURN_DELAY: Distribution<VirtualDuration> = Distribution::LogUniform(
    VirtualDuration::from_secs(1),
    VirtualDuration::from_secs(3_600),
);

impl Generator<'_> {
    pub(super) fn add_absences(&mut self, longest_pause: Option<Range<VirtualTime>>) {
        let connectivity = &self.scenario.connectivity;
        let (min_duration, max_duration) = connectivity.absence_duration.get_bounds();
        let pause = longest_pause.filter(|pause| (pause.end - pause.start).0 >= min_duration);
        let mut targets = None;
        for key in self.draw_fault_keys("absences", FaultKind::Offline, &connectivity.absence_count)
        {
            let duration_key = key.derive_named("duration");
            if let Some(pause) = &pause
                && self.targeting.draw_is_aimed(key.derive_named("aimed"))
                && let targets = targets.get_or_insert_with(|| self.list_targets(pause.start))
                && !targets.is_empty()
            {
                let (at, client) = self.draw_absent_client(choose_value(key, targets), key);
                let return_time = pause.end + RETURN_DELAY.sample(duration_key);
                let duration = (return_time - at).min(VirtualDuration(max_duration));
                self.add_offline_period(at, client, duration, key);
            } else {
                let (at, edit) = self.get_edit(key.draw_below(self.edit_count as u64) as usize);
                let duration = connectivity.absence_duration.sample(duration_key);
                self.add_offline_period(at, edit.client, duration, key);
            }
        }
    }

    /// Returns the indexes of the deletions until `end`, or of all edits if there is no deletion.
    fn list_targets(&self, end: VirtualTime) -> Vec<usize> {
        let indexes = 0..self.steps[..self.edit_count].partition_point(|edit| edit.at <= end);
        let is_deletion =
            |&index: &usize| get_item_effect(&self.get_edit(index).1.kind) == ItemEffect::Delete;
        let deletions: Vec<_> = indexes.clone().filter(is_deletion).collect();
        if deletions.is_empty() {
            indexes.collect()
        } else {
            deletions
        }
    }

    /// Returns the time of the edit `index`, and another member of its notebook if there is one.
    fn draw_absent_client(&self, index: usize, key: RandomKey) -> (VirtualTime, ClientId) {
        let (at, edit) = self.get_edit(index);
        (
            at,
            self.targeting.draw_peer(edit.client, edit.notebook, key),
        )
    }

    fn get_edit(&self, index: usize) -> (VirtualTime, &EditIntent) {
        let Step { at, action, .. } = &self.steps[index];
        (
            *at,
            action.get_edit().expect("the edits precede the faults"),
        )
    }
}
