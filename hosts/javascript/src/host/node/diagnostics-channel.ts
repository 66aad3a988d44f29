/** `node:diagnostics_channel` with the channels of one realm. Node's own registry would connect all nodes. */

import type { Channel, ChannelListener, TracingChannel } from "node:diagnostics_channel";

import { changeHostObjects, guardPrototype } from "../isolation/host-objects.js";

type Name = string | symbol;

const TRACING_EVENTS = ["start", "end", "asyncStart", "asyncEnd", "error"];

let areClassesGuarded = false;

/** A channel gets another class with its first subscriber. */
function guardChannelClasses(module: typeof import("node:diagnostics_channel")): void {
  const activeChannel = module.channel(Symbol());
  module.subscribe(activeChannel.name, () => undefined);
  guardPrototype(activeChannel);
  guardPrototype(module.tracingChannel("syncsim"));
  areClassesGuarded = true;
}

export function createDiagnosticsExports(): object {
  const module = process.getBuiltinModule("node:diagnostics_channel");
  if (!areClassesGuarded) changeHostObjects(() => guardChannelClasses(module));
  const channels = new Map<Name, Channel>();
  function channel(name: Name): Channel {
    // Node's function throws for a name of another type.
    const key = ["string", "symbol"].includes(typeof name) ? Symbol() : name;
    const found = channels.get(name) ?? Object.assign(module.channel(key), { name });
    channels.set(name, found);
    return found;
  }
  return {
    channel,
    hasSubscribers: (name: Name) => channels.get(name)?.hasSubscribers ?? false,
    /* eslint-disable @typescript-eslint/no-deprecated -- the module's functions need a registered name */
    subscribe: (name: Name, listener: ChannelListener) => channel(name).subscribe(listener),
    unsubscribe: (name: Name, listener: ChannelListener) => channel(name).unsubscribe(listener),
    /* eslint-enable @typescript-eslint/no-deprecated */
    tracingChannel(name: unknown): TracingChannel {
      const findChannel = (event: string) => [event, channel(`tracing:${String(name)}:${event}`)];
      const members: unknown =
        typeof name === "string" ? Object.fromEntries(TRACING_EVENTS.map(findChannel)) : name;
      return module.tracingChannel(members as string);
    },
  };
}
