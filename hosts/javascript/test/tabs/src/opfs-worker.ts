/** Merges rows into a log of JSON lines in the origin private file system. */

import { hasNewRows, type Rows } from "./store.js";

const WRITEBACK_MILLIS = 40_000;

interface AccessHandle {
  read(buffer: Uint8Array): number;
  write(buffer: Uint8Array): number;
  getSize(): number;
  flush(): void;
  close(): void;
}

function parseLine(line: string): Rows {
  try {
    // A torn write leaves a line that is cut, or that has zeros.
    return JSON.parse(line) as Rows;
  } catch {
    return {};
  }
}

async function mergeRows(rows: Rows, defect: string): Promise<Rows> {
  const file = await (
    await navigator.storage.getDirectory()
  ).getFileHandle("log", { create: true });
  const open = Reflect.get(file, "createSyncAccessHandle") as () => Promise<AccessHandle>;
  const handle = await open.call(file);
  try {
    const content = new Uint8Array(handle.getSize());
    handle.read(content);
    const lines = new TextDecoder().decode(content).split("\n");
    const stored = Object.assign({}, ...lines.map(parseLine)) as Rows;
    if (hasNewRows(stored, rows)) {
      // An empty file may be new, and `flush` does not make its name durable.
      if (content.length === 0)
        await new Promise((resolve) => setTimeout(resolve, WRITEBACK_MILLIS));
      handle.write(new TextEncoder().encode(`\n${JSON.stringify(rows)}\n`));
    }
    if (Object.keys(rows).length > 0 && defect !== "omits_flush") handle.flush();
    return { ...stored, ...rows };
  } finally {
    handle.close();
  }
}

self.onmessage = ({ data, ports: [port] }: MessageEvent<{ rows: Rows; defect: string }>) => {
  navigator.locks
    .request("log", () => mergeRows(data.rows, data.defect))
    .then(
      (rows) => port.postMessage({ rows }),
      (error: unknown) => port.postMessage({ error: (error as Error).name }),
    );
};
