//! The names of the kinds of client in one build, and how many clients each gets.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The limit of the kinds of client in one build.
pub const MAX_CLIENT_KIND_COUNT: usize = 8;
/// The limit of the name of a kind of client.
pub const MAX_CLIENT_KIND_NAME_BYTES: usize = 32;
/// The limit of [`ClientShare::weight`].
pub const MAX_CLIENT_KIND_WEIGHT: u32 = 1_000_000;

/// The name of a kind of client, and how many of a plan's clients it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientShare {
    /// Plans, traces and problems name the kind by it.
    pub name: String,
    /// Relative to the weights of the other kinds.
    pub weight: u32,
    /// The most clients of this kind in one plan.
    pub max_count: Option<u32>,
}

/// Why no plan can be made for some kinds of client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum ClientShareProblem {
    #[error(
        "has the name {0:?}, expected 1 to {MAX_CLIENT_KIND_NAME_BYTES} lowercase letters, \
         digits, `-` and `_`"
    )]
    Name(String),
    #[error("repeats the name {0:?}")]
    RepeatedName(String),
    #[error("has the weight {0}, expected 1 to {MAX_CLIENT_KIND_WEIGHT}")]
    Weight(u32),
    #[error("has the max_count 0, expected at least 1")]
    ZeroCount,
    #[error("exceeds the limit of {MAX_CLIENT_KIND_COUNT} kinds")]
    KindCount,
    #[error(
        "has a max_count, as has every other kind; one kind must have none, so that it takes the \
         remaining clients of a scenario"
    )]
    NoUnlimitedKind,
}

/// The index of a kind of client, and its problem.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`clients[{0}]` {1}")]
pub struct ClientShareError(pub usize, pub ClientShareProblem);

impl ClientShare {
    /// Returns whether `name` is valid for a kind of client.
    pub fn is_valid_name(name: &str) -> bool {
        let is_valid = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
        (1..=MAX_CLIENT_KIND_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_valid)
    }

    /// Checks that `shares` have distinct names, and can be given any number of clients.
    pub fn check_all<'a>(
        shares: impl IntoIterator<Item = &'a Self>,
    ) -> Result<(), ClientShareError> {
        let mut names = BTreeSet::new();
        let mut has_unlimited_kind = false;
        for (index, share) in shares.into_iter().enumerate() {
            has_unlimited_kind |= share.max_count.is_none();
            let problem = if index == MAX_CLIENT_KIND_COUNT {
                ClientShareProblem::KindCount
            } else if !Self::is_valid_name(&share.name) {
                ClientShareProblem::Name(share.name.clone())
            } else if !names.insert(&share.name) {
                ClientShareProblem::RepeatedName(share.name.clone())
            } else if !(1..=MAX_CLIENT_KIND_WEIGHT).contains(&share.weight) {
                ClientShareProblem::Weight(share.weight)
            } else if share.max_count == Some(0) {
                ClientShareProblem::ZeroCount
            } else {
                continue;
            };
            return Err(ClientShareError(index, problem));
        }
        if names.is_empty() || has_unlimited_kind {
            return Ok(());
        }
        let problem = ClientShareProblem::NoUnlimitedKind;
        Err(ClientShareError(names.len() - 1, problem))
    }
}
