/** Evaluates zlib.ts, and with it pako, on first use. `fetch`, itself a lazy module, needs it too. */

// eslint-disable-next-line @typescript-eslint/no-require-imports -- see lazy-modules.ts
export const loadZlib = () => require("./zlib.js") as typeof import("./zlib.js");
