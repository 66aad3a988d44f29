/** `AppState`, with the events that Android's activity has. */

import type * as api from "../api.js";
import { device } from "../device.js";
import { EventEmitter } from "../event-emitter.js";

const EVENT_TYPES = ["change", "blur", "focus", "memoryWarning"];
const events = new EventEmitter();

const getStatus = (isBackground: boolean): api.AppStateStatus =>
  isBackground ? "background" : "active";

export const AppState = {
  currentState: getStatus(device.isInBackground()),
  isAvailable: true,
  addEventListener(type, listener) {
    if (!EVENT_TYPES.includes(type))
      throw new Error(`Trying to subscribe to unknown event: ${type}`);
    return events.addListener(type, listener);
  },
} satisfies typeof api.AppState;

device.addAppStateListener((isBackground) => {
  const state = getStatus(isBackground);
  // A launch in the background does not resume the activity.
  if (state === AppState.currentState) return;
  AppState.currentState = state;
  events.emit("change", state);
  device.queueTask(() => events.emit(isBackground ? "blur" : "focus"));
});
