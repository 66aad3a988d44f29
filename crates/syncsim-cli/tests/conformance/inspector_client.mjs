// Usage: node --experimental-websocket inspector_client.mjs URL FILE TEXT EXPRESSION PAUSE_MILLIS
// Attaches as an editor does, and breaks at the line of FILE that contains TEXT. It prints the original line there,
// the value of EXPRESSION, and the original line after one step. It then lets the execution run to its end.

import assert from "node:assert/strict";
import { once } from "node:events";
import { SourceMap } from "node:module";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const [url, file, text, expression, pauseMillis] = process.argv.slice(2);
const socket = new WebSocket(url);
const events = new EventTarget();
const scripts = [];
let lastId = 0;

async function waitForEvent(name) {
  const [{ detail }] = await once(events, name);
  if (detail.error) throw new Error(JSON.stringify(detail.error));
  return detail.result ?? detail.params;
}

function sendCommand(method, params = {}) {
  socket.send(JSON.stringify({ id: ++lastId, method, params }));
  return waitForEvent(String(lastId));
}

/** Returns the top frame of the pause that follows the command `method`. */
async function runUntilPause(method) {
  const [{ callFrames }] = await Promise.all([
    waitForEvent("Debugger.paused"),
    sendCommand(method),
  ]);
  return callFrames[0];
}

socket.addEventListener("message", ({ data }) => {
  const detail = JSON.parse(data);
  if (detail.method === "Debugger.scriptParsed") scripts.push(detail.params);
  events.dispatchEvent(
    new CustomEvent(String(detail.id ?? detail.method), { detail }),
  );
});
await once(socket, "open");
await sendCommand("Runtime.enable");
await sendCommand("Debugger.enable");
await runUntilPause("Runtime.runIfWaitingForDebugger");

const script = scripts.find((script) => script.url === "engine.js");
// Chrome DevTools hides the scripts of other contexts, as those of browser extensions.
assert.equal(script.executionContextAuxData.isDefault, true);
const payload = JSON.parse(
  Buffer.from(script.sourceMapURL.split(",")[1], "base64"),
);
const sourceMap = new SourceMap(payload);
const sourceUrl = pathToFileURL(file).href;
const sourceLines =
  payload.sourcesContent[payload.sources.indexOf(sourceUrl)].split("\n");
const sourceLine = sourceLines.findIndex((line) => line.includes(text));
const lineNumber = [...Array(script.endLine).keys()].find((line) => {
  const entry = sourceMap.findEntry(line, Number.MAX_SAFE_INTEGER);
  return (
    entry.originalSource === sourceUrl && entry.originalLine === sourceLine
  );
});

function printOriginalLine({ location }) {
  const { originalLine } = sourceMap.findEntry(
    location.lineNumber,
    location.columnNumber,
  );
  console.log(sourceLines[originalLine].trim());
}

const breakpoint = await sendCommand("Debugger.setBreakpointByUrl", {
  url: script.url,
  lineNumber,
});
const frame = await runUntilPause("Debugger.resume");
printOriginalLine(frame);
const { callFrameId } = frame;
const { result } = await sendCommand("Debugger.evaluateOnCallFrame", {
  callFrameId,
  expression,
});
console.log(result.value);
await setTimeout(Number(pauseMillis));
printOriginalLine(await runUntilPause("Debugger.stepOver"));
await sendCommand("Debugger.removeBreakpoint", breakpoint);
socket.send(JSON.stringify({ id: ++lastId, method: "Debugger.resume" }));
await once(socket, "close");
