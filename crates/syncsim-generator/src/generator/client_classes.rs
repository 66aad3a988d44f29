//! The assignment of clients to the `[[client_classes]]` of a scenario.

use syncsim_core::id::ClientId;
use syncsim_core::random::{Probability, RandomKey};

use super::features::FeatureSelection;
use super::weighted_index::WeightedIndex;
use crate::scenario::{ClientClass, MAX_WEIGHT, Scenario};

pub(super) struct ClientClasses<'a> {
    classes: &'a [ClientClass],
    /// `None` if no class has any weight.
    weights: Option<WeightedIndex>,
    key: RandomKey,
}

impl<'a> ClientClasses<'a> {
    pub fn new(scenario: &'a Scenario, features: &FeatureSelection<'_>, key: RandomKey) -> Self {
        let key = key.derive_named("client_classes");
        let classes = &scenario.client_classes;
        let draw_weight = |class: &ClientClass| {
            let weight = class.weight.sample(key.derive_named(&class.name));
            u64::from(weight.min(MAX_WEIGHT))
        };
        let mut weights: Vec<_> = classes.iter().map(draw_weight).collect();
        let keep_probability = Probability::from_percent(70);
        features.vary_weights("client_classes", keep_probability, &mut weights);
        let has_weight = weights.iter().any(|&weight| weight > 0);
        Self {
            classes,
            weights: has_weight.then(|| WeightedIndex::new(weights.iter().copied())),
            key,
        }
    }

    pub fn find_class(&self, client: ClientId) -> Option<&'a ClientClass> {
        let index = (self.weights.as_ref()?).draw_index(self.key.derive(client.0.into()));
        Some(&self.classes[index])
    }
}
