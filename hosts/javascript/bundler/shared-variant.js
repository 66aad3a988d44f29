/**
 * A worker thread that gets the code of a bundle, and posts its shared variant, or nothing if it has none.
 * src/host/sharing/shared-bundle.ts runs that variant, and describes its parts.
 *
 * The top-level variables move into an enclosing function, which is called once for all nodes. The text of every
 * function, and the line and the column of every expression, stay as they are, so that stacks and messages do too.
 */

import { Script } from "node:vm";
import { parentPort, workerData } from "node:worker_threads";

import { parse } from "acorn";
import { analyze } from "eslint-scope";

import { walkTree } from "./syntax-tree.js";

/**
 * @typedef {import("estree").Node & { start: number, end: number }} Node
 * @typedef {import("estree").Function & { body: import("estree").BlockStatement }} ModuleFunction
 * @typedef {import("../src/host/sharing/shared-bundle.js").VariableKind} VariableKind
 * @typedef {import("eslint").Scope.Variable} Variable
 * @typedef {import("eslint").Scope.Scope} Scope
 */

const SHARING = "syncsimSharing";
/** It is true in the first of two calls, which only creates the declared functions, as hoisting would. */
const IS_HOISTING = "syncsimIsHoisting";
const WELL_KNOWN_SYMBOLS = /^(asyncIterator|hasInstance|iterator|species|toPrimitive|toStringTag)$/;

const getStart = (/** @type {object} */ node) => /** @type {Node} */ (node).start;
const getEnd = (/** @type {object} */ node) => /** @type {Node} */ (node).end;

/**
 * Returns the function in `statement` that has further top-level code: the strict part of a bundle with sloppy
 * modules, or the modules of a bundle with a `globalName`.
 * @param {import("estree").Statement} statement
 */
function findInnerModuleFunction(statement) {
  const call =
    statement.type === "ExpressionStatement" && statement.expression.type === "AwaitExpression"
      ? statement.expression.argument
      : statement.type === "VariableDeclaration" && statement.declarations[0]?.init;
  if (!call || call.type !== "CallExpression" || call.arguments.length > 0) return undefined;
  const { callee } = call;
  const isFunction =
    callee.type === "FunctionExpression" || callee.type === "ArrowFunctionExpression";
  return isFunction && callee.body.type === "BlockStatement"
    ? /** @type {ModuleFunction} */ (callee)
    : undefined;
}

/**
 * Returns the method in `var init_name = __esm({ "path"() { ... } })`, which has the top-level code of a lazily
 * evaluated ES module.
 * @param {import("estree").Statement} statement
 */
function findModuleInitializer(statement) {
  const call = statement.type === "VariableDeclaration" && statement.declarations[0]?.init;
  if (!call || call.type !== "CallExpression") return undefined;
  const [modules] = call.arguments;
  const isLazyModule = call.callee.type === "Identifier" && call.callee.name === "__esm";
  const [property] = isLazyModule && modules?.type === "ObjectExpression" ? modules.properties : [];
  const method = property?.type === "Property" && property.value;
  return method && method.type === "FunctionExpression" ? method : undefined;
}

/** @param {import("estree").Node} node @returns {boolean} */
function isPrimitiveLiteral(node) {
  if (node.type === "UnaryExpression")
    return node.operator === "-" && isPrimitiveLiteral(node.argument);
  return node.type === "Literal" && !("regex" in node);
}

/** Returns true if evaluating `node` twice has no effect. @param {import("estree").Node} node */
function isPlainReference(node) {
  if (node.type === "Identifier") return true;
  if (node.type !== "MemberExpression" || node.computed || node.object.type !== "Identifier")
    return false;
  // esbuild's names for the exports of a CommonJS module.
  if (node.object.name.startsWith("import_")) return true;
  const member = node.property.type === "Identifier" ? node.property.name : "";
  return node.object.name === "Symbol" && WELL_KNOWN_SYMBOLS.test(member);
}

/**
 * Returns true if code can get the function object of a private method of `body`, or the `prototype` of a private
 * generator. No property leads to those, so the guard would miss a write to them. A call does not expose its callee,
 * because a class is strict code, which `arguments.callee`, `caller` and call sites hide.
 * @param {import("estree").ClassBody} body
 */
