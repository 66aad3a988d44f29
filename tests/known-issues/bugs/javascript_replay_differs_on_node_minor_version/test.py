"""A failure that depends on the Unicode tables of Node 20.20, or on the exact depth of a stack
overflow, does not replay under Node 20.18."""

import os

from support.category import Category
from support.commands import CHECKOUT, run_program, run_syncsim
from support.engines import (
    TYPESCRIPT_SOURCE,
    check_saved_failures,
    create_typescript_template,
    run_engine,
)
from support.files import prepend_text, replace_text

CATEGORY = Category.REPLAY
# The client adds this value to each request. U+1FAE9 is an emoji since Unicode 16.
EXPRESSION = r'/\p{Emoji}/u.test("\u{1FAE9}")'


def install_node(version: str) -> str:
    """Returns a PATH that starts with that version of Node."""
    prefix = CHECKOUT / f"target/known-issues/node-{version}"
    if not (prefix / "bin/node").exists():
        run_program(
            "micromamba create --quiet --yes --channel conda-forge --prefix",
            prefix,
            f"nodejs={version}",
        )
    return f"{prefix}/bin:{os.environ['PATH']}"


def test_behavior(is_control: bool) -> None:
    old_path = install_node("20.18")
    os.environ["PATH"] = install_node("20.20")
    create_typescript_template()
    prepend_text(TYPESCRIPT_SOURCE, f"const device = [{'' if is_control else EXPRESSION}];\n")
    replace_text(
        TYPESCRIPT_SOURCE,
        "return { notebook, cursor, edits:",
        "return { device, notebook, cursor, edits:",
    )
    run_engine(20, "--engine-option bug=ack_before_sync")
    run_syncsim("replay output", expected=[1])
    check_saved_failures(os.environ | {"PATH": old_path})
