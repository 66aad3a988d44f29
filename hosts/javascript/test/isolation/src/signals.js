// Each signal is a write, and a read that is true once its own node has made that write.

import { createVerify } from "node:crypto";
import diagnostics from "node:diagnostics_channel";
import { EventEmitter } from "node:events";
import path from "node:path";
import stream from "node:stream";
import { inherits, inspect } from "node:util";

import { HIDDEN_STATE_SIGNALS } from "./hidden-state.js";
import sloppy from "./sloppy.cjs";

// A bundle can share only top-level definitions, so each signal that changes one has its own.
class WithProperty {}
class WithMethodProperty {
  method() {}
}
class WithOverwrittenMethod {
  method() {
    return 0;
  }
}
class WithDeletedMethod {
  method() {}
  other() {}
}
class WithAttribute {
  method() {}
}
class WithKeyOrder {
  method() {}
}
class WithAssignment {}
class WithDefinition {}
class WithReceiver {}
class WithGetter {}
class WithSloppyStore {}
class WithEvaluatedStore {}
class WithPush {}
class WithStack {}
class WithEvents {}
class WithStamp {}
class Sealed {}
class Parent {}
class Child extends Parent {}
class Other {}
function withProperty() {}
function withElement() {}
function withPrototype() {}
function withParent() {}

class Identity {
  constructor(object) {
    return object;
  }
}
class Stamp extends Identity {
  #mark = 1;
  static has(object) {
    return #mark in object;
  }
}
class Brand extends Identity {
  #method() {}
  static has(object) {
    return #method in object;
  }
}
class Counter {
  static #count = 0;
  static increment() {
    Counter.#count++;
  }
  static read() {
    return Counter.#count;
  }
}

const counts = { order: 0, patch: 0, override: 0, overflow: 0 };
let variable = 0;
const weakMap = new WeakMap();
const pattern = /a/g;

const isDefinedEarly = readLater() !== undefined;
function readLater() {
  return later;
}
var later = () => 1;

class Patched {}
Patched.prototype.getCount = () => counts.patch;

function replaceItself() {
  replaceItself = () => true;
  return false;
}
const originalReplaceItself = replaceItself;

const getTemplate = () => ((strings) => strings)`text`;
const getArguments = () => arguments;
const createPattern = () => /a/g;
const getGeneratorPrototype = () => Object.getPrototypeOf(function* () {}).prototype;

function getCallSitePrototype() {
  const formatter = Error.prepareStackTrace;
  Error.prepareStackTrace = (_, callSites) => callSites;
  const [callSite] = new Error().stack;
  Error.prepareStackTrace = formatter;
  return Object.getPrototypeOf(callSite);
}

/** Each signal on a built-in needs its own `key`, because the objects inherit from each other. */
function markProperty(getObject, key = "mark", write = (object) => (object[key] = 1)) {
  return [() => Object.hasOwn(getObject(), key), () => write(getObject())];
}

function defineMark(getObject, key) {
  return markProperty(getObject, key, (object) => Object.defineProperty(object, key, { value: 1 }));
}

function measureStackDepth() {
  try {
    return 1 + measureStackDepth();
  } catch {
    return 0;
  }
}

function moveToEnd(object, key) {
  const descriptor = Object.getOwnPropertyDescriptor(object, key);
  delete object[key];
  Object.defineProperty(object, key, descriptor);
}

function getHandlePrototype(instance) {
  const key = Reflect.ownKeys(instance).find((key) => /^Symbol\((kH|h)andle\)$/.test(String(key)));
  return instance[key].__proto__;
}

const getHostErrorPrototype = () => DOMException.prototype.__proto__;

