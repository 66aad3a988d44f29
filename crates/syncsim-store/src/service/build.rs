//! Uploads of builds.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use openraft::LogIdOptionExt;
use syncsim_blob::{BlobId, BlobList};
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::limits::{BUILD_CHUNK_BYTES, MAX_BUILD_BYTES, MAX_SINGLE_BLOB_BUILD_BYTES};
use syncsim_farm::message::{BuildChunk, BuildManifest, FarmError, Response};
use syncsim_runner::BuildDigest;

use super::RequestContext;
use super::leadership::Leadership;
use crate::builds::UploadId;
use crate::builds::file::MAX_CHUNK_BYTES;
use crate::builds::replication::save_on_majority;
use crate::node::Node;
use crate::state::build::report_missing_build;
use crate::state::campaign::Campaign;
use crate::state::command::Operation;
use crate::state::rows::Rows;

const MAX_TEAM_UPLOAD_COUNT: usize = 64;
const MAX_CHUNK_COUNT: u64 = MAX_BUILD_BYTES / BUILD_CHUNK_BYTES as u64;

/// Returns the operation that adds a build to the team's unused ones. The first manifest is its root's.
fn create_addition(team: &TeamName, manifests: &[BuildManifest]) -> Operation {
    let team = team.clone();
    match manifests {
        [manifest] => Operation::AddBuild {
            team,
            manifest: manifest.clone(),
        },
        _ => Operation::AddBlobList {
            team,
            manifests: manifests.to_vec(),
        },
    }
}

impl Node {
    /// A client gets the same error for another team's blob as for one that does not exist.
    pub(super) async fn get_build_chunk(
        &self,
        identity: &Identity,
        blob: BuildDigest,
        index: u32,
    ) -> Result<Response, FarmError> {
        let is_permitted = match identity.clone() {
            Identity::Client { team } => {
                let query = move |rows: &Rows| rows.has_team_blob(&team, blob);
                self.state.read(query).await?.1
            }
            _ => true,
        };
        if is_permitted && let Some(chunk) = self.builds.read_chunk(blob, index).await? {
            return Ok(Response::BuildChunk(chunk));
        }
        Err(FarmError::NotFound(format!(
            "chunk {index} of build {blob} on this node"
        )))
    }
}

impl Leadership {
    /// Keeps those builds of `campaign` beyond its deletion or expiry that a command is using. The caller must
    /// hold the exclusive `removal_lock`.
    pub(super) async fn retain_used_builds(
        &self,
        node: &Node,
        campaign: &Campaign,
    ) -> Result<(), FarmError> {
        for build in BTreeSet::from_iter(campaign.list_builds()) {
            let team = campaign.overview.team.clone();
            let key = (team.clone(), build);
            let find_build = move |rows: &Rows| rows.find_team_build(&team, build);
            if self.is_build_in_use(&key)
                && let (_, Some(manifests)) = node.state.read(find_build).await?
            {
                self.propose(node, create_addition(&key.0, &manifests))
                    .await?
                    .1?;
                self.build_retention.add_retained_build(key);
            }
        }
        Ok(())
    }
}

