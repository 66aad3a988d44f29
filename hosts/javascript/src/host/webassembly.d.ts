/** The part of the `WebAssembly` global that the SDK uses. Node's types do not declare it. */
declare const WebAssembly: {
  Module: {
    new (bytes: Uint8Array): object;
    imports(module: object): { module: string }[];
    exports(module: object): { name: string }[];
  };
  Instance: new (module: object, imports?: object) => object;
};
