//! The assignment of clients to notebooks, and the choice of a notebook and author for an edit.

use std::ops::Range;

use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NotebookId};
use syncsim_core::plan::{ClientPlan, MAX_MEMBERSHIP_COUNT};
use syncsim_core::random::{Probability, RandomKey};

use super::features::FeatureSelection;
use super::shuffle_clients;
use super::weighted_index::WeightedIndex;
use crate::scenario::{MAX_NOTEBOOK_COUNT, MAX_WEIGHT, Scenario};

pub(super) struct Notebooks {
    /// The members of each notebook, the most active first.
    members: Vec<Vec<ClientId>>,
    tiers: Vec<Tier>,
    tier_weights: WeightedIndex,
    author_weights: WeightedIndex,
}

struct Tier {
    notebook_indexes: Range<usize>,
    notebook_weights: WeightedIndex,
}

fn draw_tier_weights(
    scenario: &Scenario,
    features: &FeatureSelection<'_>,
    key: RandomKey,
) -> Vec<u64> {
    let mut weights: Vec<u64> = (0..)
        .zip(&scenario.notebooks)
        .map(|(index, tier)| {
            tier.edit_weight
                .sample(key.derive(index))
                .min(MAX_WEIGHT)
                .into()
        })
        .collect();
    if weights.iter().all(|&weight| weight == 0) {
        weights.fill(1);
    }
    features.vary_weights("tiers", Probability::from_percent(20), &mut weights);
    weights
}

fn draw_member_count(distribution: &Distribution<u32>, max_count: u32, key: RandomKey) -> u32 {
    (distribution.sample(key.derive_named("member_count"))).clamp(1, max_count)
}

/// Returns the mean number of members of an edit's notebook. It leaves out the clients that
/// [`Notebooks::assign_remaining_clients`] adds.
pub(super) fn estimate_member_count(
    scenario: &Scenario,
    features: &FeatureSelection<'_>,
    client_count: u32,
    key: RandomKey,
) -> u64 {
    let key = key.derive_named("notebooks");
    let weights = draw_tier_weights(scenario, features, key);
    let weighted_counts =
        (0..)
            .zip(&scenario.notebooks)
            .zip(&weights)
            .map(|((index, tier), weight)| {
                weight
                    * u64::from(draw_member_count(
                        &tier.member_count,
                        client_count,
                        key.derive(index),
                    ))
            });
    weighted_counts.sum::<u64>() / weights.iter().sum::<u64>().max(1)
}

impl Notebooks {
    pub fn draw_memberships(
        scenario: &Scenario,
        features: &FeatureSelection<'_>,
        client_count: u32,
        key: RandomKey,
    ) -> Self {
        let key = key.derive_named("notebooks");
        let weights = draw_tier_weights(scenario, features, key);
        let exponent = scenario
            .workload
            .author_zipf_exponent
            .sample(key.derive_named("authors"));
        let mut notebooks = Self {
            members: Vec::new(),
            tiers: Vec::new(),
            tier_weights: WeightedIndex::new(weights.iter().copied()),
            author_weights: WeightedIndex::from_zipf(exponent, client_count as usize),
        };
        // Log-normal counts can exceed their parameters, which is all that validation bounds.
        let reserved_count = if features.is_swarm() { client_count } else { 0 };
        let mut membership_budget = MAX_MEMBERSHIP_COUNT as u32 - reserved_count;
        for (index, tier) in scenario.notebooks.iter().enumerate() {
            let key = key.derive(index as u64);
            // Each later tier needs at least one membership.
            let tier_budget = membership_budget - (scenario.notebooks.len() - index - 1) as u32;
            let member_count =
                draw_member_count(&tier.member_count, client_count.min(tier_budget), key);
            let notebook_count = match &tier.notebook_count {
                _ if features.is_swarm() && weights[index] == 0 => 0,
                Some(count) => count
                    .sample(key.derive_named("notebook_count"))
                    .clamp(1, MAX_NOTEBOOK_COUNT),
                None => client_count.div_ceil(member_count),
            };
            let notebook_count = notebook_count.min(tier_budget / member_count);
            membership_budget -= notebook_count * member_count;
            let clients = shuffle_clients(key.derive_named("members"), client_count);
            let mut clients = clients.into_iter().cycle();
            let start = notebooks.members.len();
            for _ in 0..notebook_count {
                notebooks
                    .members
                    .push(clients.by_ref().take(member_count as usize).collect());
            }
            let exponent = tier.zipf_exponent.sample(key.derive_named("zipf_exponent"));
            notebooks.tiers.push(Tier {
                notebook_indexes: start..notebooks.members.len(),
                notebook_weights: WeightedIndex::from_zipf(exponent, notebook_count as usize),
            });
        }
        if features.is_swarm() {
            notebooks.assign_remaining_clients(client_count, key.derive_named("remaining"));
        }
        notebooks
    }

    /// Adds each client that has no notebook, because its tier is off, to a random notebook.
    fn assign_remaining_clients(&mut self, client_count: u32, key: RandomKey) {
        for client in self.list_client_plans(client_count) {
            if client.notebooks.is_empty() {
                let index = key
                    .derive(client.id.0.into())
                    .draw_below(self.members.len() as u64);
                self.members[index as usize].push(client.id);
            }
        }
    }

    /// Makes each of the two clients a member of the notebooks of the other, unless a plan could not list them all.
    pub fn share_memberships(&mut self, first: ClientId, second: ClientId) {
        let find_missing_client = |members: &[ClientId]| {
            let has_first = members.contains(&first);
            (has_first != members.contains(&second)).then_some(if has_first {
                second
            } else {
                first
            })
        };
        let count_members = |members: &Vec<ClientId>| {
            members.len() + usize::from(find_missing_client(members).is_some())
        };
        if self.members.iter().map(count_members).sum::<usize>() as u64 > MAX_MEMBERSHIP_COUNT {
            return;
        }
        for members in &mut self.members {
            members.extend(find_missing_client(members));
        }
    }

    pub fn get_notebook_count(&self) -> usize {
        self.members.len()
    }

    pub fn get_members(&self, notebook: NotebookId) -> &[ClientId] {
        &self.members[notebook.0 as usize]
    }

    pub fn draw_notebook(&self, key: RandomKey) -> NotebookId {
        let tier = &self.tiers[self.tier_weights.draw_index(key.derive(0))];
        NotebookId(
            (tier.notebook_indexes.start + tier.notebook_weights.draw_index(key.derive(1))) as u32,
        )
    }

    pub fn draw_author(&self, notebook: NotebookId, key: RandomKey) -> ClientId {
        let members = self.get_members(notebook);
        members[self.author_weights.draw_index_below(key, members.len())]
    }

    /// Returns a member of `notebook` other than `client`, if there is one.
    pub fn draw_peer(&self, notebook: NotebookId, client: ClientId, key: RandomKey) -> ClientId {
        let members = self.get_members(notebook);
        let peer = members[self.author_weights.draw_index_below(key, members.len() - 1)];
        if peer == client {
            members[members.len() - 1]
        } else {
            peer
        }
    }

    pub fn list_client_plans(&self, client_count: u32) -> Vec<ClientPlan> {
        let create_plan = |id| ClientPlan {
            id: ClientId(id),
            notebooks: Vec::new(),
        };
        let mut clients: Vec<_> = (0..client_count).map(create_plan).collect();
        for (notebook, members) in (0..).zip(&self.members) {
            for member in members {
                clients[member.0 as usize]
                    .notebooks
                    .push(NotebookId(notebook));
            }
        }
        clients
    }
}
