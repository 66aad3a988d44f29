//! Farms on a host without Landlock, such as gVisor.

use crate::container_filter::deny_calls;
use crate::workspace::{FarmGuard, RUN, Workspace, assert_contains, wait_until};

const WARNING: &str = "native engines are not confined";
const FARM_RUN: &str = "run --scenario small.toml --seed-count 2 --overwrite \
    --output-directory out --farm farm/clients/red/client.toml";

/// Calls `test` on a thread whose processes have no Landlock.
fn run_without_landlock(test: fn(&Workspace)) {
    let thread = std::thread::spawn(move || {
        let rules = vec![(libc::SYS_landlock_create_ruleset, Vec::new())];
        deny_calls(libc::ENOSYS, rules);
        let workspace = Workspace::new();
        let _guard = FarmGuard(&workspace);
        test(&workspace);
    });
    thread.join().unwrap();
}

fn start_farm(workspace: &Workspace) {
    let output = workspace.run_command("farm up farm --jobs 1", 0);
    assert_contains(&output.stderr, WARNING);
    wait_until(|| {
        let status = workspace.query_json("farm status farm");
        (status["fleet"]["worker_count"] == 1).then_some(())
    });
}

#[test]
fn local_farm_runs_and_says_that_engines_are_not_confined() {
    run_without_landlock(|workspace| {
        let output = workspace.run_command(&format!("{RUN} --seed-count 2"), 0);
        assert_contains(&output.stderr, WARNING);
    });
}

#[test]
fn farm_with_a_second_team_refuses_until_the_teams_trust_each_other() {
    run_without_landlock(|workspace| {
        workspace.run_command("farm init farm --store-count 1 --team red", 0);
        start_farm(workspace);
        workspace.run_command(FARM_RUN, 0);
        assert_contains(&workspace.read_text("farm/worker-1.log"), WARNING);

        workspace.run_command("farm down farm", 0);
        workspace.run_command("farm add-team farm blue", 0);
        start_farm(workspace);
        let refusal = workspace.run_command(FARM_RUN, 4).stderr;
        for text in ["several teams", "lacks Landlock", "teams_trust_each_other"] {
            assert_contains(&refusal, text);
        }

        workspace.run_command("farm down farm", 0);
        let path = "farm/store-1/store.toml";
        let setting = "[scheduler]\nteams_trust_each_other = true";
        workspace.write_file(
            path,
            workspace.read_text(path).replace("[scheduler]", setting),
        );
        start_farm(workspace);
        workspace.run_command(FARM_RUN, 0);
    });
}
