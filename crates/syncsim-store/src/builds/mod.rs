//! The blobs of builds: content-addressed files beside the database. Only their manifests go through Raft.

pub(crate) mod downloads;
pub(crate) mod file;
pub(crate) mod replication;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use syncsim_farm::identity::TeamName;
use syncsim_farm::message::{BuildChunk, BuildManifest};
use syncsim_runner::BuildDigest;
use tokio::time::Instant;

use self::file::Slot;
use crate::disk::{Disk, DiskExecutor};
use crate::error::StoreError;

const BUILD_PREFIX: &str = "build-";
const UPLOAD_PREFIX: &str = "upload-";
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a file is kept for a manifest that may still be committed.
const UNCOMMITTED_RETENTION: Duration = Duration::from_secs(600);
/// An upload is synced after this many chunks, so that no single fsync stalls the log's.
const SYNC_INTERVAL_CHUNK_COUNT: u32 = 8;

fn get_file_name(build: BuildDigest) -> String {
    format!("{BUILD_PREFIX}{build}")
}

/// A build that is being received from a team's clients or, without a team, from other nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UploadId {
    pub team: Option<TeamName>,
    pub build: BuildDigest,
}

impl UploadId {
    pub fn from_team(team: &TeamName, build: BuildDigest) -> Self {
        let team = Some(team.clone());
        Self { team, build }
    }

    fn get_file_name(&self) -> String {
        let team = self.team.as_ref().map_or("", TeamName::as_str);
        format!("{UPLOAD_PREFIX}{}-{team}", self.build)
    }
}

struct Upload {
    /// Held during each operation on the file, so that none follows its verification.
    file_lock: Arc<Mutex<()>>,
    last_use: Instant,
    /// It is 0 once the upload has ended, while operations may still wait for `file_lock`.
    written_bytes: u64,
}

/// A blob that a team has uploaded to this node and not committed yet.
struct FinishedUpload {
    expiry_time: Instant,
    written_bytes: u64,
}

/// Why a file that the applied state does not list must stay.
#[derive(Default)]
struct Retention {
    until_time: Option<Instant>,
    until_applied_index: u64,
}

#[derive(Default)]
struct Inventory {
    /// The generation of each durable file. It changes when an upload replaces the file.
    saved: BTreeMap<BuildDigest, u64>,
    last_generation: u64,
    /// The manifests that this process has verified saved files against.
    verified: BTreeMap<BuildDigest, BuildManifest>,
    uploads: BTreeMap<UploadId, Upload>,
    retentions: BTreeMap<BuildDigest, Retention>,
    finished_uploads: BTreeMap<UploadId, FinishedUpload>,
}

impl Inventory {
    fn find_uploaded_blob(&self, upload: &UploadId) -> Option<&BuildManifest> {
        let is_uploaded = upload.team.is_none() || self.finished_uploads.contains_key(upload);
        self.verified.get(&upload.build).filter(|_| is_uploaded)
    }

    /// Marks an upload as having no file, and returns how many bytes were written to it.
    fn end_upload(&mut self, id: &UploadId) -> u64 {
        let upload = self.uploads.get_mut(id);
        upload.map_or(0, |upload| std::mem::take(&mut upload.written_bytes))
    }
}

/// Changes the files of saved blobs. Async tasks lock the inventory, so it is not held meanwhile.
#[derive(Clone)]
struct SavedFiles {
    inventory: Arc<Mutex<Inventory>>,
    /// Held during each rename or removal, and its change of the inventory.
    name_lock: Arc<Mutex<()>>,
}

impl SavedFiles {
    /// Renames the upload `name` to the file of `build`, and returns its generation.
    fn replace_file(
        &self,
        disk: &dyn Disk,
        name: &str,
        build: BuildDigest,
    ) -> Result<u64, StoreError> {
        let _guard = self.name_lock.lock().unwrap();
        disk.rename_file(name, &get_file_name(build))?;
        let mut inventory = self.inventory.lock().unwrap();
        inventory.last_generation += 1;
        let generation = inventory.last_generation;
        (inventory.saved.entry(build)).and_modify(|saved| *saved = generation);
        Ok(generation)
    }

