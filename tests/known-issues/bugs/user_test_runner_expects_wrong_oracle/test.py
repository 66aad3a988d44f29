"""`assert_saved_failures_fail` rejects a committed file of `masked_failures/`."""

import re
import shutil
from pathlib import Path

from support.commands import run_campaign, run_program
from support.files import accept_problems, append_text
from support.rust import build_rust_engine, create_rust_template, lock_target_directory

TEST_SOURCE = """
#[test]
fn known_failures_still_fail() {
    start_runner().assert_saved_failures_fail("known-failures");
}
"""
OPTIONS = "--engine engine.build --scenario engine/scenario.toml --seed-count 40"


def test_behavior(is_control: bool) -> None:
    create_rust_template()
    source = Path("engine/src/client.rs")
    source.write_text(re.sub(r"(?m)^.*sync_blocking.*\n", "", source.read_text()))
    append_text("engine/tests/simulation.rs", TEST_SOURCE)
    build_rust_engine()
    run_campaign(OPTIONS, output_directory="first", shrinks_failures=True, expected=[1])
    accept_problems("first", max_count=1)
    if not is_control:
        run_campaign(
            OPTIONS,
            "--known-failures known-failures --baseline first",
            shrinks_failures=True,
            expected=(0, 1),
        )
        shutil.copytree("output/masked_failures", "known-failures", dirs_exist_ok=True)
    with lock_target_directory("engine") as (project, environment):
        shutil.copytree("known-failures", project / "known-failures")
        result = run_program(
            "cargo test --release known_failures_still_fail",
            cwd=project,
            env=environment,
            expected=(0, 101),
        )
    result.expect_pass(symptom="^expected a failure")
