//! Line coverage and suspects of JavaScript engines.

use std::collections::BTreeSet;

use syncsim_core::id::Seed;
use syncsim_executor::{CoverageMap, PlanSource};
use syncsim_project::BuildTarget;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{Project, execute_seed, read_scenario};
use crate::workspace::{Workspace, assert_contains};

const CORRECT_CODE: &str = "rows.delete(edit.row);";
const DEFECTIVE_CODE: &str = "removeRow(rows, edit.row);";
const ADDED_FUNCTIONS: &str = r#"
function removeRow(rows: Map<number, Row>, row: number): void {
  if (row < 0) {
    rows.delete(row); // unreached
  }
}

export function neverCalled(): number {
  return 1;
}
"#;

#[test]
fn defective_function_is_a_suspect_and_unreached_code_is_listed() {
    let workspace = Workspace::new();
    workspace.run_command("init engine --language typescript", 0);
    let source = workspace.read_text("engine/src/engine.ts");
    assert_contains(&source, CORRECT_CODE);
    let source = source.replace(CORRECT_CODE, DEFECTIVE_CODE) + ADDED_FUNCTIONS;
    workspace.write_file("engine/src/engine.ts", &source);
    // The project has development dependencies only, so the build needs none of its packages.
    workspace.write_file("engine/package.json", r#"{ "type": "module" }"#);
    let summary = workspace.run_json_command(
        "run --engine engine --scenario engine/scenario.toml --seed-count 4 --jobs 2 --output-directory out",
        1,
    );
    let find_line = |text: &str| source.lines().position(|line| line.contains(text)).unwrap() + 1;
    let suspect = &summary["problems"][0]["suspects"][0];
    assert_eq!(suspect["function"], "removeRow", "{}", summary["problems"]);
    assert_eq!(suspect["file"], "src/engine.ts");
    assert_eq!(suspect["line"], find_line("if (row < 0)"));

    let files = summary["line_coverage"]["files"].as_array().unwrap();
    assert_eq!(files.len(), 1);
    let functions = files[0]["unexecuted_functions"].as_array().unwrap();
    assert!(
        functions.contains(&"neverCalled".into()) && !functions.contains(&"syncNotebooks".into())
    );
    let lcov = workspace.read_text("out/line_coverage.lcov");
    assert_contains(&lcov, &format!("DA:{},0\n", find_line("// unreached")));
    assert_contains(
        &lcov,
        &format!("DA:{},1\n", find_line("await node.storage.sync()")),
    );
}

#[test]
fn measurement_covers_tabs_and_workers_and_changes_no_result() {
    let project = Project::new("hosts/javascript/test/tabs", BuildTarget::Native);
    let scenario = read_scenario("hosts/javascript/test/tabs/scenario.toml");
    let mut executor = project.start_executor(&[("store", "opfs")]).unwrap();
    let map = &CoverageMap::load(executor.get_build(), executor.get_description()).unwrap();
    let mut files = BTreeSet::new();
    for seed in 0..3 {
        let source = PlanSource::Seed(&scenario, Seed(seed));
        let (attempt, lines) = executor
            .measure_coverage(source, ExecutionLimits::default(), map)
            .unwrap();
        let Attempt::Completed(report) = attempt else {
            panic!("the attempt of seed {seed} failed");
        };
        assert_eq!(report.result, execute_seed(&mut executor, &scenario, seed));
        files.extend(
            lines
                .keys()
                .filter_map(|&index| map.list_lines()[index].get_file()),
        );
    }
    assert!(
        files.is_superset(&["src/engine.ts", "src/opfs-worker.ts"].into()),
        "{files:?}"
    );
}
