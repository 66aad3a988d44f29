/** The errors that Node makes from the error number of a system call. */

import { getSystemErrorMap } from "node:util";

let errorMap: Map<number, [code: string, description: string]> | undefined;

/** `formatMessage` gets the name of `errno`, such as `ENOENT`, and its description. */
export function createSystemError(
  errno: number,
  syscall: string,
  formatMessage: (code: string, description: string) => string,
  fields?: object,
): NodeJS.ErrnoException {
  errorMap ??= getSystemErrorMap();
  const [code, description] = errorMap.get(-errno) ?? ["UNKNOWN", "unknown error"];
  const error = new Error(formatMessage(code, description));
  return Object.assign(error, { errno: -errno, code, syscall }, fields);
}

/** Returns an error with one of Node's own codes, such as `ERR_SERVER_NOT_RUNNING`. */
export function createNodeError(code: string, message: string, Class = Error): Error {
  return Object.assign(new Class(message), { code });
}

export function createFileError(errno: number, syscall: string, path?: string, dest?: string) {
  const paths = [path, dest].flatMap((entry) => (entry === undefined ? [] : `'${entry}'`));
  const formatMessage = (code: string, description: string) =>
    `${code}: ${description}, ${syscall} ${paths.join(" -> ")}`.trimEnd();
  return createSystemError(errno, syscall, formatMessage, {
    ...(path && { path }),
    ...(dest && { dest }),
  });
}
