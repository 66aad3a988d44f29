// A getter whose consecutive reads return a built-in class, and a class with a closure over this module's state.

const state = {};
let readCount = 0;

class WithState {
  static getState() {
    return state;
  }
}

Object.defineProperty(exports, "Alternating", {
  enumerable: true,
  get: () => (readCount++ === 0 ? Object : WithState),
});
