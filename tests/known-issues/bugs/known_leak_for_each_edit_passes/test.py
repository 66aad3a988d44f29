"""A client that leaks one TCP connection for each edit passes."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file

SCENARIO = """client_count = 2
edit_count = 200
duration = "10m"
connectivity.reset_count = { choice = [0, 1] }
"""
LEAK = 'connect(9000, "backend").on("error", () => {})'


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    prepend_text(TYPESCRIPT_SOURCE, 'import { connect, createServer } from "node:net";\n')
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "function startBackend(",
        'createServer((socket) => socket.on("error", () => {})).listen(9000);\n',
    )
    if is_control:
        insert_line_after(
            TYPESCRIPT_SOURCE, 'addEventListener("online"', f"setInterval(() => {LEAK}, 10_000);\n"
        )
    else:
        insert_line_after(TYPESCRIPT_SOURCE, "async applyEdit(", f"{LEAK};\n")
    run_engine(2 if is_control else 64).expect_failure()
