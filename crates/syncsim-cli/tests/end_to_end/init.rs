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
