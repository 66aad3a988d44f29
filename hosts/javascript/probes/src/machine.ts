/** What a server's logger and statistics ask about their machine. */

import { freemem, loadavg, totalmem, uptime } from "node:os";
import { styleText } from "node:util";

import { captureOutcome, type Probes } from "./probe.js";

export const MACHINE_PROBES: Probes = {
  "machine statistics": () => [
    freemem() > 0 && freemem() <= totalmem(),
    loadavg().length,
    uptime() >= process.uptime(),
    Object.keys(process.memoryUsage()),
    process.memoryUsage.rss() > 0,
    Object.keys(process.cpuUsage(process.cpuUsage())),
  ],
  styleText: async () => [
    styleText("red", "text").includes("text"),
    styleText("red", "text", { validateStream: false }),
    await captureOutcome(() => styleText("absent" as "red", "text")),
  ],
};
