/** Probes of `EventSource`. */

import type { Probes } from "./probe.js";

/** Returns the events of a source for `path` until it has closed. */
function recordUntilClosed(host: string, path: string): Promise<unknown[]> {
  const source = new EventSource(`http://${host}/${path}`);
  const events: unknown[] = [];
  return new Promise((resolve) => {
    for (const type of ["open", "message", "named", "error"]) {
      source.addEventListener(type, ({ data, lastEventId }: MessageEvent<unknown>) => {
        events.push([type, source.readyState, data, lastEventId]);
        if (source.readyState === EventSource.CLOSED) resolve(events);
      });
    }
  });
}

export const EVENT_SOURCE_PROBES: Probes = {
  async seventh_request_waits_for_a_connection(host) {
    const openSource = (index: number) => new EventSource(`http://${host}/never/${index}`);
    const sources = Array.from({ length: 6 }, (_, index) => openSource(index));
    const sleep = () => new Promise((resolve) => setTimeout(resolve, 1000, "waiting"));
    await sleep();
    const status = fetch(`http://${host}/empty`, { method: "POST" }).then(
      (response) => response.status,
    );
    const first = await Promise.race([status, sleep()]);
    for (const source of sources) source.close();
    return [first, await status];
  },
  event_source_reconnects: (host) => recordUntilClosed(host, "events"),
  event_source_id_without_data: (host) => recordUntilClosed(host, "events-without-data"),
  event_source_wrong_type: (host) => recordUntilClosed(host, "json"),
  event_source_missing: (host) => recordUntilClosed(host, "missing"),
};
