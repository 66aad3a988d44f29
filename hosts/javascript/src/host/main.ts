/** The child process of a TypeScript build. It hosts all nodes of one execution. */

import { setFlagsFromString } from "node:v8";

import type { NodeId } from "../node.js";
import { readMessage, writeResponse } from "./channel.js";
import { startCoverage, takeCoverage } from "./coverage.js";
import { Definition } from "./definition.js";
import { startWatchdog } from "./hang.js";
import { INCOMPATIBLE_HOST_STATUS, type Envelope, type Response } from "./protocol.js";
import { RunningNode } from "./running-node.js";
import { getActiveRuntime } from "./runtime.js";
import { formatStack } from "./stack.js";
import { prepareSharedGlobals } from "./web/shared.js";

async function serveRequests(): Promise<never> {
  const definition = new Definition();
  /** By node, and then by the name of the process. */
  const processes = new Map<NodeId, Map<string, RunningNode>>();
  const lastProcesses = new Map<NodeId, RunningNode>();
  function handleRequest(request: Envelope): Promise<Response> {
    if (request.type === "take_coverage") {
      return Promise.resolve({ id: request.id, result: takeCoverage() });
    }
    if (!("node" in request)) {
      return definition.handleRequest(request.id, request);
    }
    const { node, process: name = "" } = request;
    if (request.type === "start_client" || request.type === "start_backend") {
      const started = new RunningNode(request, definition.configuration);
      processes.set(
        node,
        (processes.get(node) ?? new Map<string, RunningNode>()).set(name, started),
      );
    }
    const running = processes.get(node)?.get(name);
    if (!running) throw new Error(`request ${request.id} is for ${node}, which has not started`);
    // A client's processes share one disk, and each service has its own.
    if (node !== "backend" && lastProcesses.get(node) !== running) {
      running.discardCachedStorage();
      lastProcesses.set(node, running);
    }
    return running.handleRequest(request.id, request);
  }
  for (;;) writeResponse(await handleRequest(readMessage() as Envelope));
}

/** Another version of V8 may order or format values differently, which would change trace hashes. */
function checkNodeVersion(expectedMajorVersion: string | undefined): void {
  if (process.versions.node.split(".")[0] === expectedMajorVersion) return;
  console.error(
    `the build needs Node ${String(expectedMajorVersion)}, but \`node\` is ${process.version}`,
  );
  process.exit(INCOMPATIBLE_HOST_STATUS);
}

/**
 * Most executions are short, and V8's optimizing compilers share the engine's one core, so they
 * wait for hotter code. journal/typescript-execution-cost.md has the measurements.
 */
function delayOptimization(): void {
  setFlagsFromString("--wasm-tiering-budget=1000000000");
  // Later versions have a cheaper middle tier, and not this flag.
  if (process.versions.node.startsWith("20.")) setFlagsFromString("--interrupt-budget=2000000");
}

checkNodeVersion(process.argv[2]);
// Node makes the pipe non-blocking when it creates this stream, which every `pipe` call reads.
Object.defineProperty(process, "stdout", { value: undefined });
startWatchdog();
startCoverage();
delayOptimization();
Error.stackTraceLimit = 30;
// Node also calls it for every context that has none of its own.
Error.prepareStackTrace = formatStack;
prepareSharedGlobals();
process.on("uncaughtException", (error) => {
  const runtime = getActiveRuntime();
  // After an exception in a tick, Node runs the remaining ticks only with its next callback.
  runtime.tasks.queueTask(() => undefined);
  runtime.reportException(error);
});
process.on("unhandledRejection", (reason, promise) =>
  getActiveRuntime().reportRejection(reason, promise),
);
serveRequests().catch((error: unknown) => {
  console.error(error);
  process.exit(1);
});
