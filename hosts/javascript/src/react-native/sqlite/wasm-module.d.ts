/** The bundler compiles a `.wasm` file that is imported with this suffix. */
declare module "*.wasm?module" {
  const module: object;
  export default module;
}
