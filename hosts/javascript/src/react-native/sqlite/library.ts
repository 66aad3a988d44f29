/** The C API of SQLite's own WebAssembly build. Each process has one instance, from its first use on. */

import wasmModule from "@sqlite.org/sqlite-wasm/sqlite3.wasm?module";

import { hostGlobals } from "../device.js";
import { LinearMemory } from "./memory.js";
import { SystemCalls } from "./system-calls.js";

export const WASM_TYPES = { i32: 0x7f, i64: 0x7e };
const WASM_HEADER = [0, 0x61, 0x73, 0x6d, 1, 0, 0, 0];

/** A string or an array is passed as the address of a copy that ends with a zero byte. */
type Parameter = number | bigint | string | Uint8Array;

interface FunctionTable {
  grow(count: number): number;
  set(index: number, wasmFunction: unknown): void;
}

function createInstance(module: object, imports: object): Record<string, unknown> {
  const instance = new hostGlobals.WebAssembly.Instance(module, imports);
  return (instance as { exports: Record<string, unknown> }).exports;
}

/** Returns a module that exports its import `f.f`. A table accepts only functions of WebAssembly. */
function compileAdapterModule(parameterTypes: number[], resultTypes: number[]): object {
  const name = [1, "f".charCodeAt(0)];
  const encodeSection = (id: number, entry: number[]) => [id, entry.length + 1, 1, ...entry];
  const type = [0x60, parameterTypes.length, ...parameterTypes, resultTypes.length, ...resultTypes];
  const sections = [
    encodeSection(1, type),
    encodeSection(2, [...name, ...name, 0, 0]),
    encodeSection(7, [...name, 0, 0]),
  ];
  return new hostGlobals.WebAssembly.Module(Uint8Array.from([WASM_HEADER, ...sections].flat()));
}

export class Library {
  readonly memory = new LinearMemory();
  readonly system = new SystemCalls(this.memory, (byteCount) => this.call("malloc", byteCount));
  /** The address of 16 bytes for the output parameters of a call. */
  readonly output: number;
  readonly #exports: Record<string, unknown>;

  constructor() {
    const imports = this.system.listImports();
    for (const { module, name } of hostGlobals.WebAssembly.Module.imports(wasmModule))
      (imports[module] ??= {})[name] ??= () => 0;
    this.#exports = createInstance(wasmModule, imports);
    this.call("__wasm_call_ctors");
    this.call("sqlite3_initialize");
    // The default VFS of this build has no locks and no WAL.
    this.call("sqlite3_vfs_register", this.call("sqlite3_vfs_find", "unix"), 1);
    this.output = this.call("malloc", 16);
  }

  /** Calls the export `name`. A result of 64 bits is rounded as a phone's bridge rounds it. */
  call(name: string, ...parameters: Parameter[]): number {
    const copies: number[] = [];
    const values = parameters.map((parameter) => {
      if (typeof parameter === "number" || typeof parameter === "bigint") return parameter;
      copies.push(this.allocateCopy(parameter));
      return copies.at(-1);
    });
    try {
      return Number((this.#exports[name] as (...values: unknown[]) => unknown)(...values));
    } finally {
      for (const address of copies) this.call("sqlite3_free", address);
    }
  }

  callForText(name: string, ...parameters: Parameter[]): string {
    return this.memory.readText(this.call(name, ...parameters));
  }

  /** Reads the 32 bits at `offset` of `output`. */
  readOutput(offset = 0): number {
    return this.memory.bytes.readUInt32LE(this.output + offset);
  }

  /** Returns a copy of the bytes that SQLite has allocated at `address`, and frees them. */
  takeBytes(address: number, byteCount: number): Uint8Array<ArrayBuffer> {
    const bytes = this.memory.copyBytes(address, byteCount);
    this.call("sqlite3_free", address);
    return bytes;
  }

  /** The result must be passed to `sqlite3_free`. */
  allocateCopy(content: string | Uint8Array): number {
    const bytes = typeof content === "string" ? hostGlobals.Buffer.from(content) : content;
    const address = this.call("sqlite3_malloc", bytes.length + 1);
    if (address === 0) throw new RangeError(`SQLite cannot allocate ${bytes.length} bytes`);
    this.memory.bytes.set(bytes, address);
    this.memory.bytes[address + bytes.length] = 0;
    return address;
  }

  /** Returns a C function pointer to `callback`. */
  addCallback(parameterTypes: number[], resultTypes: number[], callback: unknown): number {
    const table = this.#exports.__indirect_function_table as FunctionTable;
    const module = compileAdapterModule(parameterTypes, resultTypes);
    const index = table.grow(1);
    table.set(index, createInstance(module, { f: { f: callback } }).f);
    return index;
  }
}

let library: Library | undefined;

export function getLibrary(): Library {
  return (library ??= new Library());
}
