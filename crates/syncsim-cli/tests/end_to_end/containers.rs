//! Campaigns run, and failures of a plain host replay, under the restrictions of containers.

#[path = "../../../../tests/runner/tests/runner/container_filter.rs"]
mod container_filter;

use self::container_filter::Container;
use crate::workspace::{FAILING_RUN, Workspace};

#[test]
fn reference_engine_has_the_hashes_of_a_plain_host_in_a_container() {
    let workspace = Workspace::new();
    let command = format!("{FAILING_RUN} --engine-option leak=address");
    workspace.run_command(&command, 1);
    let expected = workspace.read_verdicts("out");
    for container in [Container::Docker, Container::Gvisor] {
        container.run_function(|| {
            let report = workspace.run_json_command("replay out", 1);
            assert_eq!(report["error_count"], 0, "{container:?}");
            workspace.run_command(&format!("{command} --overwrite"), 1);
        });
        assert_eq!(workspace.read_verdicts("out"), expected, "{container:?}");
    }
}
