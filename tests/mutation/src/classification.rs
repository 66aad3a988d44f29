//! The committed classification of the mutants that survive.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::engine::Engine;
use crate::mutant::Mutant;

const DIRECTORY: &str = "tests/mutation/survivors";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// No user could observe a defect.
    Equivalent,
    /// A user could observe a defect that the presets do not find.
    Gap,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    reason: String,
    mutants: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Classification {
    #[serde(default)]
    equivalent: Vec<Group>,
    #[serde(default)]
    gap: Vec<Group>,
}

impl Classification {
    pub fn load(engine: Engine, repository: &Path) -> Result<Self> {
        let path = repository.join(DIRECTORY).join(format!("{engine}.toml"));
        let parse_file = || Self::parse(&fs::read_to_string(&path)?);
        parse_file().with_context(|| format!("cannot load {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let classification: Self = toml::from_str(text)?;
        let mut keys = BTreeSet::new();
        for group in classification.equivalent.iter().chain(&classification.gap) {
            for key in &group.mutants {
                ensure!(!group.reason.is_empty(), "no reason is given for {key}");
                ensure!(keys.insert(key), "{key} is listed twice");
            }
        }
        Ok(classification)
    }

    pub fn find_class(&self, key: &str) -> Option<Class> {
        let has_key = |groups| list_keys(groups).any(|other| other == key);
        (has_key(&self.equivalent).then_some(Class::Equivalent))
            .or(has_key(&self.gap).then_some(Class::Gap))
    }

    /// Returns the keys that none of `mutants` has, because the engine's source has changed.
    pub fn list_stale_keys(&self, mutants: &[Mutant]) -> Vec<&String> {
        (list_keys(&self.equivalent).chain(list_keys(&self.gap)))
            .filter(|key| !mutants.iter().any(|mutant| mutant.key == **key))
            .collect()
    }
}

fn list_keys(groups: &[Group]) -> impl Iterator<Item = &String> {
    groups.iter().flat_map(|group| &group.mutants)
}
