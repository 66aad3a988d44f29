/** `Headers`, and the table of headers behind it, which the host reads and writes without validation. */

import { inspect } from "node:util";

import { getIteratorPrototype } from "../recent-builtins.js";
import { getActiveRealm } from "../../active-realm.js";
import { getActiveRuntime } from "../../runtime.js";
import { type Guard, isAllowedHeader } from "./header-guards.js";
import { checkArgumentCount, convertToString, defineInterface } from "./web-idl.js";

export type HeaderList = [name: string, value: string][];

export const TOKEN_PATTERN = /^[\w!#$%&'*+.^`|~-]+$/;
const SURROUNDING_WHITESPACE = /^[\t\n\r ]+|[\t\n\r ]+$/g;
const INVALID_VALUE_CHARACTER = /[\0\n\r\u0100-\uffff]/;

function convertName(name: unknown): string {
  const text = convertToString(name);
  if (TOKEN_PATTERN.test(text)) return text.toLowerCase();
  throw new TypeError(`"${text}" is an invalid header name`);
}

function convertValue(value: unknown): string {
  const text = convertToString(value).replace(SURROUNDING_WHITESPACE, "");
  if (!INVALID_VALUE_CHARACTER.test(text)) return text;
  throw new TypeError(`"${text}" is an invalid header value`);
}

/** Its names are in lower case. */
export class HeaderTable {
  /** The values of one name are joined. */
  readonly values = new Map<string, string>();
  /** The values of `set-cookie`, which may contain commas. */
  cookies: string[] = [];
  #sortedEntries: HeaderList | undefined;

  constructor(public guard: Guard) {}

  /** Unlike `instanceof`, it calls no trap of a proxy. */
  static isTable(value: unknown): value is HeaderTable {
    return typeof value === "object" && value !== null && #sortedEntries in value;
  }

  append(name: string, value: string): void {
    const previous = this.values.get(name);
    const separator = name === "cookie" && getActiveRuntime().platform === "node" ? "; " : ", ";
    const joined = previous === undefined ? value : previous + separator + value;
    if (!isAllowedHeader(this.guard, name, this.guard === "request" ? value : joined)) return;
    this.values.set(name, joined);
    if (name === "set-cookie") this.cookies.push(value);
    this.#sortedEntries = undefined;
  }

  set(name: string, value: string): void {
    if (!isAllowedHeader(this.guard, name, value)) return;
    this.values.set(name, value);
    if (name === "set-cookie") this.cookies = [value];
    this.#sortedEntries = undefined;
  }

  delete(name: string): void {
    if (this.guard !== "request-no-cors" && !isAllowedHeader(this.guard, name, "")) return;
    this.values.delete(name);
    if (name === "set-cookie") this.cookies = [];
    this.#sortedEntries = undefined;
  }

  appendAll(entries: HeaderList): this {
    for (const [name, value] of entries) this.append(name, value);
    return this;
  }

  /** Appends the headers of `init`, which is an argument of the engine. */
  appendInit(init: unknown): void {
    if (Object(init) !== init)
      throw new TypeError(`headers must be an object, but are ${String(init)}`);
    const record = init as Record<string | symbol, unknown>;
    if (record[Symbol.iterator] === undefined) {
      for (const key of Reflect.ownKeys(record)) {
        if (!Object.prototype.propertyIsEnumerable.call(record, key)) continue;
        this.append(convertName(key), convertValue(record[key]));
      }
      return;
    }
    for (const entry of init as Iterable<Iterable<unknown>>) {
      const pair = Object(entry) === entry ? [...entry] : [];
      if (pair.length !== 2)
        throw new TypeError("each header must be a pair of a name and a value");
      this.append(convertName(pair[0]), convertValue(pair[1]));
    }
  }

  /** Returns the headers in the order of their names, with one entry for each `set-cookie`. */
  listEntries(): HeaderList {
    if (this.#sortedEntries) return this.#sortedEntries;
    const entries: HeaderList = [];
    for (const name of [...this.values.keys()].sort()) {
      if (name !== "set-cookie") entries.push([name, this.values.get(name) as string]);
      else for (const cookie of this.cookies) entries.push([name, cookie]);
    }
    return (this.#sortedEntries = entries);
  }

  clone(): HeaderTable {
    const copy = new HeaderTable("none").appendAll(this.listEntries());
    copy.guard = this.guard;
    return copy;
  }
}

/** It sees the changes that are made during the iteration. */
class HeadersIterator<Value> {
  readonly #table: HeaderTable;
  readonly #convertEntry: (entry: [string, string]) => Value;
  #index = 0;

  declare [Symbol.iterator]: () => this;

  constructor(table: HeaderTable, convertEntry: (entry: [string, string]) => Value) {
    this.#table = table;
    this.#convertEntry = convertEntry;
    // The iterator helpers of Node 20 exist only in the realms of nodes.
    Object.setPrototypeOf(HeadersIterator.prototype, getIteratorPrototype(getActiveRealm().global));
  }

  next(): IteratorResult<Value, undefined> {
    const entry = this.#table.listEntries()[this.#index];
    if (!entry) return { value: undefined, done: true };
    this.#index++;
    return { value: this.#convertEntry(entry), done: false };
  }
}
defineInterface(HeadersIterator.prototype, "Headers Iterator");

export class Headers {
  readonly #table: HeaderTable;

  declare [Symbol.iterator]: Headers["entries"];

  /** The host passes the `HeaderTable` of a request or a response, which is then shared. */
  constructor(init: unknown = []) {
    this.#table = HeaderTable.isTable(init) ? init : new HeaderTable("none");
    if (this.#table !== init) this.#table.appendInit(init);
  }

  append(name: unknown, value: unknown): void {
    checkArgumentCount("Headers.append", arguments.length, 2);
    this.#table.append(convertName(name), convertValue(value));
  }

  delete(name: unknown): void {
    checkArgumentCount("Headers.delete", arguments.length, 1);
    this.#table.delete(convertName(name));
  }

  get(name: unknown): string | null {
    checkArgumentCount("Headers.get", arguments.length, 1);
    return this.#table.values.get(convertName(name)) ?? null;
  }

  getSetCookie(): string[] {
    return getActiveRealm().global.Array.from(this.#table.cookies);
  }

  has(name: unknown): boolean {
    checkArgumentCount("Headers.has", arguments.length, 1);
    return this.#table.values.has(convertName(name));
  }

  set(name: unknown, value: unknown): void {
    checkArgumentCount("Headers.set", arguments.length, 2);
    this.#table.set(convertName(name), convertValue(value));
  }

  entries(): HeadersIterator<[string, string]> {
    return new HeadersIterator(this.#table, ([name, value]) => [name, value]);
  }

  keys(): HeadersIterator<string> {
    return new HeadersIterator(this.#table, ([name]) => name);
  }

  values(): HeadersIterator<string> {
    return new HeadersIterator(this.#table, ([, value]) => value);
  }

  forEach(callback: (value: string, name: string, headers: Headers) => void, receiver?: unknown) {
    if (typeof callback !== "function") throw new TypeError("the callback must be a function");
    for (const [name, value] of new HeadersIterator(this.#table, (entry) => entry)) {
      callback.call(receiver, value, name, this);
    }
  }

  [inspect.custom](): string {
    return `Headers ${inspect(Object.fromEntries(this.#table.values))}`;
  }
}
defineInterface(Headers.prototype, "Headers");
Object.defineProperty(Headers.prototype, Symbol.iterator, {
  value: Reflect.get(Headers.prototype, "entries"),
  writable: true,
  configurable: true,
});
