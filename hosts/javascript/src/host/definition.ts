/** Answers the requests that concern no node, from an instance of the engine that never starts. */

import type { Contract } from "../contract.js";
import type { Engine } from "../engine.js";
import type { EditStatus, SystemState } from "../invariants.js";
import type { EditRecord } from "../models.js";
import type { EngineOptions } from "../node.js";
import type { Schema } from "../schema.js";
import { getEngineBundle } from "./bundle.js";
import type { Handler } from "./handler.js";
import { type CheckRequest, type ConfigureRequest, PROTOCOL_VERSION } from "./protocol.js";
import { Realm } from "./realm.js";
import type { Configuration } from "./running-node.js";
import { Runtime } from "./runtime.js";
import { locateSchema } from "./schema-location.js";
import { enableSharing } from "./sharing/shared-contexts.js";

function resolveOptions(engine: Engine, given: EngineOptions): EngineOptions {
  const defaults = engine.options ?? {};
  const unknownName = Object.keys(given).find((name) => !Object.hasOwn(defaults, name));
  if (unknownName !== undefined) {
    const names = Object.keys(defaults).join(", ") || "none";
    throw new Error(
      `unknown engine option "${unknownName}"; the options of ${engine.name} are: ${names}`,
    );
  }
  return { ...defaults, ...given };
}

function findSchema(engine: Engine | undefined): Schema | undefined {
  return engine?.model === "schema" || engine?.model === "rich_text" ? engine.schema : undefined;
}

/** Returns `value` with its keys in snake case. */
function convertKeys(value: object): object {
  const toSnakeCase = (name: string) =>
    name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return Object.fromEntries(
    Object.entries(value).map(([name, field]) => [toSnakeCase(name), field]),
  );
}

function convertContract(contract: Contract): object {
  return convertKeys({
    ...contract,
    services: contract.services?.map(convertKeys),
    previousVersions: contract.previousVersions?.map(convertKeys),
  });
}

type RawSystemState = Omit<SystemState, "isSettled" | "edits"> & {
  is_settled: boolean;
  edits: (Omit<EditStatus, "isRejected"> & { is_rejected: boolean })[];
};

function convertSystemState({
  is_settled: isSettled,
  edits,
  ...states
}: RawSystemState): SystemState {
  const statuses = edits.map(({ is_rejected: isRejected, ...edit }) => ({ ...edit, isRejected }));
  return { ...states, isSettled, edits: statuses };
}

export class Definition {
  configuration: Configuration = { options: {}, contract: {} };
  readonly #runtime = Object.assign(new Runtime("node"), { isDetached: true });
  readonly #realm = new Realm(this.#runtime, getEngineBundle(), {
    node: 0,
    name: "",
    services: [],
  });
  #engine: Engine | undefined;

  handleRequest(id: number, request: ConfigureRequest | CheckRequest): Handler {
    return this.#runtime.startQuery(id, {
      subject: "module-level code or a check",
      run: () => (request.type === "configure" ? this.#configure(request) : this.#check(request)),
    });
  }

  async #configure(request: ConfigureRequest): Promise<object> {
    const engine = (this.#engine ??= await this.#realm.loadEngine());
    if (request.shares_code) enableSharing();
    const options = resolveOptions(engine, request.options);
    const declared =
      typeof engine.contract === "function" ? engine.contract(options) : engine.contract;
    const contract: Contract = { ...declared, transportMode: declared?.transportMode ?? "ordered" };
    this.configuration = { options, contract };
    const custom = engine.model === "custom" ? engine : undefined;
    return {
      protocol_version: PROTOCOL_VERSION,
      answers_stack_requests: true,
      reads_storage_by_calls: true,
      uses_binary_messages: true,
      name: engine.name,
      model: engine.model,
      contract: {
        ...convertContract(contract),
        schema: findSchema(engine),
      },
      locates_schema: true,
      reports_state: true,
      invariants: Object.keys(engine.invariants ?? {}),
      checks: [custom?.checkDurability && "durability", custom?.checkState && "model"].filter(
        Boolean,
      ),
    };
  }

  #check(request: CheckRequest): unknown {
    if (request.type === "locate_schema") {
      const schema = findSchema(this.#engine);
      return schema ? locateSchema(schema) : {};
    }
    if (request.type === "check_invariant") {
      const system = this.#realm.importJson(convertSystemState(request.system as RawSystemState));
      return this.#engine?.invariants?.[request.name]?.(system) ?? null;
    }
    if (this.#engine?.model !== "custom") throw new Error("only a custom model has checks");
    const { checkDurability, checkState } = this.#engine;
    const { state, edits } = this.#realm.importJson(request);
    const check = request.oracle === "durability" ? checkDurability : checkState;
    return check?.(state, edits as EditRecord[]) ?? null;
  }
}
