/** The host's side of the platform `react-native`. The rest is in src/react-native, and only in such a build. */

import type { Device } from "../react-native/device-interface.js";
import type { RealmServices } from "./active-realm.js";

export function createDevice({ runtime, timers, completionDelays }: RealmServices): Device {
  if (runtime.contract.survivedFaults?.includes("tab"))
    runtime.rejectUnsupported("the fault `tab` in React Native", "remove it from the contract");
  let wasBackground = runtime.isInBackground;
  runtime.deviceEvents.on("app_state_changed", (isBackground) => {
    // Android pauses the timers with the activity, except while a launch runs a headless task.
    const isLaunch = wasBackground || runtime.elapsedMicros === 0;
    timers.setPaused(isBackground && !isLaunch);
    wasBackground = isBackground;
  });
  return {
    hasDisk: !runtime.isDetached,
    isOnline: () => runtime.isOnline,
    isInBackground: () => runtime.isInBackground,
    makeCall: (call) => runtime.makeCall(call),
    queueTask: (task) => runtime.tasks.queueTask(task),
    delayTask: (api, task) => completionDelays.delayTask(api, task),
    delayOrderedTask: (api, task) =>
      completionDelays.delayOrderedCallback(api, () => runtime.tasks.queueTask(task)),
    startNativeTimer: (name, callback, millis) => timers.startNamedTimer(name, callback, millis),
    addAppStateListener: (listener) => runtime.deviceEvents.on("app_state_changed", listener),
    fail: (error) => runtime.fail(error),
    rejectUnsupported: (api, advice) => runtime.rejectUnsupported(api, advice),
  };
}