impl RequestContext<'_> {
    /// Returns the manifests of the blobs of a build of the client's team, the root first.
    pub(super) async fn find_team_build(
        &self,
        build: BuildDigest,
    ) -> Result<Option<Vec<BuildManifest>>, FarmError> {
        let team = self.get_team()?;
        self.read(move |rows| Ok(rows.find_team_build(&team, build)?))
            .await
    }

    pub(super) async fn require_team_build(
        &self,
        build: BuildDigest,
    ) -> Result<Vec<BuildManifest>, FarmError> {
        // Only a refusal needs the round trip of a linearizable read.
        let team = self.get_team()?;
        let query = move |rows: &Rows| rows.find_team_build(&team, build);
        if let (_, Some(manifests)) = self.node.state.read(query).await? {
            return Ok(manifests);
        }
        (self.find_team_build(build).await?).ok_or_else(|| report_missing_build(build))
    }

    /// Reports a build to a client only if a majority has it, so that it uploads a lost one again.
    pub(super) async fn get_build(&self, build: BuildDigest) -> Result<Response, FarmError> {
        if !matches!(self.identity, Identity::Client { .. }) {
            let manifest = self.read(move |rows| Ok(rows.get_manifest(build)?));
            return manifest.await.map(Response::Build);
        }
        let Some(manifests) = self.find_team_build(build).await? else {
            return Ok(Response::Build(None));
        };
        match self.confirm_build(&manifests).await {
            Ok(()) => Ok(Response::Build(manifests.into_iter().next())),
            Err(error) if self.has_files(&manifests) => Err(error),
            Err(_) => Ok(Response::Build(None)),
        }
    }

    /// Returns the disk space above `min_free_disk_bytes`, or refuses if the disk has less.
    pub(super) fn require_free_space(&self) -> Result<u64, FarmError> {
        let available_bytes = self.leadership.available_bytes.load(Ordering::Relaxed);
        let required_bytes = self.node.config.admission.min_free_disk_bytes;
        available_bytes.checked_sub(required_bytes).ok_or_else(|| {
            FarmError::Refused(format!(
                "the leader has {available_bytes} bytes of free disk space, but must keep \
                 {required_bytes}; delete old campaigns"
            ))
        })
    }

    pub(super) async fn put_build_chunk(
        &self,
        build: BuildDigest,
        index: u32,
        chunk: BuildChunk,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let chunk_bytes = chunk.0.len();
        if u64::from(index) >= MAX_CHUNK_COUNT || chunk_bytes > MAX_CHUNK_BYTES {
            return Err(FarmError::InvalidRequest(format!(
                "chunk {index} has {chunk_bytes} bytes, but a build has at most {MAX_CHUNK_COUNT} \
                 chunks of {MAX_CHUNK_BYTES} bytes"
            )));
        }
        // Uploads can fill a small disk between two periodic measurements.
        self.leadership.measure_disk(self.node).await?;
        let free_bytes = self.require_free_space()?;
        let uncommitted_bytes = self.node.builds.count_uncommitted_bytes(&team);
        if uncommitted_bytes > free_bytes {
            return Err(FarmError::Refused(format!(
                "the uploads of team {team} take {uncommitted_bytes} bytes of disk space, which is \
                 more than the {free_bytes} that are left; delete old campaigns"
            )));
        }
        let upload = UploadId::from_team(&team, build);
        if self.node.builds.count_other_uploads(&upload) >= MAX_TEAM_UPLOAD_COUNT {
            return Err(FarmError::Refused(format!(
                "team {team} has {MAX_TEAM_UPLOAD_COUNT} unfinished uploads; try again in 2 minutes"
            )));
        }
        self.node.builds.write_chunk(&upload, index, chunk).await?;
        Ok(Response::Done)
    }

    pub(super) async fn save_blob(&self, manifest: &BuildManifest) -> Result<Response, FarmError> {
        manifest.validate()?;
        let upload = UploadId::from_team(&self.get_team()?, manifest.digest);
        match self.node.builds.finish_upload(&upload, manifest).await? {
            true => Ok(Response::Done),
            false => Err(FarmError::UploadIncomplete),
        }
    }

    pub(super) async fn commit_build(
        &self,
        manifest: BuildManifest,
    ) -> Result<Response, FarmError> {
        (self.claim_build(manifest.digest, self.commit_single_blob(manifest))).await
    }

    pub(super) async fn commit_blob_list(&self, list: BlobList) -> Result<Response, FarmError> {
        (list.validate()).map_err(|error| FarmError::InvalidRequest(error.to_string()))?;
        let root = BlobId::from_content(&list.encode());
        (self.claim_build(root.digest, self.commit_listed_blobs(root, list))).await
    }

    /// Runs `commit`. If it confirms `build`, that is kept for the submission or queue that follows.
    async fn claim_build(
        &self,
        build: BuildDigest,
        commit: impl Future<Output = Result<Response, FarmError>>,
    ) -> Result<Response, FarmError> {
        let claim = (self.get_team()?, build);
        self.leadership.build_retention.add_claim(&claim).await;
        let result = commit.await;
        let is_confirmed = match &result {
            Ok(Response::MissingBlobs(digests)) => digests.is_empty(),
            result => result.is_ok(),
        };
        if !is_confirmed {
            self.leadership.build_retention.release_claim(&claim);
        }
        result
    }

    async fn commit_single_blob(&self, manifest: BuildManifest) -> Result<Response, FarmError> {
        let build = manifest.digest;
        if manifest.size_bytes > MAX_SINGLE_BLOB_BUILD_BYTES {
            return Err(FarmError::InvalidRequest(format!(
                "the build has {} bytes, but one that is a single blob has at most \
                 {MAX_SINGLE_BLOB_BUILD_BYTES}",
                manifest.size_bytes
            )));
        }
        let manifests = vec![manifest];
        let result = self.save_blob(&manifests[0]).await;
        if result != Err(FarmError::UploadIncomplete) {
            result?;
        } else if self.has_files(&manifests)
            && self.find_team_build(build).await?.as_ref() == Some(&manifests)
        {
            // The request is a repetition.
            return self
                .confirm_build(&manifests)
                .await
                .map(|()| Response::Done);
        } else {
            return result;
        }
        // A worker would download the blobs of such a root, which may be another team's.
        let first_chunk = self.node.builds.read_chunk(build, 0).await?;
        if BlobList::is_start_of_list(
            &first_chunk
                .ok_or(FarmError::UploadIncomplete)?
                .decompress()?,
        ) {
            return Err(FarmError::InvalidRequest(format!(
                "build {build} lists further blobs, so it needs the request commit_blob_list"
            )));
        }
        self.add_build(self.get_team()?, manifests).await?;
        Ok(Response::Done)
    }

    async fn commit_listed_blobs(
        &self,
        root: BlobId,
        list: BlobList,
    ) -> Result<Response, FarmError> {
        let team = self.get_team()?;
        let ids = Vec::from_iter([root].into_iter().chain(list.0));
        let query = {
            let team = team.clone();
            let ids = ids.clone();
            move |rows: &Rows| {
                let find_manifest = |id: &BlobId| match rows.has_listed_blob(&team, id.digest)? {
                    true => rows.get_manifest(id.digest),
                    false => Ok(None),
                };
                let manifests = ids
                    .iter()
                    .map(find_manifest)
                    .collect::<Result<Vec<_>, _>>()?;
                Ok((manifests, rows.has_listed_build(&team, root.digest)?))
            }
        };
        let (committed_manifests, mut is_committed) = self.read(query).await?;
        let files = &self.node.builds;
        let mut manifests = Vec::new();
        let mut missing_blobs = Vec::new();
        for (id, committed) in ids.into_iter().zip(committed_manifests) {
            let uploaded = files.renew_upload(&UploadId::from_team(&team, id.digest));
            // A blob that every node had lost must be copied to a majority again.
            is_committed &= uploaded.is_none();
            match uploaded.or(committed.filter(|_| files.contains(id.digest))) {
                Some(manifest) if manifest.get_id() == id => manifests.push(manifest),
                _ => missing_blobs.push(id.digest),
            }
        }
        if missing_blobs.is_empty() && is_committed {
            self.confirm_build(&manifests).await?;
        } else if missing_blobs.is_empty() {
            self.add_build(team, manifests).await?;
        }
        Ok(Response::MissingBlobs(missing_blobs))
    }

    /// Commits the build whose blobs this node has, the root first.
    async fn add_build(
        &self,
        team: TeamName,
        manifests: Vec<BuildManifest>,
    ) -> Result<(), FarmError> {
        // An earlier confirmation says nothing of a build that was deleted since.
        let confirmed_builds = &self.leadership.confirmed_builds;
        confirmed_builds
            .lock()
            .unwrap()
            .remove(&manifests[0].digest);
        self.require_majority(&manifests, None).await?;
        let (log_id, _) = self.propose(create_addition(&team, &manifests)).await?;
        // A node that saved the files may have lost its disk and recovered before the manifests were
        // in the log. From now on recovery refetches the files, so this second check is final.
        self.require_majority(&manifests, Some(log_id.index))
            .await?;
        self.node.builds.end_uploads(&team, &manifests);
        confirmed_builds.lock().unwrap().insert(manifests[0].digest);
        Ok(())
    }

    fn has_files(&self, manifests: &[BuildManifest]) -> bool {
        (manifests.iter()).all(|manifest| self.node.builds.contains(manifest.digest))
    }

    /// Makes sure that a majority has the blobs of a committed build, of which the root is the first.
    pub(super) async fn confirm_build(&self, manifests: &[BuildManifest]) -> Result<(), FarmError> {
        let confirmed_builds = &self.leadership.confirmed_builds;
        let build = manifests[0].digest;
        if !confirmed_builds.lock().unwrap().contains(&build) || !self.has_files(manifests) {
            let applied_index = self.node.state.get_applied_log_id().index();
            self.require_majority(manifests, applied_index).await?;
            confirmed_builds.lock().unwrap().insert(build);
        }
        Ok(())
    }

    async fn require_majority(
        &self,
        manifests: &[BuildManifest],
        committed_index: Option<u64>,
    ) -> Result<(), FarmError> {
        if save_on_majority(self.node, manifests, committed_index).await {
            return Ok(());
        }
        let build = manifests[0].digest;
        Err(FarmError::Unavailable(format!(
            "build {build} cannot be saved on a majority"
        )))
    }
}
