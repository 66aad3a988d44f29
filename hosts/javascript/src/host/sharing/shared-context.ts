/**
 * A context in which several processes run the same bundle. A guard gives each its own view of the built-ins and of
 * the shared definitions. journal/shared-code.md has the design and what it gains.
 */

import type { Script } from "node:vm";

import { createHiddenInstances, isHostObject } from "../isolation/host-objects.js";
import {
  describePath,
  type GuardedObject,
  ObjectGuard,
  Overlay,
} from "../isolation/object-guard.js";
import { getContextState } from "./context-state.js";
import { ForwardedGlobals, type ProcessGlobals } from "./forwarded-globals.js";
import { type BundleState, SharedBundle } from "./shared-bundle.js";

type Global = typeof globalThis;

/** By script, the indexes of the definitions that processes change, and that later contexts do not share. */
export type PrivateDefinitions = Map<Script, Set<number>>;

/** The input of the match that hides the previous process's from `RegExp.$1` and the like. */
const NO_MATCH_TEXT = "\0no match in this process";

/** One process's part of a shared context. */
export class ContextMember {
  readonly overlay = new Overlay();
  readonly bundleStates = new Map<SharedBundle, BundleState>();

  constructor(
    readonly context: SharedContext,
    readonly globals: ProcessGlobals,
  ) {}
}

function findRoot(guarded: GuardedObject): object {
  return guarded.parent ? findRoot(guarded.parent) : guarded.object;
}

export class SharedContext {
  readonly global: Global;

  readonly #privateDefinitions: PrivateDefinitions;
  readonly #forwardedGlobals: ForwardedGlobals;
  readonly #bundles = new Map<Script, SharedBundle>();
  readonly #adaptiveBundles: SharedBundle[] = [];
  readonly #patchedScripts = new Set<Script>();
  readonly #hiddenObjects: unknown[];
  readonly #guard = new ObjectGuard({
    isForeign: isHostObject,
    onChange: (guarded) => {
      for (const bundle of this.#adaptiveBundles) bundle.makePrivate(findRoot(guarded));
    },
  });
  readonly #hasStackBeenDeep: () => boolean;
  readonly #hideLastMatch: () => unknown;
  #isGuarded = false;
  #defect: string | undefined;
  #member: ContextMember | undefined;

  /** `global` is that of a new context. `hiddenObjects` are built-ins to which no global of it may lead. */
  constructor(
    global: Global,
    hiddenObjects: unknown[],
    privateDefinitions: PrivateDefinitions,
    hasStackBeenDeep: () => boolean,
  ) {
    this.#hasStackBeenDeep = hasStackBeenDeep;
    this.global = global;
    this.#hiddenObjects = hiddenObjects;
    this.#privateDefinitions = privateDefinitions;
    this.#forwardedGlobals = new ForwardedGlobals(global);
    const pattern = new global.RegExp("^");
    this.#hideLastMatch = pattern.exec.bind(pattern, NO_MATCH_TEXT);
  }

  /** Returns true if its processes have changed definitions that a new context would not share. */
  isOutdated(): boolean {
    this.#guard.collectChanges();
    return this.#adaptiveBundles.some((bundle) => bundle.isOutdated);
  }

  /** Returns why its processes may have behaved differently than in contexts of their own. */
  findDefect(): string | undefined {
    return this.#defect ?? (this.#hasStackBeenDeep() ? "the stack has been deep" : undefined);
  }

  /** Enters a new process. The host then installs its globals, and calls `finishSetup`. */
  addMember(): ContextMember {
    const member = new ContextMember(this, this.#forwardedGlobals.createProcessGlobals());
    if (this.#isGuarded) this.enterMember(member);
    this.#forwardedGlobals.running = member.globals;
    this.#member = member;
    return member;
  }

  finishSetup(): void {
    if (!this.#isGuarded) this.#guardBuiltins();
    if (!this.#forwardedGlobals.hasAllGlobals())
      this.#defect ??= "its processes have different globals";
  }

  /** Gives the context the state in which `member` has left it. */
  enterMember(member: ContextMember): void {
    if (member === this.#member) return;
    this.#member = member;
    this.#guard.enterOverlay(member.overlay);
    const { irreversibleObject } = this.#guard;
    if (irreversibleObject)
      this.#defect ??= `\`${describePath(irreversibleObject)}\` has an irreversible change`;
    this.#forwardedGlobals.running = member.globals;
    // A process that has not evaluated a bundle runs none of its code.
    for (const [bundle, state] of member.bundleStates) bundle.enterState(state);
    this.#hideLastMatch();
  }

  /**
   * Returns the shared variant `script` of a bundle, with new variables for the running process. All later
   * contexts too share the definitions of a bundle that `isPinned`, whatever processes change.
   */
  enterBundle(script: Script, isPinned = false): SharedBundle {
    let bundle = this.#bundles.get(script);
    if (!bundle) {
      const privateIndexes = this.#privateDefinitions.get(script) ?? new Set();
      this.#privateDefinitions.set(script, privateIndexes);
      bundle = new SharedBundle(script, this.global, this.#guard, privateIndexes);
      this.#bundles.set(script, bundle);
      if (!isPinned) this.#adaptiveBundles.push(bundle);
    }
    const state = bundle.createState();
    (this.#member as ContextMember).bundleStates.set(bundle, state);
    bundle.enterState(state);
    return bundle;
  }

  /** Runs `applyPatches` for the first process only. What it changes in the pinned `script` applies to all. */
  patchOnce(script: Script, applyPatches: () => void): void {
    if (this.#patchedScripts.has(script)) return;
    this.#patchedScripts.add(script);
    this.#guard.changeBaseline(applyPatches);
  }

  #guardBuiltins(): void {
    const { global } = this;
    const guard = this.#guard;
    const globalPrototype: unknown = Object.getPrototypeOf(global);
    const lazyDescriptors = this.#forwardedGlobals.startForwarding();
    this.#watchLastMatch();
    const instances = createHiddenInstances(global);
    guard.addObject(global, "globalThis", undefined, true);
    guard.addReferents(0);
    const prototypes = instances.map((instance) => Object.getPrototypeOf(instance) as unknown);
    for (const object of [globalPrototype, lazyDescriptors, ...prototypes, ...this.#hiddenObjects])
      guard.addGraph(object, "a hidden built-in");
    guard.addGraph(getContextState(global), "the host's state");
    const formatter = Object.getOwnPropertyDescriptor(global.Error, "prepareStackTrace");
    guard.addSetting({
      getValue: () => formatter?.get?.() as unknown,
      setValue: (value) => formatter?.set?.(value),
    });
    guard.enterOverlay((this.#member as ContextMember).overlay);
    this.#isGuarded = true;
  }

  /** V8 keeps the last match for each context, and nothing can restore an earlier one. */
  #watchLastMatch(): void {
    const { RegExp: regExpClass } = this.global;
    const descriptors: PropertyDescriptorMap = Object.getOwnPropertyDescriptors(regExpClass);
    const checkMatch = (): void => {
      if (descriptors.input?.get?.() === NO_MATCH_TEXT)
        this.#defect ??= "a process has read a match of an earlier handler from `RegExp`";
    };
    for (const [name, descriptor] of Object.entries(descriptors)) {
      if (!("get" in descriptor)) continue;
      Object.defineProperty(regExpClass, name, {
        get: (): unknown => (checkMatch(), descriptor.get?.()),
        set: (value: unknown) => (checkMatch(), descriptor.set?.(value)),
      });
    }
  }
}
