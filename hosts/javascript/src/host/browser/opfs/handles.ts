/** `navigator.storage`, and the file and directory handles of the origin private file system. */

import type { RealmServices } from "../../active-realm.js";
import { PrivateDisk, ROOT_PATH } from "./disk.js";
import { createWritableStream, FileSystemSyncAccessHandle } from "./file-access.js";
import { createFileSnapshot } from "./file-snapshot.js";

/** The quota that `estimate` reports. Only the fault `storage_error` makes a write exceed it. */
const QUOTA_BYTES = 10 * 2 ** 30;

function joinPath(directory: string, name: unknown): string {
  const text = String(name);
  if (/^\.{0,2}$|[/\\]/.test(text)) throw new TypeError(`"${text}" is not a valid name of a file`);
  return `${directory}/${text}`;
}

function createHandleClasses(realm: RealmServices) {
  const disk = new PrivateDisk(realm);
  const paths = new WeakMap<object, string>();
  const getPath = (handle: object) => paths.get(handle) as string;

  function removePath(path: string, isRecursive: boolean): void {
    const tree = disk.listTree(path);
    for (const [entry] of tree) disk.checkUnlocked(entry);
    const entries = isRecursive ? tree : tree.slice(-1);
    for (const [entry, { is_directory: isDirectory }] of entries) {
      if (entry === ROOT_PATH) continue;
      if (isDirectory) disk.makeCall({ type: "remove_directory", path: entry });
      else disk.removeFile(entry);
    }
  }

  function checkKind(path: string, isDirectory: boolean): void {
    if (disk.getMetadata(path).is_directory === isDirectory) return;
    throw new DOMException(
      `${path.slice(ROOT_PATH.length)} is of another kind`,
      "TypeMismatchError",
    );
  }

  class FileSystemHandle {
    constructor(path: string) {
      paths.set(this, path);
      // `structuredClone` reads each enumerable property, and would return an empty object.
      const rejectClone = () =>
        realm.runtime.rejectUnsupported("a copy of a `FileSystemHandle`", "pass its path instead");
      Object.defineProperty(this, "syncsimHandle", { enumerable: true, get: rejectClone });
    }

    get name(): string {
      return getPath(this).slice(ROOT_PATH.length).split("/").at(-1) ?? "";
    }

    isSameEntry(other: object): Promise<boolean> {
      const isSameKind =
        other instanceof FileSystemFileHandle === this instanceof FileSystemFileHandle;
      return disk.runAsync(() => isSameKind && getPath(other) === getPath(this));
    }

    queryPermission(): Promise<string> {
      return disk.runAsync(() => "granted");
    }

    requestPermission(): Promise<string> {
      return this.queryPermission();
    }

    remove({ recursive = false } = {}): Promise<void> {
      return disk.runAsync(() =>
        removePath(getPath(this), recursive || getPath(this) === ROOT_PATH),
      );
    }
  }

  class FileSystemFileHandle extends FileSystemHandle {
    readonly kind = "file";

    getFile(): Promise<object> {
      return disk.runAsync(() => createFileSnapshot(disk, getPath(this), this.name));
    }

    createWritable({ keepExistingData = false } = {}): Promise<object> {
      return disk.runAsync(() => createWritableStream(disk, getPath(this), keepExistingData));
    }

    createSyncAccessHandle({ mode = "readwrite" } = {}): Promise<object> {
      if (mode !== "readwrite") {
        realm.runtime.rejectUnsupported(`an access handle with the mode "${mode}"`, "omit `mode`");
      }
      return disk.runAsync(() => new FileSystemSyncAccessHandle(disk, getPath(this)));
    }

    move(target: object | string, name = this.name): Promise<void> {
      return disk.runAsync(() => {
        const from = getPath(this);
        const directory = from.slice(0, from.lastIndexOf("/"));
        const to =
          typeof target === "string"
            ? joinPath(directory, target)
            : joinPath(getPath(target), name);
        for (const path of [from, to]) disk.checkUnlocked(path);
        disk.moveFile(from, to);
        paths.set(this, to);
      });
    }
  }

  class FileSystemDirectoryHandle extends FileSystemHandle {
    readonly kind = "directory";

    getFileHandle(name: unknown, { create = false } = {}): Promise<object> {
      return disk.runAsync(() => {
        const path = joinPath(getPath(this), name);
        if (create) disk.createFile(path);
        else checkKind(path, false);
        return new FileSystemFileHandle(path);
      });
    }

    getDirectoryHandle(name: unknown, { create = false } = {}): Promise<object> {
      return disk.runAsync(() => {
        const path = joinPath(getPath(this), name);
        if (create) disk.createDirectory(path);
        checkKind(path, true);
        return new FileSystemDirectoryHandle(path);
      });
    }

    removeEntry(name: unknown, { recursive = false } = {}): Promise<void> {
      return disk.runAsync(() => removePath(joinPath(getPath(this), name), recursive));
    }

    resolve(descendant: object): Promise<string[] | null> {
      const prefix = `${getPath(this)}/`;
      const path = `${getPath(descendant)}/`;
      const names = realm.global.Array.from(path.slice(prefix.length).split("/").slice(0, -1));
      return disk.runAsync(() => (path.startsWith(prefix) ? names : null));
    }

    async *entries(): AsyncGenerator<[string, FileSystemHandle]> {
      const createHandle = (path: string) =>
        new (disk.getMetadata(path).is_directory
          ? FileSystemDirectoryHandle
          : FileSystemFileHandle)(path);
      const directory = getPath(this);
      const handles = await disk.runAsync(() =>
        disk.listDirectory(directory).map((name) => createHandle(`${directory}/${name}`)),
      );
      for (const handle of handles) yield [handle.name, handle];
    }

    async *keys(): AsyncGenerator<string> {
      for await (const [name] of this.entries()) yield name;
    }

    async *values(): AsyncGenerator<FileSystemHandle> {
      for await (const [, handle] of this.entries()) yield handle;
    }

    [Symbol.asyncIterator]() {
      return this.entries();
    }
  }

  if (!Object.hasOwn(realm.global, "DedicatedWorkerGlobalScope")) {
    Reflect.deleteProperty(FileSystemFileHandle.prototype, "createSyncAccessHandle");
  }
  return { FileSystemHandle, FileSystemFileHandle, FileSystemDirectoryHandle };
}

