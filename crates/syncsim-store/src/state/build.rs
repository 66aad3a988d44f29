//! The saved builds and their blobs.
//!
//! A build is kept while a retained campaign or its gate uses it, or while it is among a team's latest uploads
//! that the team has not submitted yet and the leader has not removed. A blob is kept while a build has it. Teams whose builds have
//! equal blobs share their files, but each must have uploaded them, and can use only its own.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BuildManifest, FarmError};
use syncsim_runner::BuildDigest;

use super::campaign::Campaign;
use super::key;
use super::rows::Rows;
use super::transaction::{RequestError, Transaction};
use crate::error::StoreError;

pub(super) const MAX_UNUSED_BUILD_COUNT: usize = 64;

/// The row of a blob. It counts the campaigns and uploads of which the blob is the root, and each
/// team's builds that list it.
#[derive(Serialize, Deserialize)]
pub(super) struct Build {
    pub manifest: BuildManifest,
    reference_count: u64,
}

/// The row of a team's build that has several blobs.
#[derive(Serialize, Deserialize)]
struct TeamBuild {
    /// The root is the first.
    blobs: Vec<BuildDigest>,
    /// The team's campaigns and uploads of the build.
    reference_count: u64,
}

/// The error is the same whether or not another team has the build.
pub(crate) fn report_missing_build(build: BuildDigest) -> FarmError {
    FarmError::NotFound(format!("build {build}; upload it first"))
}

impl Rows {
    /// Returns the manifest of a blob, whichever teams have it.
    pub fn get_manifest(&self, blob: BuildDigest) -> Result<Option<BuildManifest>, StoreError> {
        let row: Option<Build> = self.get(&key::encode_build(blob))?;
        Ok(row.map(|row| row.manifest))
    }