export const REVERSIBLE_SIGNALS = {
  ...HIDDEN_STATE_SIGNALS,
  module_variable: [() => variable > 0, () => variable++],
  class_property: markProperty(() => WithProperty),
  function_property: markProperty(() => withProperty),
  method_property: markProperty(() => WithMethodProperty.prototype.method),
  function_element: markProperty(() => withElement, 0),
  function_reassignment: [() => replaceItself !== originalReplaceItself, () => replaceItself()],
  method_overwrite: [
    () => new WithOverwrittenMethod().method() === 1,
    () => (WithOverwrittenMethod.prototype.method = () => 1),
  ],
  method_deletion: [
    () => !new WithDeletedMethod().method,
    () => delete WithDeletedMethod.prototype.method,
  ],
  attribute_change: [
    () => Object.keys(WithAttribute.prototype).length > 0,
    () => Object.defineProperty(WithAttribute.prototype, "method", { enumerable: true }),
  ],
  key_order: [
    () => Reflect.ownKeys(WithKeyOrder.prototype)[0] === "method",
    () => moveToEnd(WithKeyOrder.prototype, "constructor"),
  ],
  prototype_replacement: [
    () => new withPrototype().mark === 1,
    () => (withPrototype.prototype = { mark: 1 }),
  ],
  object_assign: markProperty(
    () => WithAssignment,
    "mark",
    (object) => Object.assign(object, { mark: 1 }),
  ),
  define_property: defineMark(() => WithDefinition, "mark"),
  reflect_set: markProperty(
    () => WithReceiver,
    "mark",
    (object) => Reflect.set({}, "mark", 1, object),
  ),
  set_prototype_of: [
    () => new Child() instanceof Other,
    () => Object.setPrototypeOf(Child.prototype, Other.prototype),
  ],
  define_getter: markProperty(
    () => WithGetter,
    "mark",
    (object) => object.__defineGetter__("mark", () => 1),
  ),
  sloppy_store: markProperty(() => WithSloppyStore, "mark", sloppy.store),
  sloppy_this: [sloppy.readGlobal, sloppy.writeGlobal],
  evaluated_store: markProperty(
    () => WithEvaluatedStore,
    "mark",
    (object) => new Function("object", "object.mark = 1")(object),
  ),
  generic_builtin: markProperty(
    () => WithPush.prototype,
    0,
    (object) => [].push.call(object, 1),
  ),
  capture_stack_trace: markProperty(
    () => WithStack,
    "stack",
    (object) => Error.captureStackTrace(object),
  ),
  node_module_store: markProperty(
    () => WithEvents,
    "_events",
    (object) => EventEmitter.call(object),
  ),
  util_inherits: [() => new withParent() instanceof Other, () => inherits(withParent, Other)],
  array_prototype: markProperty(() => Array.prototype, "arrayMark"),
  object_prototype: defineMark(() => Object.prototype, "objectMark"),
  builtin_overwrite: [() => Math.hypot() === 1, () => (Math.hypot = () => 1)],
  hidden_intrinsic: markProperty(getGeneratorPrototype),
  call_site_prototype: markProperty(getCallSitePrototype),
  global_variable: [() => typeof globalMark !== "undefined", () => (globalThis.globalMark = 1)],
  global_replacement: [
    () => Promise.name === "Replacement",
    () => (globalThis.Promise = class Replacement extends Promise {}),
  ],
  simulated_global_replacement: [() => fetch === Other, () => (globalThis.fetch = Other)],
  simulated_global_deletion: [
    () => !("setImmediate" in globalThis),
    () => delete globalThis.setImmediate,
  ],
  stack_trace_limit: [() => Error.stackTraceLimit === 7.5, () => (Error.stackTraceLimit = 7.5)],
  prepare_stack_trace: [
    () => new Error("signal").stack === "mark",
    () =>
      (Error.prepareStackTrace = (error, callSites) =>
        error.message === "signal" ? "mark" : [error, ...callSites].join("\n")),
  ],
  last_index: [
    () => pattern.lastIndex + createPattern().lastIndex > 0,
    () => [pattern, createPattern()].map((each) => each.test("a")),
  ],
  template_stamp: [() => Stamp.has(getTemplate()), () => new Stamp(getTemplate())],
  private_field_stamp: [() => Stamp.has(WithStamp), () => new Stamp(WithStamp)],
  private_brand_stamp: [() => Brand.has(Math), () => new Brand(Math)],
  private_static_field: [() => Counter.read() > 0, () => Counter.increment()],
  weak_map_key: [() => weakMap.has(Other), () => weakMap.set(Other, 1)],
  symbol_for: markProperty(() => Array, Symbol.for("mark")),
  initialization_order: [() => isDefinedEarly || counts.order > 0, () => counts.order++],
  initialization_patch: [() => new Patched().getCount() > 0, () => counts.patch++],
  override_mistake: [
    () => counts.override > 0,
    () => (counts.override = Number(`${Object.assign({}, { toString: () => "own" })}` === "own")),
  ],
  wrapper_arguments: markProperty(getArguments),
  polyfill_property: markProperty(() => Iterator.prototype, "iteratorMark"),
  host_object_stamp: [() => Stamp.has(Uint8Array), () => new Stamp(Uint8Array)],
  host_class: markProperty(() => Uint8Array.prototype, "bytesMark"),
  host_object_prototype: markProperty(() => URL.prototype.__proto__, Symbol.for("hostMark")),
  host_constant: defineMark(() => Buffer.prototype, "constantMark"),
  host_static_constant: defineMark(() => URL, "staticMark"),
  host_proxy_constant: defineMark(() => Blob, "proxyMark"),
  host_method_overwrite: [
    () => new URL("http://a/").toJSON() === 1,
    () => (URL.prototype.toJSON = () => 1),
  ],
  host_method_deletion: [
    () => !new URLSearchParams().has,
    () => delete URLSearchParams.prototype.has,
  ],
  // The host loads this polyfill for all nodes, after the first one has changed the same prototype.
  host_polyfill: [
    () => Uint8Array.of(1).toHex() !== "01",
    () => (Uint8Array.prototype.toHex = () => ""),
  ],
  simulated_class: markProperty(() => Headers.prototype, "headersMark"),
  module_export: markProperty(() => path, "pathMark"),
  max_listeners: [
    () => new EventEmitter().getMaxListeners() === 77,
    () => (EventEmitter.defaultMaxListeners = 77),
  ],
  high_water_mark: [
    () => new stream.Readable().readableHighWaterMark === 77,
    () => stream.setDefaultHighWaterMark(false, 77),
  ],
  inspect_options: [
    () => inspect([1, 2]).includes("1 more"),
    () => (inspect.defaultOptions = { maxArrayLength: 1 }),
  ],
  diagnostics_channel: [
    () => diagnostics.hasSubscribers("signal"),
    () => diagnostics.subscribe("signal", () => {}),
  ],
  // Node loads the module of this class on first use.
  internal_module_class: markProperty(() => stream.Duplex.from(async function* () {}).__proto__),
  verify_handle: markProperty(() => getHandlePrototype(createVerify("sha256"))),
  decoder_handle: markProperty(() => getHandlePrototype(new TextDecoder("utf-16le"))),
  host_constructor_accessor: [
    () => Buffer.from.constructor === Other,
    () =>
      Object.defineProperty(Buffer.from.__proto__, "constructor", { get: () => Other, set() {} }),
  ],
  host_constructor_attribute: [
    () => !Object.getOwnPropertyDescriptor(getHostErrorPrototype(), "constructor").writable,
    () => Object.defineProperty(getHostErrorPrototype(), "constructor", { writable: false }),
  ],
  host_constructor_assignment: [
    () => new URLSearchParams().__proto__.__proto__.constructor === Other,
    () => (URLSearchParams.prototype.__proto__.constructor = Other),
  ],
};

/** Objects that several nodes use cannot keep these apart, so each needs an execution of its own. */
export const IRREVERSIBLE_SIGNALS = {
  prevent_extensions: [() => !Object.isExtensible(Sealed), () => Object.preventExtensions(Sealed)],
  global_constant: defineMark(() => globalThis, "constantMark"),
  legacy_match: [() => RegExp.$1 === "mark", () => /(mark)/.test("mark")],
  // The depth of the overflow depends on which code is optimized.
  stack_overflow: [() => counts.overflow > 0, () => (counts.overflow = measureStackDepth())],
  host_freeze: [() => Object.isFrozen(URL.prototype), () => Object.freeze(URL.prototype)],
};
