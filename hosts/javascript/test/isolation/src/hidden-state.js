// Signals in the state of a top-level definition to which none of its properties leads.

import { getEventListeners } from "node:events";

import { Alternating } from "./alternating.cjs";

class WithPrivateMethod {
  #method() {}
  getMethod() {
    return this.#method;
  }
}
class WithPrivateStaticMethod {
  static #method() {}
  static getMethod() {
    return WithPrivateStaticMethod.#method;
  }
}
class WithPrivateGenerator {
  *#generate() {}
  getPrototype() {
    return Object.getPrototypeOf(this.#generate());
  }
}
class WithPrivateAsyncGenerator {
  static async *#generate() {}
  static getPrototype() {
    return Object.getPrototypeOf(this.#generate());
  }
}
class WithPrivateReceiver {
  #method() {}
  getMethod() {
    return this.#method.valueOf();
  }
}
class WithNestedReader {
  #method() {}
  static getMethod() {
    return new (class {
      method = new WithNestedReader()?.#method;
    })().method;
  }
}
/** This class stays shared, since no expression yields one of its private functions. */
class WithPrivateCalls {
  #method(callback) {
    return callback();
  }
  get #accessor() {
    return this.#method(() => WithPrivateCalls.prototype);
  }
  getPrototype() {
    return #method in this && this.#accessor;
  }
}

/** Its conversion to a key differs between the clients. */
class Key {
  static toString() {
    return keyText;
  }
}
const keyText = `key ${Math.random()}`;
class WithConvertedKey {
  [Key]() {}
}
class WithAlternatingParent extends Alternating {}

class WithHomeObject {
  readInherited() {
    return super.homeMark;
  }
}
function* generate() {}
function listen() {}
const getTemplate = () => ((strings) => strings)`hidden`;
const templateMarks = new WeakSet();

function getListenerWrapper() {
  const port = new MessageChannel().port1;
  port.addEventListener("signal", listen);
  return getEventListeners(port, "signal")[0];
}

function markObject(getObject) {
  return [() => Object.hasOwn(getObject(), "mark"), () => (getObject().mark = 1)];
}

let hasWrittenKey = false;

export const HIDDEN_STATE_SIGNALS = {
  private_method_property: markObject(() => new WithPrivateMethod().getMethod()),
  private_static_method_property: markObject(() => WithPrivateStaticMethod.getMethod()),
  private_generator_prototype: markObject(() => new WithPrivateGenerator().getPrototype()),
  private_async_generator_prototype: markObject(() => WithPrivateAsyncGenerator.getPrototype()),
  private_method_receiver: markObject(() => new WithPrivateReceiver().getMethod()),
  private_method_in_nested_class: markObject(() => WithNestedReader.getMethod()),
  private_calls: markObject(() => new WithPrivateCalls().getPrototype()),
  converted_key: [
    () => hasWrittenKey || !(keyText in WithConvertedKey.prototype),
    () => (hasWrittenKey = true),
  ],
  superclass_closure: markObject(() => WithAlternatingParent.getState?.() ?? WithAlternatingParent),
  home_object: [
    () => new WithHomeObject().readInherited() === 1,
    () => Object.setPrototypeOf(WithHomeObject.prototype, { homeMark: 1 }),
  ],
  generator_instance_prototype: markObject(() => Object.getPrototypeOf(generate())),
  template_as_key: [() => templateMarks.has(getTemplate()), () => templateMarks.add(getTemplate())],
  listener_wrapper: markObject(getListenerWrapper),
};
