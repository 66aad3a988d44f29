/**
 * The `URL` of an app without Expo. React Native's class only joins and matches strings, so this is the standard class,
 * and a use for which the two differ is `unsupported`.
 */

import { device, hostGlobals } from "../device.js";

const StandardUrl = hostGlobals.URL;
/** React Native finds these only in a URL of HTTP. */
const HTTP_COMPONENTS = ["host", "hostname", "origin", "password", "pathname", "username"];
const READ_ONLY_COMPONENTS = [...HTTP_COMPONENTS, "hash", "href", "port", "protocol"];

function rejectUse(use: string): never {
  const advice = "import `react-native-url-polyfill/auto`, or Expo, as most apps do";
  return device.rejectUnsupported(`${use} with React Native's own \`URL\``, advice);
}

function joinUrl(text: string, base: string | undefined): string {
  if (base === undefined || /^https?:\/\//.test(text))
    return /^[^/]*\/\/[^/?#]*$/.test(text) ? `${text}/` : text;
  return `${base.replace(/\/$/, "")}/${text.replace(/^\//, "")}`;
}

export class URL extends StandardUrl {
  constructor(input: { toString(): string }, base?: { toString(): string }) {
    const text = input.toString();
    const baseText = base?.toString();
    const href = StandardUrl.canParse(text, baseText) && new StandardUrl(text, baseText).href;
    if (href !== joinUrl(text, baseText)) rejectUse(`parsing "${text}"`);
    super(href);
  }
}

for (const name of READ_ONLY_COMPONENTS) {
  Object.defineProperty(URL.prototype, name, {
    configurable: true,
    get(this: URL): unknown {
      if (HTTP_COMPONENTS.includes(name) && !/^https?:/.test(this.toString()))
        rejectUse(`\`${name}\` of ${this.toString()}`);
      return Reflect.get(StandardUrl.prototype, name, this);
    },
  });
}
