"""`SO_KEEPALIVE` stays in effect after it is switched off, so a client that never notices a dead
connection passes."""

from support.engines import create_process_project, run_engine
from support.files import insert_after, replace_text

SET_KEEPALIVE = "server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, {})"


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    insert_after(
        "engine/client.py", "socket.TCP_USER_TIMEOUT, 75_000)", f"; {SET_KEEPALIVE.format(0)}"
    )
    if is_control:
        replace_text("engine/client.py", SET_KEEPALIVE.format(1), "pass")
    run_engine(30).expect_failure()
