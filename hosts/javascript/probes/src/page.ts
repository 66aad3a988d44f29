/** The script of the page that real.ts opens in Chromium. */

import { BROWSER_PROBES, listMemberLines } from "./browser-probes.js";
import { runProbes } from "./probe.js";

async function sendResults(): Promise<void> {
  const lines = [...(await runProbes(BROWSER_PROBES, location.host)), ...(await listMemberLines())];
  await fetch("/results", { method: "POST", body: lines.join("\n") });
}

void sendResults();
