/**
 * Makes the objects of another realm look like the engine's own. Node's modules and the simulated APIs run in the
 * host's realm, and a worker shares some APIs with its page.
 */

type Global = typeof globalThis;

/** The classes of which the host creates instances for the engine. */
const CLASS_NAMES = [
  ...["Error", "TypeError", "RangeError", "SyntaxError", "URIError"],
  ...["Object", "Array", "Function", "Promise"],
] as const;

type ClassName = (typeof CLASS_NAMES)[number];
type Classes = Record<ClassName, { prototype: object }>;

/** The original classes of each realm. An engine may replace its globals. */
const realmClasses = new WeakMap<Global, Classes>();
/** The name of the class of each prototype, in any realm. */
const classNames = new WeakMap<object, ClassName>();

function registerClasses(global: Global): Classes {
  const entries = CLASS_NAMES.map((name): [string, object] => [name, global[name]]);
  const classes = Object.fromEntries(entries) as Classes;
  for (const name of CLASS_NAMES) classNames.set(classes[name].prototype, name);
  realmClasses.set(global, classes);
  return classes;
}

const hostClasses = registerClasses(globalThis);
let runningGlobal: Global = globalThis;

function isInstanceInAnyRealm(value: unknown, name: ClassName): boolean {
  if (Object(value) !== value) return false;
  let prototype = Reflect.getPrototypeOf(value as object);
  while (prototype && classNames.get(prototype) !== name)
    prototype = Reflect.getPrototypeOf(prototype);
  return prototype !== null;
}

/** Makes `instanceof` and `getPrototypeOf` of the new realm `global` ignore the realm of a class. */
export function acceptForeignInstances(global: Global): void {
  const classes = registerClasses(global);
  const hasInstance = Function.prototype[Symbol.hasInstance];
  for (const name of CLASS_NAMES) {
    Object.defineProperty(classes[name], Symbol.hasInstance, {
      value(this: unknown, value: unknown): boolean {
        return (
          hasInstance.call(this, value) ||
          (this === classes[name] && isInstanceInAnyRealm(value, name))
        );
      },
    });
  }
  for (const owner of [global.Object, global.Reflect]) {
    const getRealPrototype = Reflect.get(owner, "getPrototypeOf") as typeof Reflect.getPrototypeOf;
    owner.getPrototypeOf = function getPrototypeOf(value: object): object | null {
      const prototype = getRealPrototype(value);
      const name = prototype && classNames.get(prototype);
      return name ? classes[name].prototype : prototype;
    };
  }
}

/** Makes `constructor` of the host's objects a class of `global`, whose code runs next. */
export function enterRealm(global: Global): void {
  if (global === runningGlobal) return;
  runningGlobal = global;
  const classes = realmClasses.get(global) ?? hostClasses;
  for (const name of CLASS_NAMES)
    Reflect.set(hostClasses[name].prototype, "constructor", classes[name]);
}

/** Returns the global object of the page or the worker whose code is running. */
export function getRunningGlobal(): Global {
  return runningGlobal;
}
