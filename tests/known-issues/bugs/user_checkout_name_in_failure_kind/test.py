"""A failure kind contains the name of the checkout's directory, so a known panic is a "regression"
in another checkout."""

import os
import shutil

from support.commands import run_campaign
from support.files import (
    accept_problems,
    insert_after,
    insert_line_after,
    write_file,
)
from support.rust import (
    build_rust_engine,
    create_rust_template,
)

LIBRARY_SOURCE = """pub fn check_repeated_operation(is_deletion: bool) {
    assert!(!is_deletion, "repeated deletion");
}
"""
LIBRARY_CALL = """sync_library::check_repeated_operation(
    matches!(operation.edit, syncsim::model::notebook::NoteEdit::DeleteNote { .. })
);
"""
OPTIONS = "--engine engine.build --scenario scenario.toml --seed-count 20"


def test_behavior(is_control: bool) -> None:
    write_file(
        "checkout/Cargo.toml",
        '[package]\nname = "sync-library"\nversion = "1.0.0"\nedition = "2024"\n',
    )
    write_file("checkout/src/lib.rs", LIBRARY_SOURCE)
    create_rust_template("checkout/engine")
    shutil.copy("checkout/engine/scenario.toml", ".")
    insert_after(
        "checkout/engine/Cargo.toml", "[dependencies]\n", 'sync-library = { path = ".." }\n'
    )
    insert_line_after(
        "checkout/engine/src/backend.rs", "if self.committed_ids.contains", LIBRARY_CALL
    )
    build_rust_engine("checkout/engine")
    run_campaign(OPTIONS, output_directory="baseline", shrinks_failures=True, expected=[1])
    accept_problems("baseline", max_count=1)
    new_checkout = "ci/checkout" if is_control else "ci/build-4711"
    os.renames("checkout", new_checkout)
    build_rust_engine(f"{new_checkout}/engine")
    result = run_campaign(
        OPTIONS, "--known-failures known-failures --baseline baseline", shrinks_failures=True
    )
    result.expect_pass(symptom="^Regression .*build-4711")
