/**
 * Finds the variables that may hold a missing member, as in `const container = navigator.serviceWorker`. That
 * lookup may be feature detection, and the `TypeError` of a later use calls no code of the host.
 *
 * An origin is the name of an owner, such as `navigator`, or `owner.member`.
 */

import { MISSING_NAME_PATTERNS } from "./missing-names.js";

/** @typedef {import("acorn").AnyNode} AnyNode */
/** @typedef {import("eslint-scope").Reference} Reference */

const GLOBAL_OBJECT_PATTERN = /^(window|self|global)$/;
/** The variables in which esbuild keeps the imports of `node:process`. */
const IMPORTED_PROCESS_PATTERN = /^import_(node_)?process\d*$/;

/** @param {string} owner @param {string} member */
function selectMember(owner, member) {
  if (owner === "process" && member === "default") return [owner];
  if (owner === "globalThis" && GLOBAL_OBJECT_PATTERN.test(member)) return [owner];
  if (owner === "globalThis" && MISSING_NAME_PATTERNS.has(member)) return [member];
  return MISSING_NAME_PATTERNS.get(owner)?.test(member) ? [`${owner}.${member}`] : [];
}

/** @param {AnyNode} key @param {boolean} isComputed */
function getKeyName(key, isComputed) {
  if (key.type === "Literal") return String(key.value);
  return key.type === "Identifier" && !isComputed ? key.name : "";
}

/** Returns the child of `node` for which the value `undefined` makes `node` throw. @param {AnyNode} node */
function findRequiredOperand(node) {
  switch (node.type) {
    case "MemberExpression":
      return node.optional ? undefined : node.object;
    case "CallExpression":
      return node.optional ? undefined : node.callee;
    case "NewExpression":
      return node.callee;
    case "BinaryExpression":
      return ["in", "instanceof"].includes(node.operator) ? node.right : undefined;
    case "VariableDeclarator":
      return node.id.type === "Identifier" ? undefined : node.init;
    case "ClassDeclaration":
    case "ClassExpression":
      return node.superClass;
    default:
      return undefined;
  }
}

export class MemberAliases {
  /** @type {Map<object, Reference>} By the identifier. */
  #references;
  /** @type {Map<object, { source: AnyNode, keys: string[] }>} By the target of an assignment. */
  #assignments = new Map();
  /** @type {import("acorn").Identifier[]} */
  #requiredVariables = [];
  /** @type {Map<object, string[]>} By the variable. */
  #origins = new Map();

  /** @param {import("eslint-scope").Scope[]} scopes */
  constructor(scopes) {
    const references = scopes.flatMap((scope) => scope.references);
    this.#references = new Map(references.map((reference) => [reference.identifier, reference]));
  }

  /** Call it for each node of the program. @param {AnyNode} node */
  visitNode(node) {
    if (node.type === "VariableDeclarator" && node.init) this.#addAssignment(node.id, node.init);
    if (node.type === "AssignmentExpression") this.#addAssignment(node.left, node.right);
    const operand = findRequiredOperand(node);
    if (operand?.type === "Identifier") this.#requiredVariables.push(operand);
  }

  /** Returns the uses that throw for `undefined`, each with the members that its variable may hold. */
  listUses() {
    return this.#requiredVariables.flatMap((identifier) => {
      const isDeclared = Boolean(this.#references.get(identifier)?.resolved);
      const origins = isDeclared ? this.#listOrigins(identifier) : [];
      const members = origins.filter((origin) => origin.includes("."));
      const { name, start, end } = identifier;
      return members.length > 0 ? [{ name, start, end, members }] : [];
    });
  }

  /** @param {AnyNode} target @param {AnyNode} source @param {string[]} keys The path within `source`. */
  #addAssignment(target, source, keys = []) {
    if (target.type === "Identifier") this.#assignments.set(target, { source, keys });
    for (const property of target.type === "ObjectPattern" ? target.properties : []) {
      if (property.type !== "Property") continue;
      const key = getKeyName(property.key, property.computed);
      this.#addAssignment(property.value, source, [...keys, key]);
    }
  }

  /** @param {AnyNode} node @param {string[]} keys The path within the value of `node`. @returns {string[]} */
  #listPathOrigins(node, keys) {
    return keys.reduce(
      (owners, key) => owners.flatMap((owner) => selectMember(owner, key)),
      this.#listOrigins(node),
    );
  }

  /** @param {AnyNode} node @returns {string[]} */
  #listOrigins(node) {
    switch (node.type) {
      case "Identifier":
        return this.#listVariableOrigins(node);
      case "MemberExpression":
        return this.#listPathOrigins(node.object, [getKeyName(node.property, node.computed)]);
      case "ChainExpression":
        return this.#listOrigins(node.expression);
      case "LogicalExpression":
        return [...this.#listOrigins(node.left), ...this.#listOrigins(node.right)];
      case "ConditionalExpression":
        return [...this.#listOrigins(node.consequent), ...this.#listOrigins(node.alternate)];
      default:
        return [];
    }
  }

  /** @param {import("acorn").Identifier} identifier @returns {string[]} */
  #listVariableOrigins(identifier) {
    const variable = this.#references.get(identifier)?.resolved;
    if (!variable) return selectMember("globalThis", identifier.name);
    if (IMPORTED_PROCESS_PATTERN.test(variable.name)) return ["process"];
    if (!this.#origins.has(variable)) {
      // This ends a cycle of assignments.
      this.#origins.set(variable, []);
      const origins = variable.references.flatMap((reference) => {
        const assignment = this.#assignments.get(reference.identifier);
        return assignment ? this.#listPathOrigins(assignment.source, assignment.keys) : [];
      });
      this.#origins.set(variable, [...new Set(origins)]);
    }
    return this.#origins.get(variable) ?? [];
  }
}
