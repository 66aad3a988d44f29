/** Runs the script of a test file, in Chromium and in the simulation alike. */

export interface TestFile {
  path: string;
  isWorker: boolean;
  /** testharness.js, the scripts that the file includes, and the file. */
  source: string;
}

export interface TestResult {
  name: string;
  hasPassed: boolean;
  message: string;
}

/** It gets `null` after the last result. */
export type ResultCallback = (result: TestResult | null) => void;

declare function add_result_callback(
  callback: (test: { name: string; status: number; message: string | null }) => void,
): void;
declare function add_completion_callback(callback: () => void): void;

export function evaluateTests(source: string, onResult: ResultCallback): void {
  // A synchronous test has its result before the evaluation ends.
  Reflect.set(globalThis, "registerCallbacks", () => {
    add_result_callback(({ name, status, message }) =>
      onResult({ name, hasPassed: status === 0, message: message ?? "" }),
    );
    add_completion_callback(() => onResult(null));
  });
  Reflect.set(globalThis, "GLOBAL", {
    isWindow: () => true,
    isWorker: () => false,
    isShadowRealm: () => false,
  });
  addEventListener("error", (event) => event.preventDefault());
  try {
    (0, eval)(source);
  } catch (error) {
    onResult({ name: "", hasPassed: false, message: String(error) });
  }
}
