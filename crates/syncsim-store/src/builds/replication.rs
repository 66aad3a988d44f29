//! Copies blobs between store nodes. A node that lacks a blob downloads it from any peer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use openraft::{EntryPayload, LogIdOptionExt};
use syncsim_farm::id::StoreId;
use syncsim_farm::message::{BuildChunk, BuildManifest, get_chunk_range};
use syncsim_runner::BuildDigest;
use tokio::time::{sleep, timeout};

use super::UploadId;
use super::downloads::DownloadOutcome;
use super::file::MAX_CHUNK_BYTES;
use crate::error::StoreError;
use crate::node::Node;
use crate::peer::message::{PeerRequest, PeerResponse};
use crate::peer::{PeerChannel, PeerError};
use crate::state::command::Command;

const CONCURRENT_CHUNK_COUNT: usize = 4;
const CONCURRENT_BLOB_COUNT: usize = 8;
/// How long one `SaveBuild` request waits for the download. The leader then repeats it.
const SAVE_POLL_TIMEOUT: Duration = Duration::from_secs(2);
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);

/// Whether a peer has a build.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeAnswer {
    Present,
    Missing,
    MissingWhileRecovering,
    Unknown,
}

async fn read_peer_chunk(
    node: &Node,
    source: StoreId,
    manifest: &BuildManifest,
    index: u32,
) -> Result<BuildChunk, PeerError> {
    let max_bytes = get_chunk_range(manifest.size_bytes, index).count();
    let window = node.downloads.get_window(source);
    let permit = window.acquire_permit(max_bytes).await;
    let build = manifest.digest;
    let request = PeerRequest::ReadBuildChunk { build, index };
    match node.peers.call(source, PeerChannel::Bulk, request).await? {
        PeerResponse::BuildChunk {
            chunk: Some(chunk), ..
        } if chunk.0.len() <= MAX_CHUNK_BYTES => {
            permit.record_delivery(chunk.0.len());
            Ok(chunk)
        }
        PeerResponse::BuildChunk { .. } => Err(PeerError::BuildUnavailable(build)),
        _ => Err(PeerError::UnexpectedResponse),
    }
}

async fn probe_peer(node: &Node, source: StoreId, build: BuildDigest) -> ProbeAnswer {
    let request = PeerRequest::ProbeBlob { build };
    let (is_present, is_running) = match node.peers.call(source, PeerChannel::Bulk, request).await {
        Ok(PeerResponse::BlobProbed {
            is_present,
            is_running,
        }) => (is_present, is_running),
        _ => return ProbeAnswer::Unknown,
    };
    match (is_present, is_running) {
        (true, _) => ProbeAnswer::Present,
        (false, true) => ProbeAnswer::Missing,
        (false, false) => ProbeAnswer::MissingWhileRecovering,
    }
}

pub(super) async fn download_build(
    node: &Node,
    manifest: &BuildManifest,
) -> Result<DownloadOutcome, PeerError> {
    if node.builds.verify_build(manifest).await? {
        return Ok(DownloadOutcome::Saved);
    }
    let peer_ids = node.peers.get_peer_ids();
    let probe = async |source| (source, probe_peer(node, source, manifest.digest).await);
    let mut probes: FuturesUnordered<_> = peer_ids.iter().copied().map(probe).collect();
    let mut answers = Vec::new();
    while let Some((source, answer)) = probes.next().await {
        if answer == ProbeAnswer::Present && copy_build(node, source, manifest).await.is_ok() {
            return Ok(DownloadOutcome::Saved);
        }
        answers.push(answer);
    }
    Ok(classify_failed_download(&answers))
}

/// `answers` has one item for each peer.
fn classify_failed_download(answers: &[ProbeAnswer]) -> DownloadOutcome {
    let count_answers = |expected| answers.iter().filter(|&&answer| answer == expected).count();
    // A confirmed build is on a majority. A peer that is recovering may have lost its copy too.
    let is_unconfirmed = count_answers(ProbeAnswer::Unknown) == 0
        || count_answers(ProbeAnswer::Missing) > answers.len() / 2;
    match is_unconfirmed && count_answers(ProbeAnswer::Present) == 0 {
        true => DownloadOutcome::Absent,
        false => DownloadOutcome::Failed,
    }
}

