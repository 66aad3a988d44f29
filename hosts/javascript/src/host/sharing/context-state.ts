/** What the host's replacements of built-ins remember about a context. */

/** By the name of each value. */
type ContextState = Record<string, unknown>;

const states = new WeakMap<object, ContextState>();

/**
 * Returns the state of the context with `global`. If processes share that context, each sees its own properties
 * of this object, as it would not see its own variables of a closure.
 */
export function getContextState(global: object): ContextState {
  const state = states.get(global) ?? {};
  states.set(global, state);
  return state;
}
