//! The rich text model in the JavaScript host, where it finds a real defect of Yjs, and in the process host.

use syncsim_core::result::{Coverage, Oracle, Outcome};
use syncsim_executor::Executor;
use syncsim_project::BuildTarget;

use crate::adapters::{get_failed_oracle, read_shrunk_plan};
use crate::project::{Project, execute_seed, find_failure, read_scenario};

static YJS: Project = Project::new("adapters/yjs/rich-text", BuildTarget::Native);
static YJS_13_5_27: Project = Project::new("adapters/yjs/13.5.27", BuildTarget::Native);
static YJS_13_5_28: Project = Project::new("adapters/yjs/13.5.28", BuildTarget::Native);
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
static SERVER_ORDERED: Project =
    Project::new("tests/conformance/process/rich-text", BuildTarget::Native);

const SCENARIO_PATH: &str = "scenarios/small.toml";

fn assert_passes_marks_and_undos(executor: &mut Executor) {
    let scenario = read_scenario(SCENARIO_PATH);
    let mut coverage = Coverage::default();
    for seed in 0..3 {
        let result = execute_seed(executor, &scenario, seed);
        assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
        coverage.merge(&result.coverage);
    }
    for kind in ["mark_text(note.body)", "undo(note.body)"] {
        assert!(coverage.edit_counts.contains_key(kind), "{coverage:?}");
    }
}

#[test]
fn yjs_passes_marks_and_undos() {
    assert_passes_marks_and_undos(&mut YJS.start_executor(&[]).unwrap());
}

#[test]
fn seed_that_fails_on_yjs_13_5_27_passes_on_later_versions() {
    let scenario = read_scenario(SCENARIO_PATH);
    let mut executor = YJS_13_5_27.start_executor(&[]).unwrap();
    let (seed, violation) = find_failure(&mut executor, &scenario, 60);
    assert_eq!(violation.kind, "wrong_undo");
    for project in [&YJS_13_5_28, &YJS] {
        let result = execute_seed(&mut project.start_executor(&[]).unwrap(), &scenario, seed.0);
        assert_eq!(result.outcome, Outcome::Pass);
    }
}

#[test]
fn saved_yjs_plan_fails_on_13_5_27_only() {
    let plan = read_shrunk_plan("adapters/yjs/failures/undo_extends_mark.json");
    let oracles = [&YJS_13_5_27, &YJS_13_5_28, &YJS]
        .map(|project| get_failed_oracle(&mut project.start_executor(&[]).unwrap(), &plan));
    assert_eq!(oracles, [Some(Oracle::Model), None, None]);
}

#[test]
fn undo_of_an_insertion_leaves_restored_text_in_yjs() {
    let plan = read_shrunk_plan("adapters/yjs/failures/undo_leaves_restored_text.json");
    let oracle = get_failed_oracle(&mut YJS.start_executor(&[]).unwrap(), &plan);
    assert_eq!(oracle, Some(Oracle::Model));
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
#[test]
fn server_ordered_engine_passes_unless_its_undo_keeps_a_mark() {
    assert_passes_marks_and_undos(&mut SERVER_ORDERED.start_executor(&[]).unwrap());
    let executor = SERVER_ORDERED.start_executor(&[("defect", "undo_keeps_mark")]);
    let (_, violation) = find_failure(&mut executor.unwrap(), &read_scenario(SCENARIO_PATH), 6);
    assert_eq!(violation.kind, "wrong_undo");
}
