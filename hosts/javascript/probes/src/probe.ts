/** A probe is a function whose result must be the same on a real platform and in the simulation. */

/** `host` is the `host:port` of the server of server.ts. */
export type Probes = Record<string, (host: string) => unknown>;

export function waitForEvent<Type = Event>(target: EventTarget, type: string): Promise<Type> {
  return new Promise((resolve) =>
    target.addEventListener(type, resolve as () => void, { once: true }),
  );
}

/** Returns the name of the error that `operation` throws or rejects with, or else its result. */
export async function captureOutcome(operation: () => unknown): Promise<unknown> {
  try {
    return await operation();
  } catch (error) {
    return `throws ${(error as Error).name}`;
  }
}

/** Returns the indexes of the classes that `constructor`, the prototype and `instanceof` give for `value`. */
export function describeClass(value: object): number[] {
  const classes = [Promise, Array, Function, TypeError, Object];
  return [
    classes.findIndex((candidate) => value.constructor === candidate),
    classes.findIndex((candidate) => Object.getPrototypeOf(value) === candidate.prototype),
    classes.findIndex((candidate) => value instanceof candidate),
  ];
}

/** Describes the objects that the platform's APIs return. */
export async function describeReturnedClasses(): Promise<number[][]> {
  const digest = crypto.subtle.digest("SHA-256", new Uint8Array(1));
  const classes = [digest, digest.then(String), atob].map(describeClass);
  await digest;
  const parsed = (await new Response('{"list":[]}').json()) as { list: unknown[] };
  const [entry = []] = new URLSearchParams("a=1");
  return [...classes, ...[parsed, parsed.list, entry].map(describeClass)];
}

/** Returns one line for each probe. Every probe waits for events, and none for a real duration. */
export async function runProbes(probes: Probes, host: string): Promise<string[]> {
  const lines: string[] = [];
  for (const [name, runProbe] of Object.entries(probes)) {
    const result = await (async () => await runProbe(host))().catch(
      (error: unknown) => `PROBE FAILED ${String(error)}`,
    );
    lines.push(`probe ${name}: ${JSON.stringify(result)}`);
  }
  return lines;
}
