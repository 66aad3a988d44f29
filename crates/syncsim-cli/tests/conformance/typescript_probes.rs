//! The simulated JavaScript platforms against real Node and real Chromium.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use syncsim_project::BuildTarget;

use crate::project::{Project, resolve_path};
use crate::typescript::read_log;

static NODE_PROBES: Project = Project::new("hosts/javascript/probes", BuildTarget::Native);
static BROWSER_PROBES: Project =
    Project::new("hosts/javascript/probes/browser", BuildTarget::Native);

fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Bundles the module `name` of the probes into `directory`.
fn bundle_module(directory: &Path, name: &str, platform: &str) -> PathBuf {
    let (extension, format) = match platform {
        "node" => ("cjs", "--format=cjs"),
        _ => ("js", "--format=esm"),
    };
    let bundle = directory.join(format!("{name}.{extension}"));
    let mut bundler = Command::new(resolve_path("hosts/javascript/node_modules/.bin/esbuild"));
    bundler.arg(resolve_path(&format!(
        "hosts/javascript/probes/src/{name}.ts"
    )));
    bundler.args(["--bundle", format, &format!("--platform={platform}")]);
    run_command(bundler.arg(format!("--outfile={}", bundle.display())));
    bundle
}

fn create_real_command(directory: &Path) -> Command {
    let mut command = Command::new("node");
    command
        .current_dir(directory)
        .arg("--experimental-websocket");
    command.arg(bundle_module(directory, "real", "node"));
    command
}

fn assert_equal_results(real_output: &str, log: &[String], min_probe_count: usize) {
    let simulated: Vec<_> = log
        .iter()
        .filter(|line| line.starts_with("probe "))
        .collect();
    let expected: Vec<_> = real_output
        .lines()
        .filter(|line| !line.starts_with("member "))
        .collect();
    assert!(expected.len() >= min_probe_count, "{real_output}");
    assert!(!real_output.contains("PROBE FAILED"), "{real_output}");
    assert_eq!(simulated.len(), expected.len(), "{log:#?}");
    for (simulated_line, expected_line) in simulated.into_iter().zip(expected) {
        assert_eq!(simulated_line, expected_line);
    }
}

/// Libraries detect their scope by its members, as in `"onconnect" in self`.
fn assert_no_additional_members(real_output: &str, log: &[String]) {
    // What bundlers and their polyfills add.
    let bundler_globals = [
        "__core-js_shared__",
        "Buffer",
        "clearImmediate",
        "global",
        "process",
        "setImmediate",
    ];
    let real_lines = BTreeSet::from_iter(real_output.lines());
    let members = Vec::from_iter(log.iter().filter(|line| line.starts_with("member ")));
    assert!(members.len() > 600, "{members:#?}");
    let is_additional = |line: &&String| {
        let name = line.rsplit(' ').next().unwrap();
        !real_lines.contains(line.as_str()) && !bundler_globals.contains(&name)
    };
    // A page that is cross-origin isolated has it.
    assert_eq!(
        Vec::from_iter(members.into_iter().filter(is_additional)),
        ["member page SharedArrayBuffer"]
    );
}

#[test]
fn every_probe_has_the_same_result_as_on_real_node() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_command(&mut create_real_command(directory.path()));
    let log = read_log(&mut NODE_PROBES.start_executor(&[]).unwrap());
    assert_equal_results(&output, &log, 80);
}

#[test]
fn every_probe_has_the_same_result_as_in_real_chromium() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_real_command(directory.path());
    command.arg(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    bundle_module(directory.path(), "worker-script", "browser");
    command.arg(bundle_module(directory.path(), "page", "browser"));
    let output = run_command(&mut command);
    let log = read_log(&mut BROWSER_PROBES.start_executor(&[]).unwrap());
    assert_equal_results(&output, &log, 60);
    assert_no_additional_members(&output, &log);
}
