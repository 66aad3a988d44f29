/** The functions of `node:crypto` that take entropy or use the thread pool. */

import type { RealmServices } from "../active-realm.js";
import { toBuffer } from "../bytes.js";

type SyncFunction = (...parameters: never[]) => unknown;

export function createCryptoExports({
  runtime,
  webCrypto,
  completionDelays,
}: RealmServices): object {
  const {
    hkdfSync,
    pbkdf2Sync,
    randomInt: checkRange,
    scryptSync,
  } = process.getBuiltinModule("node:crypto");
  /** Passes the result of `generate` to a callback if the last argument is one, as Node does. */
  const acceptCallback =
    (generate: SyncFunction) =>
    (...parameters: unknown[]): unknown => {
      const callback = parameters.at(-1);
      if (typeof callback !== "function") return generate(...(parameters as never[]));
      const result = generate(...(parameters.slice(0, -1) as never[]));
      const runCallback = () => void Reflect.apply(callback, undefined, [null, result]);
      return completionDelays.delayCallback("node:crypto", () =>
        runtime.tasks.queueTask(runCallback),
      );
    };
  function randomFillSync(view: { BYTES_PER_ELEMENT?: number }, offset = 0, size = Infinity) {
    const unitBytes = view.BYTES_PER_ELEMENT ?? 1;
    const range = toBuffer(view).subarray(offset * unitBytes, (offset + size) * unitBytes);
    runtime.random.fillBytes(range);
    return view;
  }
  function randomInt(first: number, second?: number): number {
    const [minimum, maximum] = second === undefined ? [0, first] : [first, second];
    // Node's function throws for an invalid range. Its result is not seeded.
    checkRange(minimum, maximum);
    return minimum + Math.floor(runtime.random.generateFloat() * (maximum - minimum));
  }
  const randomBytes = acceptCallback((size: number) =>
    runtime.random.fillBytes(Buffer.alloc(size)),
  );
  return {
    ...webCrypto,
    webcrypto: webCrypto,
    randomBytes,
    randomFill: acceptCallback(randomFillSync),
    randomFillSync,
    hkdf: acceptCallback(hkdfSync),
    pbkdf2: acceptCallback(pbkdf2Sync),
    scrypt: acceptCallback(scryptSync),
    pseudoRandomBytes: randomBytes,
    randomInt: acceptCallback(randomInt),
  };
}
