/**
 * Node runs ES modules in strict mode and CommonJS modules in sloppy mode, which a function in strict code
 * cannot be in. So a bundle for Node starts with its CommonJS modules, and the rest is one strict function.
 *
 * esbuild prints a module after those that it imports. A CommonJS module therefore imports a stub in place of
 * an ES module, which calls a loader that the strict function has registered. No plugin sees a computed path, so a
 * module that is reached by one stays in the sloppy part, where each of its functions gets a strict wrapper.
 */

import { readFileSync } from "node:fs";
import path from "node:path";

import { parse, tokenizer } from "acorn";

/** A generated module. esbuild prints it after the modules that it names, although it evaluates none. */
const SLOPPY_MODULES_NAME = "sloppy-modules";
/** The generated module that registers the loaders. */
const LOADERS_NAME = "module-loaders";
const SLOPPY_END_PATTERN = new RegExp(`^// syncsim:${SLOPPY_MODULES_NAME}\\n[^]*?^\\}\\);$`, "m");
/** The first line of the statement in which esbuild prints the top-level code of a lazily evaluated ES module. */
const INITIALIZER_PATTERN = /^var (\S+) = __esm\(\{$/m;
const NAMESPACE = "syncsim";

/** Returns the paths of the CommonJS modules in a bundle. @param {import("esbuild").Metafile} metafile */
export function listSloppyModules({ inputs, outputs }) {
  return Object.values(outputs)
    .flatMap((output) => Object.keys(output.inputs))
    .filter((name) => /^(?!syncsim:).*\.c?js$/.test(name) && inputs[name]?.format !== "esm");
}

/** Returns the imports of ES modules by other modules. @param {import("esbuild").Metafile} metafile */
function listStrictImports({ inputs }) {
  return Object.entries(inputs)
    .filter(([, { format }]) => format !== "esm")
    .flatMap(([importer, { imports }]) => imports.map((entry) => ({ ...entry, importer })))
    .filter((entry) => inputs[entry.path]?.format === "esm");
}

const quotePath = (/** @type {string} */ modulePath) => JSON.stringify(`./${modulePath}`);

/** The first lines of the entry module of a bundle that has this plugin. */
export const STRICT_MODE_IMPORTS = `import "syncsim:${SLOPPY_MODULES_NAME}"; import "syncsim:${LOADERS_NAME}";`;

/**
 * It must precede the other plugins.
 * @param {import("esbuild").Metafile} metafile That of the same bundle without this plugin.
 * @returns {import("esbuild").Plugin}
 */
export function createStrictModePlugin(metafile) {
  const imports = listStrictImports(metafile);
  const requireCalls = listSloppyModules(metafile).map((name) => `require(${quotePath(name)})`);
  /** @type {Record<string, string>} */
  const modules = { [SLOPPY_MODULES_NAME]: `module.exports = () => [${requireCalls.join()}];` };
  const loaders = imports.map(({ kind, path: modulePath }, index) => {
    const isDynamic = kind === "dynamic-import";
    const call = `syncsimImports.moduleLoaders[${index}]()`;
    modules[`stub-${index}`] = isDynamic
      ? `exports.then = (resolve) => resolve(${call});`
      : `module.exports = ${call};`;
    return `() => ${isDynamic ? "import" : "require"}(${quotePath(modulePath)})`;
  });
  modules[LOADERS_NAME] = `syncsimImports.moduleLoaders = [${loaders.join()}]; export {};`;
  return {
    name: "strict mode",
    setup(build) {
      const resolveDir = build.initialOptions.absWorkingDir ?? "";
      build.onResolve({ filter: /./ }, ({ path: name, importer, kind }) => {
        const importerPath = path.relative(resolveDir, importer);
        const index = imports.findIndex(
          (entry) =>
            entry.importer === importerPath && entry.original === name && entry.kind === kind,
        );
        const generatedName = index < 0 ? /^syncsim:(.*)/.exec(name)?.[1] : `stub-${index}`;
        if (!generatedName || !Object.hasOwn(modules, generatedName)) return undefined;
        return { path: generatedName, namespace: NAMESPACE };
      });
      build.onLoad({ filter: /./, namespace: NAMESPACE }, ({ path: name }) =>
        Object.hasOwn(modules, name) ? { contents: modules[name], resolveDir } : undefined,
      );
    },
  };
}

/** @param {string} source */
function hasStrictDirective(source) {
  for (const { start, end } of tokenizer(source, { ecmaVersion: "latest", allowHashBang: true })) {
    const text = source.slice(start, end);
    if (/^["']use strict["']$/.test(text)) return true;
    if (!/^["';]/.test(text)) break;
  }
  return false;
}

/**
 * Removes the directives that esbuild adds to the project's CommonJS modules if its tsconfig.json has `strict`.
 * @param {string} code @param {string[]} sloppyModules @param {string} directory That of the project.
 */
export function removeAddedDirectives(code, sloppyModules, directory) {
  const header = /^( {2}("[^"\n]*")\(.*\) \{\n) {4}"use strict";$/gm;
  const quotedPaths = new Map(sloppyModules.map((name) => [JSON.stringify(name), name]));
  return code.replace(header, (text, /** @type {string} */ start, /** @type {string} */ key) => {
    const name = quotedPaths.get(key);
    const isAdded =
      name && !hasStrictDirective(readFileSync(path.resolve(directory, name), "utf8"));
    return isAdded ? start : text;
  });
}

/**
 * Wraps the code of ES modules in strict functions. esbuild prints such a module as its function declarations and one
 * initializer. Nothing calls them before the sloppy part has ended, so they need no hoisting.
 * @param {string} code The sloppy part of a bundle, which leaves the banner's function open.
 */
function wrapEsModules(code) {
  if (!INITIALIZER_PATTERN.test(code)) return code;
  const [bundle] = parse(`${code}})`, { ecmaVersion: "latest" }).body;
  const { expression } = /** @type {import("acorn").ExpressionStatement} */ (bundle);
  let output = "";
  let copiedLength = 0;
  for (const statement of /** @type {import("acorn").FunctionExpression} */ (expression).body
    .body) {
    const text = code.slice(statement.start, statement.end);
    let name = INITIALIZER_PATTERN.exec(text.split("\n", 1)[0] ?? "")?.[1];
    let value = text.slice(text.indexOf("=") + 1);
    if (statement.type === "FunctionDeclaration") {
      name = statement.id.name;
      // A function expression could not assign to its own name.
      value =
        code.slice(statement.start, statement.id.start) +
        code.slice(statement.id.end, statement.end);
    }
    if (!name) continue;
    output += code.slice(copiedLength, statement.start);
    output += `var ${name}; (function () { "use strict"; ${name} = ${value} })();`;
    copiedLength = statement.end;
  }
  return output + code.slice(copiedLength);
}

/**
 * Makes all code but the sloppy modules strict. The lines keep their numbers.
 * @param {string} code A bundle whose footer closes one function.
 */
export function insertStrictFunction(code) {
  const match = SLOPPY_END_PATTERN.exec(code);
  if (!match) throw new Error("the bundle has no list of sloppy modules");
  const sloppyLength = match.index + match[0].length;
  const strictCode = `await (async function () { "use strict";${code.slice(sloppyLength).trimEnd()}()`;
  return `${wrapEsModules(code.slice(0, sloppyLength))} ${strictCode} })\n`;
}
