//! Removes one machine's records from the evidence of a seed.

use syncsim_farm::id::MachineId;
use syncsim_farm::message::{DiscardedRecords, ShrinkState};
use syncsim_farm::record::{ResultRecord, ShrinkResult};
use syncsim_farm::verdict::{Fingerprint, Verdict};

use crate::state::seed::{SeedDetail, SeedState};
use crate::state::slot::Slot;

impl SeedState {
    /// Returns the machine of each record, with repetitions.
    pub(in crate::state) fn list_machines(&self) -> impl Iterator<Item = MachineId> {
        let origins = self.slot.origins.iter().chain(&self.detail.origins);
        origins
            .map(|origin| origin.machine)
            .chain(self.detail.attempt_machines.iter().copied())
            .chain(self.detail.list_shrink_machines().copied())
    }

    pub(super) fn has_record_of(&self, machine: MachineId) -> bool {
        self.list_machines().any(|other| other == machine)
    }

    /// Returns whether the campaign has a result that differs from all those that the seed stores.
    pub(super) fn has_unstored_result(&self) -> bool {
        let stored_count = self.detail.results.len().max(1);
        (self.slot.origins.iter()).any(|origin| usize::from(origin.record_index) >= stored_count)
    }

    /// Makes the evidence what it would be had `machines` reported nothing, and returns what that
    /// removes. The caller decides the verdict.
    pub(super) fn remove_records(&mut self, machines: &[MachineId]) -> Option<DiscardedRecords> {
        let is_discarded = |machine: &MachineId| machines.contains(machine);
        let mut discarded = DiscardedRecords::default();
        let mut remaining = Self {
            seed: self.seed,
            slot: Slot {
                has_detail: self.slot.has_detail,
                distrusts_shared_results: self.slot.distrusts_shared_results,
                ..Slot::default()
            },
            detail: SeedDetail::default(),
        };
        self.split_results(machines, &mut remaining, &mut discarded.results)?;

        // The ID of an attempt derives from the number of earlier ones, so a remaining attempt
        // could be taken for the next one.
        let detail = &mut remaining.detail;
        if self.detail.attempt_machines.iter().any(is_discarded) {
            discarded.attempts = self.detail.attempts.clone();
        } else {
            detail.attempts = self.detail.attempts.clone();
            detail.attempt_machines = self.detail.attempt_machines.clone();
            detail.attempt_count_at_result = self.detail.attempt_count_at_result;
        }
        match &self.detail.shrink {
            ShrinkState::Ended(result) if self.detail.list_shrink_machines().any(is_discarded) => {
                discarded.shrink = Some(result.clone());
            }
            ShrinkState::AttemptsExhausted if !discarded.attempts.is_empty() => {}
            shrink => {
                detail.shrink = shrink.clone();
                detail.shrink_machine = self.detail.shrink_machine;
                detail.shrink_helpers = self.detail.shrink_helpers.clone();
                detail.contradicted_failure = self.detail.contradicted_failure;
            }
        }
        *self = remaining;
        Some(discarded)
    }

    /// Removes another machine's shrink state if the hang or failure that it is about was in
    /// `previous` and is now discarded.
    pub(super) fn remove_unfounded_shrink(&mut self, previous: &Self) {
        let is_unfounded = match self.detail.shrink {
            ShrinkState::Ended(ShrinkResult::Nondeterminism { .. }) => {
                self.has_lost_shrunk_failure(previous)
            }
            _ => previous.detail.has_hang_attempts() && !self.detail.has_hang_attempts(),
        };
        if is_unfounded {
            self.detail.reset_shrink();
        }
    }

    fn has_lost_shrunk_failure(&self, previous: &Self) -> bool {
        let remaining = Vec::from_iter(self.list_results().iter().map(Fingerprint::from));
        if let Some(failure) = &self.detail.contradicted_failure {
            return !remaining.contains(failure);
        }
        // A mismatch from before version 4 contradicts the first result, or a copy from the campaign that found it.
        let own_origins = previous.slot.list_origins();
        let is_own = |index| {
            own_origins
                .iter()
                .any(|origin| origin.record_index == index)
        };
        let results = previous.detail.results.iter().map(Fingerprint::from);
        remaining.is_empty()
            || (0..).zip(results).any(|(index, result)| {
                matches!(result.outcome, Verdict::Fail(_))
                    && (index == 0 || !is_own(index))
                    && !remaining.contains(&result)
            })
    }

    /// Before version 4, a discard could leave `nondeterminism` and remove all its evidence. Makes
    /// such a seed pending and returns true. It restores the verdict of `previous.detail`.
    pub(super) fn reset_unfounded_verdict(&mut self, previous: &mut Self) -> bool {
        let is_unfounded =
            self.slot.verdict == Some(Verdict::NONDETERMINISM) && !self.slot.has_detail;
        if is_unfounded {
            previous.detail.verdict = previous.slot.verdict;
            self.slot.verdict = None;
        }
        is_unfounded
    }

    /// Returns `None` if that would lose a mismatch among the results of other machines.
    fn split_results(
        &self,
        machines: &[MachineId],
        remaining: &mut Self,
        discarded: &mut Vec<ResultRecord>,
    ) -> Option<()> {
        let records = self.list_results();
        let own_origins = self.slot.list_origins();
        let mut has_unstored_result = false;
        let own_results = self.slot.execution_ids.iter().zip(&own_origins);
        for (index, (&execution_id, origin)) in own_results.enumerate() {
            let Some(record) = records.get(usize::from(origin.record_index)) else {
                has_unstored_result |= !machines.contains(&origin.machine);
                continue;
            };
            let record = ResultRecord {
                execution_id,
                ..record.clone()
            };
            if machines.contains(&origin.machine) {
                discarded.push(record);
            } else {
                let coverage = self.slot.get_coverage(index);
                remaining.add_result(&record, origin.machine, coverage, self.slot.get_path(index));
            }
        }
        let origins = self.list_origins().into_iter();
        for origin in origins.filter(|origin| !own_origins.contains(origin)) {
            let record = &records[usize::from(origin.record_index)];
            if machines.contains(&origin.machine) {
                discarded.push(record.clone());
            } else {
                remaining.add_evidence(record, origin.machine);
            }
        }
        // A result beyond the stored ones differs from each of those.
        (!has_unstored_result || remaining.list_results().is_empty()).then_some(())
    }
}
