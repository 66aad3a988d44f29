/**
 * One bundle in a context that several processes share. Its functions and classes are created once, so V8 optimizes
 * them once. They find the running process's values in the top-level variables, which are switched with the process.
 */

import type { Script } from "node:vm";

import { isHostObject } from "../isolation/host-objects.js";
import type { ObjectGuard } from "../isolation/object-guard.js";

/**
 * What bundler/shared-variant.js knows of a top-level variable:
 * - `function`: it is a function declaration, and nothing assigns to it.
 * - `definition`: its only assignment is that of a new function or class.
 * - `literal`: its only assignment is that of a primitive literal.
 * - `constant`: only top-level code assigns to it.
 * - `mutable`: any code may assign to it.
 */
export type VariableKind = "function" | "definition" | "literal" | "constant" | "mutable";

type Evaluate = (isHoisting: boolean, ...parameters: unknown[]) => unknown;
type Variant = [
  evaluateInScope: (code: string) => unknown,
  evaluate: Evaluate,
  variables: [name: string, kind: VariableKind][],
];

/** The superclass of a definition, the `prototype` of that, and its computed keys. */
type Dependencies = [superclass: unknown, prototype: unknown, ...keys: unknown[]];

interface Definition {
  readonly value: object;
  readonly dependencies: Dependencies;
}

/** Copies between the variables and the values of a process. */
type Copy = (values: unknown[]) => void;

interface VariableGroup {
  save: Copy;
  load: Copy;
}

/** The variables of one process. */
export class BundleState {
  /** Whether the top-level code has ended, so that all literals and constants have their values. */
  isEvaluated = false;
  /**
   * The process has exactly this many of the first shared definitions, in the order in which they were created.
   * It is NaN, which equals no other count, if the process has deviated from them.
   */
  definitionCount = 0;

  /** By the index of the variable. */
  constructor(readonly values: unknown[]) {}
}

export class SharedBundle {
  readonly #guard: ObjectGuard;
  readonly #evaluate: Evaluate;
  readonly #variables: Variant[2];
  /** These have the same values in all processes that have evaluated the same modules. */
  readonly #uniformGroup: VariableGroup;
  readonly #constantGroup: VariableGroup;
  readonly #mutableGroup: VariableGroup;
  /** By the index of the variable. */
  readonly #definitions: (Definition | undefined)[] = [];
  readonly #definitionOrder: number[] = [];
  readonly #indexesByValue = new Map<unknown, number>();
  /** The definitions that were private when this context was created. */
  readonly #unsharedIndexes: ReadonlySet<number>;
  readonly #privateIndexes: Set<number>;
  /** Those of the running `findDefinition`. */
  #dependencies: Dependencies = [undefined, undefined];
  #state: BundleState | undefined;

  /** `privateIndexes` has the definitions that each process needs for itself. It gets those that turn out to. */
  constructor(script: Script, global: object, guard: ObjectGuard, privateIndexes: Set<number>) {
    this.#guard = guard;
    this.#privateIndexes = privateIndexes;
    this.#unsharedIndexes = new Set(privateIndexes);
    const createVariant = script.runInContext(global) as (bundle: SharedBundle) => Variant;
    const [evaluateInScope, evaluate, variables] = createVariant(this);
    // It may be sloppy, and V8 hands out the function of such a frame.
    guard.addGraph(evaluate, "the function of the bundle");
    this.#evaluate = evaluate;
    this.#variables = variables;
    const createGroup = (...kinds: VariableKind[]): VariableGroup => {
      let [save, load] = ["", ""];
      for (let index = 0; index < variables.length; index++) {
        const [name, kind] = this.#getVariable(index);
        if (!kinds.includes(kind)) continue;
        save += `syncsimValues[${index}] = ${name};`;
        load += `${name} = syncsimValues[${index}];`;
      }
      const compile = (body: string) => evaluateInScope(`(syncsimValues) => { ${body} }`) as Copy;
      return { save: compile(save), load: compile(load) };
    };
    this.#uniformGroup = createGroup("definition", "literal");
    this.#constantGroup = createGroup("constant");
    this.#mutableGroup = createGroup("mutable");
  }

  /** Whether a new context would share fewer definitions than this one. */
  get isOutdated(): boolean {
    return this.#privateIndexes.size > this.#unsharedIndexes.size;
  }