const realmClasses = new WeakMap<RealmServices, ReturnType<typeof createHandleClasses>>();

export function getHandleClasses(realm: RealmServices) {
  const classes = realmClasses.get(realm) ?? createHandleClasses(realm);
  realmClasses.set(realm, classes);
  return classes;
}

export function createStorageManager(realm: RealmServices): object {
  const disk = new PrivateDisk(realm);
  function computeUsage(): number {
    disk.createDirectory(ROOT_PATH);
    const values = disk.makeCall({ type: "scan_values", prefix: "" }) as [string, Buffer][];
    const sizes = [
      ...values.map(([, data]) => data.length),
      ...disk.listTree(ROOT_PATH).map(([, metadata]) => metadata.length),
    ];
    return sizes.reduce((sum, size) => sum + size, 0);
  }
  // Storage that is not persistent may be evicted.
  const denyPersistence = () => disk.runAsync(() => false);
  return {
    getDirectory: () =>
      disk.runAsync(() => {
        disk.createDirectory(ROOT_PATH);
        return new (getHandleClasses(realm).FileSystemDirectoryHandle)(ROOT_PATH);
      }),
    estimate: () => disk.runAsync(() => ({ quota: QUOTA_BYTES, usage: computeUsage() })),
    ...(realm.page === realm && { persist: denyPersistence }),
    persisted: denyPersistence,
  };
}
