"""`headersTimeout` and `requestTimeout` of `node:http` never expire, and are not `unsupported`."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file

SCENARIO = 'client_count = 1\nedit_count = 2\nduration = "2m"\n'
# Node answers an incomplete request with 408 after 1 s, and closes its connection.
SERVER_SOURCE = """const options = {
  headersTimeout: 1000, requestTimeout: 1000, connectionsCheckingInterval: 1000,
};
const server = createServer(options, (_, response) => response.end()).listen(9000);
server.on("connection", (socket) => {
  const timer = setTimeout(() => { throw new Error("the request did not expire"); }, 30_000);
  socket.on("close", () => clearTimeout(timer));
});
"""
CLIENT_SOURCE = """setTimeout(() => {
  connect(9000, "backend").on("error", () => {}).resume().write("GET / HTTP/1.0\\r\\nEND");
}, 1000);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    imports = 'import { createServer } from "node:http";\nimport { connect } from "node:net";\n'
    prepend_text(TYPESCRIPT_SOURCE, imports)
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", SERVER_SOURCE)
    source = CLIENT_SOURCE.replace("END", "\\r\\n" if is_control else "")
    insert_line_after(TYPESCRIPT_SOURCE, "function startClient(", source)
    run_engine(1).expect_pass(symptom="the request did not expire")
