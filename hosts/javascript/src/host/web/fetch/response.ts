/** `Response`. */

import { inspect } from "node:util";

import { getActiveRuntime } from "../../runtime.js";
import { Body } from "./body.js";
import { type BodyReaders, createBodyReaders, type Message } from "./body-readers.js";
import { Headers, HeaderTable } from "./headers.js";
import { parseUrl } from "./urls.js";
import {
  checkArgumentCount,
  convertToDictionary,
  convertToString,
  defineInterface,
} from "./web-idl.js";

export const REDIRECT_STATUSES = [301, 302, 303, 307, 308];
export const NULL_BODY_STATUSES = [204, 205, 304];
const REASON_PHRASE = /^[\t -~\x80-\xff]*$/;
/** As the first argument of the constructor, it marks the second as a complete `ResponseState`. */
const FROM_STATE = Symbol("from state");

type ResponseInit = Partial<Record<"headers" | "status" | "statusText", unknown>>;

export interface ResponseState extends Message {
  type: string;
  url: string;
  isRedirected: boolean;
  status: number;
  statusText: string;
}

/** Returns the state of a response that the engine creates. */
export function createResponseState(
  status: number,
  headers: HeaderTable,
  body?: Body,
): ResponseState {
  return { type: "default", url: "", isRedirected: false, status, statusText: "", headers, body };
}

const convertStatus = (value: unknown): number => Number(value) & 0xffff;

function parseResponseArguments(body: Body | undefined, argument: ResponseInit | undefined) {
  const init = convertToDictionary("the options of a response", argument);
  const status = init.status === undefined ? 200 : convertStatus(init.status);
  if (status < 200 || status > 599) {
    throw new RangeError(`status must be between 200 and 599, but it is ${status}`);
  }
  const statusText = init.statusText === undefined ? "" : convertToString(init.statusText);
  if (!REASON_PHRASE.test(statusText))
    throw new TypeError(`"${statusText}" is an invalid statusText`);
  const headers = new HeaderTable(getActiveRuntime().platform === "browser" ? "response" : "none");
  if (init.headers !== undefined) headers.appendInit(init.headers);
  if (body && NULL_BODY_STATUSES.includes(status)) {
    throw new TypeError(`a response with the status ${status} cannot have a body`);
  }
  if (body?.type && !headers.values.has("content-type")) headers.append("content-type", body.type);
  const state = createResponseState(status, headers, body);
  state.statusText = statusText;
  return state;
}

/** Returns nothing unless the constructor has created `value`. */
export let findResponseState: (value: unknown) => ResponseState | undefined;

export class Response {
  readonly #state: ResponseState;
  #headers: Headers | undefined;

  declare readonly body: BodyReaders["body"];

  static {
    findResponseState = (value) =>
      typeof value === "object" && value && #state in value ? value.#state : undefined;
    const readers = createBodyReaders((owner) => (owner as Response).#state);
    defineInterface(Response.prototype, "Response", readers);
  }

  constructor(body: unknown = null, init?: ResponseInit | ResponseState) {
    this.#state =
      body === FROM_STATE
        ? (init as ResponseState)
        : parseResponseArguments(body === null ? undefined : Body.extract(body), init);
  }

  static error(): Response {
    return createResponse({
      ...createResponseState(0, new HeaderTable("immutable")),
      type: "error",
    });
  }

  static json(data: unknown, init?: ResponseInit): Response {
    const text = JSON.stringify(data) as string | undefined;
    if (text === undefined) throw new TypeError(`a ${typeof data} cannot be serialized as JSON`);
    return createResponse(parseResponseArguments(new Body(text, "application/json"), init));
  }

  static redirect(url: unknown, status: unknown = 302): Response {
    checkArgumentCount("Response.redirect", arguments.length, 1);
    const headers = new HeaderTable("none");
    headers.append("location", parseUrl(convertToString(url)).href);
    headers.guard = "immutable";
    const code = convertStatus(status);
    if (!REDIRECT_STATUSES.includes(code))
      throw new RangeError(`${code} is no status of a redirect`);
    return createResponse(createResponseState(code, headers));
  }

  get type(): string {
    return this.#state.type;
  }

  get url(): string {
    return this.#state.url;
  }

  get redirected(): boolean {
    return this.#state.isRedirected;
  }

  get status(): number {
    return this.#state.status;
  }

  get ok(): boolean {
    return this.#state.status >= 200 && this.#state.status < 300;
  }

  get statusText(): string {
    return this.#state.statusText;
  }

  get headers(): Headers {
    return (this.#headers ??= new Headers(this.#state.headers));
  }

  clone(): Response {
    const state = this.#state;
    return createResponse({ ...state, headers: state.headers.clone(), body: state.body?.clone() });
  }

  [inspect.custom](): string {
    const { status, statusText, headers, url } = this;
    return `Response ${inspect({ status, statusText, headers, url })}`;
  }
}

export function createResponse(state: ResponseState): Response {
  return new Response(FROM_STATE, state);
}
