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
  event_source_reconnects: (host) => recordUntilClosed(host, "events"),
  event_source_id_without_data: (host) => recordUntilClosed(host, "events-without-data"),
  event_source_wrong_type: (host) => recordUntilClosed(host, "json"),
  event_source_missing: (host) => recordUntilClosed(host, "missing"),
};
