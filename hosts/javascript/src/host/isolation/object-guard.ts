/**
 * Gives each process its own view of objects that several processes can reach. A write matters only once
 * another process runs, so it is reverted then, and applied again when its own process returns.
 */

import {
  type AssignedProperty,
  captureState,
  hasSameKeys,
  isSameDescriptor,
  isSameState,
  type Key,
  type ObjectState,
  rebaseState,
  replaceProperty,
  restoreState,
} from "./object-state.js";
import { isTrackable, WriteTracker } from "./write-tracker.js";

export interface GuardedObject {
  readonly object: object;
  /** In the tracker. */
  readonly index: number;
  /** The object that it was found in and its key there, or the name of a root. */
  readonly parent: GuardedObject | undefined;
  readonly key: Key;
  readonly assignedProperty: AssignedProperty | undefined;
  /** What a process that has not changed the object sees. */
  baseline: ObjectState;
  /** The keys of recent changes. Equal lists are one array, so that a switch compares them at once. */
  keyLists?: Key[][];
}

/** One process's state of an object. */
interface Change {
  readonly state: ObjectState;
  /** The baseline that `state` was derived from. */
  readonly baseline: ObjectState;
  /** The indexes in `state` of the properties that differ from that baseline. */
  readonly changedIndexes: number[];
}

/** State that Node or the host keeps in a closure, behind a getter and a setter. */
export interface Setting {
  getValue(): unknown;
  setValue(value: unknown): void;
}

/** The changes of one process. */
export class Overlay {
  readonly changes = new Map<GuardedObject, Change>();
  /** By the index of the setting. */
  readonly settingValues: unknown[] = [];
}

export interface GuardOptions {
  /** Returns true for an object that another guard has. */
  isForeign?: (object: object) => boolean;
  /** Gets each object that a process has changed. */
  onChange?: (guarded: GuardedObject) => void;
}

const MAX_KEY_LIST_COUNT = 16;

export function describePath({ parent, key }: GuardedObject): string {
  return parent ? `${describePath(parent)}.${String(key)}` : String(key);
}

function visitChildren(
  guarded: GuardedObject,
  visitChild: (child: unknown, key: Key) => void,
): void {
  const state = guarded.baseline;
  visitChild(state.prototype, "__proto__");
  for (let index = 0; index < state.keys.length; index++) {
    const key = state.keys[index] as Key;
    // Its value belongs to the running process.
    if (key === guarded.assignedProperty?.key) continue;
    const descriptor = state.descriptors[index] as Record<string, unknown>;
    if (descriptor.writable !== undefined) {
      visitChild(descriptor.value, key);
    } else {
      visitChild(descriptor.get, key);
      visitChild(descriptor.set, key);
    }
  }
}

function internKeys(guarded: GuardedObject, keys: Key[]): Key[] {
  if (hasSameKeys(keys, guarded.baseline.keys)) return guarded.baseline.keys;
  const lists = (guarded.keyLists ??= []);
  const known = lists.find((list) => hasSameKeys(list, keys));
  if (!known && lists.push(keys) > MAX_KEY_LIST_COUNT) lists.shift();
  return known ?? keys;
}

function createChange(guarded: GuardedObject, state: ObjectState): Change {
  const { baseline } = guarded;
  state.keys = internKeys(guarded, state.keys);
  const changedIndexes: number[] = [];
  state.descriptors.forEach((descriptor, index) => {
    const key = state.keys[index] as Key;
    const baselineIndex = baseline.keys[index] === key ? index : baseline.keys.indexOf(key);
    if (!isSameDescriptor(descriptor, baseline.descriptors[baselineIndex]))
      changedIndexes.push(index);
  });
  return { state, baseline, changedIndexes };
}

/** Returns false if a property needs more than a new descriptor. Both states have the same keys. */
function replaceProperties(object: object, from: ObjectState, to: ObjectState, indexes: number[]) {
  for (let position = 0; position < indexes.length; position++) {
    const index = indexes[position] as number;
    const target = to.descriptors[index] as PropertyDescriptor;
    if (!replaceProperty(object, to.keys[index] as Key, from.descriptors[index], target))
      return false;
  }
  return true;
}

export class ObjectGuard {
  /** The first object whose change could not be reverted. No process is isolated afterwards. */
  irreversibleObject: GuardedObject | undefined;

  readonly #options: GuardOptions;
  readonly #tracker = new WriteTracker();
  readonly #guardedObjects: GuardedObject[] = [];
  readonly #knownObjects = new Map<unknown, GuardedObject>();
  readonly #settings: Setting[] = [];
  /** It never has a changed object, because a change is then one of the baseline. */
  readonly #baselineOverlay = new Overlay();
  #overlay = this.#baselineOverlay;

  constructor(options: GuardOptions = {}) {
    this.#options = options;
  }

  /** Returns true if a write would be a change of one process, and not of the baseline. */
  isProcessEntered(): boolean {
    return this.#overlay !== this.#baselineOverlay;
  }

  hasObject(object: object): boolean {
    return this.#knownObjects.has(object);
  }

  /** Guards `object` without the objects that it refers to, which `addGraph` finds later. */
  addObject(
    object: object,
    name: string,
    assignedProperty?: AssignedProperty,
    isGlobal = false,
  ): GuardedObject {
    return this.#addObject(object, undefined, name, assignedProperty, isGlobal);
  }

  /** Guards `root` and all that its properties and prototype refer to. No process may have changed them yet. */
  addGraph(root: unknown, name: string): void {
    const startIndex = this.#guardedObjects.length;
    this.#addValue(root, undefined, name);
    this.addReferents(startIndex);
  }

