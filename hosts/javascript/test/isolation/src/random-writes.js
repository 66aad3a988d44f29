// Changes shared objects at random, and checks that each is as this node has left it.

import punycode from "node:punycode";

class Base {
  first() {}
  second() {}
}
class Derived extends Base {
  third() {}
}
function declared() {}
const arrow = () => {};

const KEYS = ["a", "b", "c", "first", "third", "name", Symbol.for("key"), 0, 7, 100000];
const OBJECTS = [
  ...[Base, Base.prototype, Derived, Derived.prototype, declared, declared.prototype, arrow],
  ...[Math.cbrt, Intl, WeakSet.prototype, Date, globalThis],
  ...[Float32Array, Float32Array.prototype, URL.canParse, Blob, punycode, punycode.ucs2],
];

const pickRandom = (values) => values[Math.floor(Math.random() * values.length)];
const createValue = () => pickRandom([1, Math.random(), "text", {}, () => {}, undefined]);
const drawFlag = () => Math.random() < 0.7;

function defineRandomly(object, key) {
  // The host cannot revert these if they are not configurable.
  const mustBeConfigurable = typeof key === "number" || object === globalThis;
  const attributes = { enumerable: drawFlag(), configurable: mustBeConfigurable || drawFlag() };
  const content = drawFlag()
    ? { value: createValue(), writable: drawFlag() }
    : { get: createValue };
  Reflect.defineProperty(object, key, { ...attributes, ...content });
}

const WRITES = [
  (object, key) => Reflect.set(object, key, createValue()),
  (object, key) => Reflect.set(object, key, Math.random()),
  (object, key) => Reflect.deleteProperty(object, key),
  defineRandomly,
  () => Reflect.setPrototypeOf(pickRandom([Derived, Derived.prototype, punycode]), {}),
];

function describeObject(object) {
  const keys = Reflect.ownKeys(object).filter((key) => object !== globalThis || KEYS.includes(key));
  const descriptors = keys.map((key) =>
    Object.values(Object.getOwnPropertyDescriptor(object, key)),
  );
  return [Reflect.getPrototypeOf(object), ...keys, ...descriptors.flat()];
}

let expectedDescriptions = OBJECTS.map(describeObject);
let retainedArrays = [];

/** Returns the indexes of the objects that have changed since the previous call. */
export function writeRandomly() {
  const changedIndexes = [...OBJECTS.keys()].filter((index) => {
    const [actual, expected] = [describeObject(OBJECTS[index]), expectedDescriptions[index]];
    return actual.length !== expected.length || actual.some((part, at) => part !== expected[at]);
  });
  // Most calls write nothing, so that the pages become protected between two writes.
  while (Math.random() < 0.3) {
    const key = pickRandom(KEYS);
    // Restoring the order after `name` would need the deletion of `prototype`.
    const object = pickRandom(OBJECTS);
    if (key !== "name" || !Object.hasOwn(object, "prototype")) pickRandom(WRITES)(object, key);
  }
  expectedDescriptions = OBJECTS.map(describeObject);
  // These survive scavenges, and so cause full collections too.
  if (retainedArrays.push(new Array(10_000).fill(0)) > 200) retainedArrays = [];
  return changedIndexes;
}
