"""Gates the TypeScript template against an earlier version of itself."""

import re

from support.commands import Result, run_campaign
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template
from support.files import accept_problems, insert_line_after, write_file

SCENARIO = """client_count = 2
edit_count = 6
duration = "1m"
workload.edit_weights = { insert_row = 12, update_row = 5 }
"""
OPTIONS = "--engine engine --scenario engine/scenario.toml --seed-count 4"
DEFECT = 'if (edit.kind === "update_row") edit.metadata.author.trim();'


def create_gate_project(client_statement: str) -> None:
    """The client runs `client_statement` for each `edit`."""
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    edit_kinds = 'editKinds: ["insert_row", "update_row"]'
    source = re.sub(r"(?s)editKinds: \[.*?\]", edit_kinds, TYPESCRIPT_SOURCE.read_text())
    TYPESCRIPT_SOURCE.write_text(source)
    insert_line_after(TYPESCRIPT_SOURCE, "async applyEdit(", f"{client_statement}\n")


def create_baseline() -> None:
    run_campaign(OPTIONS, output_directory="baseline", shrinks_failures=True, expected=[1])
    accept_problems("baseline")


def run_gate() -> Result:
    gate_options = "--known-failures known-failures --baseline baseline"
    return run_campaign(OPTIONS, gate_options, shrinks_failures=True)
