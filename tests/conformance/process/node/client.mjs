// A client on `node:http` and `node:fs`, and its driver.

import { EventEmitter, once } from "node:events";
import { request as createRequest } from "node:http";
import { Socket } from "node:net";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { openJournal } from "./journal.mjs";

const driver = new Socket({ fd: 3 });
const report = (key, value) => driver.write(`${JSON.stringify({ [key]: value })}\n`);
const journal = await openJournal();
const edits = new EventEmitter();

const listConfirmed = () => journal.entries.filter((entry) => entry.isConfirmed);

function listUnconfirmed() {
  const confirmedEdits = new Set(listConfirmed().map(({ edit }) => edit));
  return journal.entries.filter(({ edit }) => !confirmedEdits.has(edit));
}

function readRows(notebook) {
  const rows = {};
  for (const change of [...listConfirmed(), ...listUnconfirmed()]) {
    const { row, columns, column, value } = change.arguments;
    if (change.notebook !== notebook) continue;
    if (change.kind === "insert_row") rows[row] = { columns: { ...columns } };
    else if (change.kind === "delete_row") delete rows[row];
    else if (row in rows) rows[row].columns[column] = value;
  }
  return rows;
}

async function postUntilAnswered(path, body, timeout) {
  for (;;) {
    try {
      const headers = { "content-type": "application/json" };
      const options = { method: "POST", headers, signal: AbortSignal.timeout(timeout) };
      const request = createRequest(`http://backend:8080${path}`, options).on("error", () => {});
      const [response] = await once(request.end(JSON.stringify(body)), "response");
      const result = await json(response);
      if (response.statusCode !== 200) throw new Error(`${path} has the status ${response.statusCode}`);
      return result;
    } catch {
      await sleep(30_000);
    }
  }
}

async function pushForever() {
  const pushedEdits = new Set();
  for (;;) {
    const changes = listUnconfirmed().filter(({ edit }) => !pushedEdits.has(edit));
    if (changes.length === 0) await once(edits, "edit");
    else await postUntilAnswered("/push", changes, 30_000);
    for (const { edit } of changes) {
      pushedEdits.add(edit);
      report("acknowledge_edit", { edit, level: "backend" });
    }
  }
}

async function pullForever() {
  for (;;) {
    const changes = await postUntilAnswered("/pull", listConfirmed().length, 270_000);
    await journal.append(() => changes.map((change) => ({ ...change, isConfirmed: true })));
  }
}

pushForever();
pullForever();
for await (const line of createInterface(driver)) {
  const request = JSON.parse(line);
  if (request.type === "apply_edit") {
    await journal.append(() => [request]);
    report("acknowledge_edit", { edit: request.edit, level: "local" });
    report("result", null);
    edits.emit("edit");
  } else if (request.type === "list_items") {
    report("result", Object.keys(readRows(request.notebook)).map(Number));
  } else if (request.type === "read_item") {
    report("result", readRows(request.notebook)[request.item] ?? null);
  } else if (request.type === "read_notebook") {
    report("result", readRows(request.notebook));
  }
}
