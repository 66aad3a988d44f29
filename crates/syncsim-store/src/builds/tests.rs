//! Removals that interleave with other uses of a blob, and uploads to a small disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Barrier, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use syncsim_farm::client::TransportError;
use syncsim_farm::config::AdmissionConfig;
use syncsim_farm::id::{ClusterId, StoreId};
use syncsim_farm::identity::Identity;
use syncsim_farm::limits::BUILD_CHUNK_BYTES;
use syncsim_farm::message::{BuildChunk, BuildManifest, FarmError, Request};
use syncsim_runner::BuildDigest;
use tempfile::TempDir;

use super::{BuildFiles, UPLOAD_PREFIX, UploadId, get_file_name};
use crate::disk::{DataDirectory, Disk, DiskExecutor, DiskFile};
use crate::{Node, NodeIdentity, NodeOptions, PeerChannel, PeerTransport, initialize_disk};

const CONTENT: &[u8] = b"content";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    OpenFile,
    RemoveFile,
    SyncDirectory,
}

/// After the next `paused_call`, it waits twice at `barrier`.
#[derive(Debug)]
struct PausingDisk {
    directory: DataDirectory,
    paused_call: Mutex<Option<Call>>,
    barrier: Barrier,
    /// How many more uploads of one full chunk it has room for, above the default minimum.
    free_chunk_count: AtomicU64,
}

impl PausingDisk {
    fn pause_after<T>(&self, call: Call, result: T) -> T {
        let paused_call = (self.paused_call.lock().unwrap()).take_if(|paused| *paused == call);
        if paused_call.is_some() {
            self.barrier.wait();
            self.barrier.wait();
        }
        result
    }

    /// Runs all of `inner` while `outer` is paused after `call`.
    async fn interleave(self: &Arc<Self>, call: Call, outer: impl Future, inner: impl Future) {
        *self.paused_call.lock().unwrap() = Some(call);
        let wait_at_barrier = async || {
            let disk = self.clone();
            let wait = tokio::task::spawn_blocking(move || disk.barrier.wait());
            wait.await.unwrap();
        };
        tokio::join!(outer, async {
            wait_at_barrier().await;
            inner.await;
            wait_at_barrier().await;
        });
    }
}

