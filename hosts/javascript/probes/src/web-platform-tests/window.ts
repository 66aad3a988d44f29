/** Starts a test file from a page. */

import { evaluateTests, type ResultCallback, type TestFile } from "./runner.js";

export function startTestFile({ isWorker, source }: TestFile, onResult: ResultCallback): void {
  if (!isWorker) return evaluateTests(source, onResult);
  const worker = new Worker(new URL("worker.ts", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }: MessageEvent<null>) => onResult(data);
  worker.postMessage(source);
}