async fn copy_build(
    node: &Node,
    source: StoreId,
    manifest: &BuildManifest,
) -> Result<(), PeerError> {
    let build = manifest.digest;
    node.downloads.lost_blobs.lock().unwrap().remove(&build);
    let upload = &UploadId { team: None, build };
    let copy_chunk = |index| async move {
        let chunk = read_peer_chunk(node, source, manifest, index).await?;
        Ok::<_, PeerError>(node.builds.write_chunk(upload, index, chunk).await?)
    };
    stream::iter(0..manifest.chunk_digests.len() as u32)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_CHUNK_COUNT, copy_chunk)
        .await?;
    let is_saved = node.builds.finish_upload(upload, manifest).await?;
    is_saved
        .then_some(())
        .ok_or(PeerError::BuildUnavailable(build))
}

/// Answers `SaveBuild` and `SaveBlobs`: returns whether the blobs are saved here, or still being
/// downloaded.
pub(crate) async fn save_blobs(
    node: &Arc<Node>,
    manifests: &[BuildManifest],
    committed_index: Option<u64>,
) -> Result<bool, PeerError> {
    for manifest in manifests {
        node.builds.retain_build(manifest.digest, committed_index);
    }
    let save_blob = |index: usize| async move {
        match ensure_build(node, &manifests[index]).await {
            DownloadOutcome::Saved => Ok(()),
            _ => Err(PeerError::BuildUnavailable(manifests[index].digest)),
        }
    };
    let indexes = stream::iter(0..manifests.len()).map(Ok);
    let saves = indexes.try_for_each_concurrent(CONCURRENT_BLOB_COUNT, save_blob);
    match timeout(SAVE_POLL_TIMEOUT, saves).await {
        Ok(result) => result.map(|()| true),
        Err(_) => Ok(false),
    }
}

/// Returns whether a majority of the nodes has saved all blobs of a build.
pub(crate) async fn save_on_majority(
    node: &Arc<Node>,
    manifests: &[BuildManifest],
    committed_index: Option<u64>,
) -> bool {
    let request_save = async |target| {
        if target == node.peers.node_id {
            return save_blobs(node, manifests, committed_index).await;
        }
        let request = match manifests {
            [manifest] => PeerRequest::SaveBuild {
                manifest: manifest.clone(),
                committed_index,
            },
            _ => PeerRequest::SaveBlobs {
                manifests: manifests.to_vec(),
                committed_index,
            },
        };
        match node
            .peers
            .call(target, PeerChannel::Control, request)
            .await?
        {
            PeerResponse::BuildSaved(is_saved) => Ok(is_saved),
            _ => Err(PeerError::UnexpectedResponse),
        }
    };
    let wait_until_saved = async |target| loop {
        match request_save(target).await {
            Ok(false) => {}
            result => return result.is_ok(),
        }
    };
    let node_count = node.config.identity.node_count;
    let saves: FuturesUnordered<_> = (1..=node_count).map(wait_until_saved).collect();
    let majority = node.get_majority_count();
    let saved = saves.filter(|&is_saved| std::future::ready(is_saved));
    saved.take(majority).count().await == majority
}

/// Verifies every build of the state and of the unapplied log, and downloads those that are missing
/// or damaged. Until then, an operator may not count on this node's copies.
pub(crate) async fn fetch_recovered_builds(node: &Arc<Node>) -> Result<(), PeerError> {
    let (applied, mut manifests) = node.state.list_build_manifests().await?;
    let mut index = applied.next_index();
    loop {
        let entries = node.log.read_entries(index..u64::MAX).await?;
        let Some(last) = entries.last() else { break };
        index = last.log_id.index + 1;
        for entry in &entries {
            if let EntryPayload::Normal(command) = &entry.payload {
                manifests.extend(Command::decode_build_manifests(command)?);
            }
        }
    }
    let recover_build = |manifest: BuildManifest| async move {
        match ensure_build(node, &manifest).await {
            DownloadOutcome::Failed => Err(PeerError::BuildUnavailable(manifest.digest)),
            DownloadOutcome::Saved | DownloadOutcome::Absent => Ok(()),
        }
    };
    (stream::iter(manifests).map(Ok))
        .try_for_each_concurrent(CONCURRENT_BLOB_COUNT, recover_build)
        .await
}

