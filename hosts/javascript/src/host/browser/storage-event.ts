/** The event of a change of `localStorage` by another tab. */

import { checkArgumentCount, convertToString } from "../web/fetch/web-idl.js";

interface StorageEventFields {
  key?: unknown;
  oldValue?: unknown;
  newValue?: unknown;
  url?: unknown;
  storageArea?: unknown;
}

function convertFields({ key, oldValue, newValue, url = "", storageArea }: StorageEventFields) {
  const convertToNullable = (value: unknown) =>
    value === undefined || value === null ? null : convertToString(value);
  return {
    key: convertToNullable(key),
    oldValue: convertToNullable(oldValue),
    newValue: convertToNullable(newValue),
    url: convertToString(url),
    storageArea: storageArea ?? null,
  };
}

export class StorageEvent extends Event {
  constructor(type: string, init: object | null = null) {
    super(type, init ?? {});
    checkArgumentCount("StorageEvent", arguments.length, 1);
    Object.assign(this, convertFields(init ?? {}));
  }

  initStorageEvent(type: string, ...parameters: unknown[]): void {
    checkArgumentCount("StorageEvent.initStorageEvent", arguments.length, 1);
    const [bubbles, cancelable, key, oldValue, newValue, url, storageArea] = parameters;
    this.initEvent(type, Boolean(bubbles), Boolean(cancelable));
    Object.assign(this, convertFields({ key, oldValue, newValue, url, storageArea }));
  }
}
