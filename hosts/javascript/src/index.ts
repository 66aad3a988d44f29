/**
 * The API for connecting a TypeScript sync engine to syncsim. A project's entry module has
 * `export default defineEngine({ ... })`. See docs/hosts/typescript.md.
 */

export * from "./contract.js";
export * from "./engine.js";
export type * from "./invariants.js";
export * from "./models.js";
export type * from "./node.js";
export type { Query } from "./generated-calls.js";
export type * from "./schema.js";
