//! Users publish output directories, so the keys of a local farm are never in one.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use walkdir::WalkDir;

use crate::workspace::{RUN, Workspace, assert_contains, send_signal};

const CAMPAIGN: &str = "--seed-count 100000";

/// The runner's executable also has the words, but not as the first line.
fn list_key_files(directory: &Path) -> Vec<PathBuf> {
    WalkDir::new(directory)
        .into_iter()
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| fs::read(path).is_ok_and(|bytes| bytes.starts_with(b"-----BEGIN PRIVATE")))
        .collect()
}

/// Runs the campaign for a moment with its own `TMPDIR`, and returns its stderr.
fn resume_campaign(workspace: &Workspace, output_directory: &str) -> String {
    let temporary_directory = workspace.get_path("temporary");
    fs::create_dir_all(&temporary_directory).unwrap();
    let arguments = format!("{RUN} {CAMPAIGN} --timeout 1ms --output-directory {output_directory}");
    let output = workspace
        .create_command(&arguments)
        .env("TMPDIR", &temporary_directory)
        .output()
        .unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(4), "{stderr}");
    stderr
}

#[test]
fn killed_run_leaves_no_key_and_resumes_from_another_path() {
    let workspace = Workspace::new();
    let mut run = workspace.start_command(&format!("{RUN} {CAMPAIGN} --output-directory out"));
    workspace.wait_for_verdicts("out/farm");
    let key_files = list_key_files(&workspace.get_path("out"));
    assert!(key_files.is_empty(), "{key_files:?}");
    send_signal(run.get_process_id(), Signal::KILL);
    run.wait_for_exit(None);
    fs::rename(workspace.get_path("out"), workspace.get_path("restored")).unwrap();

    let stderr = resume_campaign(&workspace, "restored");
    assert_contains(&stderr, "with a saved verdict");
    let status = workspace.run_command("farm status restored", 4);
    assert_contains(&status.stderr, "is not running");
    // This includes the `TMPDIR` of the second command.
    let key_files = list_key_files(&workspace.get_path(""));
    assert!(key_files.is_empty(), "{key_files:?}");
}

#[test]
fn resuming_deletes_the_keys_of_an_earlier_release() {
    let workspace = Workspace::new();
    resume_campaign(&workspace, "out");
    // Earlier releases generated the local farm as `farm init` does, and added the marker.
    fs::remove_dir_all(workspace.get_path("out/farm")).unwrap();
    workspace.run_command("farm init out/farm", 0);
    workspace.write_file("out/farm/initialized", "");
    let read_identity =
        || workspace.read_json("out/farm/store-1/data/store.json")["identity"].take();
    let identity = read_identity();
    assert!(!list_key_files(&workspace.get_path("out")).is_empty());

    resume_campaign(&workspace, "out");
    let key_files = list_key_files(&workspace.get_path(""));
    assert!(key_files.is_empty(), "{key_files:?}");
    assert_eq!(read_identity(), identity);
}
