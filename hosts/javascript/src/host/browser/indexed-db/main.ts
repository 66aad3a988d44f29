/** The entry point of the bundle that each realm evaluates on its first use of IndexedDB. */

import * as library from "fake-indexeddb";

import { patchEventTargets } from "./events.js";
import { FactoryDriver } from "./factory.js";
import { patchNameParameters } from "./names.js";
import { patchRecordStores } from "./store-cache.js";
import { patchTransactions } from "./transaction.js";

syncsimHost.patchLibrary(() => {
  patchEventTargets();
  patchNameParameters();
  patchRecordStores();
  patchTransactions();
  FactoryDriver.patchClasses();
});

export const globals = { ...library, indexedDB: new FactoryDriver().factory };
