/** The native module of `@react-native-community/netinfo`. Android reports reachability itself, so nothing polls. */

import { device, hostGlobals, runOnThread } from "../device.js";
import { deviceEventEmitter } from "../event-emitter.js";

/** A device that is online is on Wi-Fi. */
function readState(requestedInterface?: string | null): object {
  const isOnline = device.isOnline();
  const isWifi = (requestedInterface ?? "wifi") === "wifi";
  return {
    isWifiEnabled: true,
    type: requestedInterface ?? (isOnline ? "wifi" : "none"),
    isConnected: isOnline,
    isInternetReachable: isOnline && isWifi,
    details: isOnline ? { isConnectionExpensive: false } : {},
  };
}

for (const type of ["online", "offline"]) {
  hostGlobals.addEventListener(type, () =>
    device.queueTask(() => deviceEventEmitter.emit("netInfo.networkStatusDidChange", readState())),
  );
}

export const NET_INFO_MODULE = {
  configure: (): void => undefined,
  addListener: (): void => undefined,
  removeListeners: (): void => undefined,
  getCurrentState: (requestedInterface?: string | null): Promise<object> =>
    runOnThread("NetInfo", () => readState(requestedInterface)),
};
