/** Traverses the syntax trees of Acorn. */

/**
 * Calls `visitNode` for `node` and for each object below it, parents first.
 * @param {unknown} node @param {(node: import("acorn").AnyNode) => void} visitNode
 */
export function walkTree(node, visitNode) {
  if (typeof node !== "object" || node === null) return;
  visitNode(/** @type {import("acorn").AnyNode} */ (node));
  for (const child of Object.values(node)) walkTree(child, visitNode);
}
