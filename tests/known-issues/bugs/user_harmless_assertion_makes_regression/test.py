"""An assertion that never fails turns a known panic into a "regression"."""

from support.commands import run_campaign
from support.files import accept_problems, append_text, insert_line_after, replace_text
from support.rust import build_rust_engine, create_rust_template

KNOWN_PANIC = """assert!(
    !matches!(operation.edit, syncsim::model::notebook::NoteEdit::DeleteNote { .. }),
    "repeated deletion"
);
"""
OPTIONS = "--engine engine.build --scenario engine/scenario.toml --seed-count 20"


def test_behavior(is_control: bool) -> None:
    create_rust_template()
    # The bug needs an optimized engine.
    append_text("engine/Cargo.toml", "\n[profile.release.package.engine]\nopt-level = 3\n")
    insert_line_after("engine/src/backend.rs", "if self.committed_ids.contains", KNOWN_PANIC)
    build_rust_engine()
    run_campaign(OPTIONS, output_directory="baseline", shrinks_failures=True, expected=[1])
    accept_problems("baseline", max_count=1)
    statement = 'assert!(self.committed_ids.len() < 100_000_000, "the log is too long");\n'
    anchor = "self.journal.append_record"
    replace_text(
        "engine/src/backend.rs", anchor, ("// " if is_control else "") + statement + anchor
    )
    build_rust_engine()
    result = run_campaign(
        OPTIONS, "--known-failures known-failures --baseline baseline", shrinks_failures=True
    )
    result.expect_pass(symptom="^Regression .*panic at src/backend.rs")
