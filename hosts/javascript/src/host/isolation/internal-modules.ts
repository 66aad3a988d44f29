/**
 * Node loads some of its internal modules on first use, such as in `Readable.fromWeb`. Such a module would capture
 * the running process's changes for all processes, and its own classes would be unguarded.
 */

import { changeHostObjects, guardNodeExport, isProcessEntered } from "./host-objects.js";
import { listCapturedFunctions } from "./write-tracker.js";

/** An instance of Node's internal class `BuiltinModule`. */
interface BuiltinModule {
  id: string;
  loaded: boolean;
  loading: boolean;
  exports: object;
  compileForInternalLoader: (this: BuiltinModule) => object;
}

/** Loading Node's `domain`, which `repl` does too, patches `EventEmitter`. Engines get traps for its functions. */
function createDomainExports(): object {
  return { _stack: [], Domain() {}, createDomain() {}, create() {}, active: null };
}

function findBuiltinModulePrototype(): BuiltinModule {
  const functions = listCapturedFunctions(Reflect.get(process, "getBuiltinModule")) ?? [];
  for (const captured of functions) {
    const prototype = Reflect.get(captured, "prototype") as Partial<BuiltinModule> | undefined;
    if (prototype?.compileForInternalLoader) return prototype as BuiltinModule;
  }
  throw new Error(`the class \`BuiltinModule\` of Node ${process.version} was not found`);
}

/** Any other export may be Node's own state, and reading an accessor may load another module. */
function guardExportedFunctions({ id, exports }: BuiltinModule): void {
  const descriptors = Object.values(Object.getOwnPropertyDescriptors(exports));
  for (const value of [exports, ...descriptors.map(({ value }): unknown => value)])
    if (typeof value === "function") guardNodeExport(value, `${id}.${value.name}`);
}

/** Makes Node load each further module without any process's changes. Call it once, within `changeHostObjects`. */
export function interceptModuleLoads(): void {
  const prototype = findBuiltinModulePrototype();
  const compileModule = prototype.compileForInternalLoader;
  /** While a process loads a module, that module and its dependencies. */
  let unguardedModules: BuiltinModule[] | undefined;
  prototype.compileForInternalLoader = function () {
    if (this.id === "domain" && !this.loaded)
      Object.assign(this, { exports: createDomainExports(), loaded: true });
    if (this.loaded || this.loading) return this.exports;
    unguardedModules?.push(this);
    // The host guards the modules that it loads itself.
    if (!isProcessEntered()) return compileModule.call(this);
    return changeHostObjects(() => {
      const modules = (unguardedModules = [this]);
      try {
        return compileModule.call(this);
      } finally {
        unguardedModules = undefined;
        modules.forEach(guardExportedFunctions);
      }
    });
  };
}
