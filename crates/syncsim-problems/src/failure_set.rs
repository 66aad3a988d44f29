//! Collects a stream of shrunk failures into variants, and keeps a few samples of each.

use std::collections::{BTreeMap, BTreeSet};

use syncsim_core::id::Seed;
use syncsim_core::id::StepId;
use syncsim_runner::failure::{FailureGroupKey, ShrunkFailure, get_step_kind_name};

use crate::symptom::collect_words;

/// Two bugs with one variant are told apart only if both are among its samples.
const MAX_VARIANT_SAMPLE_COUNT: usize = 12;

/// Where a failure comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The seed's plan.
    Seed(Seed),
    /// A part of the seed's plan, whose failure a known one masked. The number tells several apart.
    Remainder(Seed, usize),
    /// The saved failure with this index.
    Saved(usize),
}

impl Origin {
    pub fn get_seed(self) -> Option<Seed> {
        match self {
            Self::Seed(seed) | Self::Remainder(seed, _) => Some(seed),
            Self::Saved(_) => None,
        }
    }
}

/// Failures with equal keys look alike until they are executed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct VariantKey {
    pub step_count: usize,
    pub group: FailureGroupKey,
    pub words: BTreeSet<String>,
    /// The kind of the edit that the violation names.
    pub witness_kind: Option<String>,
}

#[derive(Default)]
pub(crate) struct Variant {
    pub samples: Vec<(Origin, ShrunkFailure)>,
    /// The failures beyond the samples.
    pub other_origins: Vec<Origin>,
}

/// It holds 24 bytes for each failure that is not a sample.
#[derive(Default)]
pub struct FailureSet {
    pub(crate) variants: BTreeMap<VariantKey, Variant>,
}

impl FailureSet {
    /// The first failures of each variant become its samples, so add them in a fixed order.
    pub fn add_failure(&mut self, origin: Origin, failure: &ShrunkFailure) {
        let witness = failure.violation.witness.edit;
        let mut steps = failure.plan.steps.iter();
        let key = VariantKey {
            step_count: failure.plan.steps.len(),
            group: failure.get_group_key(),
            words: collect_words(&failure.violation),
            witness_kind: (steps
                .find(|step| witness.is_some_and(|edit| step.has_id(StepId(edit.0)))))
            .map(get_step_kind_name),
        };
        let variant = self.variants.entry(key).or_default();
        // The saved failures are first, and displace no seed.
        let saved_count =
            (variant.samples).partition_point(|(other, _)| other.get_seed().is_none());
        match origin {
            Origin::Saved(_) => variant.samples.insert(0, (origin, failure.clone())),
            _ if variant.samples.len() - saved_count < MAX_VARIANT_SAMPLE_COUNT => {
                variant.samples.push((origin, failure.clone()))
            }
            _ => variant.other_origins.push(origin),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.variants.is_empty()
    }

    /// Returns the saved failures, then the first sample of each variant, then the second, and so on.
    pub(crate) fn list_samples_by_priority(&self) -> Vec<&(Origin, ShrunkFailure)> {
        let variants = self.variants.values();
        let mut samples: Vec<_> =
            (variants.flat_map(|variant| variant.samples.iter().enumerate())).collect();
        samples.sort_by_key(|(index, (origin, _))| (origin.get_seed().is_some(), *index));
        samples.into_iter().map(|(_, sample)| sample).collect()
    }
}
