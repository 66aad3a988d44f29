import { defineProbeEngine } from "./engine.js";
import { NODE_PROBES } from "./node-probes.js";

export default defineProbeEngine(NODE_PROBES);
