//! Removals that interleave with an upload of the same blob.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Barrier, Mutex};

use futures_util::future::BoxFuture;
use syncsim_farm::message::{BuildChunk, BuildManifest};

use super::{BuildFiles, UploadId, get_file_name};
use crate::disk::{DataDirectory, Disk, DiskExecutor, DiskFile};

const CONTENT: &[u8] = b"content";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    OpenFile,
    SyncDirectory,
}

/// After the next `paused_call`, it waits twice at `barrier`.
#[derive(Debug)]
struct PausingDisk {
    directory: DataDirectory,
    paused_call: Mutex<Option<Call>>,
    barrier: Barrier,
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
        self.directory.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.directory.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.directory.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.pause_after(Call::SyncDirectory, self.directory.sync_directory())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.directory.get_available_bytes()
    }

    fn run_blocking(&self, task: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.directory.run_blocking(task)
    }
}

#[tokio::test]
async fn no_removal_of_an_earlier_file_takes_the_upload_that_replaces_it() {
    for call in [Call::SyncDirectory, Call::OpenFile] {
        let directory = tempfile::tempdir().unwrap();
        let manifest = BuildManifest::from_content(CONTENT);
        let blob = manifest.digest;
        std::fs::write(directory.path().join(get_file_name(blob)), [0xff; 32]).unwrap();
        let disk = Arc::new(PausingDisk {
            directory: DataDirectory::open(directory.path()).unwrap(),
            paused_call: Mutex::default(),
            barrier: Barrier::new(2),
        });
        let executor = DiskExecutor::new(disk.clone(), Arc::default());
        let files = BuildFiles::open(executor).await.unwrap();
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
            Call::OpenFile => {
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