function exposesPrivateMethod(body) {
  const methodNames = new Set();
  for (const member of body.body) {
    if (member.type !== "MethodDefinition" || member.key.type !== "PrivateIdentifier") continue;
    if (member.value.generator) return true;
    if (member.kind === "method") methodNames.add(member.key.name);
  }
  if (methodNames.size === 0) return false;
  const callees = new Set();
  let isExposed = false;
  // Only the code within `body` can use its private names. An equal name of a nested class counts too.
  walkTree(body, (node) => {
    if (node.type === "CallExpression") callees.add(node.callee);
    if (node.type === "MemberExpression" && node.property.type === "PrivateIdentifier")
      isExposed ||= methodNames.has(node.property.name) && !callees.has(node);
  });
  return isExposed;
}

/**
 * Returns the expressions that the evaluation of `value` reads, if all mutable objects that it creates are
 * reachable by properties from its result. journal/shared-code.md lists the state of a function and of a class.
 * The first expression of a class is its superclass, if it has one, and the others are its computed keys.
 * @param {import("estree").Node} value @returns {import("estree").Node[] | undefined}
 */
function listDependencies(value) {
  if (value.type === "FunctionExpression" || value.type === "ArrowFunctionExpression") return [];
  if (value.type !== "ClassExpression") return undefined;
  if (exposesPrivateMethod(value.body)) return undefined;
  const dependencies = value.superClass ? [value.superClass] : [];
  for (const member of value.body.body) {
    const isInstanceField = member.type === "PropertyDefinition" && !member.static;
    if (!isInstanceField && member.type !== "MethodDefinition") return undefined;
    // A derived class can add its private names to any object, where no scan would see them.
    if (member.key.type === "PrivateIdentifier" && value.superClass) return undefined;
    if (member.computed) dependencies.push(/** @type {import("estree").Expression} */ (member.key));
  }
  return dependencies.every(isPlainReference) ? dependencies : undefined;
}

class VariantWriter {
  /** @type {{ start: number, end: number, text: string }[]} */
  #edits = [];
  /** By name, in the order of their indexes. @type {Map<string, { index: number, kind: VariableKind, variable: Variable }>} */
  #variables = new Map();
  /** The offsets of the names whose values belong to one evaluation, although they are not moved. @type {number[]} */
  #localOffsets = [];
  #code;
  #scopes;
  #hasEvaluatedCode;

