/** The exports that replace `react-native` and the core of Expo, whose own sources need the native runtime. */

import { deviceEventEmitter, NativeEventEmitter } from "../event-emitter.js";
import { fetchWithStreams, installExpoGlobals } from "../globals/expo.js";
import { defineGlobal } from "../globals/host-scope.js";
import { addTraps, createTrap } from "../traps.js";
import { AppState } from "./app-state.js";
import { findNativeModule, NativeModules, requireNativeModule } from "./native-modules.js";

const ANDROID_API_LEVEL = 35;

const Platform = {
  OS: "android",
  Version: ANDROID_API_LEVEL,
  isTV: false,
  isVision: false,
  isTesting: false,
  constants: createTrap("Platform.constants"),
  select: (choices: Record<string, unknown>): unknown =>
    choices[["android", "native"].find((key) => key in choices) ?? "default"],
};

const EXPO_CORE = { requireNativeModule, requireOptionalNativeModule: findNativeModule };

const EXPORTS_BY_MODULE: Partial<Record<string, object>> = {
  "react-native": {
    AppState,
    DeviceEventEmitter: deviceEventEmitter,
    NativeEventEmitter,
    NativeModules,
    Platform,
    TurboModuleRegistry: { get: findNativeModule, getEnforcing: requireNativeModule },
  },
  expo: EXPO_CORE,
  "expo-modules-core": EXPO_CORE,
  "expo/fetch": { fetch: fetchWithStreams },
  "expo/internal/install-global": {
    installGlobal: (name: string, getValue: () => unknown) => defineGlobal(name, getValue()),
  },
};

/** Returns the exports of the module `name`, with a trap for each that is not simulated. */
export function loadPackage(name: string): object {
  if (name === "expo") installExpoGlobals();
  const defaultExport = { __esModule: true, default: createTrap(name) };
  return addTraps(name, { ...(EXPORTS_BY_MODULE[name] ?? defaultExport) });
}