    /// Returns the manifests of the blobs of `build`, the root first, if the team has that build.
    pub fn find_team_build(
        &self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<Option<Vec<BuildManifest>>, StoreError> {
        let blobs = match self.get::<TeamBuild>(&key::encode_team_build(team, build))? {
            Some(row) => row.blobs,
            None if self.has_single_blob_build(team, build)? => vec![build],
            None => return Ok(None),
        };
        let get_manifest = |blob| {
            Ok(self
                .get_required::<Build>(&key::encode_build(blob))?
                .manifest)
        };
        let manifests: Result<_, StoreError> = blobs.into_iter().map(get_manifest).collect();
        manifests.map(Some)
    }

    /// Returns whether the team has `build`, and that consists of several blobs.
    pub fn has_listed_build(
        &self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<bool, StoreError> {
        self.contains(&key::encode_team_build(team, build))
    }

    /// Returns whether the team has a build that consists of several blobs, and `blob` among them.
    pub fn has_listed_blob(&self, team: &TeamName, blob: BuildDigest) -> Result<bool, StoreError> {
        self.contains(&key::encode_team_blob(team, blob))
    }

    pub fn has_team_blob(&self, team: &TeamName, blob: BuildDigest) -> Result<bool, StoreError> {
        Ok(self.has_listed_blob(team, blob)? || self.has_single_blob_build(team, blob)?)
    }

    /// Such a build has no row for its team, because nodes of earlier versions write none.
    fn has_single_blob_build(
        &self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<bool, StoreError> {
        if self.list_unused_builds(team)?.contains(&build) {
            return Ok(true);
        }
        let mut is_found = false;
        let prefix = key::encode_team_campaigns(team);
        self.scan(&prefix, &prefix, |row| {
            let id = CampaignId(key::read_last_number(row.key));
            is_found |= self
                .get_required::<Campaign>(&key::encode_campaign(id))?
                .list_builds()
                .any(|used| used == build);
            Ok(match is_found {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            })
        })?;
        Ok(is_found)
    }

    /// Fails if the store lacks `build`, or if that has several blobs and `team` lacks it. The leader has
    /// checked that before it proposes a campaign or gate, but the team may have deleted the build since.
    pub(super) fn require_usable_build(
        &self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<(), RequestError> {
        let is_foreign = self.contains(&key::encode_list_team_count(build))?
            && !self.has_listed_build(team, build)?;
        if is_foreign || !self.contains(&key::encode_build(build))? {
            return Err(report_missing_build(build).into());
        }
        Ok(())
    }

    fn list_unused_builds(&self, team: &TeamName) -> Result<Vec<BuildDigest>, StoreError> {
        Ok((self.get(&key::encode_unused_builds(team))?).unwrap_or_default())
    }

    /// Returns the uploads that each team has not submitted yet, oldest first.
    pub fn list_all_unused_builds(&self) -> Result<Vec<(TeamName, Vec<BuildDigest>)>, StoreError> {
        let teams = self.list_keys(key::UNUSED_BUILDS, key::decode_team)?;
        let list_builds = |team| self.list_unused_builds(&team).map(|builds| (team, builds));
        teams.into_iter().flatten().map(list_builds).collect()
    }

    /// A counter of 0 has no row.
    fn change_counter(&mut self, key: Vec<u8>, difference: i64) -> Result<(), StoreError> {
        let count: u64 = self.get(&key)?.unwrap_or_default();
        match count.strict_add_signed(difference) {
            0 => self.remove(key),
            count => self.put(key, &count),
        }
        Ok(())
    }
}

impl Transaction<'_> {
    /// `manifests` are those of the build's blobs, the root first.
    pub(super) fn add_build(
        &mut self,
        team: &TeamName,
        manifests: Vec<BuildManifest>,
    ) -> Result<(), StoreError> {
        let blobs = Vec::from_iter(manifests.iter().map(|manifest| manifest.digest));
        let build = blobs[0];
        let mut unused = self.rows.list_unused_builds(team)?;
        if unused.contains(&build) {
            return Ok(());
        }
        for manifest in manifests {
            let key = key::encode_build(manifest.digest);
            if !self.rows.contains(&key)? {
                let row = Build {
                    manifest,
                    reference_count: 0,
                };
                self.rows.put(key, &row);
            }
        }
        let team_key = key::encode_team_build(team, build);
        if blobs.len() > 1 && !self.rows.contains(&team_key)? {
            self.change_listed_blob_counts(team, &blobs, 1)?;
            let row = TeamBuild {
                blobs,
                reference_count: 0,
            };
            self.rows.put(team_key, &row);
        }
        self.change_reference_count(team, build, 1)?;
        unused.push(build);
        if unused.len() > MAX_UNUSED_BUILD_COUNT {
            self.change_reference_count(team, unused.remove(0), -1)?;
        }
        self.rows.put(key::encode_unused_builds(team), &unused);
        Ok(())
    }

    /// Counts a new campaign as a reference, in place of the team's upload if there is one.
    pub(super) fn use_build(
        &mut self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<(), StoreError> {
        if !self.take_unused_build(team, build)? {
            self.change_reference_count(team, build, 1)?;
        }
        Ok(())
    }

    pub(super) fn remove_unused_build(
        &mut self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<(), StoreError> {
        if self.take_unused_build(team, build)? {
            self.change_reference_count(team, build, -1)?;
        }
        Ok(())
    }

    /// Removes `build` from the team's uploads and returns true, if it is among them. The caller
    /// takes over its reference.
    fn take_unused_build(
        &mut self,
        team: &TeamName,
        build: BuildDigest,
    ) -> Result<bool, StoreError> {
        let mut unused = self.rows.list_unused_builds(team)?;
        let Some(index) = unused.iter().position(|&digest| digest == build) else {
            return Ok(false);
        };
        unused.remove(index);
        self.rows.put(key::encode_unused_builds(team), &unused);
        Ok(true)
    }

    /// Adds or removes a campaign or an upload of the team.
    pub(super) fn change_reference_count(
        &mut self,
        team: &TeamName,
        build: BuildDigest,
        difference: i64,
    ) -> Result<(), StoreError> {
        let key = key::encode_team_build(team, build);
        if let Some(mut row) = self.rows.get::<TeamBuild>(&key)? {
            row.reference_count = row.reference_count.strict_add_signed(difference);
            if row.reference_count == 0 {
                self.rows.remove(key);
                self.change_listed_blob_counts(team, &row.blobs, -1)?;
            } else {
                self.rows.put(key, &row);
            }
        }
        self.change_blob_count(build, difference)
    }

    fn change_listed_blob_counts(
        &mut self,
        team: &TeamName,
        blobs: &[BuildDigest],
        difference: i64,
    ) -> Result<(), StoreError> {
        (self.rows).change_counter(key::encode_list_team_count(blobs[0]), difference)?;
        for &blob in blobs {
            (self.rows).change_counter(key::encode_team_blob(team, blob), difference)?;
            self.change_blob_count(blob, difference)?;
        }
        Ok(())
    }

    fn change_blob_count(&mut self, blob: BuildDigest, difference: i64) -> Result<(), StoreError> {
        let key = key::encode_build(blob);
        let mut row: Build = self.rows.get_required(&key)?;
        row.reference_count = row.reference_count.strict_add_signed(difference);
        match row.reference_count {
            0 => self.rows.remove(key),
            _ => self.rows.put(key, &row),
        }
        Ok(())
    }
}