/// Keeps the files equal to the state's builds: verifies each once, downloads missing and damaged
/// ones, and removes those of deleted campaigns.
pub(crate) async fn run_repair(node: &Arc<Node>) -> Result<(), StoreError> {
    // Retentions are not durable, but the recovered log has every entry that one referred to.
    let recovered_last = node.log.get_last_log_id();
    let mut repaired_digests = None;
    loop {
        sleep(REPAIR_INTERVAL).await;
        let (applied, digests) = node.state.list_build_digests().await?;
        if applied >= recovered_last {
            let applied_index = applied.index().unwrap_or_default();
            let removal = node
                .builds
                .remove_unused_files(digests.clone(), applied_index);
            removal.await?;
        }
        let is_complete = digests.iter().all(|&build| node.builds.contains(build));
        if is_complete && repaired_digests.as_ref() == Some(&digests) {
            continue;
        }
        let find_absent_blob = |manifest: BuildManifest| async move {
            let outcome = ensure_build(node, &manifest).await;
            (outcome == DownloadOutcome::Absent).then_some(manifest.digest)
        };
        let manifests = stream::iter(node.state.list_build_manifests().await?.1);
        let outcomes = (manifests.map(find_absent_blob)).buffer_unordered(CONCURRENT_BLOB_COUNT);
        let absent_builds: BTreeSet<_> = outcomes.filter_map(std::future::ready).collect().await;
        let mut lost_blobs = node.downloads.lost_blobs.lock().unwrap();
        for build in absent_builds.difference(&lost_blobs) {
            tracing::error!(
                "no store node has a valid copy of blob {build}, so the campaigns whose build has \
                 it cannot run or be exported; submit any campaign with that build to upload it again"
            );
        }
        *lost_blobs = absent_builds;
        repaired_digests = Some::<BTreeSet<BuildDigest>>(digests);
    }
}

/// Returns once this node has a verified copy of the build, or cannot get one.
pub(super) async fn ensure_build(node: &Arc<Node>, manifest: &BuildManifest) -> DownloadOutcome {
    let build = manifest.digest;
    if node.builds.is_verified(manifest) {
        return DownloadOutcome::Saved;
    }
    let start_download = || {
        let node_handle = node.clone();
        let manifest = manifest.clone();
        let task = node.spawn_task(async move {
            let outcome = download_build(&node_handle, &manifest).await;
            node_handle.downloads.active.lock().unwrap().remove(&build);
            outcome.unwrap_or_else(|error| {
                tracing::debug!("cannot download build {build}: {error}");
                DownloadOutcome::Failed
            })
        });
        let outcome = task.map(|outcome| outcome.unwrap_or(DownloadOutcome::Failed));
        outcome.boxed().shared()
    };
    let download = {
        let mut downloads = node.downloads.active.lock().unwrap();
        downloads
            .entry(build)
            .or_insert_with(start_download)
            .clone()
    };
    download.await
}

#[cfg(test)]
mod tests {
    use super::DownloadOutcome::{Absent, Failed};
    use super::ProbeAnswer::{Missing, MissingWhileRecovering, Present, Unknown};
    use super::classify_failed_download;

    #[test]
    fn build_is_absent_only_if_no_peer_has_it_and_no_majority_can() {
        for (answers, expected) in [
            ([Present, Missing, Missing, Missing], Failed),
            ([Unknown, Missing, Missing, Missing], Absent),
            ([Unknown, Missing, Missing, MissingWhileRecovering], Failed),
            ([MissingWhileRecovering; 4], Absent),
        ] {
            assert_eq!(classify_failed_download(&answers), expected);
        }
    }
}
