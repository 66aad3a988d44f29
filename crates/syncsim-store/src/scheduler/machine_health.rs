//! Decides which machines may rerun a task, so that faulty machines do not use up its attempts.
//!
//! Each machine has a score in each campaign; lower is healthier. A machine leaves a rerun to any
//! available machine with a lower score. The available one with the lowest score is never held
//! back, so a task that fails everywhere still gets all its attempts.
//!
//! A machine's first failure cannot be told from one that the seed causes. So the failure that would
//! exhaust a seed counts only once no healthy machine is left to try that seed. A machine that has
//! not worked on the campaign is presumed healthy.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_farm::id::MachineId;
use syncsim_runner::AttemptFailureCause;

/// The score of a machine whose first lease has not ended. A result sets it to 0.
const INITIAL_SCORE: u8 = 2;
/// The score after a failure that follows a result.
const FAILURE_SCORE: u8 = 4;
/// The score after a failure without an earlier result. A machine without any report also asks for
/// a task's last attempt with it, so that new machines leave that to one that is already being tested.
const UNTESTED_SCORE: u8 = 5;
/// Each further failure adds 1, up to this score. If every seed fails, all machines soon tie.
const MAX_SCORE: u8 = 8;
/// Added for a task that has already failed on the machine.
const REPETITION_PENALTY: u8 = 2;
/// A seed that has failed on this many machines is at fault, however many others are healthy.
const MAX_FAILED_MACHINE_COUNT: usize = 32;
/// The same for every cause but `Killed`, because each further attempt takes long or costs a worker.
const MAX_COSTLY_FAILURE_MACHINE_COUNT: usize = 6;

/// What one campaign can ask about the connected machines.
pub(super) trait MachineDirectory {
    /// Returns whether `machine` has the campaign's build or is preparing it, and may run the campaign.
    fn is_usable_holder(&self, machine: MachineId) -> bool;

    fn has_other_usable_holder(&self, machine: MachineId) -> bool;

    /// Returns whether `predicate` accepts a machine that may run the campaign, with or without its build.
    fn has_eligible_machine(&self, predicate: &dyn Fn(MachineId) -> bool) -> bool;
    /// The same, for the machines whose worker has at least `min_bytes` of memory.
    fn has_eligible_memory(&self, min_bytes: u64, predicate: &dyn Fn(MachineId) -> bool) -> bool;
}

/// The machines that have held a lease of one campaign.
#[derive(Default)]
pub(super) struct MachineTable {
    /// The machines that have reported a result or failure.
    scores: BTreeMap<MachineId, u8>,
    /// The machines that hold a lease or have reported, by ascending score.
    ranking: BTreeSet<(u8, MachineId)>,
    lease_counts: BTreeMap<MachineId, u64>,
}

impl MachineTable {
    pub fn add_lease(&mut self, machine: MachineId) {
        *self.lease_counts.entry(machine).or_default() += 1;
        self.ranking.insert((self.get_score(machine), machine));
    }

    pub fn remove_lease(&mut self, machine: MachineId) {
        if let Some(lease_count @ 2..) = self.lease_counts.get_mut(&machine) {
            *lease_count -= 1;
            return;
        }
        self.lease_counts.remove(&machine);
        if !self.scores.contains_key(&machine) {
            self.ranking.remove(&(INITIAL_SCORE, machine));
        }
    }

    pub fn is_tested(&self, machine: MachineId) -> bool {
        self.scores.contains_key(&machine)
    }

    /// Returns whether the latest execution of `machine` has failed.
    pub fn is_failing(&self, machine: MachineId) -> bool {
        self.get_score(machine) >= FAILURE_SCORE
    }

    pub fn record_result(&mut self, machine: MachineId) {
        self.set_score(machine, 0);
    }

    pub fn record_failure(&mut self, machine: MachineId) {
        let score = match self.scores.get(&machine) {
            Some(score) => (score + 1).clamp(FAILURE_SCORE, MAX_SCORE),
            None => UNTESTED_SCORE,
        };
        self.set_score(machine, score);
    }

    /// Returns whether `machine` must leave a task that has failed on `failed_machines` to another.
    /// A machine is available if it holds a lease, or if `is_awaited` says so. With `needs_untried_machine`,
    /// none of `failed_machines` takes the task.
    pub fn has_healthier_machine(
        &self,
        machine: MachineId,
        failed_machines: &[MachineId],
        needs_untried_machine: bool,
        is_awaited: impl Fn(MachineId) -> bool,
    ) -> bool {
        let is_ruled_out = |machine| needs_untried_machine && failed_machines.contains(&machine);
        if is_ruled_out(machine) {
            return true;
        }
        let get_penalty = |machine| match failed_machines.contains(&machine) {
            true => REPETITION_PENALTY,
            false => 0,
        };
        let score = self.scores.get(&machine).copied();
        let own_score = score.unwrap_or(UNTESTED_SCORE) + get_penalty(machine);
        (self.ranking.iter())
            .take_while(|&&(score, _)| score < own_score)
            .filter(|&&(score, other)| other != machine && score + get_penalty(other) < own_score)
            .filter(|&&(_, other)| !is_ruled_out(other))
            .any(|&(_, other)| self.lease_counts.contains_key(&other) || is_awaited(other))
    }

    /// Returns whether a task that has failed on `failed_machines` may still succeed on a machine
    /// that is untested, or whose latest execution has not failed and that holds a lease or the build.
    pub fn has_untried_healthy_machine(
        &self,
        cause: AttemptFailureCause,
        failed_machines: &[MachineId],
        fleet: &dyn MachineDirectory,
    ) -> bool {
        let max_machine_count = match cause {
            AttemptFailureCause::Killed => MAX_FAILED_MACHINE_COUNT,
            _ => MAX_COSTLY_FAILURE_MACHINE_COUNT,
        };
        let is_available =
            |machine| self.lease_counts.contains_key(&machine) || fleet.is_usable_holder(machine);
        let mut healthy_machines = self
            .ranking
            .iter()
            .take_while(|&&(score, _)| score < FAILURE_SCORE)
            .map(|&(_, machine)| machine);
        failed_machines.len() < max_machine_count
            && (healthy_machines
                .any(|machine| !failed_machines.contains(&machine) && is_available(machine))
                || fleet.has_eligible_machine(&|machine| !self.is_tested(machine)))
    }

    /// Returns whether `machine` must leave every rerun to another, whichever machines it failed on.
    pub fn is_excluded_from_reruns(&self, machine: MachineId) -> bool {
        let own_score = self.get_score(machine);
        (self.ranking.iter())
            .take_while(|&&(score, _)| score + REPETITION_PENALTY < own_score)
            .any(|(_, other)| self.lease_counts.contains_key(other))
    }

    fn get_score(&self, machine: MachineId) -> u8 {
        self.scores.get(&machine).copied().unwrap_or(INITIAL_SCORE)
    }

    fn set_score(&mut self, machine: MachineId, score: u8) {
        self.ranking.remove(&(self.get_score(machine), machine));
        self.ranking.insert((score, machine));
        self.scores.insert(machine, score);
    }
}
