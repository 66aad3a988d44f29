/** Passes the protocol's edits and reads to the object that `startClient` returned. */

import type { Client, CustomClient, Engine } from "../engine.js";
import type { NotebookId } from "../models.js";
import type { AccessChange } from "../node.js";
import { copyAsJson } from "./json-copy.js";
import type { EditRequest, ReadRequest } from "./protocol.js";
import type { Realm } from "./realm.js";
import { findDefinition } from "./stack.js";
import { ObjectEntries } from "./standard-streams.js";

type AnyClient = Client<unknown, unknown> & CustomClient;

/** The custom model has one item in a notebook, which is its whole state. */
const STATE_ITEM = 0;

const convertToCamelCase = (name: string): string =>
  name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());

/** Returns the edit as `NoteEdit`, `RowEdit` or `CustomEdit` declares it. */
function convertEdit(request: EditRequest): object {
  const edit: Record<string, unknown> = { id: request.edit, kind: request.kind };
  for (const [name, value] of Object.entries(request.arguments as object)) {
    const camelCaseName = name.includes("_") ? convertToCamelCase(name) : name;
    const offset = (value as { utf16?: unknown } | null)?.utf16;
    edit[camelCaseName] = typeof offset === "number" ? offset : value;
  }
  return edit;
}

export class ClientDriver {
  readonly #realm: Realm;
  #client: AnyClient | undefined;
  #isCustom = false;
  #lastMethod: "applyEdit" | "listItems" | "readItem" | "readState" = "listItems";
  readonly #queuedCalls: (() => unknown)[] = [];

  constructor(realm: Realm) {
    this.#realm = realm;
  }

  /** Called when `startClient` has resolved, which may be in a later handler. */
  attachClient(model: Engine["model"], client: unknown): void {
    this.#isCustom = model === "custom";
    for (const method of [
      "applyEdit",
      ...(this.#isCustom ? ["readState"] : ["listItems", "readItem"]),
    ]) {
      if (typeof Reflect.get(Object(client) as object, method) !== "function") {
        throw new TypeError(`startClient must return an object with the method \`${method}\``);
      }
    }
    this.#client = client as AnyClient;
    for (const call of this.#queuedCalls.splice(0)) call();
  }

  /** Returns a promise only if the runner must wait for it. */
  applyEdit(request: EditRequest): Promise<void> | undefined {
    const client = this.#client;
    if (!client) {
      this.#realm.runtime.emitEffect({ type: "report_queued_edit", edit: request.edit });
      this.#queuedCalls.push(() => this.applyEdit(request));
      return undefined;
    }
    const edit = this.#realm.importJson(convertEdit(request));
    this.#lastMethod = "applyEdit";
    // An engine cannot suppress this failure with an `unhandledrejection` listener.
    const completion = (async () => client.applyEdit(request.notebook, edit))().catch(
      (error: unknown) => this.#realm.runtime.fail(error),
    );
    return client.editsMayWait ? completion : undefined;
  }

  changeAccess(change: AccessChange): void {
    const client = this.#client;
    if (!client) {
      this.#queuedCalls.push(() => this.changeAccess(change));
      return;
    }
    if (!client.changeAccess) {
      throw new TypeError("with the fault `grant` or `revoke`, a client needs `changeAccess`");
    }
    Promise.resolve(client.changeAccess(change)).catch((error: unknown) =>
      this.#realm.runtime.fail(error),
    );
  }

  async read(request: ReadRequest): Promise<unknown> {
    const { notebook } = request;
    if (request.type === "read_item") return this.#readItem(notebook, request.item);
    const ids = await this.#listItems(notebook);
    if (request.type === "list_items") return ids;
    const items = await Promise.all(ids.map((id) => this.#readItem(notebook, id)));
    return new ObjectEntries(ids.map((id, index) => [String(id), items[index]]));
  }

  /** Returns the name and the source line of the client's method that was called last. */
  describeLastCall(): string {
    const frame = this.#client && findDefinition(Reflect.get(this.#client, this.#lastMethod));
    return `\`${this.#lastMethod}\`${frame ? ` at ${frame.location}` : ""}`;
  }

  async #listItems(notebook: NotebookId): Promise<number[]> {
    if (!this.#client) return [];
    this.#lastMethod = "listItems";
    if (this.#isCustom) return [STATE_ITEM];
    const ids = [...(await this.#client.listItems(notebook))];
    if (ids.includes(NaN)) throw new TypeError("`listItems` returned NaN, which is not an item ID");
    return ids;
  }

  async #readItem(notebook: NotebookId, id: number): Promise<unknown> {
    if (!this.#client) return null;
    this.#lastMethod = this.#isCustom ? "readState" : "readItem";
    return this.#isCustom
      ? copyAsJson("the result of readState", await this.#client.readState(notebook))
      : copyAsJson("the result of readItem", await this.#client.readItem(notebook, id));
  }
}
