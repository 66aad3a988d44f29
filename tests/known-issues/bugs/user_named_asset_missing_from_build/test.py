"""A file name with a space, an accent or no extension is left out of a TypeScript build, and the
correct engine fails."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, 'import { readFileSync } from "node:fs";\n')
    for name in (
        ["settings.json"] if is_control else ["paramètres.json", "default settings.json", "VERSION"]
    ):
        write_file(f"engine/src/{name}", "{}")
        insert_line_after(
            TYPESCRIPT_SOURCE,
            "function startBackend(",
            f'readFileSync(new URL("./{name}", import.meta.url));\n',
        )
    run_engine(2).expect_pass(symptom="ENOENT")
