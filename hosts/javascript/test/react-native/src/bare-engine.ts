/** The probes of an app without Expo. */

import NetInfo from "@react-native-community/netinfo";
import { variant as exportsVariant } from "fixture-exports";
import { variant as fieldsVariant } from "fixture-fields";
import * as ReactNative from "react-native";
import { AppState, NativeModules, Platform } from "react-native";

import { defineProbeEngine, expectEqual, expectError, sleep } from "./probe";
import both from "./variants/both";
import one from "./variants/one.js";

const ABSENT_GLOBALS = [
  ...["Buffer", "WebAssembly", "SharedArrayBuffer", "crypto", "document", "location"],
  ...["indexedDB", "localStorage", "addEventListener", "structuredClone", "TextDecoder"],
  ...["ReadableStream", "BroadcastChannel", "MessageChannel", "EventSource", "Worker"],
];

export default defineProbeEngine({
  resolution() {
    expectEqual(
      [both, one, exportsVariant, fieldsVariant],
      [
        "both.android.ts",
        "one.native.ts",
        "react-native condition",
        "react-native field, 0 exports of fs",
      ],
    );
    expectEqual(Platform.select({ ios: 1, native: 2, default: 3 }), 2);
  },

  async globals() {
    expectEqual(
      ABSENT_GLOBALS.filter((name) => name in globalThis),
      [],
    );
    expectEqual(
      [navigator, process],
      [{ product: "ReactNative" }, { env: { NODE_ENV: "production" } }],
    );
    expectEqual([typeof setTimeout(() => 0), "timeout" in AbortSignal], ["number", false]);
    // The host loads this polyfill only now, after the globals of Node are gone.
    expectEqual(typeof Reflect.get(Promise, "withResolvers"), "function");
    const order: string[] = [];
    setImmediate(() => order.push("immediate"));
    await Promise.resolve();
    expectEqual(order, ["immediate"]);
    expectEqual(new URL("a?b=1", "https://backend").searchParams.get("b"), "1");
    await expectError(() => new Blob([new Uint8Array(1)]), /not supported/);
    void Promise.reject(new Error("a release build ignores this rejection"));
    // @ts-expect-error -- the package has no types
    await import("react-native-get-random-values");
    expectEqual(new Set(crypto.getRandomValues(new Uint32Array(4))).size, 4);
  },

  async network() {
    const post = (body: BodyInit) => fetch("https://backend/", { method: "POST", body });
    const response = await post("grün");
    expectEqual([await response.text(), response.body], ["grün", undefined]);
    const binary = await post(Uint8Array.of(0, 255));
    expectEqual([...new Uint8Array(await binary.arrayBuffer())], [0, 255]);
    expectEqual(binary.headers.get("x-cookie"), "session=1");
    const controller = new AbortController();
    const aborted = fetch("https://backend/", { signal: controller.signal });
    controller.abort();
    await expectError(() => aborted, /AbortError/);

    const parameters = ["wss://backend/", undefined, { headers: { authorization: "token" } }];
    const socket = Reflect.construct(WebSocket, parameters) as WebSocket;
    const receive = () =>
      new Promise((resolve) => (socket.onmessage = ({ data }) => resolve(data)));
    expectEqual(await receive(), "token from https://backend");
    socket.send(Uint8Array.of(7));
    expectEqual([...new Uint8Array((await receive()) as ArrayBuffer)], [7]);
    socket.close(1001);
    expectEqual(
      await new Promise((resolve) => (socket.onclose = ({ code }) => resolve(code))),
      1001,
    );

    const early = new WebSocket("wss://backend/");
    early.close();
    expectEqual(early.readyState, WebSocket.CLOSING);
    await new Promise((resolve) => (early.onopen = resolve));
    expectEqual(early.readyState, WebSocket.OPEN);
    early.close();
  },

  /** Logs each event, and each tick of a timer in the background. */
  async events(node) {
    let backgroundEventCount = 0;
    node.onAppStateChange = ({ isBackground }) =>
      (backgroundEventCount = isBackground ? backgroundEventCount + 1 : 0);
    AppState.addEventListener("change", (state) => console.log(state));
    NetInfo.addEventListener(({ type }) => console.log(`network ${type}`));
    for (let count = 0; count < 500; count++) {
      await sleep(1000);
      if (AppState.currentState === "background")
        console.log(backgroundEventCount > 1 ? "tick in a launch" : "tick while paused");
    }
  },

  absent_global: () => Buffer.from(""),
  node_module: () => import("node:crypto"),
  user_interface: () => (Reflect.get(ReactNative, "Alert") as { alert(): void }).alert(),
  native_module: () => (NativeModules.OPSQLite as { install(): void }).install(),
  form_data: () => new FormData(),
  relative_url: () => new URL("../a", "https://backend/b/c"),
});
