/** The nodes of one execution. */

import type { NodeId } from "../node.js";
import { bindBundlesToMainContext } from "./bundle.js";
import { takeCoverage } from "./coverage.js";
import { Definition } from "./definition.js";
import { createFinishedHandler, type Handler } from "./handler.js";
import { openInspector, waitForDebugger } from "./inspector.js";
import { changeHostObjects } from "./isolation/host-objects.js";
import { takeProfile } from "./profile.js";
import type { Envelope } from "./protocol.js";
import { RunningNode } from "./running-node.js";

interface NodeProcesses {
  /** By the name of the process. */
  running: Map<string, RunningNode>;
  lastActive?: RunningNode;
}

export class Execution {
  readonly #definition = new Definition();
  readonly #nodes = new Map<NodeId, NodeProcesses>();

  startHandler(request: Envelope): Handler {
    if (request.type === "take_coverage") {
      return createFinishedHandler({ id: request.id, result: takeCoverage() });
    }
    if (request.type === "take_profile") {
      return createFinishedHandler({ id: request.id, result: takeProfile() });
    }
    if (request.type === "open_inspector") {
      return createFinishedHandler({ id: request.id, result: changeHostObjects(openInspector) });
    }
    if (request.type === "wait_for_debugger") {
      changeHostObjects(bindBundlesToMainContext);
      changeHostObjects(waitForDebugger);
      return createFinishedHandler({ id: request.id });
    }
    if (!("node" in request)) return this.#definition.handleRequest(request.id, request);
    const { node, process: name = "" } = request;
    let processes = this.#nodes.get(node);
    if (!processes)
      this.#nodes.set(node, (processes = { running: new Map(), lastActive: undefined }));
    if (request.type === "start_client" || request.type === "start_backend") {
      processes.running.set(name, new RunningNode(request, this.#definition.configuration));
    }
    const running = processes.running.get(name);
    if (!running) throw new Error(`request ${request.id} is for ${node}, which has not started`);
    // A client's processes share one disk, and each service has its own.
    if (node !== "backend" && processes.lastActive !== running) {
      running.discardCachedStorage();
      processes.lastActive = running;
    }
    return running.handleRequest(request.id, request);
  }
}