  /** Returns the guarded objects to which `root` leads without one of `visitedObjects`, and adds them to those. */
  listGraph(root: unknown, visitedObjects: Set<object>): object[] {
    const found: GuardedObject[] = [];
    const visitValue = (value: unknown): void => {
      const guarded = this.#knownObjects.get(value);
      if (!guarded || visitedObjects.has(guarded.object)) return;
      visitedObjects.add(guarded.object);
      found.push(guarded);
    };
    visitValue(root);
    for (const guarded of found) visitChildren(guarded, visitValue);
    return found.map(({ object }) => object);
  }

  /** Guards all that the objects from `startIndex` refer to. */
  addReferents(startIndex: number): void {
    for (let index = startIndex; index < this.#guardedObjects.length; index++)
      this.#addChildren(this.#guardedObjects[index] as GuardedObject);
  }

  /** Its current value becomes that of each process that has not changed it. */
  addSetting(setting: Setting): void {
    this.#baselineOverlay.settingValues[this.#settings.push(setting) - 1] = setting.getValue();
  }

  /** Reverts the changes of the running process, and applies those of `overlay`. */
  enterOverlay(overlay: Overlay): void {
    const previous = this.#overlay;
    if (overlay === previous) return;
    this.collectChanges();
    this.#overlay = overlay;
    if (previous.changes.size > 0 || overlay.changes.size > 0) {
      for (const [guarded, change] of previous.changes)
        if (!overlay.changes.has(guarded)) this.#switchState(guarded, change, undefined);
      for (const guarded of overlay.changes.keys())
        this.#switchState(guarded, previous.changes.get(guarded), this.#updateChange(guarded));
    }
    this.#switchSettings(previous.settingValues, overlay.settingValues);
  }

  /** Runs `callback` without the changes of any process. Its own changes become those of all. */
  changeBaseline<Value>(callback: () => Value): Value {
    const overlay = this.#overlay;
    this.enterOverlay(this.#baselineOverlay);
    try {
      return callback();
    } finally {
      this.enterOverlay(overlay);
    }
  }

  /** Forgets the assignments of objects to the first `count` objects. Only their assigned properties may have changed since the last scan. */
  ignoreAssignments(count: number): void {
    this.#tracker.ignoreAssignments(count);
  }

  /** Records the writes since the previous call as changes of the running process. */
  collectChanges(): void {
    const tracker = this.#tracker;
    for (let index = tracker.findWrittenIndex(); index >= 0; index = tracker.takeWrittenIndex()) {
      const guarded = this.#guardedObjects[index] as GuardedObject;
      const state = captureState(guarded.object, guarded.assignedProperty);
      if (isSameState(state, guarded.baseline)) {
        this.#overlay.changes.delete(guarded);
      } else if (this.#overlay === this.#baselineOverlay) {
        guarded.baseline = state;
        const startIndex = this.#guardedObjects.length;
        this.#addChildren(guarded);
        this.addReferents(startIndex);
      } else {
        this.#overlay.changes.set(guarded, createChange(guarded, state));
        this.#options.onChange?.(guarded);
      }
    }
  }

  #addObject(
    object: object,
    parent: GuardedObject | undefined,
    key: Key,
    assignedProperty?: AssignedProperty,
    isGlobal?: boolean,
  ): GuardedObject {
    const baseline = captureState(object, assignedProperty);
    const index = this.#guardedObjects.length;
    const guarded = { object, index, parent, key, assignedProperty, baseline, keyLists: undefined };
    this.#guardedObjects[index] = guarded;
    // A map gives its keys a hash, and `captureState` creates a function's prototype. Both precede the snapshot.
    this.#knownObjects.set(object, guarded);
    this.#tracker.addObject(object, isGlobal);
    return guarded;
  }

  #addValue(value: unknown, parent: GuardedObject | undefined, key: Key): void {
    if (typeof value !== "function" && (typeof value !== "object" || value === null)) return;
    if (this.#knownObjects.has(value) || this.#options.isForeign?.(value)) return;
    if (isTrackable(value)) this.#addObject(value, parent, key);
  }

  #addChildren(guarded: GuardedObject): void {
    visitChildren(guarded, (child, key) => this.#addValue(child, guarded, key));
  }

  /** Returns the running process's change of `guarded`, relative to the current baseline. */
  #updateChange(guarded: GuardedObject): Change {
    const { changes } = this.#overlay;
    const change = changes.get(guarded) as Change;
    if (change.baseline === guarded.baseline) return change;
    const state = rebaseState(change.state, change.baseline, guarded.baseline);
    const rebased = createChange(guarded, state);
    changes.set(guarded, rebased);
    return rebased;
  }

  #switchState(guarded: GuardedObject, from: Change | undefined, to: Change | undefined): void {
    const { object, baseline, assignedProperty } = guarded;
    const current = from?.state ?? baseline;
    const target = to?.state ?? baseline;
    // Processes run the same code, so most of their changes differ only in values.
    const isReplaced =
      current.keys === target.keys &&
      current.prototype === target.prototype &&
      current.isExtensible === target.isExtensible &&
      (!from || replaceProperties(object, current, target, from.changedIndexes)) &&
      (!to || replaceProperties(object, current, target, to.changedIndexes));
    if (!isReplaced && !restoreState(object, captureState(object, assignedProperty), target))
      this.irreversibleObject ??= guarded;
    this.#tracker.ignoreWrites(guarded.index);
  }

  #switchSettings(previousValues: unknown[], values: unknown[]): void {
    const defaults = this.#baselineOverlay.settingValues;
    for (let index = 0; index < this.#settings.length; index++) {
      const setting = this.#settings[index] as Setting;
      previousValues[index] = setting.getValue();
      const value = index < values.length ? values[index] : defaults[index];
      if (value !== previousValues[index]) setting.setValue(value);
    }
  }
}
