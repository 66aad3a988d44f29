//! The manifests of saved builds. A build is kept while a retained campaign uses it, or while it is
//! among a team's latest uploads that the team has not submitted yet.

use serde::{Deserialize, Serialize};
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::BuildManifest;
use syncsim_runner::BuildDigest;

use super::key;
use super::rows::Rows;
use super::transaction::Transaction;
use crate::error::StoreError;

pub(super) const MAX_UNUSED_BUILD_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Build {
    pub manifest: BuildManifest,
    reference_count: u64,
}

impl Rows {
    pub fn get_manifest(&self, build: BuildDigest) -> Result<Option<BuildManifest>, StoreError> {
        let build: Option<Build> = self.get(&key::encode_build(build))?;
        Ok(build.map(|build| build.manifest))
    }
}

impl Transaction<'_> {
    pub(super) fn add_build(
        &mut self,
        team: &TeamName,
        manifest: BuildManifest,
    ) -> Result<(), StoreError> {
        let digest = manifest.digest;
        let list_key = key::encode_unused_builds(team);
        let mut unused: Vec<BuildDigest> = self.rows.get(&list_key)?.unwrap_or_default();
        if unused.contains(&digest) {
            return Ok(());
        }
        if !self.rows.contains(&key::encode_build(digest))? {
            let build = Build {
                manifest,
                reference_count: 0,
            };
            self.rows.put(key::encode_build(digest), &build);
        }
        self.change_reference_count(digest, 1)?;
        unused.push(digest);
        if unused.len() > MAX_UNUSED_BUILD_COUNT {
            self.change_reference_count(unused.remove(0), -1)?;
        }
        self.rows.put(list_key, &unused);
        Ok(())
    }

    /// Counts a new campaign as a reference, in place of the team's upload if there is one.
    pub(super) fn use_build(
        &mut self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<(), StoreError> {
        let list_key = key::encode_unused_builds(team);
        let mut unused: Vec<BuildDigest> = self.rows.get(&list_key)?.unwrap_or_default();
        let Some(index) = unused.iter().position(|&digest| digest == build) else {
            return self.change_reference_count(build, 1);
        };
        unused.remove(index);
        self.rows.put(list_key, &unused);
        Ok(())
    }

    pub(super) fn change_reference_count(
        &mut self,
        digest: BuildDigest,
        difference: i64,
    ) -> Result<(), StoreError> {
        let key = key::encode_build(digest);
        let mut build: Build = self.rows.get_required(&key)?;
        build.reference_count = build.reference_count.strict_add_signed(difference);
        match build.reference_count {
            0 => self.rows.remove(key),
            _ => self.rows.put(key, &build),
        }
        Ok(())
    }
}
