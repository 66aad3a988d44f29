//! The properties of one execution that may be part of a bug's trigger.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::NodeId;
use syncsim_core::plan::Plan;
use syncsim_core::result::Coverage;
use syncsim_core::time::VirtualTime;
use syncsim_runner::failure::{get_step_kind_name, list_client_kind_labels};

use crate::symptom::Symptom;

const MAX_KIND_COUNT: usize = 3;
const EDIT_COUNTS: [usize; 5] = [1, 2, 3, 4, 8];
const EDIT_SIZES_BYTES: [u32; 3] = [16, 128, 1024];

/// A count or size means "at least", so a plan with more steps has the features of one with fewer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    /// The line with this index ran.
    Line(usize),
    /// It ran before the `recovery` oracle, whose restarts execute much of every engine.
    EarlyLine(usize),
    StepKind(String, usize),
    EditCount(usize),
    EditSize(u32),
    NonAsciiText,
    SeveralAuthors,
    Restart {
        is_backend: bool,
    },
    Fault(String),
    SometimesAssertion(String),
    Timer(String),
}

#[derive(Clone)]
pub(crate) struct Evidence {
    pub features: BTreeSet<Feature>,
    pub neighbors: Vec<Neighbor>,
}

/// The execution of a shrunk plan without one of its steps.
#[derive(Clone)]
pub(crate) struct Neighbor {
    /// `None` if it passes.
    pub symptom: Option<Symptom>,
    pub features: BTreeSet<Feature>,
    /// The step created an item, which most plans need whatever their bug.
    pub lacks_creation: bool,
}

pub(crate) fn count_features<'a>(
    features: impl Iterator<Item = &'a Feature>,
) -> BTreeMap<&'a Feature, usize> {
    let mut counts = BTreeMap::new();
    features.for_each(|feature| *counts.entry(feature).or_default() += 1);
    counts
}

pub fn list_plan_features(plan: &Plan) -> BTreeSet<Feature> {
    let mut features = BTreeSet::new();
    let mut kind_counts = BTreeMap::<String, usize>::new();
    let mut authors = Vec::new();
    for step in &plan.steps {
        let kind = get_step_kind_name(step);
        let count = kind_counts.entry(kind.clone()).or_default();
        *count += 1;
        features.insert(Feature::StepKind(kind, MAX_KIND_COUNT.min(*count)));
        if let Some(edit) = step.action.get_edit() {
            authors.push(edit.client);
            let sizes = EDIT_SIZES_BYTES.into_iter();
            features.extend((sizes.filter(|&size| edit.size_bytes >= size)).map(Feature::EditSize));
            features.extend(edit.non_ascii.then_some(Feature::NonAsciiText));
        } else if step.action.as_kind().restarts_process() {
            let is_backend = step.action.find_node() == Some(NodeId::Backend);
            features.insert(Feature::Restart { is_backend });
        }
    }
    features.extend(list_client_kind_labels(plan).map(|label| Feature::StepKind(label, 1)));
    let counts = EDIT_COUNTS.into_iter();
    features.extend((counts.filter(|&count| authors.len() >= count)).map(Feature::EditCount));
    let has_several_authors = authors.iter().any(|author| *author != authors[0]);
    features.extend(has_several_authors.then_some(Feature::SeveralAuthors));
    features
}

/// `lines` has the time at which each line first ran.
pub fn list_execution_features(
    plan: &Plan,
    coverage: &Coverage,
    lines: &BTreeMap<usize, VirtualTime>,
) -> BTreeSet<Feature> {
    let mut features = list_plan_features(plan);
    let mut add_counters = |counts: &BTreeMap<String, u64>, create: fn(String) -> Feature| {
        let names = counts.iter().filter(|(_, count)| **count > 0);
        features.extend(names.map(|(name, _)| create(name.clone())));
    };
    add_counters(&coverage.fault_counts, Feature::Fault);
    add_counters(&coverage.sometimes_counts, Feature::SometimesAssertion);
    add_counters(&coverage.timer_counts, Feature::Timer);
    for (&line, &time) in lines {
        features.insert(Feature::Line(line));
        if time <= plan.barrier + plan.settlement.timeout {
            features.insert(Feature::EarlyLine(line));
        }
    }
    features
}
