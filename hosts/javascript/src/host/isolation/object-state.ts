/** Captures, compares and restores all that JavaScript can change in one object. */

import { deleteForcibly } from "./write-tracker.js";

export type Key = string | symbol;

export interface ObjectState {
  prototype: object | null;
  isExtensible: boolean;
  /** The own keys, in their order. */
  keys: Key[];
  descriptors: PropertyDescriptor[];
}

/**
 * A property that the host keeps assigning. Each state in which no process has changed it has this same
 * `descriptor` object, so an update of `descriptor.value` applies to all of them.
 */
export interface AssignedProperty {
  readonly key: Key;
  readonly descriptor: PropertyDescriptor;
}

const { defineProperty, getOwnPropertyDescriptor, getPrototypeOf, isExtensible, ownKeys } = Reflect;
const { setPrototypeOf } = Reflect;
const { is: isSameValue } = Object;

/** A sloppy function has `arguments` and `caller` before `prototype`. V8 computes them from the stack. */
function isStackProperty(object: object, keys: Key[], index: number): boolean {
  if (typeof object !== "function") return false;
  const key = keys[index];
  return (key === "arguments" || key === "caller") && keys.includes("prototype", index);
}

export function captureState(object: object, assignedProperty?: AssignedProperty): ObjectState {
  const allKeys = ownKeys(object);
  const keys: Key[] = [];
  const descriptors: PropertyDescriptor[] = [];
  for (let index = 0; index < allKeys.length; index++) {
    const key = allKeys[index] as Key;
    if (isStackProperty(object, allKeys, index)) continue;
    const descriptor = getOwnPropertyDescriptor(object, key) as PropertyDescriptor;
    const isAssigned =
      key === assignedProperty?.key && isSameDescriptor(descriptor, assignedProperty.descriptor);
    descriptors[keys.length] = isAssigned ? assignedProperty.descriptor : descriptor;
    keys[keys.length] = key;
  }
  const prototype = getPrototypeOf(object);
  return { prototype, isExtensible: isExtensible(object), keys, descriptors };
}

function hasSameAttributes(left: PropertyDescriptor, right: PropertyDescriptor): boolean {
  return (
    left.enumerable === right.enumerable &&
    left.configurable === right.configurable &&
    left.writable === right.writable
  );
}

export function isSameDescriptor(left: PropertyDescriptor, right?: PropertyDescriptor): boolean {
  if (left === right) return true;
  if (!right || !hasSameAttributes(left, right)) return false;
  return isSameValue(left.value, right.value) && left.get === right.get && left.set === right.set;
}

export function hasSameKeys(left: readonly Key[], right: readonly Key[]): boolean {
  if (left.length !== right.length) return false;
  for (let index = 0; left !== right && index < left.length; index++)
    if (left[index] !== right[index]) return false;
  return true;
}

export function isSameState(left: ObjectState, right: ObjectState): boolean {
  if (left.prototype !== right.prototype || left.isExtensible !== right.isExtensible) return false;
  if (!hasSameKeys(left.keys, right.keys)) return false;
  for (let index = 0; index < left.keys.length; index++) {
    const descriptor = left.descriptors[index] as PropertyDescriptor;
    if (!isSameDescriptor(descriptor, right.descriptors[index])) return false;
  }
  return true;
}

function mapDescriptors({ keys, descriptors }: ObjectState): Map<Key, PropertyDescriptor> {
  return new Map(keys.map((key, index) => [key, descriptors[index] as PropertyDescriptor]));
}

/** Changes the property `key` from `current` to `target`. Returns false if the object refuses. */
export function replaceProperty(
  object: object,
  key: Key,
  current: PropertyDescriptor | undefined,
  target: PropertyDescriptor,
): boolean {
  if (isSameDescriptor(target, current)) return true;
  // An assignment is several times faster.
  if (current?.writable && hasSameAttributes(current, target)) {
    (object as Record<Key, unknown>)[key] = target.value;
    return true;
  }
  return defineProperty(object, key, target);
}

/** V8 lists integer keys in their order, then strings and then symbols, each in the order of creation. */
function getKeyGroup(key: Key): "integer" | "string" | "symbol" {
  if (typeof key === "symbol") return "symbol";
  return String(Number(key) >>> 0) === key ? "integer" : "string";
}

/** Returns the keys of `current` that must be deleted before the object can get the properties of `target`. */
function listObstructingKeys(current: ObjectState, target: ObjectState): Key[] {
  const targetDescriptors = mapDescriptors(target);
  const expectedKeys = {
    string: target.keys.filter((key) => getKeyGroup(key) === "string").reverse(),
    symbol: target.keys.filter((key) => getKeyGroup(key) === "symbol").reverse(),
  };
  return current.keys.filter((key, index) => {
    const descriptor = current.descriptors[index] as PropertyDescriptor;
    const targetDescriptor = targetDescriptors.get(key);
    if (!targetDescriptor) return true;
    const canChange =
      descriptor.configurable === true ||
      (descriptor.writable === true && hasSameAttributes(descriptor, targetDescriptor));
    if (!canChange && !isSameDescriptor(descriptor, targetDescriptor)) return true;
    const group = getKeyGroup(key);
    if (group === "integer") return false;
    // Once a key is missing or deleted, it stays the expected one, so all later keys are created again.
    if (expectedKeys[group].at(-1) !== key) return true;
    expectedKeys[group].pop();
    return false;
  });
}

/** V8 implements these natively, so a deleted one cannot be created again. */
function isNativeProperty(object: object, key: Key): boolean {
  if (typeof object === "function") return key === "prototype";
  return key === "length" && Array.isArray(object);
}

/** Changes `object` from the state `current` to `target`. Returns false if that is impossible. */
export function restoreState(object: object, current: ObjectState, target: ObjectState): boolean {
  // Nothing makes an object extensible again.
  if (current.isExtensible !== target.isExtensible) return false;
  const remainingDescriptors = mapDescriptors(current);
  for (const key of listObstructingKeys(current, target).reverse()) {
    if (isNativeProperty(object, key) || !deleteForcibly(object, key)) return false;
    remainingDescriptors.delete(key);
  }
  return (
    target.keys.every((key, index) => {
      const descriptor = target.descriptors[index] as PropertyDescriptor;
      return replaceProperty(object, key, remainingDescriptors.get(key), descriptor);
    }) && setPrototypeOf(object, target.prototype)
  );
}

/** Returns `base` with the differences of `state` from `oldBase`. */
export function rebaseState(state: ObjectState, oldBase: ObjectState, base: ObjectState) {
  const descriptors = mapDescriptors(base);
  const oldDescriptors = mapDescriptors(oldBase);
  const ownDescriptors = mapDescriptors(state);
  for (const key of oldBase.keys) if (!ownDescriptors.has(key)) descriptors.delete(key);
  for (const [key, descriptor] of ownDescriptors)
    if (!isSameDescriptor(descriptor, oldDescriptors.get(key))) descriptors.set(key, descriptor);
  const rebased: ObjectState = {
    prototype: state.prototype === oldBase.prototype ? base.prototype : state.prototype,
    isExtensible: state.isExtensible,
    keys: [...descriptors.keys()],
    descriptors: [...descriptors.values()],
  };
  return rebased;
}
