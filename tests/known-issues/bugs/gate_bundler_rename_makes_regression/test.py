"""An unrelated function of the same name turns a known TypeScript exception into a regression."""

from support.engines import TYPESCRIPT_SOURCE
from support.files import prepend_text, write_file
from support.gate import DEFECT, create_baseline, create_gate_project, run_gate


def test_behavior(is_control: bool) -> None:
    create_gate_project("validateEdit(edit);")
    write_file(
        "engine/src/edits.ts",
        f"function normalize(edit: any) {{\n{DEFECT}\n}}\n"
        "export function validateEdit(edit: any) {\nnormalize(edit);\n}\n",
    )
    prepend_text(TYPESCRIPT_SOURCE, 'import { validateEdit } from "./edits.ts";\n')
    create_baseline()
    name = "formatLabel" if is_control else "normalize"
    write_file(
        "engine/src/label.ts",
        f'function {name}(text: string) {{ return text.trim(); }}\nconsole.log({name}(" a "));\n',
    )
    prepend_text(TYPESCRIPT_SOURCE, 'import "./label.ts";\n')
    run_gate().expect_pass(symptom="normalize2")
