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
