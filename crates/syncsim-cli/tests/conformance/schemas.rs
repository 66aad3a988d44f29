//! The examples of docs/reference/schemas.md in TypeScript and Python, and mistakes in their schemas.

use syncsim_core::result::{Oracle, Outcome};
use syncsim_executor::ExecutorError;
use syncsim_project::{BuildTarget, build_project};

use crate::project::{
    Project, assert_contains, execute_seed, find_failure, read_scenario, resolve_path,
    start_executor,
};

static PROJECTS: [Project; 2] = [
    Project::new("examples/schema/typescript", BuildTarget::Native),
    Project::new("examples/schema/python", BuildTarget::Native),
];

#[test]
fn the_examples_pass_and_their_edits_are_checked() {
    let scenario = read_scenario("scenarios/small.toml");
    for project in &PROJECTS {
        let mut executor = project.start_executor(&[]).unwrap();
        for seed in 0..4 {
            let result = execute_seed(&mut executor, &scenario, seed);
            assert_eq!(result.outcome, Outcome::Pass, "seed {seed}");
            assert!(result.coverage.checked_edit_count > 0, "seed {seed}");
        }
    }
}

#[test]
fn an_invariant_over_the_backend_fails_before_settlement() {
    let scenario = read_scenario("scenarios/small.toml");
    for project in &PROJECTS {
        let mut executor = project
            .start_executor(&[("bug", "early_acknowledgement")])
            .unwrap();
        let (_, violation) = find_failure(&mut executor, &scenario, 3);
        assert_eq!(violation.oracle, Oracle::Model);
        assert_eq!(violation.kind, "acknowledged_edits_are_stored");
        assert_contains(&violation.message, "the backend lacks edit");
    }
}

#[test]
fn a_mistake_in_a_schema_is_invalid_input_with_its_line() {
    let examples: [(&str, &[&str]); 2] = [
        (
            "typescript",
            &["src/engine.ts", "src/operations.ts", "package.json"],
        ),
        ("python", &["schema.toml", "engine.py", "syncsim.toml"]),
    ];
    for (language, files) in examples {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("src")).unwrap();
        let read_file = |file| {
            std::fs::read_to_string(resolve_path(&format!("examples/schema/{language}/{file}")))
                .unwrap()
        };
        for file in files {
            let text = read_file(file).replace(r#""counter""#, r#""countr""#);
            std::fs::write(directory.path().join(file), text).unwrap();
        }
        let line = 1 + read_file(&files[0])
            .lines()
            .position(|line| line.contains(r#""counter""#))
            .unwrap();
        let build = build_project(directory.path(), BuildTarget::Native, &Default::default());
        let Err(ExecutorError::InvalidInput(message)) =
            build.and_then(|build| start_executor(&build, &[]))
        else {
            panic!("the {language} schema was accepted");
        };
        assert_contains(
            &message,
            &format!(
                "{}:{line}: `task.votes`: unknown variant `countr`",
                files[0]
            ),
        );
    }
}
