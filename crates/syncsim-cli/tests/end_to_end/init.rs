//! The project that `init` writes. scripts/check-installation builds and runs it.

use std::process::Command;

use crate::workspace::Workspace;

#[test]
fn lock_file_has_exactly_the_packages_of_the_project() {
    let workspace = Workspace::new();
    workspace.run_command("init zebra-notes", 0);
    let output = Command::new(env!("CARGO"))
        .args(["update", "--workspace", "--locked"])
        .current_dir(workspace.get_path("zebra-notes"))
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}\nRun scripts/update-lock-files.",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[test]
fn update_deletes_nothing_through_a_symbolic_link() {
    let workspace = Workspace::new();
    workspace.write_file("checkout/crates/mine.rs", "mine");
    workspace.write_file("notes/Cargo.toml", "");
    workspace.write_file("notes/vendor/.keep", "");
    std::os::unix::fs::symlink("../../checkout", workspace.get_path("notes/vendor/syncsim"))
        .unwrap();
    workspace.run_command("init notes --update-sdk", 2);
    assert_eq!(workspace.list_directory("checkout/crates"), ["mine.rs"]);
}
