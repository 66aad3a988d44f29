/** In Chromium, a `DOMException` with the name `QuotaExceededError` has a class of its own. */

import { changeHostObjects, guardHostObject } from "../isolation/host-objects.js";

type QuotaErrorClass = new (message?: string) => DOMException;

let quotaErrorClass: QuotaErrorClass | undefined;

/** Node loads `DOMException` on its first use. */
export function getQuotaErrorClass(): QuotaErrorClass {
  return (quotaErrorClass ??= changeHostObjects(() =>
    guardHostObject(createQuotaErrorClass(), "QuotaExceededError"),
  ));
}

function createQuotaErrorClass(): QuotaErrorClass {
  return class QuotaExceededError extends DOMException {
    readonly quota = null;
    readonly requested = null;

    constructor(message?: string) {
      super(message, "QuotaExceededError");
    }
  };
}

export function createDomException(message: string, name: string): DOMException {
  if (name === "QuotaExceededError") return new (getQuotaErrorClass())(message);
  return new DOMException(message, name);
}
