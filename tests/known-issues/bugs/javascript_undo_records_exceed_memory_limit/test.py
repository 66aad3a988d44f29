"""The harness's own undo records give `memory_limit` to a correct engine that overwrites and
syncs more than that limit in one callback."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, write_file

CATEGORY = Category.WRONG_FAILURE
SCENARIO = 'client_count = 1\nedit_count = 2\nduration = "2m"\n'
IMPORTS = """import { fsyncSync, openSync, writeSync } from "node:fs";
import { connect, createServer } from "node:net";
"""
# Each byte is a message, for which the server rewrites a file of 1 MiB.
SERVER_SOURCE = """const descriptor = openSync("state", "w");
const content = Buffer.alloc(1 << 20);
let messageCount = 0;
function saveState() {
  writeSync(descriptor, content.fill(++messageCount), 0, content.length, 0);
  fsyncSync(descriptor);
}
createServer((socket) => {
  socket.on("error", () => {}).on("data", (chunk: Buffer) => chunk.forEach((_, index) => HANDLER));
}).listen(9000);
"""
CLIENT_SOURCE = """setTimeout(() => {
  connect(9000, "backend").on("error", () => {}).end(Buffer.alloc(400));
}, 1000);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    prepend_text(TYPESCRIPT_SOURCE, IMPORTS)
    handler = "setTimeout(saveState, 100 * index)" if is_control else "saveState()"
    source = SERVER_SOURCE.replace("HANDLER", handler)
    insert_line_after(TYPESCRIPT_SOURCE, "function startBackend(", source)
    insert_line_after(TYPESCRIPT_SOURCE, "function startClient(", CLIENT_SOURCE)
    run_engine(1, "--memory-limit 256").expect_pass(symptom="memory_limit")
