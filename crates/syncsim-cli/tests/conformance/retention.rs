//! The expiry of a campaign while a command builds a project.

use crate::project::resolve_path;
use crate::workspace::{FarmGuard, Workspace, assert_contains, wait_until};

const POLICY: &str = "
[retention]
full_night_count = 1
min_idle_time = '1s'

[[retention.rules]]
labels = { event = 'pull_request' }
full_night_count = 0
";
const MANIFEST: &str = "version = 1\ncommand = ['python3', 'engine.py']\nfiles = ['engine.py']\n";
/// It runs for as long as the file `paused` exists.
const BUILD_COMMAND: &str =
    "build_command = ['sh', '-c', 'touch paused; while [ -e paused ]; do sleep 0.1; done']";

#[test]
fn export_keeps_the_only_copy_of_a_campaign_that_expires_while_its_baseline_is_built() {
    let workspace = Workspace::new();
    let _guard = FarmGuard(&workspace);
    let source = std::fs::read(resolve_path("tests/conformance/python/engine.py")).unwrap();
    workspace.write_file("engine/engine.py", source);
    workspace.write_file("engine/syncsim.toml", MANIFEST);
    let scenario = "version = 1\nclient_count = 2\nedit_count = 3\nduration = '1m'";
    workspace.write_file("scenario.toml", scenario);
    std::fs::create_dir(workspace.get_path("known")).unwrap();
    workspace.run_command("farm init farm --store-count 1", 0);
    workspace.run_command("farm up farm --jobs 2", 0);
    let run = "run --farm farm --engine engine --scenario scenario.toml --seed-count 2";
    let [summary, night_summary] = ["out --label event=pull_request", "night"].map(|options| {
        workspace.run_json_command(&format!("{run} --output-directory {options}"), 0)
    });
    let [campaign, night] =
        [&summary, &night_summary].map(|it| it["campaign_id"].as_str().unwrap());
    // The acceptance keeps the campaign until the export has begun.
    workspace.run_command(&format!("campaign accept {campaign} --farm farm"), 0);
    workspace.run_command("farm down farm", 0);
    let config_path = "farm/store-1/store.toml";
    workspace.write_file(config_path, workspace.read_text(config_path) + POLICY);
    workspace.run_command("farm up farm --jobs 2", 0);

    workspace.write_file("engine/syncsim.toml", format!("{MANIFEST}{BUILD_COMMAND}"));
    let mut export = workspace.start_command(&format!(
        "campaign export {campaign} --farm farm --output-directory out --overwrite \
         --known-failures known --baseline engine"
    ));
    let pause_path = workspace.get_path("engine/paused");
    wait_until(|| pause_path.exists().then_some(()));
    workspace.run_command(&format!("campaign accept {night} --farm farm"), 0);
    wait_until(|| {
        let list = workspace.run_json_command("campaign list --farm farm", 0);
        (list[0]["expired"] == true).then_some(())
    });
    std::fs::remove_file(pause_path).unwrap();
    assert_contains(&export.wait_for_exit(Some(2)), "has expired");
    assert_eq!(workspace.read_json("out/summary.json"), summary);
    assert_eq!(workspace.read_verdicts("out").len(), 2);
}
