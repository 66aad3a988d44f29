"""If one line throws several codes on both builds, the gate accepts a further code as known."""

from support.engines import TYPESCRIPT_SOURCE
from support.files import replace_text
from support.gate import create_baseline, create_gate_project, run_gate

DEFECT = 'if (edit.kind === "update_row") throw new Error(`HTTP ${CODE}`);'


def test_behavior(is_control: bool) -> None:
    known_code = "404" if is_control else "400 + Math.floor(Math.random() * 8)"
    create_gate_project(DEFECT.replace("CODE", f"({known_code})"))
    create_baseline()
    replace_text(TYPESCRIPT_SOURCE, "`HTTP ${", '`HTTP ${edit.column !== "name" ? 500 : ')
    run_gate().expect_status(1, symptom="only known failures")
