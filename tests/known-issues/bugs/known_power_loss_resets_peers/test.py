"""Power losses never test a client that needs a reset to notice a dead backend."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, prepend_text, replace_text, write_file

SCENARIO = 'client_count = 3\nedit_count = 20\nduration = "10m"\n'
POWER_LOSSES = "crashes = { backend_crash_count = 3, torn_write_probability = 1.0 }"
HALF_OPEN_CONNECTIONS = "connectivity.half_open_count = 1"
BACKEND_SOURCE = """const subscribers = new Set<any>();
createServer((socket) => {
  subscribers.add(socket);
  socket.on("error", () => {}).on("close", () => subscribers.delete(socket)).write("!");
}).listen(9000);
"""
NOTIFICATION_SOURCE = """if (requests.some(({ edits }) => edits.length > 0)) {
  for (const socket of subscribers) socket.write("!");
}
"""
# The client pulls only if it is notified or has something to retry. It never writes to the socket.
CLIENT_SOURCE = """const subscribe = () => {
  connect(9000, "backend")
    .on("data", () => (needsSync = true))
    .on("error", () => {})
    .on("close", () => setTimeout(subscribe, 5000));
};
subscribe();
setInterval(() => {
  const hasEdits = node.notebooks.some((notebook) => getOutbox(notebook).length > 0);
  if (!isSyncing && (needsSync || hasEdits)) startSync();
}, 5000);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file(
        "engine/scenario.toml", SCENARIO + (HALF_OPEN_CONNECTIONS if is_control else POWER_LOSSES)
    )
    prepend_text(TYPESCRIPT_SOURCE, 'import { connect, createServer } from "node:net";\n')
    insertions = {
        "function startBackend(": BACKEND_SOURCE,
        "    await node.storage.sync();": NOTIFICATION_SOURCE,
        "let isSyncing = false;": "let needsSync = false;\n",
        "isSyncing = true;": "needsSync = false;\n",
        "  contract: {": 'transportTimeout: "30d",\n',
    }
    for anchor, text in insertions.items():
        insert_line_after(TYPESCRIPT_SOURCE, anchor, text)
    replace_text(TYPESCRIPT_SOURCE, ".catch(() => []);", ".catch(() => ((needsSync = true), []));")
    replace_text(TYPESCRIPT_SOURCE, "setInterval(startSync, SYNC_INTERVAL_MILLIS);", CLIENT_SOURCE)
    run_engine(60).expect_failure()
