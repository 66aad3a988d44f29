/** `BroadcastChannel` between the tabs and workers of one device. */

import type { RealmServices } from "../active-realm.js";
import { defineEventHandlers, MessageEvent } from "../network/events.js";
import { BACKEND_ORIGIN } from "../network/network.js";
import { checkArgumentCount } from "../web/fetch/web-idl.js";
import { fireEvent, PlatformEventTarget } from "../web/listeners.js";
import { cloneValue } from "../web/structured-clone.js";
import { getTab, type Profile } from "./profile.js";

/** Returns the open channels of a device with their realms, in the order of their creation. */
function createChannelMap(profile: Profile) {
  const channels = new Map<EventTarget & { name: string }, RealmServices>();
  profile.events.on("tab_stopped", (tab) => {
    for (const [channel, realm] of channels) if (realm.page === tab.page) channels.delete(channel);
  });
  return channels;
}

export function createBroadcastChannelClass(realm: RealmServices): object {
  const tab = getTab(realm);
  const channels = tab.profile.getShared(createChannelMap);

  class BroadcastChannel extends PlatformEventTarget {
    readonly name: string;
    readonly #removeCleanup = realm.lifetime.addCleanup(() => channels.delete(this));

    constructor(name: unknown) {
      super();
      checkArgumentCount("BroadcastChannel", arguments.length, 1);
      this.name = String(name);
      channels.set(this, realm);
    }

    postMessage(data: unknown): void {
      checkArgumentCount("BroadcastChannel.postMessage", arguments.length, 1);
      if (realm.lifetime.hasEnded) return;
      if (!channels.has(this)) throw new DOMException("the channel is closed", "InvalidStateError");
      const message = cloneValue(realm.global, data);
      for (const [channel, receiver] of channels) {
        if (channel === this || channel.name !== this.name) continue;
        tab.postTask(getTab(receiver), `broadcast on ${this.name}`, () => {
          if (!channels.has(channel)) return;
          receiver.lifetime.onActivity?.();
          const copy = cloneValue(receiver.global, message);
          fireEvent(channel, new MessageEvent("message", { data: copy, origin: BACKEND_ORIGIN }));
        });
      }
    }

    close(): void {
      channels.delete(this);
      this.#removeCleanup();
    }
  }

  defineEventHandlers(BroadcastChannel.prototype, ["message", "messageerror"]);
  return BroadcastChannel;
}
