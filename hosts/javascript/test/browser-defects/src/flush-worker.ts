/** Writes each ID that it receives to a new OPFS file, and answers after `flush`. */

interface AccessHandle {
  write(buffer: Uint8Array): number;
  flush(): void;
  close(): void;
}

self.onmessage = async ({ data: id }: MessageEvent<number>) => {
  const root = await navigator.storage.getDirectory();
  const file = await root.getFileHandle(`${id}`, { create: true });
  const open = Reflect.get(file, "createSyncAccessHandle") as () => Promise<AccessHandle>;
  const handle = await open.call(file);
  handle.write(new TextEncoder().encode(`<${id}>`));
  handle.flush();
  handle.close();
  self.postMessage(id);
};
