/** Turns exceptions into protocol failures that name the source line. */

import { inspect } from "node:util";

import { getEngineBundle } from "./bundle.js";
import { replaceLoneSurrogates } from "./bytes.js";
import { findMissingApi, type MissingApi } from "./missing-api.js";
import type { Failure } from "./protocol.js";
import { describeFrame, findRecursion, mapStack } from "./stack.js";

const STACK_OVERFLOW_MESSAGE = "Maximum call stack size exceeded";
const MAX_CAUSE_COUNT = 4;

/** The use of an API that the simulation does not have. */
export class UnsupportedError extends Error {
  override name = "UnsupportedError";

  constructor(api: string, advice: string) {
    super(`${api} cannot be simulated; ${advice}`);
  }
}

function findApiOfError(error: Partial<Error>): MissingApi | undefined {
  // An app has a trap for each global and member that the simulation lacks, so any other is the engine's error.
  const isLookupError = error.name === "ReferenceError" || error.name === "TypeError";
  if (isLookupError && getEngineBundle().platform === "react-native") {
    const [frame] = mapStack(getStack(error));
    if (frame?.bundle.platform !== "node") return undefined;
  }
  const readThrowingLine = (): string => {
    const [frame] = mapStack(getStack(error));
    return frame?.bundle.readLine(frame.bundleLine) ?? "";
  };
  return findMissingApi(String(error.name), String(error.message), readThrowingLine);
}

function getStack(error: Partial<Error>): string {
  return typeof error.stack === "string" ? error.stack : "";
}

/** Returns true if `thrown` says that the simulation, and not the engine, lacks something. */
export function isUnsupported(thrown: unknown): boolean {
  return (
    thrown instanceof UnsupportedError || findApiOfError(Object(thrown) as object) !== undefined
  );
}

/** Returns the errors that `error` wraps, without which a gate would take all of them for one. */
function describeCauses(error: Partial<AggregateError>): string {
  const listCauses = ({ cause, errors }: Partial<AggregateError>): unknown[] =>
    [cause, ...(Array.isArray(errors) ? (errors as unknown[]) : [])].filter((it) => it != null);
  const causes = listCauses(error);
  let text = "";
  for (let index = 0; index < Math.min(causes.length, MAX_CAUSE_COUNT); index++) {
    const cause = Object(causes[index]) as Partial<AggregateError>;
    const summary =
      typeof cause.message === "string"
        ? `${String(cause.name)}: ${cause.message}`
        : inspect(causes[index], { breakLength: Infinity });
    text += `; caused by ${summary}`;
    causes.push(...listCauses(cause));
  }
  return text;
}

export function describeFailure(thrown: unknown): Failure {
  const error = Object(thrown) as Partial<Error>;
  const stackFrames = mapStack(getStack(error));
  const frames =
    error.message === STACK_OVERFLOW_MESSAGE ? findRecursion(stackFrames) : stackFrames;
  const name = error.name ?? "exception";
  const api = findApiOfError(error);
  const message = api
    ? new UnsupportedError(`\`${api.name}\``, api.advice).message
    : (error.message ?? inspect(thrown));
  const kind = frames[0] ? `${name} at ${frames[0].location}` : name;
  return {
    kind,
    message: replaceLoneSurrogates(`${kind}: ${message}${describeCauses(error)}`),
    details: frames.map(describeFrame),
    is_unsupported: isUnsupported(thrown),
  };
}
