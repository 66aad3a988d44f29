//! `report.html` of a running and of a complete campaign.

use rustix::process::Signal;

use crate::workspace::{FAILING_RUN, Workspace, assert_contains, send_signal, wait_until};

/// Returns the arguments of each command on `page`.
fn list_commands(page: &str) -> Vec<String> {
    let parts = page.split("<div class=\"command\"><code>syncsim ").skip(1);
    let remove_markup = |part: &str| {
        let command = part.split("</code>").next().unwrap();
        command
            .replace("<span class=\"path\">", "")
            .replace("</span>", "")
    };
    parts.map(remove_markup).collect()
}

fn assert_commands_exit_with(workspace: &Workspace, page: &str, expected_status: i32) {
    let commands = list_commands(page);
    assert!(!commands.is_empty());
    for arguments in commands {
        let mut command = workspace.create_command(&arguments);
        let output = command
            .current_dir(workspace.get_path("out"))
            .output()
            .unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "{arguments}: {output:?}"
        );
    }
}

#[test]
fn running_campaign_rewrites_the_page_with_its_problems() {
    let workspace = Workspace::new();
    let command = FAILING_RUN.replace("--seed-count 6", "--seed-count 1000000 --timeout 5m");
    let mut run = workspace.start_command(&command);
    let page = wait_until(|| {
        let page = std::fs::read_to_string(workspace.get_path("out/report.html")).ok()?;
        page.contains("id=\"problem-").then_some(page)
    });
    assert_contains(&page, "<title>FAIL, RUNNING");
    assert_contains(&page, "<p id=\"progress\"");
    assert_commands_exit_with(&workspace, &page, 1);
    send_signal(run.get_process_id(), Signal::INT);
    run.wait_for_exit(Some(4));
    let page = workspace.read_text("out/report.html");
    assert_contains(&page, "<title>FAIL, INCOMPLETE");
    assert!(!page.contains("<p id=\"progress\""));
}

#[test]
fn commands_work_in_the_directory_of_the_page() {
    let nondeterministic_run =
        FAILING_RUN.replace("bug=duplicate_applied", "leak=entropy --containment off");
    for (command, expected_status) in [(FAILING_RUN, 1), (&nondeterministic_run, 3)] {
        let workspace = Workspace::new();
        workspace.run_command(command, expected_status);
        assert_commands_exit_with(
            &workspace,
            &workspace.read_text("out/report.html"),
            expected_status,
        );
    }
}

#[test]
fn problem_has_the_expected_and_the_actual_state() {
    let workspace = Workspace::new();
    let summary = workspace.run_json_command(FAILING_RUN, 1);
    for problem in summary["problems"].as_array().unwrap() {
        let details = problem["details"].to_string();
        let has_diff = details.contains("\"--- ") && details.contains("\"+++ ");
        assert!(
            has_diff || details.contains("\"expected: ") && details.contains("\"actual: "),
            "{details}"
        );
    }
    assert_contains(&workspace.read_text("out/report.html"), "<h4>Expected");
}
