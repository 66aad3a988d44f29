/** The two ways to write a file of the origin private file system. */

import { toBuffer } from "../../bytes.js";
import type { Metadata } from "../../protocol.js";
import type { PrivateDisk } from "./disk.js";
import { recordModification } from "./content-versions.js";

function checkOffset(name: string, value: unknown): number {
  const offset = Math.trunc(Number(value));
  if (offset >= 0 && Number.isSafeInteger(offset)) return offset;
  throw new TypeError(`${name} must be a non-negative integer, but it is ${String(value)}`);
}

/** Its writes are unsynced until `flush`. */
export class FileSystemSyncAccessHandle {
  readonly mode = "readwrite";
  readonly #disk: PrivateDisk;
  readonly #handle: number;
  readonly #inode: number;
  readonly #releaseResources: () => void;
  #isClosed = false;
  #position = 0;

  constructor(disk: PrivateDisk, path: string) {
    this.#disk = disk;
    disk.checkUnlocked(path);
    this.#inode = disk.getMetadata(path).inode;
    this.#handle = disk.openFile(path);
    const unlockFile = disk.lockFile(path, "exclusive");
    const removeCleanup = disk.realm.lifetime.addCleanup(() => this.close());
    this.#releaseResources = () => {
      disk.closeFile(this.#handle);
      unlockFile();
      removeCleanup();
    };
  }

  read(buffer: unknown, { at = this.#position } = {}): number {
    const target = toBuffer(buffer);
    const offset = checkOffset("at", at);
    const length = this.#disk.readRange(this.#getHandle(), offset, target.length).copy(target);
    this.#position = length > 0 ? offset + length : Math.min(offset, this.getSize());
    return length;
  }

  write(buffer: unknown, { at = this.#position } = {}): number {
    const source = toBuffer(buffer);
    const offset = checkOffset("at", at);
    this.#disk.makeCall({ type: "write_handle", handle: this.#getHandle(), offset, data: source });
    recordModification(this.#disk.realm, this.#inode);
    this.#position = offset + source.length;
    return source.length;
  }

  truncate(size: unknown): void {
    const length = checkOffset("size", size);
    this.#disk.makeCall({ type: "set_handle_length", handle: this.#getHandle(), length });
    recordModification(this.#disk.realm, this.#inode);
    this.#position = Math.min(this.#position, length);
  }

  getSize(): number {
    const handle = this.#getHandle();
    return (this.#disk.makeCall({ type: "get_handle_metadata", handle }) as Metadata).length;
  }

  flush(): void {
    this.#disk.makeCall({ type: "sync_handle_blocking", handle: this.#getHandle() });
  }

  close(): void {
    if (!this.#isClosed) this.#releaseResources();
    this.#isClosed = true;
  }

  #getHandle(): number {
    if (this.#isClosed) throw new DOMException("the access handle is closed", "InvalidStateError");
    return this.#handle;
  }
}

interface WriteCommand {
  type?: string;
  data?: unknown;
  position?: number | null;
  size?: number;
}

const REQUIRED_MEMBERS = new Map<unknown, keyof WriteCommand>([
  ["write", "data"],
  ["seek", "position"],
  ["truncate", "size"],
]);

function checkCommand(command: WriteCommand): void {
  const member = REQUIRED_MEMBERS.get(command.type);
  if (!member) throw new TypeError(`"${String(command.type)}" is not a type of a write command`);
  if (command[member] !== undefined) return;
  throw new DOMException(
    `the command "${String(command.type)}" needs \`${member}\``,
    "SyntaxError",
  );
}

/** Returns a `FileSystemWritableFileStream`. The file keeps its old content until the stream closes. */
export function createWritableStream(disk: PrivateDisk, path: string, keepsData: boolean): object {
  disk.checkUnlocked(path, "shared");
  disk.getMetadata(path);
  let content = keepsData ? disk.readFile(path) : Buffer.alloc(0);
  /** It is set while `content` is an unchanged copy. */
  let version = keepsData ? disk.getFileVersion(path) : undefined;
  let position = 0;
  let isClosing = false;
  const unlockFile = disk.lockFile(path, "shared");
  const resize = (length: number) => (content = Buffer.concat([content], length));

  async function applyChunk(chunk: unknown): Promise<void> {
    const isCommand =
      !(chunk instanceof Blob) && (Object(chunk) as WriteCommand).type !== undefined;
    const command = isCommand ? (chunk as WriteCommand) : { type: "write", data: chunk };
    checkCommand(command);
    if (command.type !== "seek") version = undefined;
    if (command.type === "truncate") {
      position = Math.min(position, resize(checkOffset("size", command.size)).length);
      return;
    }
    position = checkOffset("position", command.position ?? position);
    if (command.type === "seek") return;
    const { data } = command;
    const bytes = toBuffer(data instanceof Blob ? await data.arrayBuffer() : data);
    if (position + bytes.length > content.length) resize(position + bytes.length);
    position += bytes.copy(content, position);
  }

  const stream = new WritableStream({
    write: (chunk) =>
      applyChunk(chunk).catch((error: unknown) => {
        unlockFile();
        throw error;
      }),
    close() {
      isClosing = true;
      return disk.runAsync(() => disk.replaceFile(path, content, version)).finally(unlockFile);
    },
    abort: unlockFile,
  });
  const write = (chunk: unknown): Promise<void> => {
    if (stream.locked || isClosing) {
      return Promise.reject(new TypeError("the stream is locked or closed"));
    }
    const writer = stream.getWriter();
    const completion = writer.write(chunk);
    writer.releaseLock();
    return completion;
  };
  return Object.assign(stream, {
    write,
    seek: (offset: number) => write({ type: "seek", position: offset }),
    truncate: (size: number) => write({ type: "truncate", size }),
  });
}
