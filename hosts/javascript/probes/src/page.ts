/** The script of the page that real.ts opens in Chromium. */

import { BROWSER_PROBES } from "./browser-probes.js";
import { runProbes } from "./probe.js";

void runProbes(BROWSER_PROBES, location.host).then((lines) =>
  fetch("/results", { method: "POST", body: lines.join("\n") }),
);
