/** The part of the `WebAssembly` global that the SDK uses. Node's types do not declare it. */
declare const WebAssembly: {
  Module: {
    new (bytes: Uint8Array): object;
    imports(module: object): { module: string; name: string }[];
    exports(module: object): { name: string }[];
  };
  Memory: new (limits: object) => { buffer: ArrayBuffer; grow(pageCount: number): number };
  Instance: new (module: object, imports?: object) => object;
};
