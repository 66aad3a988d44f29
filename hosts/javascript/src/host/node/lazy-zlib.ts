/** Evaluates zlib.ts, and with it pako, on first use. `fetch`, itself a lazy module, needs it too. */

import { changeHostObjects } from "../isolation/host-objects.js";

let zlib: typeof import("./zlib.js") | undefined;

export const loadZlib = () =>
  // eslint-disable-next-line @typescript-eslint/no-require-imports -- see lazy-modules.ts
  (zlib ??= changeHostObjects(() => require("./zlib.js") as typeof import("./zlib.js")));
