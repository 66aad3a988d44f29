"""A correct text engine can fail if its read waits for a periodic timer after taking its
snapshot, and it shows received edits over 10 s late."""

import re
from pathlib import Path

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, replace_text, write_file

CATEGORY = Category.WRONG_FAILURE
SCENARIO = (
    'client_count = 3\nedit_count = 90\nduration = "8m"\nworkload.edit_weights.insert_text = 1\n'
)
ORIGIN_SOURCE = """if (edit.kind === "insert_text") {
  edit = { ...edit, origin: getRows(notebook).get(edit.note).characters[edit.offset - 1]?.id };
}
"""
READ_THEN_WAIT = "const note = readNote(notebook, id); await waitForFrame(); return note;"
WAIT_THEN_READ = "await waitForFrame(); return readNote(notebook, id);"


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    directory = Path(__file__).parent
    replacements = {
        r"function computeRows.*?(?=function startBackend)": (directory / "model.ts").read_text(),
        r"function getRows.*?(?=function receiveEdits)": (directory / "view.ts").read_text(),
        r"editKinds: \[.*?\]": 'editKinds: ["create_note", "insert_text"]',
        'model: "rows"': 'model: "notebook"',
    }
    for pattern, text in replacements.items():
        TYPESCRIPT_SOURCE.write_text(
            re.sub(pattern, text, TYPESCRIPT_SOURCE.read_text(), flags=re.S)
        )
    insert_line_after(TYPESCRIPT_SOURCE, "async applyEdit(", ORIGIN_SOURCE)
    replace_text(
        TYPESCRIPT_SOURCE,
        "readItem: (notebook, row) => getRows(notebook).get(row),",
        f"async readItem(notebook, id) {{ {WAIT_THEN_READ if is_control else READ_THEN_WAIT} }},",
    )
    run_engine(12).expect_pass(symptom="misordered_text|missing_edit")
