//! Uploads of builds.

use std::sync::atomic::Ordering;

use openraft::LogIdOptionExt;
use syncsim_farm::limits::{BUILD_CHUNK_BYTES, MAX_BUILD_BYTES};
use syncsim_farm::message::{BuildChunk, BuildManifest, FarmError, Response};
use syncsim_runner::BuildDigest;

use super::RequestContext;
use crate::builds::UploadId;
use crate::builds::file::MAX_CHUNK_BYTES;
use crate::builds::replication::save_on_majority;
use crate::state::command::Operation;

const MAX_TEAM_UPLOAD_COUNT: usize = 64;
const MAX_CHUNK_COUNT: u64 = MAX_BUILD_BYTES / BUILD_CHUNK_BYTES as u64;

impl RequestContext<'_> {
    /// Reports a build only if a majority has it, so that a client uploads a lost one again.
    pub(super) async fn get_build(&self, build: BuildDigest) -> Result<Response, FarmError> {
        let mut manifest = self.read(move |rows| Ok(rows.get_manifest(build)?)).await?;
        if let Some(committed) = &manifest
            && let Err(error) = self.confirm_build(committed).await
        {
            if self.node.builds.contains(build) {
                return Err(error);
            }
            manifest = None;
        }
        Ok(Response::Build(manifest))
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
        let available_bytes = self.leadership.available_bytes.load(Ordering::Relaxed);
        let required_bytes = self.node.config.admission.min_free_disk_bytes;
        if available_bytes < required_bytes {
            return Err(FarmError::Refused(format!(
                "the leader has {available_bytes} bytes of free disk space, but must keep \
                 {required_bytes}; delete old campaigns"
            )));
        }
        let upload = UploadId {
            team: Some(team.clone()),
            build,
        };
        if self.node.builds.count_other_uploads(&upload) >= MAX_TEAM_UPLOAD_COUNT {
            return Err(FarmError::Refused(format!(
                "team {team} has {MAX_TEAM_UPLOAD_COUNT} unfinished uploads; try again in 2 minutes"
            )));
        }
        self.node.builds.write_chunk(&upload, index, chunk).await?;
        Ok(Response::Done)
    }

    pub(super) async fn commit_build(
        &self,
        manifest: BuildManifest,
    ) -> Result<Response, FarmError> {
        manifest.validate()?;
        let team = self.get_team()?;
        let build = manifest.digest;
        let upload = UploadId {
            team: Some(team.clone()),
            build,
        };
        self.node.builds.retain_build(build, None);
        if !self.node.builds.finish_upload(&upload, &manifest).await? {
            return Err(FarmError::UploadIncomplete);
        }
        self.require_majority(&manifest, None).await?;
        let operation = Operation::AddBuild {
            team,
            manifest: manifest.clone(),
        };
        let (log_id, _) = self.propose(operation).await?;
        // A node that saved the file may have lost its disk and recovered before the manifest was
        // in the log. From now on recovery refetches the file, so this second check is final.
        self.require_majority(&manifest, Some(log_id.index)).await?;
        self.leadership
            .confirmed_builds
            .lock()
            .unwrap()
            .insert(build);
        Ok(Response::Done)
    }

    /// Makes sure that a majority has a build whose manifest is committed.
    pub(super) async fn confirm_build(&self, manifest: &BuildManifest) -> Result<(), FarmError> {
        let confirmed_builds = &self.leadership.confirmed_builds;
        let build = manifest.digest;
        if !confirmed_builds.lock().unwrap().contains(&build) || !self.node.builds.contains(build) {
            let applied_index = self.node.state.get_applied_log_id().index();
            self.require_majority(manifest, applied_index).await?;
            confirmed_builds.lock().unwrap().insert(build);
        }
        Ok(())
    }

    async fn require_majority(
        &self,
        manifest: &BuildManifest,
        committed_index: Option<u64>,
    ) -> Result<(), FarmError> {
        if save_on_majority(self.node, manifest, committed_index).await {
            return Ok(());
        }
        let build = manifest.digest;
        Err(FarmError::Unavailable(format!(
            "build {build} cannot be saved on a majority"
        )))
    }
}
