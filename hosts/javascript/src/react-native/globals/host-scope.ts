/** Reduces the host's globals to those that Hermes and React Native have too. */

// It takes its references first.
import "../device.js";

const LANGUAGE_GLOBALS =
  /^(Object|Function|Array|Number|Boolean|String|Symbol|BigInt|Date|RegExp|Promise|Proxy|Reflect|JSON|Math|Intl|(Weak)?(Map|Set)|WeakRef|ArrayBuffer|DataView|(Big)?(Int|Uint|Float)\d+(Clamped)?Array|(Aggregate|Eval|Range|Reference|Syntax|Type|URI)?Error|parse(Int|Float)|is(NaN|Finite)|(de|en)codeURI(Component)?|(un)?escape|eval|globalThis|Infinity|NaN|undefined)$/;
const PLATFORM_GLOBALS = new Set([
  ...["global", "window", "self", "console", "performance", "atob", "btoa", "TextEncoder"],
  ...["setTimeout", "clearTimeout", "setInterval", "clearInterval", "queueMicrotask"],
  ...["Event", "EventTarget", "CustomEvent", "URLSearchParams"],
]);
/** A replacement in globals/install.ts or globals/expo.ts is, or extends, the host's value of each of these. */
const RETAINED_GLOBALS =
  /^(XMLHttpRequest|WebSocket|structuredClone|DOMException|Text\w+Stream|(Readable|Writable|Transform)Stream\w*|\w+QueuingStrategy)$/;

/** The host's values of `RETAINED_GLOBALS`. */
export const retainedGlobals: Record<string, unknown> = {};

for (const name of Object.getOwnPropertyNames(globalThis)) {
  if (LANGUAGE_GLOBALS.test(name) || PLATFORM_GLOBALS.has(name)) continue;
  if (RETAINED_GLOBALS.test(name)) retainedGlobals[name] = Reflect.get(globalThis, name);
  Reflect.deleteProperty(globalThis, name);
}

export function defineGlobal(name: string, value: unknown): void {
  const attributes = { configurable: true, enumerable: true, writable: true };
  Object.defineProperty(globalThis, name, { ...attributes, value });
}
