/** Gives the `module` of each CommonJS module the members that tell how Node has loaded it. */

import path from "node:path";

/** The start of a module's function, with its path and its parameter `module`, if it has that, and its directives. */
const HEADER_PATTERN =
  /^ {2}("[^"\n]*")\((?:exports\d*)?(?:, (module\d*))?\) \{(?:\n {4}"[^"\n]*";)*/gm;

/** @param {string} modulePath */
function describeLocation(modulePath) {
  const filename = path.posix.resolve("/", modulePath);
  return { id: filename, filename, path: path.posix.dirname(filename) };
}

/**
 * Returns the first module that requires each module. One that is also imported has none, as after an `import`.
 * @param {import("esbuild").Metafile} metafile
 */
function findParents({ inputs }) {
  /** @type {Map<string, string | undefined>} */
  const parents = new Map();
  for (const [importer, { imports }] of Object.entries(inputs)) {
    for (const { kind, path: modulePath } of imports) {
      if (kind !== "require-call") parents.set(modulePath, undefined);
      else if (!parents.has(modulePath)) parents.set(modulePath, importer);
    }
  }
  return parents;
}

/**
 * `entry` becomes `require.main` if it is a CommonJS module. The lines keep their numbers.
 * @param {string} code @param {import("esbuild").Metafile} metafile @param {string} entry
 */
export function defineModuleObjects(code, metafile, entry) {
  const parents = findParents(metafile);
  const quotedPaths = new Map(
    Object.keys(metafile.inputs).map((name) => [JSON.stringify(name), name]),
  );
  /** @param {string} header @param {string} key @param {string | undefined} moduleName */
  function addStatement(header, key, moduleName) {
    const modulePath = quotedPaths.get(key);
    if (!modulePath || metafile.inputs[modulePath]?.format === "esm") return header;
    if (modulePath === entry) {
      const fields = JSON.stringify({ ...describeLocation(modulePath), id: ".", parent: null });
      return `${header} require.main = Object.assign(${moduleName ?? "{}"}, ${fields});`;
    }
    if (!moduleName || modulePath.startsWith("syncsim:")) return header;
    const parent = parents.get(modulePath);
    const parentCode =
      parent === entry ? "require.main" : JSON.stringify(parent && describeLocation(parent));
    return `${header} Object.assign(${moduleName}, ${JSON.stringify(describeLocation(modulePath))}, { parent: ${parentCode} });`;
  }
  return code.replace(HEADER_PATTERN, addStatement);
}
