import { defineProbeEngine } from "./engine.js";
import { BROWSER_PROBES } from "./browser-probes.js";

export default defineProbeEngine(BROWSER_PROBES);
