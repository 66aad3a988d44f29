/**
 * Guards the objects of the host's realm that engines can reach: the built-ins behind the values of Node's
 * modules, those modules, and the classes of the simulated APIs. No context can have its own copy of these.
 */

import { types } from "node:util";

import {
  describePath,
  type GuardedObject,
  ObjectGuard,
  type Overlay,
  type Setting,
} from "./object-guard.js";
import { isSameDescriptor } from "./object-state.js";
import { listCapturedFunctions, runWithoutInvalidation } from "./write-tracker.js";

/** bundler/host-definitions.js makes each module of the host append its classes, functions and constants. */
declare const hostDefinitions: Record<string, unknown>[];

/** The classes of which the host creates instances for the engine. See shared-classes.ts. */
export const CLASS_NAMES = [
  ...["Error", "TypeError", "RangeError", "SyntaxError", "URIError"],
  ...["Object", "Array", "Function", "Promise"],
] as const;

export type ClassName = (typeof CLASS_NAMES)[number];
export type Classes = Record<ClassName, { prototype: object }>;

const prototypes = Object.fromEntries(
  CLASS_NAMES.map((name): [string, unknown] => [name, globalThis[name].prototype]),
) as Record<ClassName, { constructor: unknown }>;
/** By class, `constructor` of its prototype as `setHostConstructors` has last set it. */
const constructorDescriptors = Object.fromEntries(
  CLASS_NAMES.map((name) => [
    name,
    Object.getOwnPropertyDescriptor(prototypes[name], "constructor"),
  ]),
) as Record<ClassName, PropertyDescriptor>;
/** V8 gives a function inline caches only after some calls. */
const WARM_UP_CALL_COUNT = 100;

/** The objects to which the exports of Node lead by properties. */
const exportedObjects = new Set<object>();
let guard: ObjectGuard | undefined;
/** Whether any process has ever changed one of those `constructor` properties. */
let isAnyConstructorChanged = false;

/** Returns an instance of each built-in class that only an instance leads to. */
export function createHiddenInstances(global: typeof globalThis): unknown[] {
  const iterators = [
    new global.Array().values(),
    new global.Map().values(),
    new global.Set().values(),
    new global.String()[Symbol.iterator](),
    new global.String().matchAll(new global.RegExp("", "g")),
  ];
  const functions = global.eval("[async () => {}, function* () {}, async function* () {}]") as [];
  return [...iterators, ...functions];
}

/**
 * No engine reaches these, and reading their properties runs native code. That of `onread` in the prototype of a
 * real socket or file takes the prototype for an instance.
 */
function isPrivateToHost(object: object): boolean {
  if (object === globalThis || object === process || object === process.env) return true;
  return (
    typeof object === "object" &&
    !types.isProxy(object) &&
    Reflect.ownKeys(object).includes("onread")
  );
}

function setArrayConstructor(arrayClass: object): void {
  prototypes.Array.constructor = arrayClass;
}

/**
 * The first assignment of `setArrayConstructor` makes V8 leave the fast paths of `map`, `filter`, `slice` and the like
 * in all contexts. They stay right, since those methods ignore the `Array` of another realm. V8 does not check an
 * assignment that hits its inline cache, so this fills that cache and then undoes the invalidation.
 */
function keepArrayFastPaths(): void {
  runWithoutInvalidation(() => {
    // Classes with different maps keep V8 from specializing the field.
    for (let count = 0; count < WARM_UP_CALL_COUNT; count++)
      for (const arrayClass of [Object, Promise, Array]) setArrayConstructor(arrayClass);
  });
}

function hasConstructor(prototype: object, descriptor: PropertyDescriptor): boolean {
  return isSameDescriptor(descriptor, Reflect.getOwnPropertyDescriptor(prototype, "constructor"));
}

function detectConstructorChange({ object, assignedProperty }: GuardedObject): void {
  if (assignedProperty && !hasConstructor(object, assignedProperty.descriptor))
    isAnyConstructorChanged = true;
}

function getGuard(): ObjectGuard {
  if (guard) return guard;
  guard = new ObjectGuard({ isForeign: isPrivateToHost, onChange: detectConstructorChange });
  keepArrayFastPaths();
  // These come first, for `ignoreAssignments`.
  for (const name of CLASS_NAMES) {
    const assignedProperty = { key: "constructor", descriptor: constructorDescriptors[name] };
    guard.addObject(prototypes[name], `${name}.prototype`, assignedProperty);
  }
  guard.addReferents(0);
  for (const name of ["Map", "Set", "Date", "RegExp"] as const)
    guard.addGraph(globalThis[name], name);
  for (const instance of createHiddenInstances(globalThis)) guardPrototype(instance);
  // Since Node 22, `stack` of every error is one pair of accessors.
  guard.addGraph(Object.getOwnPropertyDescriptor(new Error(), "stack"), "the accessors of `stack`");
  return guard;
}

