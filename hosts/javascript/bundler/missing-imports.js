/**
 * Libraries import the modules of other runtimes, such as `bun:sqlite`, and optional packages, on paths
 * that the engine never takes. Such an import fails when it is evaluated, and not in the build.
 */

/** Marks a resolution that this plugin has started itself. */
const NESTED_RESOLUTION = Symbol("nested resolution");
const DEPENDENCY_PATH = /(^|[/\\])node_modules[/\\]/;

/**
 * @param {import("esbuild").OnResolveArgs} request
 * @param {(name: string) => import("esbuild").OnResolveResult} resolveToFailure
 * @returns {import("esbuild").OnResolveResult}
 */
export function reportMissingImport({ path, kind, importer }, resolveToFailure) {
  const mayBeUnreached =
    kind !== "import-statement" || path.includes(":") || DEPENDENCY_PATH.test(importer);
  if (mayBeUnreached) return resolveToFailure(path);
  const advice = "Install the package, or replace it with `syncsim.alias` in package.json.";
  return { errors: [{ text: `Could not resolve "${path}"`, notes: [{ text: advice }] }] };
}

/**
 * It must follow the plugin that resolves Node's modules.
 * @param {(name: string) => import("esbuild").OnResolveResult} resolveToFailure
 * @returns {import("esbuild").Plugin}
 */
export function createMissingImportPlugin(resolveToFailure) {
  return {
    name: "missing imports",
    setup(build) {
      build.onResolve({ filter: /^[^./]/ }, async ({ path, ...options }) => {
        if (options.pluginData === NESTED_RESOLUTION) return undefined;
        const { errors } = await build.resolve(path, { ...options, pluginData: NESTED_RESOLUTION });
        if (errors.length === 0) return undefined;
        return reportMissingImport({ path, ...options }, resolveToFailure);
      });
    },
  };
}
