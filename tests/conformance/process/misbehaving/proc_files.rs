//! The actions that use `/proc` and `/sys`.

use std::fs;
use std::sync::mpsc;
use std::time::Duration;

const MISSING_PATH: &str = "/sys/kernel/mm/transparent_hugepage/enabled";

/// Returns the ID and the state in a `stat` file.
fn read_task_state(path: &str) -> (String, String) {
    let text = fs::read_to_string(path).unwrap();
    let fields = Vec::from_iter(text.split(' '));
    (fields[0].to_owned(), fields[2].to_owned())
}

/// Describes a sleeping thread and the running one.
pub fn describe_threads() -> String {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        sender
            .send(read_task_state("/proc/thread-self/stat"))
            .unwrap();
        std::thread::sleep(Duration::from_secs(100));
    });
    let (thread_id, own_state) = receiver.recv().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let states = [
        format!("/proc/{thread_id}/stat"),
        format!("/proc/self/task/{thread_id}/stat"),
        "/proc/self/stat".to_owned(),
    ]
    .map(|path| read_task_state(&path).1);
    let task_count = fs::read_dir("/proc/self/task").unwrap().count();
    format!("own={own_state} states={states:?} tasks={task_count}")
}

/// Looks for a file that the host lacks, and then fails in the way that `action` names.
pub fn fail_after_lookup(action: &str) {
    match action {
        "missing_file_in_crash_report" => eprintln!("fatal error; collecting a report"),
        "missing_file_before_recovery" => fs::write("/data/log", "torn").unwrap(),
        _ => {}
    }
    let path = match action {
        "missing_file_of_dead_process" => "/proc/999999/stat",
        _ => MISSING_PATH,
    };
    let error = fs::read(path).unwrap_err();
    match action {
        "missing_file_trap" | "missing_file_in_crash_report" => std::process::abort(),
        "missing_file_named" => {
            std::thread::yield_now();
            _ = fs::read("/data/optional");
            panic!("FileNotFoundException: {path}");
        }
        "missing_file_unnamed" | "missing_file_of_dead_process" => {
            std::thread::yield_now();
            panic!("{error}");
        }
        "missing_file_before_defect" => {
            std::thread::yield_now();
            panic!("a defect");
        }
        "missing_file_before_lost_data" => _ = fs::read("/data/log").unwrap(),
        "missing_file_before_recovery" => {
            eprintln!("warning: {path}: {error}");
            assert_eq!(fs::read("/data/log").unwrap(), b"whole");
        }
        _ => unreachable!("unknown action {action}"),
    }
}
