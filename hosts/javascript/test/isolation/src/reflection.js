// What an engine can learn about its own code and its global object.

import sloppy from "./sloppy.cjs";

class Thrower {
  method() {
    return new Error("method");
  }
}
class Derived extends Thrower {}
const arrow = () => new Error("arrow");
const { name: patternName } = arrow;
const topLevelError = new Error("top level");

function declared() {
  return new Error("declared");
}

function returnAnonymous() {
  return function () {
    return new Error("anonymous");
  };
}

function describeException(run) {
  try {
    return run();
  } catch (error) {
    return error.stack;
  }
}

function describeGlobal(name) {
  const { get, writable, enumerable } = Object.getOwnPropertyDescriptor(globalThis, name);
  return [String(name), typeof get, writable, enumerable].join();
}

export function describeReflection() {
  Object.defineProperty(globalThis, "performance", { enumerable: false });
  return [
    ...[topLevelError, new Thrower().method(), arrow(), declared()].map(({ stack }) => stack),
    ...[Thrower, Derived, arrow, declared, sloppy.store].map((value) => `${value.name} ${value}`),
    patternName,
    describeException(() => topLevelError.absent()),
    describeException(() => absentGlobal),
    String([new Function("return this")(), self, global].map((value) => value === globalThis)),
    typeof fetch,
    typeof Object.assign(Object.create(globalThis), { setTimeout: 1 }).setTimeout +
      typeof setTimeout,
    returnAnonymous()().stack,
    ...Reflect.ownKeys(globalThis).map(describeGlobal),
  ];
}