    /// Removes the file and returns true, if it still has `generation` and `is_removable` holds.
    fn remove_file(
        &self,
        disk: &dyn Disk,
        build: BuildDigest,
        generation: u64,
        is_removable: impl FnOnce(&Inventory) -> bool,
    ) -> Result<bool, StoreError> {
        let _guard = self.name_lock.lock().unwrap();
        {
            let mut inventory = self.inventory.lock().unwrap();
            if inventory.saved.get(&build) != Some(&generation) || !is_removable(&inventory) {
                return Ok(false);
            }
            inventory.saved.remove(&build);
            inventory.verified.remove(&build);
        }
        disk.remove_file(&get_file_name(build))?;
        Ok(true)
    }

    /// `generation` is that of the file before it was opened.
    fn remove_damaged_file(
        &self,
        disk: &dyn Disk,
        build: BuildDigest,
        generation: u64,
    ) -> Result<(), StoreError> {
        if self.remove_file(disk, build, generation, |_| true)? {
            tracing::error!("the file of build {build} is damaged, and was removed");
        }
        Ok(())
    }
}

pub(crate) struct BuildFiles {
    disk: DiskExecutor,
    inventory: Arc<Mutex<Inventory>>,
    saved_files: SavedFiles,
}

impl BuildFiles {
    pub async fn open(disk: DiskExecutor) -> Result<Self, StoreError> {
        let load = |disk: &dyn Disk| {
            let mut inventory = Inventory::default();
            for name in disk.list_files()? {
                if name.starts_with(UPLOAD_PREFIX) {
                    disk.remove_file(&name)?;
                } else if let Some(Ok(build)) = name.strip_prefix(BUILD_PREFIX).map(str::parse) {
                    inventory.saved.insert(build, 0);
                }
            }
            Ok(Arc::new(Mutex::new(inventory)))
        };
        let inventory = disk.run(load).await?;
        let saved_files = SavedFiles {
            inventory: inventory.clone(),
            name_lock: Arc::default(),
        };
        Ok(Self {
            disk,
            inventory,
            saved_files,
        })
    }

    pub fn contains(&self, build: BuildDigest) -> bool {
        self.get_generation(build).is_some()
    }

    fn get_generation(&self, build: BuildDigest) -> Option<u64> {
        self.inventory.lock().unwrap().saved.get(&build).copied()
    }

    pub fn is_verified(&self, manifest: &BuildManifest) -> bool {
        self.inventory
            .lock()
            .unwrap()
            .verified
            .get(&manifest.digest)
            == Some(manifest)
    }

    /// Returns the manifest of a blob that the team has uploaded recently, and keeps it for longer.
    pub fn renew_upload(&self, upload: &UploadId) -> Option<BuildManifest> {
        let mut inventory = self.inventory.lock().unwrap();
        inventory.finished_uploads.get_mut(upload)?.expiry_time =
            Instant::now() + UNCOMMITTED_RETENTION;
        inventory.find_uploaded_blob(upload).cloned()
    }

    /// Returns how many uploads the team has in progress besides `upload`.
    pub fn count_other_uploads(&self, upload: &UploadId) -> usize {
        let inventory = self.inventory.lock().unwrap();
        (inventory.uploads.iter())
            .filter_map(|(id, other)| (other.written_bytes > 0).then_some(id))
            .filter(|other| other.team == upload.team && other.build != upload.build)
            .count()
    }

    /// Returns the disk space that the team has filled with blobs which no build of it lists yet.
    pub fn count_uncommitted_bytes(&self, team: &TeamName) -> u64 {
        let [first, last] =
            [0, u8::MAX].map(|byte| UploadId::from_team(team, BuildDigest([byte; 32])));
        let inventory = self.inventory.lock().unwrap();
        let uploads = inventory.uploads.range(&first..=&last);
        let finished_uploads = inventory.finished_uploads.range(&first..=&last);
        (uploads.map(|(_, upload)| upload.written_bytes))
            .chain(finished_uploads.map(|(_, upload)| upload.written_bytes))
            .sum()
    }

