//! The calls and the byte streams of the stdio protocol.

use syncsim_project::BuildTarget;

use crate::project::Project;
use crate::typescript::read_log;

static CHILD: Project = Project::new("tests/conformance/streams", BuildTarget::Native);

const STORAGE_LOG: [&str; 16] = [
    r#"open_path "errno 2""#,
    "create_directory null",
    "open_path 1",
    "open_path 2",
    "write_handle 3",
    "write_handle 4",
    "set_lock null",
    r#"set_lock "errno 11""#,
    "rename_path null",
    r#"list_directory ["old"]"#,
    r#"remove_directory "errno 39""#,
    r#"read_handle "YWJj""#,
    "close_handle null",
    r#"close_handle "errno 9""#,
    r#"scan_values [["b/1", "eQ=="]]"#,
    "start_handle_sync null",
];

#[test]
fn storage_calls_have_the_results_and_error_numbers_of_linux() {
    let log = read_log(&mut CHILD.start_executor(&[]).unwrap());
    assert_eq!(log[..STORAGE_LOG.len()], STORAGE_LOG);
    assert!(log.contains(&"synced 7".into()), "{log:#?}");
}

#[test]
fn stream_has_backpressure_and_delivers_all_bytes_before_a_close() {
    let mut log = read_log(&mut CHILD.start_executor(&[]).unwrap()).split_off(STORAGE_LOG.len());
    assert!(log.contains(&"failed 3 111".into()), "{log:#?}");
    log.retain(|line| !line.starts_with("synced") && !line.starts_with("failed"));
    let expected = [
        "accepted 2 0 7",
        "unsent 268928",
        "resumed with 131072",
        "drained",
        "echoed True",
    ];
    assert_eq!(log, expected);
}