impl Disk for PausingDisk {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.directory.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Box<dyn DiskFile>>> {
        self.pause_after(Call::OpenFile, self.directory.open_file(name))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        if old_name.starts_with(UPLOAD_PREFIX) {
            self.free_chunk_count.fetch_sub(1, Ordering::Relaxed);
        }
        self.directory.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.pause_after(Call::RemoveFile, self.directory.remove_file(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.directory.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.pause_after(Call::SyncDirectory, self.directory.sync_directory())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let free_bytes = self.free_chunk_count.load(Ordering::Relaxed) * BUILD_CHUNK_BYTES as u64;
        Ok(AdmissionConfig::default().min_free_disk_bytes + free_bytes)
    }

    fn run_blocking(&self, task: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.directory.run_blocking(task)
    }
}

/// Returns a directory that has a damaged file for each of `blobs`.
async fn open_damaged_blobs(blobs: &[BuildDigest]) -> (TempDir, Arc<PausingDisk>, BuildFiles) {
    let directory = tempfile::tempdir().unwrap();
    for &blob in blobs {
        std::fs::write(directory.path().join(get_file_name(blob)), [0xff; 32]).unwrap();
    }
    let disk = Arc::new(PausingDisk {
        directory: DataDirectory::open(directory.path()).unwrap(),
        paused_call: Mutex::default(),
        barrier: Barrier::new(2),
        free_chunk_count: AtomicU64::new(10),
    });
    let executor = DiskExecutor::new(disk.clone(), Arc::default());
    (directory, disk, BuildFiles::open(executor).await.unwrap())
}

#[tokio::test]
async fn a_long_removal_blocks_no_request_and_spares_a_blob_that_is_retained_meanwhile() {
    let blobs = [1, 2].map(|byte| BuildDigest([byte; 32]));
    let (_directory, disk, files) = open_damaged_blobs(&blobs).await;
    let removal = files.remove_unused_files(BTreeSet::new(), 0);
    let retain_blob = async {
        // A blocked call would never let the removal continue.
        if files.inventory.try_lock().is_ok() {
            files.retain_build(blobs[1], Some(1));
        }
    };
    disk.interleave(Call::RemoveFile, removal, retain_blob)
        .await;
    assert_eq!(blobs.map(|blob| files.contains(blob)), [false, true]);
}

#[tokio::test]
async fn no_removal_of_an_earlier_file_takes_the_upload_that_replaces_it() {
    for call in [Call::SyncDirectory, Call::OpenFile] {
        let manifest = BuildManifest::from_content(CONTENT);
        let blob = manifest.digest;
        let (_directory, disk, files) = open_damaged_blobs(&[blob]).await;
        let team = "team".parse().unwrap();
        let id = UploadId::from_team(&team, blob);
        let chunk = BuildChunk::compress(CONTENT);
        let upload = async {
            // It stands for a concurrent operation, which keeps the entry of the upload.
            let _file_lock = files.use_upload(&id, 0);
            files.write_chunk(&id, 0, chunk.clone()).await.unwrap();
            assert!(files.finish_upload(&id, &manifest).await.unwrap());
        };
        match call {
            Call::SyncDirectory => {
                let removal = files.remove_unused_files(BTreeSet::new(), 0);
                disk.interleave(call, upload, removal).await
            }
            _ => {
                disk.interleave(call, files.read_chunk(blob, 0), upload)
                    .await
            }
        }
        let other_id = UploadId::from_team(&team, BuildManifest::from_content(b"other").digest);
        assert_eq!(files.count_other_uploads(&other_id), 0);
        assert_eq!(files.count_uncommitted_bytes(&team), chunk.0.len() as u64);
        assert_eq!(
            files.read_chunk(blob, 0).await.unwrap(),
            Some(chunk),
            "{call:?}"
        );
    }
}

struct NoPeers;

impl PeerTransport for NoPeers {
    fn send_request(
        &self,
        _: StoreId,
        _: PeerChannel,
        _: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>> {
        unreachable!("the farm has one node")
    }
}

/// Returns the error for a team's next blob, which does not compress, or `None` if it is saved.
async fn upload_random_blob(node: &Arc<Node>, team: &str, seed: u64) -> Option<FarmError> {
    let mut content = vec![0; BUILD_CHUNK_BYTES];
    fastrand::Rng::with_seed(seed).fill(&mut content);
    let manifest = BuildManifest::from_content(&content);
    let put = Request::PutBuildChunk {
        build: manifest.digest,
        index: 0,
        chunk: BuildChunk::compress(&content),
    };
    for request in [put, Request::SaveBlob(manifest)] {
        let team = team.parse().unwrap();
        if let Err(error) = node
            .handle_request(Identity::Client { team }, request)
            .await
            .result
        {
            return Some(error);
        }
    }
    None
}

#[tokio::test]
async fn an_upload_takes_at_most_half_of_the_free_space() {
    let (_directory, disk, _) = open_damaged_blobs(&[]).await;
    let identity = NodeIdentity {
        cluster_id: ClusterId(1),
        node_id: 1,
        node_count: 1,
    };
    initialize_disk(&*disk, identity).unwrap();
    let node = Node::open(NodeOptions {
        identity,
        generation: 1,
        admission: Default::default(),
        scheduler: Default::default(),
        retention: None,
        settings: Default::default(),
        disk,
        transport: Arc::new(NoPeers),
        wall_clock: Arc::new(|| 0),
        random_seed: 1,
        raft_runtime: tokio::runtime::Handle::current(),
    });
    let node = node.await.unwrap();
    let upload_blobs = async {
        while node.leadership.wait_for_start().await.is_none() {}
        for seed in 0..5 {
            assert_eq!(upload_random_blob(&node, "a", seed).await, None);
        }
        let error = upload_random_blob(&node, "a", 5).await;
        assert!(matches!(error, Some(FarmError::Refused(_))), "{error:?}");
        assert_eq!(upload_random_blob(&node, "b", 5).await, None);
    };
    node.run(upload_blobs).await.unwrap();
}
