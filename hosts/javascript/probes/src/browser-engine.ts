import { defineProbeEngine } from "./engine.js";
import { BROWSER_PROBES, listMemberLines } from "./browser-probes.js";

export default defineProbeEngine(BROWSER_PROBES, listMemberLines);
