/** The worker in which a `.worker.js` file runs. */

import { evaluateTests } from "./runner.js";

addEventListener(
  "message",
  ({ data }: MessageEvent<string>) => evaluateTests(data, (result) => postMessage(result)),
  { once: true },
);
