//! The IDs that the page of a running campaign has shown.
//!
//! An ID derives from a problem's failures, which change while the campaign runs. So a problem
//! keeps the first ID that one of its groups had, and the page still resolves the others.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_runner::failure::FailureGroupKey;

use super::file::write_json_file;
use super::paths::PROBLEM_IDS_FILE_NAME;
use crate::error::CliResult;
use crate::input::read_text;

const FILE_VERSION: u32 = 1;
const MAX_FILE_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct ShownProblemIds {
    version: u32,
    /// Each ID with the group of its problem's example at the time, the oldest first.
    entries: Vec<(String, FailureGroupKey)>,
}

impl ShownProblemIds {
    /// A missing or unreadable file only costs the links of an earlier page.
    pub fn load(directory: &Path) -> Self {
        let text = read_text(&directory.join(PROBLEM_IDS_FILE_NAME), MAX_FILE_BYTES);
        (serde_json::from_str::<Self>(&text.unwrap_or_default()).ok())
            .filter(|ids| ids.version == FILE_VERSION)
            .unwrap_or(Self {
                version: FILE_VERSION,
                entries: Vec::new(),
            })
    }

    pub fn save(&self, directory: &Path) -> CliResult<()> {
        write_json_file(&directory.join(PROBLEM_IDS_FILE_NAME), self)
    }

    /// Returns the ID of the problem that has the groups for which `has_group` is true. A problem
    /// that is new gets `derived_id`, with a number if another one has had that.
    pub fn assign_id(
        &mut self,
        derived_id: &str,
        example_group: FailureGroupKey,
        has_group: impl Fn(&FailureGroupKey) -> bool,
    ) -> String {
        if let Some((id, _)) = self.entries.iter().find(|(_, group)| has_group(group)) {
            return id.clone();
        }
        let prefix = derived_id.split('-').next().unwrap_or_default();
        let numbered_ids = (2..).map(|number| format!("{prefix}-{number}"));
        let id = ([prefix.to_owned()].into_iter().chain(numbered_ids))
            .find(|id| self.entries.iter().all(|(other, _)| other != id))
            .expect("there are more numbers than entries");
        self.entries.push((id.clone(), example_group));
        id
    }

    /// Maps each ID to the one that `find_id` returns for its group.
    pub fn resolve_ids<'a>(
        &self,
        find_id: impl Fn(&FailureGroupKey) -> Option<&'a String>,
    ) -> BTreeMap<String, String> {
        (self.entries.iter())
            .filter_map(|(id, group)| Some((id.clone(), find_id(group)?.clone())))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::result::Oracle;

    use super::*;

    fn create_group(kind: &str) -> FailureGroupKey {
        FailureGroupKey {
            oracle: Oracle::Model,
            kind: kind.into(),
            step_kinds: Default::default(),
        }
    }

    #[test]
    fn a_problem_keeps_its_oldest_id_through_growth_merges_splits_and_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let assign_id = |derived_id, kinds: &[&str]| {
            let mut ids = ShownProblemIds::load(directory.path());
            let has_group = |group: &FailureGroupKey| kinds.contains(&&*group.kind);
            let id = ids.assign_id(derived_id, create_group(kinds[0]), has_group);
            ids.save(directory.path()).unwrap();
            id
        };
        assert_eq!(assign_id("1111", &["first"]), "1111");
        assert_eq!(assign_id("1111", &["second"]), "1111-2");
        assert_eq!(assign_id("3333", &["third", "second"]), "1111-2");
        assert_eq!(assign_id("4444", &["third", "second", "first"]), "1111");
        assert_eq!(assign_id("3333", &["third"]), "3333");
        let final_id = "9999".to_owned();
        let resolved = ShownProblemIds::load(directory.path()).resolve_ids(|_| Some(&final_id));
        assert_eq!(Vec::from_iter(resolved.keys()), ["1111", "1111-2", "3333"]);
    }
}
