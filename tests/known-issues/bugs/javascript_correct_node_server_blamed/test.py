"""A correct Node server gets `fail`, not `unsupported`, for six documented features of Node."""

from support.engines import create_javascript_project, run_engine
from support.files import write_file

VARIANTS = [
    "main_module",
    "parse_args",
    "read_lines",
    "write_iterable",
    "stdout_callback",
    "undefined_flag",
]


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__, "card_client", backend="backend.js")
    for variant in ["control"] if is_control else VARIANTS:
        write_file("engine/variant.js", f'export default "{variant}";')
        result = run_engine(4)
        if not result.find_line("Harness error: unsupported"):
            result.expect_pass(symptom="^ +(convergence|engine_error): ")
