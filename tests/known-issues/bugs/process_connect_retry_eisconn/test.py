"""After a failed `connect`, the next one gives `EISCONN` forever, and a correct client is
blamed."""

from support.engines import create_process_project, run_engine
from support.files import replace_text

CONNECT_SOURCE = """def connect_to_server() -> socket.socket:
    # Linux allows another `connect` on the same socket.
    server = socket.socket()
    while server.connect_ex(("backend", 7000)):
        time.sleep(30)
        if IS_CONTROL:
            server.close()
            server = socket.socket()
    return server


def sync_forever("""


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    replace_text(
        "engine/client.py", 'socket.create_connection(("backend", 7000), 30)', "connect_to_server()"
    )
    replace_text(
        "engine/client.py",
        "def sync_forever(",
        CONNECT_SOURCE.replace("IS_CONTROL", str(is_control)),
    )
    run_engine(10, scenario="quick").expect_pass(symptom="^ +convergence: ")
