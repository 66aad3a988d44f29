//! Gives each signature that is new to the team a problem.
//!
//! The groups of each status are clustered. A new signature gets the first of these that its cluster has:
//!
//! | Problem | Except in a regression |
//! | --- | --- |
//! | The one with most failures among the cluster's registered signatures | Only if those have half of its failures |
//! | That of a representative in the cluster | Never |
//! | A new one, with the ID that a report would derive | |
//!
//! A regression is absent from the baseline, so its similarity to an earlier problem says little.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::Seed;
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{ProblemId, ProblemStatus};
use syncsim_problems::{FailureSet, Origin, create_problem_id, create_title, estimate_problems};
use syncsim_report::text::truncate_text;
use syncsim_runner::failure::ShrunkFailure;

use super::groups::{Group, GroupKey};
use super::registry::{
    KnownProblem, Registry, Representative, compute_signature_digest, compute_symptom_digest,
};

/// The time of the clustering is quadratic in this count. Rarer groups follow the most frequent one with their symptom.
const MAX_CLUSTERED_GROUP_COUNT: usize = 500;
const MAX_TITLE_LENGTH: usize = 200;
const MAX_REPRESENTATIVE_BYTES: usize = 32 << 10;
const MAX_ADDED_REPRESENTATIVE_COUNT: usize = 64;

struct Candidate<'a> {
    signature: Digest,
    symptom: Digest,
    member_count: u64,
    failure: &'a ShrunkFailure,
}

/// The team's `registry`, and the entries that one campaign adds to it.
pub(super) struct ProblemResolver<'a> {
    registry: &'a Registry,
    pub additions: Registry,
}

/// `id` may have the number that makes it unique in a report. Equal symptoms and kinds of step are one problem here.
fn create_known_problem(id: &str, title: &str) -> KnownProblem {
    let digits = id.split('-').next().unwrap_or_default();
    KnownProblem {
        id: digits.parse::<ProblemId>().expect("an ID is hexadecimal"),
        title: truncate_text(title, MAX_TITLE_LENGTH).into_owned(),
    }
}

/// Returns the problem of a group that joins no other.
pub(super) fn create_single_problem(key: &GroupKey, group: &Group) -> KnownProblem {
    let example = &group.example;
    let shrunk_failure = example.shrunk_failure.as_ref();
    let violation = shrunk_failure.map_or(&example.violation, |failure| &failure.violation);
    let kinds = &key.signature.fault_kinds;
    create_known_problem(
        &create_problem_id(violation, kinds),
        &create_title(violation, kinds),
    )
}

impl<'a> ProblemResolver<'a> {
    pub fn new(registry: &'a Registry, groups: &BTreeMap<GroupKey, Group>) -> Self {
        let mut resolver = Self {
            registry,
            additions: Registry::default(),
        };
        let statuses = BTreeSet::from_iter(groups.keys().map(|key| key.status));
        // A signature that is both known and a regression in this campaign belongs to the known problem.
        for &status in statuses.iter().rev() {
            let groups = groups.iter().filter(|(key, _)| key.status == status);
            let mut groups = Vec::from_iter(groups.filter(|(key, _)| key.is_shrunk));
            groups.sort_by_key(|(_, group)| Reverse(group.count_members()));
            resolver.register_groups(&groups, status == ProblemStatus::Regression);
        }
        resolver
    }

    pub fn find_problem(&self, signature: &Digest) -> Option<&KnownProblem> {
        let problem = self.registry.problems.get(signature);
        problem.or_else(|| self.additions.problems.get(signature))
    }

    /// `groups` are shrunk, and the most frequent is first.
    fn register_groups(&mut self, groups: &[(&GroupKey, &Group)], is_regression: bool) {
        let candidates = Vec::from_iter(groups.iter().map(|(key, group)| Candidate {
            signature: compute_signature_digest(&key.signature),
            symptom: compute_symptom_digest(&key.signature.get_symptom()),
            member_count: group.count_members(),
            failure: group.example.shrunk_failure.as_ref().expect("it is shrunk"),
        }));
        let is_new = |candidate: &Candidate<'_>| self.find_problem(&candidate.signature).is_none();
        if !candidates.iter().any(is_new) {
            return;
        }
        let clustered_count = candidates.len().min(MAX_CLUSTERED_GROUP_COUNT);
        self.register_clusters(&candidates[..clustered_count], is_regression);
        let mut symptom_problems = BTreeMap::new();
        for (candidate, (key, group)) in candidates.iter().zip(groups) {
            let own_problem = self.find_problem(&candidate.signature).cloned();
            let problem = symptom_problems
                .entry(candidate.symptom)
                .or_insert_with(|| {
                    own_problem.unwrap_or_else(|| create_single_problem(key, group))
                });
            self.register_candidate(candidate, problem);
        }
    }

    fn register_clusters(&mut self, candidates: &[Candidate<'_>], is_regression: bool) {
        let mut failures = FailureSet::default();
        let representatives = &self.registry.representatives;
        for (index, representative) in representatives.iter().enumerate() {
            // A representative of a later version may be unreadable.
            if !is_regression && let Ok(failure) = representative.failure.parse() {
                failures.add_failure(Origin::Saved(index), &failure);
            }
        }
        // A seed can have several failures, so the index of a candidate takes its place.
        for (index, candidate) in (0..).zip(candidates) {
            failures.add_failure(Origin::Seed(Seed(index)), candidate.failure);
        }
        for cluster in estimate_problems(&failures) {
            let seeds = cluster
                .origins
                .iter()
                .filter_map(|origin| origin.get_seed());
            let members = Vec::from_iter(seeds.map(|seed| &candidates[seed.0 as usize]));
            let find_representative = |origin: &Origin| match *origin {
                Origin::Saved(index) => Some(representatives[index].problem.clone()),
                _ => None,
            };
            let problem = self
                .find_majority_problem(&members, is_regression)
                .or_else(|| cluster.origins.iter().find_map(find_representative))
                .unwrap_or_else(|| create_known_problem(&cluster.id, &cluster.title));
            for member in members {
                self.register_candidate(member, &problem);
            }
        }
    }

    fn find_majority_problem(
        &self,
        members: &[&Candidate<'_>],
        is_regression: bool,
    ) -> Option<KnownProblem> {
        let mut counts = BTreeMap::<&KnownProblem, u64>::new();
        for member in members {
            if let Some(problem) = self.find_problem(&member.signature) {
                *counts.entry(problem).or_default() += member.member_count;
            }
        }
        let total_count: u64 = members.iter().map(|member| member.member_count).sum();
        if is_regression && counts.values().sum::<u64>() * 2 < total_count {
            return None;
        }
        let (problem, _) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        Some(problem.clone())
    }

    /// A registered signature keeps its problem.
    fn register_candidate(&mut self, candidate: &Candidate<'_>, problem: &KnownProblem) {
        if self.find_problem(&candidate.signature).is_some() {
            return;
        }
        let additions = &mut self.additions;
        additions
            .problems
            .insert(candidate.signature, problem.clone());
        let mut representatives =
            std::iter::chain(&self.registry.representatives, &additions.representatives);
        if representatives.any(|it| (it.symptom, it.problem.id) == (candidate.symptom, problem.id))
            || additions.representatives.len() == MAX_ADDED_REPRESENTATIVE_COUNT
        {
            return;
        }
        let failure = Document::from_value(candidate.failure);
        if failure.as_str().len() <= MAX_REPRESENTATIVE_BYTES {
            additions.representatives.push(Representative {
                symptom: candidate.symptom,
                problem: problem.clone(),
                failure,
            });
        }
    }
}