    /// Keeps the file until the entry at `committed_index` is applied, or for a while without one.
    pub fn retain_build(&self, build: BuildDigest, committed_index: Option<u64>) {
        let mut inventory = self.inventory.lock().unwrap();
        let retention = inventory.retentions.entry(build).or_default();
        retention.until_applied_index =
            (retention.until_applied_index).max(committed_index.unwrap_or(0));
        retention.until_time =
            (committed_index.is_none()).then(|| Instant::now() + UNCOMMITTED_RETENTION);
    }

    /// Forgets that the team has uploaded blobs, once the state lists them as the team's.
    pub fn end_uploads(&self, team: &TeamName, manifests: &[BuildManifest]) {
        let mut inventory = self.inventory.lock().unwrap();
        for manifest in manifests {
            let upload = UploadId::from_team(team, manifest.digest);
            inventory.finished_uploads.remove(&upload);
        }
    }

    fn use_upload(&self, id: &UploadId, written_bytes: u64) -> Arc<Mutex<()>> {
        let last_use = Instant::now();
        let mut inventory = self.inventory.lock().unwrap();
        let upload = inventory.uploads.entry(id.clone()).or_insert(Upload {
            file_lock: Arc::default(),
            last_use,
            written_bytes: 0,
        });
        upload.written_bytes += written_bytes;
        upload.last_use = last_use;
        upload.file_lock.clone()
    }

    pub async fn write_chunk(
        &self,
        upload: &UploadId,
        index: u32,
        chunk: BuildChunk,
    ) -> Result<(), StoreError> {
        let file_lock = self.use_upload(upload, chunk.0.len().max(1) as u64);
        let name = upload.get_file_name();
        let write = move |disk: &dyn Disk| {
            let guard = file_lock.lock().unwrap();
            let file = disk.create_file(&name)?;
            file::write_chunk(&*file, index, &chunk)?;
            drop(guard);
            if (index + 1).is_multiple_of(SYNC_INTERVAL_CHUNK_COUNT) {
                file.sync()?;
            }
            Ok(())
        };
        self.disk.run(write).await
    }

    /// Verifies an upload and makes it a durable build. Returns `false` if it is incomplete.
    pub async fn finish_upload(
        &self,
        upload: &UploadId,
        manifest: &BuildManifest,
    ) -> Result<bool, StoreError> {
        let file_lock = self.use_upload(upload, 0);
        let upload = upload.clone();
        let inventory = self.inventory.clone();
        let saved_files = self.saved_files.clone();
        let manifest = manifest.clone();
        let expiry_time = Instant::now() + UNCOMMITTED_RETENTION;
        let finish = move |disk: &dyn Disk| {
            let _guard = file_lock.lock().unwrap();
            let name = upload.get_file_name();
            let build = manifest.digest;
            let file = match disk.open_file(&name)? {
                Some(file) if file::verify_file(&*file, &manifest)? => file,
                file => {
                    let mut inventory = inventory.lock().unwrap();
                    let is_saved = inventory.find_uploaded_blob(&upload) == Some(&manifest);
                    // The other chunks of an incomplete file may still arrive from another client.
                    if is_saved || file.is_none() {
                        disk.remove_file(&name)?;
                        inventory.end_upload(&upload);
                    }
                    return Ok(is_saved);
                }
            };
            file::remove_extra_slots(&*file, &manifest)?;
            file.sync()?;
            // From here on, no removal that was decided for an earlier file takes this one.
            let generation = saved_files.replace_file(disk, &name, build)?;
            disk.sync_directory()?;
            let mut inventory = inventory.lock().unwrap();
            inventory.saved.entry(build).or_insert(generation);
            inventory.verified.insert(build, manifest);
            let written_bytes = inventory.end_upload(&upload);
            if upload.team.is_some() {
                let finished = FinishedUpload {
                    expiry_time,
                    written_bytes,
                };
                inventory.finished_uploads.insert(upload.clone(), finished);
            }
            Ok(true)
        };
        self.disk.run(finish).await
    }

