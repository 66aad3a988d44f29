//! Merges the groups of each problem, and keeps the most urgent problems that fit into one log entry.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use syncsim_farm::document::Document;
use syncsim_farm::message::{ProblemId, ProblemSummary};

use super::example::ProblemExample;
use super::groups::{Group, GroupKey, GroupTable, MAX_EXAMPLE_BYTES};
use super::identity::{ProblemResolver, create_single_problem};
use super::registry::{KnownProblem, compute_signature_digest, compute_similarity_digest};

pub(super) const MAX_PROBLEM_COUNT: usize = 200;
const MAX_TOTAL_EXAMPLE_BYTES: usize = 2 * MAX_EXAMPLE_BYTES;

#[derive(Default)]
pub(super) struct ProblemList {
    pub problems: Vec<ProblemSummary>,
    pub examples: Vec<(ProblemId, Document)>,
    pub unclassified_count: u64,
}

struct Members<'a> {
    problem: KnownProblem,
    groups: Vec<(&'a GroupKey, &'a Group)>,
}

impl Members<'_> {
    fn count_members(&self) -> u64 {
        self.groups.iter().map(|it| it.1.count_members()).sum()
    }

    /// The example is the shortest plan of the most frequent group among the most urgent ones.
    fn describe_problem(&self) -> (ProblemSummary, ProblemExample) {
        let groups = || self.groups.iter().copied();
        let rank_group = |(key, group): &(&GroupKey, &Group)| {
            let step_count = group.count_example_steps();
            (key.status, Reverse(group.count_members()), step_count)
        };
        let (key, group) = groups().min_by_key(rank_group).expect("it has a group");
        let symptoms =
            groups().map(|(key, _)| compute_similarity_digest(key.signature.get_symptom()));
        let summary = ProblemSummary {
            id: self.problem.id,
            title: self.problem.title.clone(),
            status: key.status,
            failure_count: groups().map(|(_, group)| group.failure_count).sum(),
            masked_count: groups().map(|(_, group)| group.masked_count).sum(),
            example_seed: group.example.seed,
            example_step_count: group.count_example_steps().map(|count| count as u32),
            symptoms: Vec::from_iter(BTreeSet::from_iter(symptoms)),
        };
        let shrunk_keys = groups().map(|(key, _)| key).filter(|key| key.is_shrunk);
        let example = ProblemExample {
            problem_members: shrunk_keys.map(|key| key.signature.clone()).collect(),
            ..group.example.clone()
        };
        (summary, example)
    }
}

pub(super) fn list_problems(table: &GroupTable, resolver: &ProblemResolver<'_>) -> ProblemList {
    let mut list = ProblemList {
        unclassified_count: table.omitted_count,
        ..ProblemList::default()
    };
    let mut problems = BTreeMap::new();
    for (key, group) in table.groups.iter().filter(|(key, _)| key.is_shrunk) {
        let problem = resolver.find_problem(&compute_signature_digest(&key.signature));
        let problem = problem
            .expect("the resolver has every shrunk group")
            .clone();
        let members = problems.entry(problem.id).or_insert_with(|| Members {
            problem,
            groups: Vec::new(),
        });
        members.groups.push((key, group));
    }
    for (key, group) in table.groups.iter().filter(|(key, _)| !key.is_shrunk) {
        // Any problem may have such a failure. It is listed only if nothing else shows its symptom.
        list.unclassified_count += group.count_members();
        let symptom = key.signature.get_symptom();
        let has_symptom = |other: &GroupKey| other.signature.get_symptom() == symptom;
        if !table
            .groups
            .keys()
            .any(|it| it.is_shrunk && has_symptom(it))
        {
            let problem = create_single_problem(key, group);
            let groups = vec![(key, group)];
            problems
                .entry(problem.id)
                .or_insert(Members { problem, groups });
        }
    }
    let mut problems = Vec::from_iter(problems.into_values());
    // The groups of a problem ascend by status.
    problems.sort_by_key(|it| (it.groups[0].0.status, Reverse(it.count_members())));
    let mut total_bytes = 0;
    for members in problems {
        let (summary, example) = members.describe_problem();
        let document = Document::from_value(&example);
        let example_bytes = document.as_str().len();
        if list.problems.len() < MAX_PROBLEM_COUNT
            && total_bytes + example_bytes <= MAX_TOTAL_EXAMPLE_BYTES
        {
            total_bytes += example_bytes;
            list.examples.push((summary.id, document));
            list.problems.push(summary);
        } else if example.shrunk_failure.is_some() {
            list.unclassified_count += members.count_members();
        }
    }
    list
}
