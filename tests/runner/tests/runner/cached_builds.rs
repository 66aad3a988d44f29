//! What builds share: blobs, and the files of their extractions.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use syncsim_blob::{BlobCache, BlobId};
use syncsim_core::id::Seed;
use syncsim_executor::{Build, BuildContent, Executor, ExecutorError};
use syncsim_generator::scenario::Scenario;

use crate::fixture::RUNNER_PATH;

const LIBRARY_BYTES: usize = 1 << 20;

/// Returns 3,000 different small files, and one large one.
fn create_files() -> BTreeMap<String, Vec<u8>> {
    let create_file = |index| (format!("source/{index}"), format!("{index:3000}").into());
    let library = ("library".into(), vec![7; LIBRARY_BYTES]);
    (0..3000).map(create_file).chain([library]).collect()
}

fn create_build(files: BTreeMap<String, Vec<u8>>) -> Build {
    let content = BuildContent {
        runner: fs::read(RUNNER_PATH).unwrap(),
        files,
        ..BuildContent::default()
    };
    Build::new(content).unwrap()
}

fn create_small_build(source: &str) -> Build {
    let library = ("library".into(), vec![7; LIBRARY_BYTES]);
    create_build([library, ("source".into(), source.into())].into())
}

fn list_ids(build: &Build) -> Vec<BlobId> {
    build
        .list_blobs()
        .iter()
        .map(|blob| blob.get_id())
        .collect()
}

fn open_cached_build(cache: &BlobCache, build: &Build) -> Build {
    cache.add_build(build.list_blobs()).unwrap();
    let blobs = list_ids(build).into_iter().map(|id| cache.get_blob(id));
    Build::from_blobs(blobs.collect(), Some(cache.clone())).unwrap()
}

/// Returns the path of `library` in each extraction, by the content of its `source`.
fn list_libraries(cache_directory: &Path) -> BTreeMap<String, PathBuf> {
    let entries = cache_directory.join("extracted").read_dir().unwrap();
    let directories = entries.map(|entry| entry.unwrap().path().join("files"));
    directories
        .map(|files| {
            (
                fs::read_to_string(files.join("source")).unwrap(),
                files.join("library"),
            )
        })
        .collect()
}

fn generate_plan(executor: &mut Executor) -> Result<(), ExecutorError> {
    let scenario = Scenario::get_preset("quick").unwrap();
    executor.generate_plan(&scenario, Seed(0)).map(drop)
}

#[test]
fn a_changed_added_or_removed_file_changes_few_blobs() {
    let old_ids = list_ids(&create_build(create_files()));
    assert!(old_ids.len() > 12, "{} blobs", old_ids.len());
    for index in (0..3000).step_by(500) {
        let mut files = [create_files(), create_files(), create_files()];
        files[0].insert(format!("source/{index}"), b"changed".into());
        files[1].insert(format!("source/{index}-new"), vec![index as u8; 200_000]);
        files[2].remove(&format!("source/{index}"));
        for build in files.map(create_build) {
            let new_ids = list_ids(&build)
                .into_iter()
                .filter(|id| !old_ids.contains(id));
            // The root, the index, and a pack that may have become two.
            assert!(new_ids.count() <= 4);
        }
    }
}

#[test]
fn equal_files_are_stored_once() {
    let mut files = create_files();
    let single_bytes = create_build(files.clone()).count_bytes();
    files.extend((create_files().into_iter()).map(|(path, bytes)| (format!("old/{path}"), bytes)));
    let added_bytes = create_build(files).count_bytes() - single_bytes;
    assert!(added_bytes < 3001 * 32, "{added_bytes} bytes for the paths");
}

#[test]
fn cache_evicts_the_least_recently_used_build_that_is_not_pinned() {
    let directory = tempfile::tempdir().unwrap();
    let builds = ["pinned", "old", "new"].map(create_small_build);
    let cache = BlobCache::new(directory.path().into(), builds[0].count_bytes());
    let _pin = cache.add_build(builds[0].list_blobs()).unwrap();
    cache.add_build(builds[1].list_blobs()).unwrap();
    let has_build = |build: &Build| list_ids(build).into_iter().all(|id| cache.contains(id));
    assert!(has_build(&builds[1]));
    cache.add_build(builds[2].list_blobs()).unwrap();
    assert_eq!(builds.each_ref().map(has_build), [true, false, true]);
}

#[test]
fn write_through_another_builds_link_is_noticed_but_a_new_link_is_no_change() {
    let directory = tempfile::tempdir().unwrap();
    let cache = BlobCache::new(directory.path().into(), u64::MAX);
    let start = |source| {
        Executor::start(
            &open_cached_build(&cache, &create_small_build(source)),
            None,
        )
        .unwrap()
    };
    let mut first = start("first");
    let first_library = list_libraries(directory.path())["first"].clone();
    let _second = start("second");
    generate_plan(&mut first).unwrap();
    let libraries = list_libraries(directory.path());
    assert_eq!(libraries["first"], first_library);
    let metadata = first_library.metadata().unwrap();
    assert_eq!(
        libraries["second"].metadata().unwrap().ino(),
        metadata.ino()
    );

    // Only `ctime` shows this write.
    fs::set_permissions(&libraries["second"], Permissions::from_mode(0o755)).unwrap();
    let file = fs::File::options()
        .write(true)
        .open(&libraries["second"])
        .unwrap();
    file.write_all_at(b"damage", 100).unwrap();
    file.set_modified(metadata.modified().unwrap()).unwrap();
    file.set_permissions(metadata.permissions()).unwrap();
    assert!(matches!(
        generate_plan(&mut first),
        Err(ExecutorError::Host(_))
    ));

    // The damaged blob was deleted, so it is added again.
    open_cached_build(&cache, &create_small_build("first"));
    generate_plan(&mut first).unwrap();
}
