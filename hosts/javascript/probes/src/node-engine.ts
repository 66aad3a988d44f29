import { defineProbeEngine } from "./engine.js";
import { NODE_PROBES } from "./node-probes.js";
import { listNodeMemberLines } from "./scope-members.js";

export default defineProbeEngine(NODE_PROBES, () => Promise.resolve(listNodeMemberLines()));
