//! Roles and teams. A certificate states its holder's identity as its only DNS name.
//!
//! The names are under the reserved domain `.invalid` and are never resolved, so a certificate stays
//! valid when its node changes address.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::id::StoreId;

const DOMAIN_SUFFIX: &str = ".syncsim.invalid";

/// The holder of a certificate. It is serialized as its DNS name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Identity {
    Store(StoreId),
    Worker,
    Client {
        team: TeamName,
    },
    /// Holds the authority's key. Its certificate exists only in the memory of one command.
    Operator,
}

#[derive(Debug, thiserror::Error)]
#[error("the DNS name {0:?} names no farm role")]
pub struct InvalidIdentity(String);

impl TryFrom<String> for Identity {
    type Error = InvalidIdentity;

    fn try_from(dns_name: String) -> Result<Self, Self::Error> {
        Self::from_dns_name(&dns_name).ok_or(InvalidIdentity(dns_name))
    }
}

impl From<Identity> for String {
    fn from(identity: Identity) -> Self {
        identity.to_dns_name()
    }
}

impl Identity {
    pub fn is_team(&self) -> bool {
        matches!(self, Self::Client { .. })
    }

    pub fn to_dns_name(&self) -> String {
        match self {
            Self::Store(id) => format!("node-{id}.store{DOMAIN_SUFFIX}"),
            Self::Worker => format!("worker{DOMAIN_SUFFIX}"),
            Self::Operator => format!("operator{DOMAIN_SUFFIX}"),
            Self::Client { team } => format!("{team}.client{DOMAIN_SUFFIX}"),
        }
    }

    pub fn from_dns_name(dns_name: &str) -> Option<Self> {
        let labels = dns_name.strip_suffix(DOMAIN_SUFFIX)?;
        match labels.split_once('.') {
            None if labels == "operator" => Some(Self::Operator),
            None => (labels == "worker").then_some(Self::Worker),
            Some((node, "store")) => node.strip_prefix("node-")?.parse().ok().map(Self::Store),
            Some((team, "client")) => team.parse().ok().map(|team| Self::Client { team }),
            Some(_) => None,
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store(id) => write!(formatter, "store node {id}"),
            Self::Worker => formatter.write_str("a worker"),
            Self::Operator => formatter.write_str("the operator"),
            Self::Client { team } => write!(formatter, "a client of team {team}"),
        }
    }
}

/// The name of a team: a lowercase DNS label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TeamName(String);

#[derive(Debug, thiserror::Error)]
#[error("invalid team name {0:?}: use 1 to 63 lowercase ASCII letters, digits and inner hyphens")]
pub struct InvalidTeamName(String);

impl TeamName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Default for TeamName {
    fn default() -> Self {
        Self("default".to_owned())
    }
}

impl TryFrom<String> for TeamName {
    type Error = InvalidTeamName;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_valid = (1..=63).contains(&name.len())
            && name
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
            && !name.starts_with('-')
            && !name.ends_with('-');
        if is_valid {
            Ok(Self(name))
        } else {
            Err(InvalidTeamName(name))
        }
    }
}

impl FromStr for TeamName {
    type Err = InvalidTeamName;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for TeamName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identity_round_trips_through_its_dns_name() {
        let client = |name: &str| Identity::Client {
            team: name.parse().unwrap(),
        };
        for identity in [
            Identity::Store(3),
            Identity::Worker,
            Identity::Operator,
            client("operator"),
            client("worker"),
            client("node-1"),
        ] {
            assert_eq!(
                Identity::from_dns_name(&identity.to_dns_name()),
                Some(identity)
            );
        }
    }

    #[test]
    fn team_name_cannot_spell_another_role() {
        for name in [
            "",
            "node-1.store",
            "Notes",
            "-notes",
            "a b",
            &"a".repeat(64),
        ] {
            assert!(name.parse::<TeamName>().is_err(), "{name:?}");
        }
    }
}