/** Guards `value` and all that it refers to. Call it within `changeHostObjects`, unless `value` is new. */
export function guardHostObject<Value>(value: Value, name: string): Value {
  getGuard().addGraph(value, name);
  return value;
}

/**
 * Guards an export of Node like `guardHostObject`, and the functions and classes of the modules that define
 * it. An engine reaches those through instances, such as the class of each error code.
 */
export function guardNodeExport<Value>(value: Value, name: string): Value {
  guardHostObject(value, name);
  // Some of these may have been guarded already, without their modules.
  for (const object of getGuard().listGraph(value, exportedObjects))
    if (typeof object === "function") guardCapturedFunctions(object);
  return value;
}

/** Guards the functions and classes of the module that defines `closure`. */
function guardCapturedFunctions(closure: object): void {
  for (const captured of listCapturedFunctions(closure) ?? [])
    guardHostObject(captured, String(Reflect.get(captured, "name")));
}

/** Guards the class of `instance`, to which no global or export leads. */
export function guardPrototype(instance: unknown): void {
  const prototype = Object.getPrototypeOf(instance) as object;
  guardHostObject(prototype, Object.prototype.toString.call(instance));
}

export function guardHostSetting(setting: Setting): void {
  getGuard().addSetting(setting);
}

/** Returns false during `changeHostObjects`, and before the first process runs. */
export function isProcessEntered(): boolean {
  return getGuard().isProcessEntered();
}

export function isHostObject(object: object): boolean {
  return getGuard().hasObject(object);
}

function guardHostDefinitions(): void {
  for (const definitions of hostDefinitions.splice(0)) {
    for (const [name, value] of Object.entries(definitions)) {
      // Any other variable has the host's own state, and a pattern has `lastIndex`.
      const isConstant = name === name.toUpperCase() && !types.isRegExp(value);
      if (isConstant || typeof value === "function") guardHostObject(value, name);
    }
  }
}

/**
 * Runs `callback` without the changes that the running process has made to the host's objects. Its own
 * changes apply to all processes. Each module of Node and of the host must be loaded in such a call.
 */
export function changeHostObjects<Value>(callback: () => Value): Value {
  return getGuard().changeBaseline(() => {
    const value = callback();
    guardHostDefinitions();
    return value;
  });
}

/** Gives the host's objects the changes of the process that has `overlay`, and of no other. */
export function enterHostOverlay(overlay: Overlay): void {
  getGuard().enterOverlay(overlay);
}

/** Records the changes that the running process has made so far. */
export function collectHostChanges(): void {
  getGuard().collectChanges();
}

function assignAllConstructors(classes: Classes): void {
  // Each assignment has an inline cache of its own. In a loop, V8 would search all contexts for each.
  prototypes.Error.constructor = classes.Error;
  prototypes.TypeError.constructor = classes.TypeError;
  prototypes.RangeError.constructor = classes.RangeError;
  prototypes.SyntaxError.constructor = classes.SyntaxError;
  prototypes.URIError.constructor = classes.URIError;
  prototypes.Object.constructor = classes.Object;
  setArrayConstructor(classes.Array);
  prototypes.Function.constructor = classes.Function;
  prototypes.Promise.constructor = classes.Promise;
}

/**
 * Sets `constructor` of the prototype of each of `CLASS_NAMES`, unless the running process has changed it. No
 * engine code may have run since `enterHostOverlay` has changed the overlay, or since `collectHostChanges`.
 */
export function setHostConstructors(classes: Classes): void {
  // These prototypes may be frozen then, and the execution is about to end.
  if (getGuard().irreversibleObject) return;
  if (!isAnyConstructorChanged) assignAllConstructors(classes);
  for (const name of CLASS_NAMES) {
    const descriptor = constructorDescriptors[name];
    if (isAnyConstructorChanged && hasConstructor(prototypes[name], descriptor))
      prototypes[name].constructor = classes[name];
    descriptor.value = classes[name];
  }
  getGuard().ignoreAssignments(CLASS_NAMES.length);
}

/** Returns the name of an object that still has the change of a process, although another one has run since. */
export function findIrreversibleHostChange(): string | undefined {
  const guarded = guard?.irreversibleObject;
  return guarded && describePath(guarded);
}
