/** Web Storage, and what `document` says about the page. */

import { captureOutcome, type Probes } from "./probe.js";

async function useStorage(storage: Storage): Promise<unknown> {
  storage.setItem("first", "1");
  storage.second = 2;
  const results = [
    Object.entries(storage).sort(),
    storage.getItem("absent"),
    typeof storage.absent,
  ];
  storage.removeItem("first");
  const overflow = await captureOutcome(() => storage.setItem("large", "x".repeat(6 << 20)));
  const rest = [storage.length, storage.key(0), storage.key(1)];
  storage.clear();
  return [results, overflow, rest, storage.length];
}

export const PAGE_PROBES: Probes = {
  local_storage: () => useStorage(localStorage),
  session_storage: () => useStorage(sessionStorage),
  async storage_event_skips_the_page_that_wrote() {
    let eventCount = 0;
    addEventListener("storage", () => eventCount++);
    localStorage.setItem("key", "value");
    await new Promise((resolve) => setTimeout(resolve, 20));
    return [eventCount, sessionStorage.getItem("key")];
  },
  only_page_is_visible: () => [document.visibilityState, document.hidden, location.search],
  recent_builtins() {
    const call = (owner: object, method: string, ...values: unknown[]): unknown =>
      (Reflect.get(owner, method) as (...parameters: unknown[]) => unknown).apply(owner, values);
    const methods = [
      "union",
      "intersection",
      "difference",
      "symmetricDifference",
      "isSubsetOf",
      "isSupersetOf",
      "isDisjointFrom",
    ];
    const results = [[3, 1], [4], [4, 3, 2, 1]].flatMap((members) =>
      methods.map((method) => call(new Set([1, 2, 3]), method, new Set(members))),
    );
    const isOdd = (value: number) => value % 2 === 1;
    return [
      results.map((result) => (result instanceof Set ? [...result].join("") : result)),
      [
        call(Object, "groupBy", [1, 2, 3], isOdd),
        [...(call(Map, "groupBy", [1, 2], isOdd) as Map<unknown, unknown>)],
      ],
      Object.keys(call(Promise, "withResolvers") as object),
    ];
  },
  async script_cannot_set_every_cookie(host) {
    await fetch(`http://${host}/cookie/set`);
    document.cookie = "stored=replaced; path=/cookie";
    document.cookie = "hidden=1; path=/; HttpOnly";
    document.cookie = `large=${"x".repeat(4092)}; path=/`;
    const header = await (await fetch(`http://${host}/cookie/expire`)).text();
    return header.split("; ").sort();
  },
  document_has_cookies() {
    document.cookie = "script=1; path=/";
    const hasCookie = () => document.cookie.split("; ").includes("script=1");
    const wasSet = hasCookie();
    document.cookie = "script=; path=/; max-age=0";
    return [wasSet, hasCookie()];
  },
};
