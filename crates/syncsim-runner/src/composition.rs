//! The description of a build that holds several engines: its *parts*.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::ClientShare;
use syncsim_core::engine::EngineOptions;

/// The key of a build's metadata whose value is the JSON of a [`Composition`].
pub const COMPOSITION_KEY: &str = "composition";
/// The limit of the parts of one build.
pub const MAX_PART_COUNT: usize = 32;
/// An engine option with this prefix is for the next older version.
pub const PREVIOUS_PREFIX: &str = "previous:";

/// Which part runs each process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Composition {
    pub parts: Vec<Part>,
    /// The newest first.
    pub versions: Vec<VersionParts>,
}

/// One engine on one host. Its files are in [`get_part_directory`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// That of the part's own build.
    pub metadata: BTreeMap<String, String>,
    /// Whether the engine is linked into the runner at [`get_part_runner_path`].
    pub is_linked: bool,
}

/// The parts of one version, as indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionParts {
    /// With `client_kinds`, that of the first.
    pub client: usize,
    /// The entries of `[[clients]]`. A build without any has the digest that it had before they existed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub client_kinds: Vec<(ClientShare, usize)>,
    /// By name, the main one first. Without any, the client's part also has the backend.
    pub services: Vec<(String, usize)>,
}

/// An engine option that no part gets.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the engine option {0:?} is for a previous version that the build lacks; pass --previous-engine"
)]
pub struct UnknownVersion(String);

/// Returns the path of a part's files among those of the build.
pub fn get_part_directory(part_index: usize) -> String {
    format!("parts/{part_index}")
}

/// Returns the path of a linked part's runner among the files of the build.
pub fn get_part_runner_path(part_index: usize) -> String {
    format!("runners/{part_index}")
}

impl Composition {
    /// Returns `None` for the metadata of a build with one engine.
    pub fn from_metadata(metadata: &BTreeMap<String, String>) -> Option<serde_json::Result<Self>> {
        (metadata.get(COMPOSITION_KEY)).map(|text| serde_json::from_str(text))
    }

    /// Returns whether every index names a part, and the counts are within their limits.
    pub fn is_consistent(&self) -> bool {
        let mut indexes = self.versions.iter().flat_map(VersionParts::list_parts);
        !self.versions.is_empty()
            && self.parts.len() <= MAX_PART_COUNT
            && self.versions.iter().all(VersionParts::has_valid_kinds)
            && indexes.all(|index| index < self.parts.len())
    }

    /// Returns the options of each part. `KEY` is for the parts of the newest clients, and `NAME:KEY` for
    /// that of a service or a kind of client. Each `previous:` before either selects the next older version.
    pub fn distribute_options(
        &self,
        options: &EngineOptions,
    ) -> Result<Vec<EngineOptions>, UnknownVersion> {
        let mut part_options = vec![EngineOptions::new(); self.parts.len()];
        for (full_key, value) in options {
            let key = full_key.trim_start_matches(PREVIOUS_PREFIX);
            let age = (full_key.len() - key.len()) / PREVIOUS_PREFIX.len();
            let version =
                (self.versions.get(age)).ok_or_else(|| UnknownVersion(full_key.clone()))?;
            let named_option = key.split_once(':').and_then(|(name, key)| {
                let part_index = version
                    .find_service_part(name)
                    .or(version.find_kind_part(name))?;
                Some((part_index, key))
            });
            if let Some((part_index, key)) = named_option {
                part_options[part_index].insert(key.into(), value.clone());
                continue;
            }
            for part_index in version.list_client_parts() {
                // An option for one part takes precedence.
                part_options[part_index]
                    .entry(key.into())
                    .or_insert_with(|| value.clone());
            }
        }
        Ok(part_options)
    }
}

impl VersionParts {
    /// Returns the clients' parts and then that of each service. A part may repeat.
    pub fn list_parts(&self) -> impl Iterator<Item = usize> {
        self.list_client_parts()
            .chain(self.services.iter().map(|service| service.1))
    }

    /// Returns the part of each kind of client, or that of the only client.
    pub fn list_client_parts(&self) -> impl Iterator<Item = usize> {
        let other_kinds = self.client_kinds.iter().skip(1);
        std::iter::once(self.client).chain(other_kinds.map(|kind| kind.1))
    }

    pub fn find_kind_part(&self, name: &str) -> Option<usize> {
        let kind = self.client_kinds.iter().find(|kind| kind.0.name == name);
        kind.map(|kind| kind.1)
    }

    /// Adds `offset` to the index of every part.
    pub fn shift_parts(&mut self, offset: usize) {
        self.client += offset;
        self.client_kinds
            .iter_mut()
            .for_each(|kind| kind.1 += offset);
        self.services
            .iter_mut()
            .for_each(|service| service.1 += offset);
    }

    fn has_valid_kinds(&self) -> bool {
        self.client_kinds
            .first()
            .is_none_or(|first| first.1 == self.client)
            && ClientShare::check_all(self.client_kinds.iter().map(|kind| &kind.0)).is_ok()
    }

    pub fn find_service_part(&self, name: &str) -> Option<usize> {
        let service = self.services.iter().find(|service| service.0 == name);
        service.map(|service| service.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_select_the_part_of_an_option() {
        let part = Part {
            metadata: BTreeMap::new(),
            is_linked: true,
        };
        let create_version = |client| VersionParts {
            client,
            services: vec![("api".into(), client + 1)],
            ..VersionParts::default()
        };
        let composition = Composition {
            parts: vec![part; 4],
            versions: vec![create_version(0), create_version(2)],
        };
        let distribute = |keys: &[&str]| {
            let options = keys.iter().map(|&key| (key.into(), String::new()));
            let parts = composition.distribute_options(&options.collect())?;
            let join_keys = |options: EngineOptions| Vec::from_iter(options.into_keys()).join(" ");
            Ok::<_, UnknownVersion>(Vec::from_iter(parts.into_iter().map(join_keys)))
        };
        let keys = ["a", "other:b", "api:c", "previous:d", "previous:api:e"];
        assert_eq!(distribute(&keys).unwrap(), ["a other:b", "c", "d", "e"]);
        assert!(distribute(&["previous:previous:a"]).is_err());
    }
}
