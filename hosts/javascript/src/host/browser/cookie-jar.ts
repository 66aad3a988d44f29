/**
 * A browser's cookies. A crash ends the session, and with it each cookie that has no expiry time.
 * All hosts are one site, so `SameSite` has no effect.
 */

import { parseSetCookie } from "set-cookie-parser";

import type { Cookies, RealmServices } from "../active-realm.js";
import { getActiveRuntime, type Runtime } from "../runtime.js";
import { getWallClockMillis } from "../web/clocks.js";
import { getTab, type Profile } from "./profile.js";
import { SnapshotStore } from "./snapshot-store.js";

interface Cookie {
  name: string;
  value: string;
  domain: string;
  isHostOnly: boolean;
  path: string;
  isSecure: boolean;
  isHttpOnly?: boolean;
  /** On the wall clock. */
  expiryMillis?: number;
}

/** Chromium writes its cookies this long after the first change. */
const COMMIT_DELAY_MICROS = 30_000_000;
/** A cookie whose name and value are longer together is ignored. */
const MAX_COOKIE_BYTES = 4096;

function matchesDomain(host: string, { domain, isHostOnly }: Cookie): boolean {
  return host === domain || (!isHostOnly && host.endsWith(`.${domain}`));
}

function matchesUrl(url: URL, cookie: Cookie): boolean {
  const directory = cookie.path.endsWith("/") ? cookie.path : `${cookie.path}/`;
  const isSecure = /^(https|wss):/.test(url.protocol) || /^(localhost$|127\.)/.test(url.hostname);
  return (
    matchesDomain(url.hostname, cookie) &&
    (url.pathname === cookie.path || url.pathname.startsWith(directory)) &&
    (isSecure || !cookie.isSecure)
  );
}

/** Parses a `Set-Cookie` header of a response from `url`. Returns nothing if it is invalid. */
function parseCookie(header: string, url: URL, nowMillis: number): Cookie | undefined {
  const [parsed] = parseSetCookie([header], { decodeValues: false, silent: true });
  if (!parsed || Buffer.byteLength(parsed.name + parsed.value) > MAX_COOKIE_BYTES) return undefined;
  const { name, value, path = "", maxAge, expires } = parsed;
  const domain = parsed.domain?.replace(/^\./, "").toLowerCase();
  return {
    name,
    value,
    domain: domain || url.hostname,
    isHostOnly: !domain,
    path: path.startsWith("/") ? path : url.pathname.replace(/\/[^/]*$/, "") || "/",
    isSecure: parsed.secure ?? false,
    isHttpOnly: parsed.httpOnly,
    expiryMillis: maxAge === undefined ? expires?.getTime() : nowMillis + maxAge * 1000,
  };
}

export class CookieJar implements Cookies {
  readonly #snapshots: SnapshotStore;
  #cookies: Cookie[] = [];
  #savedText = "[]";
  #isLoaded = false;
  /** The processes that have read each change of the other processes. */
  #informedRuntimes = new WeakSet<Runtime>();

  constructor(profile: Profile) {
    this.#snapshots = new SnapshotStore(profile, "cookies", {
      isSynced: true,
      getText: () => this.#savedText,
      reserveCommitTime: (nowMicros) => nowMicros + COMMIT_DELAY_MICROS,
    });
    profile.events.on("evicted", () => {
      this.#cookies = [];
      this.#savedText = "[]";
    });
  }

  open(realm: RealmServices): this {
    if (!this.#isLoaded) {
      this.#savedText = this.#snapshots.loadText(realm) ?? "[]";
      this.#cookies = JSON.parse(this.#savedText) as Cookie[];
      this.#isLoaded = true;
      this.#informedRuntimes.add(realm.runtime);
    }
    return this;
  }

  formatHeader(url: URL, isForScript = false): string {
    if (this.#cookies.length === 0) return "";
    const runtime = getActiveRuntime();
    if (isForScript && !this.#informedRuntimes.has(runtime)) {
      this.#informedRuntimes.add(runtime);
      runtime.emitEffect({ type: "report_shared_memory_read" });
    }
    return this.#cookies
      .filter((cookie) => this.#isCurrent(cookie) && matchesUrl(url, cookie))
      .filter((cookie) => !(isForScript && cookie.isHttpOnly))
      .sort((left, right) => right.path.length - left.path.length)
      .map(({ name, value }) => (name ? `${name}=${value}` : value))
      .join("; ");
  }

  storeCookies(realm: RealmServices, url: URL, headers: string[], isFromScript = false): void {
    if (headers.length === 0) return;
    const { runtime } = realm;
    this.#informedRuntimes = new WeakSet(this.#informedRuntimes.has(runtime) ? [runtime] : []);
    for (const header of headers) {
      const cookie = parseCookie(header, url, getWallClockMillis(getActiveRuntime()));
      if (!cookie || !matchesDomain(url.hostname, cookie)) continue;
      const isReplaced = ({ name, domain, path }: Cookie): boolean =>
        name === cookie.name && domain === cookie.domain && path === cookie.path;
      const isProtected = (other: Cookie) =>
        other.isHttpOnly && isReplaced(other) && this.#isCurrent(other);
      if (isFromScript && (cookie.isHttpOnly || this.#cookies.some(isProtected))) continue;
      this.#cookies = [...this.#cookies.filter((other) => !isReplaced(other)), cookie];
    }
    this.#cookies = this.#cookies.filter((cookie) => this.#isCurrent(cookie));
    const text = JSON.stringify(this.#cookies.filter((cookie) => cookie.expiryMillis));
    if (text !== this.#savedText) this.#snapshots.recordChange(getTab(realm));
    this.#savedText = text;
  }

  #isCurrent({ expiryMillis = Infinity }: Cookie): boolean {
    return expiryMillis > getWallClockMillis(getActiveRuntime());
  }
}

const createCookieJar = (profile: Profile) => new CookieJar(profile);

/** All tabs and workers of a device have one jar. */
export function openCookieJar(realm: RealmServices): CookieJar {
  return getTab(realm).profile.getShared(createCookieJar).open(realm);
}
