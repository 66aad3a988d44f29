//! Counts a stream of failures by status and signature, in bounded memory.

use std::collections::BTreeMap;

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::Violation;
use syncsim_farm::document::Document;
use syncsim_farm::message::ProblemStatus;
use syncsim_runner::failure::{FailureSignature, ShrunkFailure, Symptom};

use super::example::ProblemExample;

/// Failures of further groups are only counted.
pub(super) const MAX_GROUP_COUNT: usize = 4096;
/// The limit of the JSON of all groups' examples.
const MAX_TOTAL_EXAMPLE_BYTES: usize = 64 << 20;
pub(super) const MAX_EXAMPLE_BYTES: usize = 2 << 20;

/// The result of a failing seed's own plan.
pub(super) struct SeedFailure<'a> {
    pub seed: Seed,
    pub violation: &'a Violation,
    pub trace_hash: TraceHash,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct GroupKey {
    pub status: ProblemStatus,
    /// Without a shrunk plan it has no kinds of step.
    pub signature: FailureSignature,
    pub is_shrunk: bool,
}

pub(super) struct Group {
    pub failure_count: u64,
    pub masked_count: u64,
    /// The first failure among those with the fewest steps.
    pub example: ProblemExample,
    example_bytes: usize,
}

impl Group {
    pub fn count_members(&self) -> u64 {
        self.failure_count + self.masked_count
    }

    pub fn count_example_steps(&self) -> Option<usize> {
        count_steps(self.example.shrunk_failure.as_ref())
    }
}

fn count_steps(failure: Option<&ShrunkFailure>) -> Option<usize> {
    failure.map(|failure| failure.plan.steps.len())
}

#[derive(Default)]
pub(super) struct GroupTable {
    pub groups: BTreeMap<GroupKey, Group>,
    /// The failures that no group has.
    pub omitted_count: u64,
    example_bytes: usize,
}

impl GroupTable {
    /// `shrunk_failure` is that of the seed's own plan, unless `is_masked`.
    pub fn add_failure(
        &mut self,
        failure: &SeedFailure<'_>,
        shrunk_failure: Option<&ShrunkFailure>,
        status: ProblemStatus,
        is_masked: bool,
    ) {
        let key = GroupKey {
            status,
            signature: shrunk_failure.map_or_else(
                || create_unshrunk_signature(failure.violation),
                ShrunkFailure::get_signature,
            ),
            is_shrunk: shrunk_failure.is_some(),
        };
        self.update_example(&key, failure, shrunk_failure);
        match self.groups.get_mut(&key) {
            Some(group) if is_masked => group.masked_count += 1,
            Some(group) => group.failure_count += 1,
            None => self.omitted_count += 1,
        }
    }

    /// Creates the group of `key` or gives it a shorter example, unless that exceeds a limit.
    fn update_example(
        &mut self,
        key: &GroupKey,
        failure: &SeedFailure<'_>,
        shrunk_failure: Option<&ShrunkFailure>,
    ) {
        let previous = self.groups.get(key);
        let is_needed = previous.map_or(self.groups.len() < MAX_GROUP_COUNT, |group| {
            count_steps(shrunk_failure) < group.count_example_steps()
        });
        if !is_needed {
            return;
        }
        let example = ProblemExample {
            seed: failure.seed,
            violation: failure.violation.clone(),
            trace_hash: failure.trace_hash,
            shrunk_failure: shrunk_failure.cloned(),
            problem_members: Default::default(),
        };
        let example_bytes = Document::from_value(&example).as_str().len();
        let total_bytes =
            self.example_bytes + example_bytes - previous.map_or(0, |group| group.example_bytes);
        if example_bytes > MAX_EXAMPLE_BYTES || total_bytes > MAX_TOTAL_EXAMPLE_BYTES {
            return;
        }
        let group = Group {
            failure_count: previous.map_or(0, |group| group.failure_count),
            masked_count: previous.map_or(0, |group| group.masked_count),
            example,
            example_bytes,
        };
        self.example_bytes = total_bytes;
        self.groups.insert(key.clone(), group);
    }
}

fn create_unshrunk_signature(violation: &Violation) -> FailureSignature {
    let Symptom { oracle, kind } = violation.into();
    FailureSignature {
        oracle,
        kind,
        fault_kinds: Default::default(),
        edit_kinds: Default::default(),
    }
}
