/** Probes of the built-ins of the language that only some versions of Node have. */

/// <reference lib="esnext" />

import type { Probes } from "./probe.js";

export const RECENT_BUILTIN_PROBES: Probes = {
  async values_that_depend_on_the_version_of_node() {
    const { publicKey } = await crypto.subtle.generateKey("Ed25519", true, ["sign", "verify"]);
    const members = { ...(await crypto.subtle.exportKey("jwk", publicKey)), x: "random" };
    const bytes = Uint8Array.from({ length: 34 }, (_, index) => 0x7f + index);
    return [members, encodeURIComponent(new TextDecoder("latin1").decode(bytes))];
  },
  iterator_helpers: () => [
    new Set([1, 2, 3, 4])
      .values()
      .drop(1)
      .filter((value) => value !== 3)
      .flatMap((value) => [value, 0])
      .map(String)
      .take(3)
      .toArray(),
    Iterator.from([1, 2]).reduce((sum, value) => sum + value),
    [].values() instanceof Iterator,
  ],
  set_methods: () => [
    [...new Set([1, 2]).union(new Set([3])).difference(new Set([1]))],
    new Set([1]).isSubsetOf(new Set([1, 2])),
  ],
  grouping: () => [
    Object.groupBy([1, 2, 3], (value) => value % 2),
    [...Map.groupBy([1, 2, 3], (value) => value % 2)],
    new Map<string, number>().getOrInsert("key", 1),
  ],
  async promise_functions() {
    const { promise, resolve } = Promise.withResolvers<number>();
    resolve(await Promise.try(() => 1));
    return Array.fromAsync([promise]);
  },
  binary_methods() {
    const bytes = Uint8Array.fromBase64("AQI=");
    return [bytes.toHex(), bytes.buffer.transfer(4).byteLength, bytes.buffer.detached];
  },
  base64_forms: () =>
    ["", "/w==", "/w", "/x==", " AQ I=", "_w==", "AQ=I"].map((text) => {
      try {
        return Uint8Array.fromBase64(text).subarray(-1).toBase64();
      } catch (error) {
        return (error as Error).name;
      }
    }),
  disposal() {
    const events: string[] = [];
    {
      using stack = new DisposableStack();
      stack.defer(() => events.push("disposed"));
    }
    return events;
  },
  text_functions: () => [
    RegExp.escape("a.b"),
    JSON.parse("1.0", (_key, _value, context?: { source: string }) => context?.source) as unknown,
  ],
};
