/** The conversions and property attributes that Web IDL gives to the classes of `fetch`. */

/** Converts `value` as `String` does, except that a symbol throws. */
export function convertToString(value: unknown): string {
  // eslint-disable-next-line @typescript-eslint/restrict-template-expressions
  return typeof value === "string" ? value : `${value}`;
}

export function convertToEnum<Value extends string>(
  name: string,
  value: unknown,
  allowed: readonly Value[],
): Value {
  const text = convertToString(value) as Value;
  if (allowed.includes(text)) return text;
  throw new TypeError(`${name} is "${text}", expected one of: ${allowed.join(", ")}`);
}

export function convertToDictionary<Dictionary extends object>(
  name: string,
  value: Dictionary | null | undefined,
): Partial<Dictionary> {
  if (value === undefined || value === null) return {};
  if (Object(value) === value) return value;
  throw new TypeError(`${name} must be an object, but it is a ${typeof value}`);
}

export function checkArgumentCount(method: string, count: number, minCount: number): void {
  if (count < minCount)
    throw new TypeError(`${method} needs ${minCount} arguments, but got ${count}`);
}

/** Gives `prototype` the tag `name`, and makes its members and those of `mixin` its enumerable own. */
export function defineInterface(prototype: object, name: string, mixin: object = {}): void {
  for (const source of [prototype, mixin]) {
    for (const [key, property] of Object.entries(Object.getOwnPropertyDescriptors(source))) {
      if (key === "constructor") continue;
      Object.defineProperty(prototype, key, { ...property, enumerable: true });
    }
  }
  // The bundler may have renamed the class.
  if (Object.hasOwn(prototype, "constructor"))
    Object.defineProperty(prototype.constructor, "name", { value: name });
  Object.defineProperty(prototype, Symbol.toStringTag, { value: name, configurable: true });
}
