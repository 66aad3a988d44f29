/**
 * `document`, `location` and the visibility of a tab. An edit shows its tab and hides the others of
 * the device. Each is shown again a minute later, so an engine may sync only while it is visible.
 */

import type { RealmServices } from "../active-realm.js";
import { watchMembers } from "../caught-missing-api.js";
import { defineEventHandlers } from "../network/events.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import type { Timeout } from "../timers.js";
import { PlatformEventTarget, runWithEmptyStack } from "../web/listeners.js";
import { getTab } from "./profile.js";

const HIDDEN_MILLIS = 60_000;
/** Chromium throttles the timers of a hidden page after this time. */
const THROTTLING_DELAY_MICROS = 10_000_000;
/** A page continues to run until the browser replaces it. */
const UNLOAD_DELAY_MILLIS = 1;

class Visibility {
  readonly documentEvents = new PlatformEventTarget();
  isHidden = false;
  /** It is pending while another tab hides the page. */
  #showTimer: Timeout | undefined;

  constructor(readonly page: RealmServices) {}

  /** A page of an app in the background stays hidden until that returns. */
  setAppHidden(isHidden: boolean): void {
    this.setHidden(isHidden);
    this.#showTimer?.close();
  }

  setHidden(isHidden: boolean): void {
    if (isHidden === this.isHidden) return;
    this.isHidden = isHidden;
    const { runtime, timers } = this.page;
    this.#showTimer?.close();
    this.#showTimer = isHidden
      ? timers.startNamedTimer("return to a hidden tab", () => this.setHidden(false), HIDDEN_MILLIS)
      : undefined;
    timers.setThrottlingStart(
      isHidden ? runtime.monotonicMicros + THROTTLING_DELAY_MICROS : Infinity,
    );
    runWithEmptyStack(() => this.#dispatchEvents(isHidden));
  }

  #dispatchEvents(isHidden: boolean): void {
    const { runtime } = this.page;
    if (isHidden) runtime.globalEvents.dispatchEvent(new Event("blur"));
    for (const target of [this.documentEvents, runtime.globalEvents]) {
      target.dispatchEvent(new Event("visibilitychange", { bubbles: true }));
    }
    if (!isHidden) runtime.globalEvents.dispatchEvent(new Event("focus"));
  }
}

const visibilities = new WeakMap<RealmServices, Visibility>();

function getVisibility(page: RealmServices): Visibility {
  const visibility = visibilities.get(page) ?? new Visibility(page);
  visibilities.set(page, visibility);
  return visibility;
}

/** Call it before the user makes an edit in `page`. */
export function focusTab(page: RealmServices): void {
  const tab = getTab(page);
  getVisibility(page).setHidden(false);
  for (const other of tab.profile.tabs) {
    const visibility = getVisibility(other.page);
    if (other === tab || visibility.isHidden) continue;
    tab.postTask(other, "loss of focus", () => visibility.setHidden(true));
  }
}

/** Call it when the browser leaves or returns to the foreground. */
export function setAppHidden(page: RealmServices, isHidden: boolean): void {
  getVisibility(page).setAppHidden(isHidden);
}

export function createDocument(page: RealmServices): object {
  const visibility = getVisibility(page);
  const url = new URL(BACKEND_ORIGIN);
  const properties = {
    readyState: "complete",
    baseURI: url.href,
    currentScript: null,
    wasDiscarded: false,
    get location(): unknown {
      return Reflect.get(page.global, "location") as unknown;
    },
    get hidden(): boolean {
      return visibility.isHidden;
    },
    get visibilityState(): string {
      return visibility.isHidden ? "hidden" : "visible";
    },
    hasFocus: (): boolean => !visibility.isHidden,
    get cookie(): string {
      return page.getCookieJar()?.formatHeader(url, true) ?? "";
    },
    set cookie(text: string) {
      page.getCookieJar()?.storeCookies(page, url, [text], true);
    },
  };
  const document = visibility.documentEvents;
  Object.defineProperties(document, Object.getOwnPropertyDescriptors(properties));
  defineEventHandlers(document, ["visibilitychange"]);
  watchMembers(page, document, "document");
  return document;
}

export function createLocation({ runtime, timers }: RealmServices): object {
  const mayExit = () => runtime.contract.exitsOnStorageError && runtime.hasMetStorageFault;
  const navigate = (): void => {
    if (!mayExit())
      runtime.rejectUnsupported("a navigation by the engine", "use `location.reload()`");
    runtime.fail(new Error("the page reloads"));
  };
  const restartProcess = (): void => runtime.emitEffect({ type: "restart_process" });
  const reload = (): void => {
    if (mayExit()) navigate();
    else timers.startNamedTimer("location.reload", restartProcess, UNLOAD_DELAY_MILLIS);
  };
  const url = new URL(BACKEND_ORIGIN);
  const location = {
    reload,
    replace: navigate,
    assign: navigate,
    toString: () => url.href,
  };
  const parts = [
    "href",
    "origin",
    "protocol",
    "host",
    "hostname",
    "port",
    "pathname",
    "search",
    "hash",
  ] as const;
  for (const part of parts) {
    Object.defineProperty(location, part, {
      enumerable: true,
      get: () => url[part],
      set: navigate,
    });
  }
  return location;
}
