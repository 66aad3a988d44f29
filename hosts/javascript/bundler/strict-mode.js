/**
 * Node runs ES modules in strict mode and CommonJS modules in sloppy mode, which a function in strict code
 * cannot be in. So a bundle for Node starts with its CommonJS modules, and the rest is one strict function.
 */

/** A generated module. esbuild prints it after the modules that it names, although it evaluates none. */
export const SLOPPY_MODULES_NAME = "sloppy-modules";
const SLOPPY_END_PATTERN = new RegExp(`^// syncsim:${SLOPPY_MODULES_NAME}\\n[^]*?^\\}\\);$`, "m");

/** Returns the paths of the CommonJS modules in a bundle. @param {import("esbuild").Metafile} metafile */
export function listSloppyModules({ inputs, outputs }) {
  return Object.values(outputs)
    .flatMap((output) => Object.keys(output.inputs))
    .filter((name) => /^(?!syncsim:).*\.c?js$/.test(name) && inputs[name]?.format !== "esm");
}

/** @param {string[]} paths */
export function generateSloppyModuleList(paths) {
  const calls = paths.map((modulePath) => `require(${JSON.stringify(`./${modulePath}`)})`);
  return `module.exports = () => [${calls.join()}];`;
}

/**
 * Makes the code after the sloppy modules strict. The lines keep their numbers.
 * @param {string} code A bundle whose footer closes one function.
 */
export function insertStrictFunction(code) {
  if (!SLOPPY_END_PATTERN.test(code)) throw new Error("the bundle has no list of sloppy modules");
  return `${code.replace(SLOPPY_END_PATTERN, '$& await (async function () { "use strict";').trimEnd()}() })\n`;
}

/**
 * Makes `require.main === module` true in `entry`, if that is a CommonJS module that names `module`.
 * @param {string} code @param {string} entry
 */
export function defineMainModule(code, entry) {
  const start = code.indexOf(`\n  ${JSON.stringify(entry)}(`);
  if (start < 0) return code;
  const pattern = /^(\n.*\(exports\d*, (module\d*)\) \{)(\n *"use strict";)?/;
  return code.slice(0, start) + code.slice(start).replace(pattern, "$& require.main = $2;");
}