    /// Returns whether this node has a durable file that matches `manifest`.
    pub async fn verify_build(&self, manifest: &BuildManifest) -> Result<bool, StoreError> {
        let build = manifest.digest;
        let generation = {
            let inventory = self.inventory.lock().unwrap();
            match (inventory.verified.get(&build), inventory.saved.get(&build)) {
                (Some(verified), _) => return Ok(verified == manifest),
                (None, None) => return Ok(false),
                (None, Some(&generation)) => generation,
            }
        };
        let inventory = self.inventory.clone();
        let saved_files = self.saved_files.clone();
        let manifest = manifest.clone();
        let verify = move |disk: &dyn Disk| {
            let is_valid = match disk.open_file(&get_file_name(build))? {
                Some(file) => file::verify_file(&*file, &manifest)?,
                None => false,
            };
            if !is_valid {
                saved_files.remove_damaged_file(disk, build, generation)?;
            }
            let mut inventory = inventory.lock().unwrap();
            if is_valid && inventory.saved.contains_key(&build) {
                inventory.verified.insert(build, manifest);
            }
            Ok(inventory.verified.contains_key(&build))
        };
        self.disk.run(verify).await
    }

    pub async fn read_chunk(
        &self,
        build: BuildDigest,
        index: u32,
    ) -> Result<Option<BuildChunk>, StoreError> {
        let Some(generation) = self.get_generation(build) else {
            return Ok(None);
        };
        let inventory = self.inventory.clone();
        let saved_files = self.saved_files.clone();
        let read = move |disk: &dyn Disk| {
            let slot = match disk.open_file(&get_file_name(build))? {
                Some(file) => file::read_chunk(&*file, index)?,
                None => Slot::Damaged,
            };
            let is_listed = (inventory.lock().unwrap().verified.get(&build))
                .is_some_and(|manifest| (index as usize) < manifest.chunk_digests.len());
            match slot {
                Slot::Valid(chunk) => return Ok(Some(chunk)),
                Slot::PastEnd if !is_listed => {}
                Slot::PastEnd | Slot::Damaged => {
                    saved_files.remove_damaged_file(disk, build, generation)?
                }
            }
            Ok(None)
        };
        self.disk.run(read).await
    }

    /// Removes idle and ended uploads, and the files that are neither retained nor in `listed_builds`, which
    /// is the state after the entry at `applied_index`.
    pub async fn remove_unused_files(
        &self,
        listed_builds: BTreeSet<BuildDigest>,
        applied_index: u64,
    ) -> Result<(), StoreError> {
        let inventory = self.inventory.clone();
        let saved_files = self.saved_files.clone();
        let now = Instant::now();
        let remove = move |disk: &dyn Disk| {
            let mut inventory = inventory.lock().unwrap();
            let is_idle = |_: &UploadId, upload: &mut Upload| {
                (upload.written_bytes == 0 || upload.last_use + UPLOAD_IDLE_TIMEOUT < now)
                    && Arc::strong_count(&upload.file_lock) == 1
            };
            for (upload, _) in inventory.uploads.extract_if(.., is_idle) {
                disk.remove_file(&upload.get_file_name())?;
            }
            inventory.retentions.retain(|_, retention| {
                retention.until_time > Some(now) || retention.until_applied_index > applied_index
            });
            (inventory.finished_uploads).retain(|_, upload| upload.expiry_time > now);
            // An unfinished upload may have just replaced the file.
            let uploads = inventory
                .finished_uploads
                .keys()
                .chain(inventory.uploads.keys());
            let uploaded = BTreeSet::from_iter(uploads.map(|upload| upload.build));
            let mut unused = inventory.saved.clone();
            drop(inventory);
            unused.retain(|build, _| !listed_builds.contains(build) && !uploaded.contains(build));
            for (build, generation) in unused {
                let is_removable =
                    |inventory: &Inventory| !inventory.retentions.contains_key(&build);
                saved_files.remove_file(disk, build, generation, is_removable)?;
            }
            Ok(())
        };
        self.disk.run(remove).await
    }
}
