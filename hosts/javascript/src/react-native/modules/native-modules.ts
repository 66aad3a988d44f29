/** The native modules of the app, by the names under which their packages look for them. */

import { hostGlobals } from "../device.js";
import { ASYNC_STORAGE_2_MODULE, ASYNC_STORAGE_3_MODULE } from "../native/async-storage.js";
import { EXPO_SQLITE_MODULE } from "../native/expo-sqlite.js";
import { NET_INFO_MODULE } from "../native/net-info.js";
import { addTraps } from "../traps.js";

const ADVICE =
  "assign a replacement or `null` to that member of `NativeModules` before the package is imported";

function getRandomBase64(byteCount: number): string {
  const bytes = hostGlobals.crypto.getRandomValues(new Uint8Array(byteCount));
  return hostGlobals.Buffer.from(bytes).toString("base64");
}

const SIMULATED_MODULES = {
  ExpoSQLite: EXPO_SQLITE_MODULE,
  RNAsyncStorage: ASYNC_STORAGE_3_MODULE,
  RNCAsyncStorage: ASYNC_STORAGE_2_MODULE,
  RNCNetInfo: NET_INFO_MODULE,
  RNGetRandomValues: { getRandomBase64 },
};
/** The packages of the simulated modules look for these first. An Android app with only those has none of them. */
const ABSENT_MODULES = ["PlatformLocalStorage", "RNC_AsyncSQLiteDBStorage", "ExpoRandom"];

/** The app may link any other module, so its absence would select a fallback that a phone does not run. */
export const NativeModules: Record<string, unknown> = addTraps(
  "NativeModules",
  Object.fromEntries<unknown>([
    ...Object.entries(SIMULATED_MODULES).map(
      ([name, module]) => [name, addTraps(name, module)] as const,
    ),
    ...ABSENT_MODULES.map((name) => [name, null] as const),
  ]),
  ADVICE,
);

export function findNativeModule(name: string): unknown {
  return NativeModules[name] ?? null;
}

export function requireNativeModule(name: string): unknown {
  const module = findNativeModule(name);
  if (module === null) throw new Error(`Cannot find native module '${name}'`);
  return module;
}