  /** @param {string} code @param {import("estree").Program} program */
  constructor(code, program) {
    this.#code = code;
    this.#scopes = analyze(program, { ecmaVersion: 2022, optimistic: true });
    // Such code can read `arguments`, and assign to any variable.
    this.#hasEvaluatedCode = this.#scopes.scopes.some(
      ({ type, references }) =>
        type === "with" || references.some(({ identifier }) => identifier.name === "eval"),
    );
  }

  /** @param {ModuleFunction} wrapper */
  createVariant(wrapper) {
    const hostStatement = wrapper.body.body.findLast(({ type }) => type !== "ReturnStatement");
    const inner = hostStatement && findInnerModuleFunction(hostStatement);
    const functions = inner ? [wrapper, inner] : [wrapper];
    if (!functions.every((each) => this.#collectVariables(each))) return undefined;
    this.#rewriteBody(wrapper, inner && hostStatement);
    if (inner) this.#rewriteBody(inner, undefined);
    const names = wrapper.params.map((parameter) => this.#getText(parameter));
    const directive = wrapper.body.body.some((statement) => "directive" in statement);
    const assignments = names.map((name, index) => `${name} = syncsimArgument${index};`);
    const parameters = [IS_HOISTING, ...names.map((_, index) => `syncsimArgument${index}`)];
    const header =
      `(function (${SHARING}) { ${directive ? '"use strict";' : ""}` +
      `var ${[...this.#variables.keys()].join()};` +
      // The host generates the code that switches the variables, since that depends on what the nodes change.
      `return [(syncsimCode) => { "use strict"; return eval(syncsimCode); }, ` +
      `${wrapper.async ? "async " : ""}function (${parameters.join()}) { ${assignments.join("")}`;
    this.#edits.unshift({ start: 0, end: getStart(wrapper.body) + 1, text: header });
    const variables = Array.from(this.#variables, ([name, { kind }]) => [name, kind]);
    const footer = `, ${JSON.stringify(variables)}]; })\n`;
    this.#edits.push({ start: getEnd(wrapper), end: this.#code.length, text: footer });
    return this.#applyEdits();
  }

  #applyEdits() {
    let output = "";
    let copiedLength = 0;
    // The sort is stable, so insertions at one offset keep their order.
    for (const { start, end, text } of this.#edits.sort(
      (left, right) => left.start - right.start,
    )) {
      output += this.#code.slice(copiedLength, start) + text;
      copiedLength = Math.max(copiedLength, end);
    }
    return output;
  }

  /** @param {import("estree").Node} node */
  #getText(node) {
    return this.#code.slice(getStart(node), getEnd(node));
  }

  /** @param {number} offset @param {string} text */
  #insert(offset, text) {
    this.#edits.push({ start: offset, end: offset, text });
  }

  /** Pads `text` to the length of the range. @param {number} start @param {number} end @param {string} text */
  #overwrite(start, end, text) {
    this.#edits.push({ start, end, text: text.padEnd(end - start) });
  }

  /** Returns false if a variable of `moduleFunction` cannot be moved. @param {ModuleFunction} moduleFunction */
  #collectVariables(moduleFunction) {
    const scope = /** @type {Scope} */ (this.#scopes.acquire(moduleFunction, true));
    for (const variable of scope.variables) {
      const { name, defs, references } = variable;
      if (defs.length === 0) {
        this.#addLocalUses(variable);
        continue;
      }
      // esbuild declares all top-level variables with `var`, unless a module calls `eval`.
      const isLexical = defs.some(
        (each) =>
          each.type === "ClassName" || (each.type === "Variable" && each.parent.kind !== "var"),
      );
      if (isLexical || this.#variables.has(name)) return false;
      const isAssignedLater = references.some(
        (reference) => reference.isWrite() && reference.from.variableScope !== scope,
      );
      const kind = isAssignedLater || this.#hasEvaluatedCode ? "mutable" : "constant";
      this.#variables.set(name, { index: this.#variables.size, kind, variable });
    }
    return true;
  }

  /** @param {Variable} variable */
  #addLocalUses({ references }) {
    for (const { identifier } of references) this.#localOffsets.push(getStart(identifier));
  }

  /**
   * Returns the entry of the moved variable `identifier` if it has `writeCount` assignments and one declaration.
   * @param {import("estree").Node} identifier @param {number} writeCount
   */
  #findUnchangedVariable(identifier, writeCount) {
    const entry = identifier.type === "Identifier" && this.#variables.get(identifier.name);
    if (!entry || entry.variable.defs.length > 1) return undefined;
    const writes = entry.variable.references.filter((reference) => reference.isWrite());
    const isOwnWrite = writes.every((write) => write.identifier === identifier);
    return writes.length === writeCount && isOwnWrite ? entry : undefined;
  }

  /** Returns true if a closure of `node` would differ between evaluations. @param {import("estree").Node} node */
  #capturesEvaluation(node) {
    const isInside = (/** @type {number} */ offset) =>
      offset >= getStart(node) && offset < getEnd(node);
    return this.#localOffsets.some(isInside) || /\beval\b/.test(this.#getText(node));
  }

  /**
   * @param {ModuleFunction} moduleFunction
   * @param {import("estree").Statement | undefined} hostStatement It calls the inner function, in both passes.
   */
  #rewriteBody(moduleFunction, hostStatement) {
    const { body } = moduleFunction;
    let previousEnd = getStart(body) + 1;
    // Function declarations are spread among the statements, so each run of either becomes a branch.
    let branch = "";
    const enterBranch = (/** @type {string} */ condition) => {
      if (condition === branch) return;
      const text = `${branch && "}"}${condition && `;if (${condition}) {`}`;
      // The call of the inner function follows the previous statement in its line, and must keep its column.
      const replacesSpace = text === "}" && this.#code[previousEnd] === " ";
      this.#overwrite(previousEnd, previousEnd + Number(replacesSpace), text);
      branch = condition;
    };
    body.body.forEach((statement, index) => {
      if (statement.type === "FunctionDeclaration") {
        enterBranch(IS_HOISTING);
        this.#rewriteFunction(statement, previousEnd);
      } else if (!("directive" in statement)) {
        enterBranch(statement === hostStatement ? "" : `!${IS_HOISTING}`);
        this.#rewriteStatement(body, index);
      }
      previousEnd = getEnd(statement);
    });
    enterBranch("");
    this.#removeDeclarations(moduleFunction);
  }

  /** @param {import("estree").FunctionDeclaration} declaration @param {number} previousEnd */
  #rewriteFunction(declaration, previousEnd) {
    const { id } = declaration;
    const entry = this.#findUnchangedVariable(id, 0);
    if (entry && !this.#capturesEvaluation(declaration)) {
      // Evaluated code may assign to it, so it is then switched like any other variable.
      if (entry.kind === "constant") entry.kind = "function";
      this.#insert(previousEnd, `;${id.name} = ${SHARING}.findDefinition(${entry.index}) ??`);
      this.#insert(getEnd(declaration), `;${SHARING}.addDefinition(${entry.index}, ${id.name});`);
      return;
    }
    // Within a function expression, its own name would be a constant.
    const references = this.#variables.get(id.name)?.variable.references ?? [];
    const isInside = (/** @type {object} */ node) =>
      getStart(node) > getStart(declaration) && getEnd(node) < getEnd(declaration);
    if (!entry && references.some(({ identifier }) => isInside(identifier)))
      this.#overwrite(getStart(id), getEnd(id), "");
    this.#insert(previousEnd, `;${id.name} =`);
    this.#insert(getEnd(declaration), ";");
  }

  /** @param {import("estree").BlockStatement} block @param {number} index */
  #rewriteStatement(block, index) {
    const statement = /** @type {import("estree").Statement} */ (block.body[index]);
    const declarators = statement.type === "VariableDeclaration" ? statement.declarations : [];
    const [{ id, init } = {}] = declarators;
    if (declarators.length !== 1 || !id || !init) return;
    const entry = this.#findUnchangedVariable(id, 1);
    if (entry?.kind === "constant" && isPrimitiveLiteral(init)) entry.kind = "literal";
    else this.#shareDefinition(block, index, id, init);
    const initializer = findModuleInitializer(statement);
    if (!initializer) return;
    for (const variable of this.#scopes.acquire(initializer, true)?.variables ?? [])
      this.#addLocalUses(variable);
    initializer.body.body.forEach((inner, innerIndex) => {
      const assignment = inner.type === "ExpressionStatement" && inner.expression;
      if (assignment && assignment.type === "AssignmentExpression" && assignment.operator === "=")
        this.#shareDefinition(initializer.body, innerIndex, assignment.left, assignment.right);
    });
  }

  /**
   * Makes the statement at `index`, which assigns `value` to `target`, reuse an earlier evaluation's function or class.
   * @param {import("estree").BlockStatement} block @param {number} index
   * @param {import("estree").Node} target @param {import("estree").Node} value
   */
  #shareDefinition(block, index, target, value) {
    const statement = /** @type {import("estree").Statement} */ (block.body[index]);
    const [previous, next] = [block.body[index - 1], block.body[index + 1]];
    const previousEnd = previous ? getEnd(previous) : getStart(block) + 1;
    const gaps = [
      this.#code.slice(previousEnd, getStart(statement)),
      this.#code.slice(getEnd(statement), next ? getStart(next) : getEnd(block)),
    ];
    const entry = this.#findUnchangedVariable(target, 1);
    const dependencies = listDependencies(value);
    // An insertion moves no column only at the end of a line.
    if (!entry || !dependencies || !gaps.every((gap) => gap.includes("\n"))) return;
    if (this.#capturesEvaluation(value)) return;
    if (!this.#hasEvaluatedCode) entry.kind = "definition";
    const name = this.#getText(target);
    const texts = dependencies.map((node) => this.#getText(node));
    if (value.type !== "ClassExpression" || !value.superClass) texts.unshift("void 0");
    const parameters = [entry.index, ...texts];
    this.#insert(previousEnd, `;if (!(${name} = ${SHARING}.findDefinition(${parameters.join()})))`);
    this.#insert(getEnd(statement), `;${SHARING}.addDefinition(${entry.index}, ${name});`);
  }

  /** Turns each `var` of `moduleFunction` into assignments. @param {ModuleFunction} moduleFunction */
  #removeDeclarations(moduleFunction) {
    const variables = this.#scopes.acquire(moduleFunction, true)?.variables ?? [];
    const definitions = variables.flatMap(({ defs }) => defs);
    const declarations = definitions.flatMap((each) =>
      each.type === "Variable" ? [each.parent] : [],
    );
    for (const declaration of new Set(declarations)) {
      // A statement cannot start with a pattern. One without a value is the variable of a loop.
      const [{ id, init } = {}] = declaration.declarations;
      const start = getStart(declaration);
      this.#overwrite(start, start + "var".length, init && id?.type !== "Identifier" ? "0," : "");
    }
  }
}

/** @param {string} code */
function createSharedVariant(code) {
  const parsed = parse(code, { ecmaVersion: "latest", ranges: true });
  const program = /** @type {import("estree").Program} */ (/** @type {unknown} */ (parsed));
  const { expression } = /** @type {import("estree").ExpressionStatement} */ (program.body[0]);
  const wrapper = /** @type {ModuleFunction} */ (expression);
  const variant = new VariantWriter(code, program).createVariant(wrapper);
  try {
    if (variant) new Script(variant);
    return variant;
  } catch {
    // A moved variable may have a name that its new place reserves. The plain bundle works without a variant.
    return undefined;
  }
}

parentPort?.postMessage(createSharedVariant(String(workerData)));
