//! A linked engine is confined from before its constructors, even without containment.

use syncsim_executor::{Build, BuildContent, Executor};
use syncsim_runner::ContainmentLevel::Off;

use crate::fixture::*;

/// Returns the log line with what the engine observed, in a build with the file `writable-file`.
fn observe_action(action: &str) -> String {
    let build = Build::new(BuildContent {
        runner: std::fs::read(RUNNER_PATH).unwrap(),
        files: [("writable-file".into(), vec![7])].into(),
        options: [("action".into(), action.into())].into(),
        ..BuildContent::default()
    });
    let mut executor = Executor::start(&build.unwrap(), Some(Off)).unwrap();
    let (_, lines) = trace_source(&mut executor, get_source(1));
    let mut lines = lines.into_iter();
    lines.find(|line| line.contains("observed")).unwrap()
}

#[test]
fn constructor_cannot_write_to_its_build() {
    let line = observe_action("report_startup_write");
    assert!(line.contains("Err(PermissionDenied)"), "{line}");
}

#[test]
fn handler_reads_its_build_and_no_other_file() {
    let line = observe_action("read_path:writable-file");
    assert!(line.contains("Ok([7])"), "{line}");
    let file = tempfile::NamedTempFile::new().unwrap();
    let line = observe_action(&format!("read_path:{}", file.path().display()));
    assert!(line.contains("Err(PermissionDenied)"), "{line}");
}