  createState(): BundleState {
    return new BundleState(Array.from(this.#variables, () => undefined));
  }

  /** Gives the variables the values of `state`. */
  enterState(state: BundleState): void {
    const previous = this.#state;
    if (state === previous) return;
    this.#state = state;
    if (previous) {
      this.#mutableGroup.save(previous.values);
      if (!previous.isEvaluated) this.#saveConstants(previous);
    }
    const hasSameDefinitions =
      previous?.isEvaluated &&
      state.isEvaluated &&
      previous.definitionCount === state.definitionCount;
    if (!hasSameDefinitions) this.#uniformGroup.load(state.values);
    this.#constantGroup.load(state.values);
    this.#mutableGroup.load(state.values);
  }

  /**
   * Assigns the declared functions for the entered state, and returns the counterpart of the plain bundle's
   * function. Call `finishEvaluation` if that ends without an exception.
   */
  hoistFunctions(): (...parameters: unknown[]) => unknown {
    const evaluate = this.#evaluate;
    evaluate(true);
    return evaluate.bind(undefined, false);
  }

  finishEvaluation(): void {
    const state = this.#state as BundleState;
    this.#saveConstants(state);
    state.isEvaluated = true;
  }

  /** Makes later contexts create `value` for each process, if it is one of the shared definitions. */
  makePrivate(value: unknown): void {
    const index = this.#indexesByValue.get(value);
    if (index === undefined || this.#privateIndexes.has(index)) return;
    this.#privateIndexes.add(index);
    for (const definition of this.#definitions)
      if (definition?.dependencies.includes(value)) this.makePrivate(definition.value);
  }

  /** The bundle calls it before it evaluates the definition of the variable `index`, which it then skips. */
  findDefinition(index: number, superclass?: unknown, ...keys: unknown[]): object | undefined {
    const hasPrototype = typeof superclass === "function" && this.#isGuarded(superclass);
    const prototype: unknown = hasPrototype ? superclass.prototype : undefined;
    const dependencies: Dependencies = [superclass, prototype, ...keys];
    this.#dependencies = dependencies;
    const definition = this.#definitions[index];
    const isEqual = (value: unknown, position: number) => value === dependencies[position];
    return definition?.dependencies.every(isEqual) ? definition.value : undefined;
  }

  /** The bundle calls it with the value of the variable `index`, before other code can change that. */
  addDefinition(index: number, value: object): void {
    if (this.#unsharedIndexes.has(index)) return this.#recordValue(index, value);
    const dependencies = this.#dependencies;
    if (!this.#definitions[index] && this.#canShare(value, dependencies)) {
      this.#definitions[index] = { value, dependencies };
      this.#definitionOrder.push(index);
      this.#indexesByValue.set(value, index);
      this.#guard.addGraph(value, this.#getVariable(index)[0]);
    }
    const state = this.#state as BundleState;
    const isShared = this.#definitions[index]?.value === value;
    if (!isShared) this.#privateIndexes.add(index);
    const isNext = isShared && this.#definitionOrder[state.definitionCount] === index;
    state.definitionCount = isNext ? state.definitionCount + 1 : NaN;
    this.#recordValue(index, value);
  }

  /** A lazily evaluated module has definitions that run after `finishEvaluation`. */
  #recordValue(index: number, value: object): void {
    (this.#state as BundleState).values[index] = value;
  }

  #getVariable(index: number): [name: string, kind: VariableKind] {
    const [name, kind] = this.#variables[index] as Variant[2][number];
    return [name, kind !== "mutable" && this.#unsharedIndexes.has(index) ? "constant" : kind];
  }

  /** Returns true if the new definition `value` refers to no unguarded object of the running process. */
  #canShare(value: object, [superclass, prototype, ...keys]: Dependencies): boolean {
    // The conversion of an object to a key runs code, whose result may differ between processes.
    if (keys.some((key) => Object(key) === key)) return false;
    const parent = Reflect.getPrototypeOf(value);
    if (superclass === undefined) return this.#isGuarded(parent);
    // The class has read its superclass again, and a getter may have returned another one.
    const hasExpectedParents =
      parent === superclass &&
      Reflect.getPrototypeOf(Reflect.get(value, "prototype") as object) === prototype;
    return hasExpectedParents && this.#isGuarded(superclass) && this.#isGuarded(prototype);
  }

  #isGuarded(value: unknown): boolean {
    if (Object(value) !== value) return true;
    return this.#guard.hasObject(value as object) || isHostObject(value as object);
  }

  #saveConstants({ values }: BundleState): void {
    this.#uniformGroup.save(values);
    this.#constantGroup.save(values);
  }
}
