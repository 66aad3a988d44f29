/** `Request`. */

import { inspect } from "node:util";

import { followSignals } from "../shared.js";
import { createBodyReaders } from "./body-readers.js";
import { Headers } from "./headers.js";
import {
  createRequestState,
  DEFAULT_OPTIONS,
  type RequestInit,
  type RequestState,
} from "./request-state.js";
import { checkArgumentCount, convertToString, defineInterface } from "./web-idl.js";

/** As the first argument of the constructor, it marks the second as a complete `RequestState`. */
const FROM_STATE = Symbol("from state");

let findState: (value: object) => RequestState | undefined;

export class Request {
  readonly #state: RequestState;
  #headers: Headers | undefined;
  #signal: AbortSignal | undefined;

  static {
    findState = (value) => (#state in value ? value.#state : undefined);
    const readers = createBodyReaders((owner) => (owner as Request).#state);
    for (const name of Object.keys(DEFAULT_OPTIONS) as (keyof typeof DEFAULT_OPTIONS)[]) {
      if (name === "priority") continue;
      Object.defineProperty(Request.prototype, name, {
        configurable: true,
        get(this: Request): unknown {
          return this.#state.options[name];
        },
      });
    }
    defineInterface(Request.prototype, "Request", readers);
  }

  constructor(input: unknown, init?: RequestInit | RequestState) {
    checkArgumentCount("Request", arguments.length, 1);
    this.#state =
      input === FROM_STATE ? (init as RequestState) : parseRequestArguments(input, init);
  }

  get method(): string {
    return this.#state.method;
  }

  get url(): string {
    return this.#state.url.href;
  }

  get headers(): Headers {
    return (this.#headers ??= new Headers(this.#state.headers));
  }

  get signal(): AbortSignal {
    const source = this.#state.abortSource;
    return (this.#signal ??= followSignals(source ? [source.signal] : []));
  }

  get destination(): string {
    return "";
  }

  get isHistoryNavigation(): boolean {
    return false;
  }

  get isReloadNavigation(): boolean {
    return false;
  }

  clone(): Request {
    const state = this.#state;
    return createRequest({ ...state, headers: state.headers.clone(), body: state.body?.clone() });
  }

  [inspect.custom](): string {
    return `Request ${inspect({ method: this.method, url: this.url, headers: this.headers })}`;
  }
}

/** Converts the arguments of `fetch` or of the constructor. */
export function parseRequestArguments(input: unknown, init: RequestInit | undefined): RequestState {
  const state = typeof input === "object" && input !== null ? findState(input) : undefined;
  return createRequestState(state ?? convertToString(input), init);
}

export function createRequest(state: RequestState): Request {
  return new Request(FROM_STATE, state);
}
