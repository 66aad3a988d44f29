/** A probe is a function whose result must be the same on real Node and in the simulation. */

export type ServerName = "http" | "echo" | "limited" | "silent" | "refusing";
/** Returns the `host:port` of a server of servers.ts. */
export type FindHost = (server: ServerName) => string;
export type Probes = Record<string, (findHost: FindHost) => unknown>;

/** Returns the name of the error that `operation` throws or rejects with, or else its result. */
export async function captureOutcome(operation: () => unknown): Promise<unknown> {
  try {
    return await operation();
  } catch (error) {
    return `throws ${(error as Error).name}`;
  }
}

/** Returns one line for each probe. Every probe waits for events, and none for a real duration. */
export async function runProbes(probes: Probes, findHost: FindHost): Promise<string[]> {
  const lines: string[] = [];
  for (const [name, runProbe] of Object.entries(probes)) {
    lines.push(`probe ${name}: ${JSON.stringify(await runProbe(findHost))}`);
  }
  return lines;
}
