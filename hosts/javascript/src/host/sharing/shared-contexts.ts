/** Decides which processes share a context. Sharing is off unless the runner asks for it. */

import { runInContext } from "node:vm";

import { type Bundle, ENGINE_BUNDLE } from "../bundle.js";
import { createBareContext, prepareContext } from "../contexts.js";
import { watchStackDepth } from "../isolation/write-tracker.js";
import { configureSharedTiering } from "../tiering.js";
import { type ContextMember, type PrivateDefinitions, SharedContext } from "./shared-context.js";

/**
 * The depth at which the stack overflows depends on which code is optimized, and an engine may catch that. V8's
 * limit is 984 KiB, and an unoptimized frame is larger, so an execution falls back well before it.
 */
const MAX_STACK_BYTES = 128 << 10;
/** Each context optimizes the code again, so after this many, the guard keeps further changes private. */
const MAX_CONTEXT_COUNT = 6;

interface ContextGroup {
  /** The one that new processes join. */
  context: SharedContext;
  contextCount: number;
}

const privateDefinitions: PrivateDefinitions = new Map();
/** By what determines the globals of a process. It is undefined while sharing is off. */
let groups: Map<string, ContextGroup> | undefined;
let hasStackBeenDeep = () => false;

/** Call it at most once, before the first process starts, and only on Node 20. */
export function enableSharing(): void {
  groups = new Map();
  hasStackBeenDeep = watchStackDepth(MAX_STACK_BYTES);
  configureSharedTiering();
}

/** Returns an instance of each class of `global` that no global variable leads to. */
function createContextInstances(global: typeof globalThis): unknown[] {
  const segments = new global.Intl.Segmenter().segment("");
  global.Error.prepareStackTrace = (_, callSites) => callSites;
  const callSites = runInContext("new Error().stack", global, { filename: ENGINE_BUNDLE }) as [];
  Reflect.deleteProperty(global.Error, "prepareStackTrace");
  return [segments, segments[Symbol.iterator](), ...callSites];
}

function createSharedContext(): SharedContext {
  const global = createBareContext();
  // The host replaces some of these, but built-ins still create their instances.
  const builtins = Reflect.ownKeys(global).map((name) => Reflect.get(global, name) as unknown);
  const prototypes = createContextInstances(global).map(Object.getPrototypeOf) as unknown[];
  prepareContext(global);
  return new SharedContext(
    global,
    [...builtins, ...prototypes],
    privateDefinitions,
    hasStackBeenDeep,
  );
}

/** Enters a new process that runs `bundle`, unless it needs a context of its own. */
export function joinSharedContext(bundle: Bundle, isBackend: boolean): ContextMember | undefined {
  if (!groups || !bundle.findSharedScript()) return undefined;
  const key = `${bundle.fileName} ${String(isBackend)}`;
  const group = groups.get(key);
  // The processes of an outdated context stay in it.
  if (group && (group.contextCount === MAX_CONTEXT_COUNT || !group.context.isOutdated()))
    return group.context.addMember();
  const context = createSharedContext();
  groups.set(key, { context, contextCount: (group?.contextCount ?? 0) + 1 });
  return context.addMember();
}
