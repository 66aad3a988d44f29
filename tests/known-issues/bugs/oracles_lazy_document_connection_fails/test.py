"""A correct client that opens a connection for each document at its first edit fails."""

from support.engines import create_stdio_project, run_engine
from support.files import insert_line_after, write_file

SCENARIO = 'client_count = 2\nedit_count = 48\nduration = "1m"\nswarm = false\n'
# Each edit creates a document. The IDs of their connections are above 1,000,000.
EDIT_SOURCE = """        if request["type"] == "apply_edit":
            self.connect_document()
        if request.get("connection", 0) > 1_000_000:
            return None
"""
CONNECT_SOURCE = """    document_connection = 1_000_001
    def connect_document(self):
        self.document_connection += 2
        emit_effect("connect", connection=self.document_connection, peer="backend")
"""
# The control also connects its stored documents at each start.
START_SOURCE = "        for _ in self.records: self.connect_document()\n"


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    write_file("engine/scenario.toml", SCENARIO)
    path = "engine/engine.py"
    insert_line_after(path, "class Client:", CONNECT_SOURCE)
    insert_line_after(path, "def handle_request(self, request: Json) -> Any:", EDIT_SOURCE)
    if is_control:
        insert_line_after(path, "self.reply_count = 0", START_SOURCE)
    run_engine(32).expect_pass(symptom="connection_leak")
