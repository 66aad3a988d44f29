//! The assignment of clients to the `[[clients]]` of a build.
//!
//! Some faults reach every client, so a plan has them only if all its kinds declare them. A part of
//! the seeds therefore has only some of the kinds, and no kind loses a fault to another.

use syncsim_core::contract::{ClientShare, Contract, NodeContracts};
use syncsim_core::id::ClientId;
use syncsim_core::random::RandomKey;

use super::shuffle_clients;
use super::weighted_index::WeightedIndex;
use crate::scenario::Scenario;

/// One seed in this many omits some kinds.
const SEEDS_PER_SUBSET: u64 = 4;

/// Returns the contract of each of `client_count` clients.
pub(super) fn assign_client_kinds(
    scenario: &Scenario,
    contract: &Contract,
    client_count: u32,
    key: RandomKey,
) -> NodeContracts {
    let kinds = &contract.client_kinds;
    if kinds.is_empty() {
        return NodeContracts::new(contract.clone(), []);
    }
    let key = key.derive_named("client_kinds");
    let mut shares: Vec<_> = kinds.iter().map(|kind| Some(&kind.share)).collect();
    let has_equal_faults = kinds
        .iter()
        .all(|kind| kind.survived_faults == kinds[0].survived_faults);
    if (scenario.swarm || !has_equal_faults) && key.draw_below(SEEDS_PER_SUBSET) == 0 {
        omit_kinds(&mut shares, client_count, key.derive_named("subset"));
    }
    let mut counts = vec![0; shares.len()];
    let clients = shuffle_clients(key.derive_named("order"), client_count);
    let assign_kind = |client: ClientId| {
        let index = draw_kind(&shares, &counts, key.derive(client.0.into()));
        counts[index] += 1;
        (client, index)
    };
    NodeContracts::new(contract.clone(), clients.into_iter().map(assign_kind))
}

/// Keeps one kind, and in half of the seeds some further ones. It also keeps the next kinds for as
/// long as the `max_count` of the kept ones is below `client_count`.
fn omit_kinds(shares: &mut [Option<&ClientShare>], client_count: u32, key: RandomKey) {
    let mut indexes: Vec<_> = (0..shares.len()).collect();
    indexes.sort_by_key(|&index| key.derive(index as u64));
    let max_extra_count = shares.len().saturating_sub(2) as u64;
    let has_extra_kinds = key.derive_named("extra").draw_below(2) == 0;
    let extra_count = key.derive_named("count").draw_below(max_extra_count + 1);
    let min_kind_count = 1 + usize::from(has_extra_kinds) * extra_count as usize;
    let mut capacity = 0_u32;
    for (kept_count, index) in indexes.into_iter().enumerate() {
        if kept_count >= min_kind_count && capacity >= client_count {
            shares[index] = None;
        } else if let Some(share) = shares[index] {
            capacity = capacity.saturating_add(share.max_count.unwrap_or(u32::MAX));
        }
    }
}

/// Returns the index of the next client's kind, given the `counts` so far. Each kind gets one client
/// before any gets two, so that a small plan is mixed too.
fn draw_kind(shares: &[Option<&ClientShare>], counts: &[u32], key: RandomKey) -> usize {
    let entries = || shares.iter().zip(counts);
    let has_unused_kind = entries().any(|(share, &count)| share.is_some() && count == 0);
    let weights = entries().map(|(share, &count)| match share {
        Some(_) if has_unused_kind && count > 0 => 0,
        Some(share) if share.max_count.is_none_or(|max_count| count < max_count) => {
            share.weight.into()
        }
        Some(_) | None => 0,
    });
    WeightedIndex::new(weights).draw_index(key)
}
