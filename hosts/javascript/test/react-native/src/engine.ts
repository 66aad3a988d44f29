/** The probes of an app with Expo. */

import { ASYNC_STORAGE_PROBES } from "./async-storage";
import { defineProbeEngine, expectEqual, expectError } from "./probe";
import { SQLITE_PROBES } from "./sqlite";

export default defineProbeEngine({
  ...ASYNC_STORAGE_PROBES,
  ...SQLITE_PROBES,

  async expo_globals() {
    const request = new Request("https://backend/", { method: "POST", body: "grün" });
    const chunk = await (await fetch(request)).body?.getReader().read();
    expectEqual(new TextDecoder().decode(chunk?.value), "grün");
    expectEqual(new URL("../a", "wss://backend/b/c").host, "backend");
    expectEqual(structuredClone([1]), [1]);
    const signal = AbortSignal.any([AbortSignal.timeout(0)]);
    await expectError(() => fetch("https://backend/", { signal }), /fetch failed/);
  },
});
