"""A returned error gets the function name of a dependency, so one comment line makes it a
regression."""

from support.files import prepend_text, replace_text
from support.outcome import check_outcome
from support.rust import create_sqlite_example, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_sqlite_example()
    # The sixth start of a node violates a constraint, and `open_database` returns that error.
    replace_text(
        "engine/src/lib.rs", "PRIMARY KEY, count)", "PRIMARY KEY, count CHECK (count < 6))"
    )
    # The failure kind takes its function from the same line of a dependency's src/lib.rs, so it
    # changes with the line number. No dependency has as many lines as the control.
    prepend_text("engine/src/lib.rs", "// A comment.\n" * (50_000 if is_control else 1))
    kind = run_rust_engine(4).find_line("engine_error: error at ")
    check_outcome(
        kind, is_correct="open_database" in kind, has_symptom="error at install in" in kind
    )
