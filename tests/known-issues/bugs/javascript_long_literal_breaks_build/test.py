"""A module with `import.meta` and a string literal of over 8 MiB does not build."""

from support.commands import run_syncsim
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template
from support.files import prepend_text, write_file


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    literal = "AAA+" * (250_000 if is_control else 3_000_000)
    write_file("engine/src/data.js", f'globalThis.data = ["{literal}", import.meta.url];\n')
    prepend_text(TYPESCRIPT_SOURCE, 'import "./data.js";\n')
    result = run_syncsim("build engine --output engine.build", expected=(0, 2))
    result.expect_pass(symptom="Maximum call stack size exceeded")
