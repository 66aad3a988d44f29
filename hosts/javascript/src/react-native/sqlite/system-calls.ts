/**
 * The system calls of SQLite's own `unix` VFS, in Emscripten's ABI, on the device's disk. So the writes and syncs are
 * those of a phone. That VFS arbitrates the locks of one process itself, and an app has no other.
 */

import type { Call, Metadata } from "../../host/protocol.js";
import { device, hostGlobals } from "../device.js";
import type { LinearMemory } from "./memory.js";

const WASI_ERRNO = { EBADF: 8, EINVAL: 28, EIO: 29, ENOMEM: 48 };
/** From the disk's numbers: ENOENT, EEXIST, ENOTDIR, EISDIR and ENOSPC. Any other becomes EIO. */
const WASI_ERRNO_BY_DISK_ERRNO: Partial<Record<number, number>> = {
  2: 44,
  17: 20,
  20: 54,
  21: 31,
  28: 51,
};
const OPEN_FLAGS = { accessMask: 3, create: 64, exclusive: 128 };
const F_GETLK = 12;
const F_UNLCK = 2;
const STAT_BYTES = 96;
const FILE_MODE = 0o100600;
const DIRECTORY_MODE = 0o40700;
const BLOCK_BYTES = 4096;
const MILLIS_PER_DAY = 86_400_000;
/** SQLite refuses the descriptors of the standard streams. */
const FIRST_DESCRIPTOR = 3;

class SystemError extends Error {
  constructor(readonly errno: number) {
    super(`WASI errno ${errno}`);
  }
}

/** `/dev/urandom` has no `handle`. */
interface OpenFile {
  handle: number | undefined;
  position: number;
}

function callDisk(call: Call): unknown {
  const { result, errno } = device.makeCall(call);
  if (errno) throw new SystemError(WASI_ERRNO_BY_DISK_ERRNO[errno] ?? WASI_ERRNO.EIO);
  return result;
}

/** Makes each of `functions` return 0 by default, and `sign` times the number of an error. */
function convertErrors(sign: number, functions: Record<string, (...values: never[]) => unknown>) {
  const entries = Object.entries(functions).map(([name, callSystem]) => {
    function callWithErrno(...parameters: never[]): unknown {
      try {
        return callSystem(...parameters) ?? 0;
      } catch (error) {
        if (error instanceof SystemError) return sign * error.errno;
        throw error;
      }
    }
    return [name, callWithErrno] as const;
  });
  return Object.fromEntries(entries);
}

export class SystemCalls {
  /** The number of clock reads by which SQLite has slept, as it does while it waits for a lock. */
  sleepCount = 0;
  readonly #files = new Map<number, OpenFile>();
  #nextDescriptor = FIRST_DESCRIPTOR;

  constructor(
    private readonly memory: LinearMemory,
    private readonly allocate: (byteCount: number) => number,
  ) {}

  /** Returns the imports by module. Those that it omits do nothing and succeed. */
  listImports(): Record<string, Partial<Record<string, unknown>>> {
    const { memory } = this;
    const readPathMetadata = (path: number) =>
      callDisk({ type: "get_path_metadata", path: memory.readText(path) }) as Metadata;
    const statPath = (path: number, output: number) =>
      this.#writeStat(output, readPathMetadata(path));
    const env = convertErrors(-1, {
      __syscall_openat: (_: number, path: number, flags: number) =>
        this.#openFile(memory.readText(path), flags),
      __syscall_faccessat: (_: number, path: number) => void readPathMetadata(path),
      __syscall_stat64: statPath,
      __syscall_lstat64: statPath,
      __syscall_fstat64: (descriptor: number, output: number) => {
        const handle = this.#getHandle(descriptor);
        this.#writeStat(output, callDisk({ type: "get_handle_metadata", handle }) as Metadata);
      },
      __syscall_ftruncate64: (descriptor: number, length: bigint) => {
        const handle = this.#getHandle(descriptor);
        callDisk({ type: "set_handle_length", handle, length: Number(length) });
      },
      __syscall_unlinkat: (_: number, path: number) =>
        void callDisk({ type: "remove_file", path: memory.readText(path) }),
      __syscall_fcntl64: (_: number, command: number, parameters: number) => {
        if (command === F_GETLK)
          memory.bytes.writeInt16LE(F_UNLCK, memory.bytes.readUInt32LE(parameters));
      },
      __syscall_getcwd: (output: number) => memory.bytes.write("/\0", output),
      _mmap_js: (byteCount: number, ...parameters: number[]) =>
        this.#mapWalIndex(byteCount, parameters[4] as number, parameters[5] as number),
      _localtime_js: (seconds: bigint, output: number) => this.#writeTime(seconds, output),
      emscripten_date_now: () => hostGlobals.Date.now(),
      // Emscripten sleeps by polling this clock, and no virtual time can pass within a call.
      emscripten_get_now: () => ++this.sleepCount * MILLIS_PER_DAY,
      emscripten_resize_heap: (byteCount: number) => Number(memory.growTo(byteCount >>> 0)),
    });
    const wasi = convertErrors(1, {
      environ_sizes_get: (count: number, byteCount: number) => {
        for (const output of [count, byteCount]) memory.bytes.writeUInt32LE(0, output);
      },
      fd_close: (descriptor: number) => {
        const { handle } = this.#getFile(descriptor);
        this.#files.delete(descriptor);
        if (handle !== undefined) callDisk({ type: "close_handle", handle });
      },
      // SQLite seeks only to absolute offsets.
      fd_seek: (descriptor: number, offset: bigint, _: number, output: number) => {
        this.#getFile(descriptor).position = Number(offset);
        memory.bytes.writeBigInt64LE(offset, output);
      },
      fd_read: (descriptor: number, vector: number, _: number, output: number) =>
        void memory.bytes.writeUInt32LE(this.#read(descriptor, this.#getSlice(vector)), output),
      fd_write: (descriptor: number, vector: number, _: number, output: number) =>
        void memory.bytes.writeUInt32LE(this.#write(descriptor, this.#getSlice(vector)), output),
      fd_sync: (descriptor: number) =>
        void callDisk({ type: "sync_handle_blocking", handle: this.#getHandle(descriptor) }),
    });
    return { env: { ...env, memory: memory.wasmMemory }, wasi_snapshot_preview1: wasi };
  }

  #openFile(path: string, flags: number): number {
    const access = flags & OPEN_FLAGS.accessMask ? "read_write" : "read";
    const creationMode = flags & OPEN_FLAGS.exclusive ? "create_new" : "create";
    const mode = flags & OPEN_FLAGS.create ? creationMode : "existing";
    const handle =
      path === "/dev/urandom"
        ? undefined
        : (callDisk({ type: "open_path", path, access, mode }) as number);
    this.#files.set(this.#nextDescriptor, { handle, position: 0 });
    return this.#nextDescriptor++;
  }

  #getFile(descriptor: number): OpenFile {
    const file = this.#files.get(descriptor);
    if (!file) throw new SystemError(WASI_ERRNO.EBADF);
    return file;
  }

  #getHandle(descriptor: number): number {
    const { handle } = this.#getFile(descriptor);
    if (handle === undefined) throw new SystemError(WASI_ERRNO.EINVAL);
    return handle;
  }

  /** `read` and `write` pass a vector of one element. */
  #getSlice(vector: number): Buffer {
    const { bytes } = this.memory;
    const address = bytes.readUInt32LE(vector);
    return bytes.subarray(address, address + bytes.readUInt32LE(vector + 4));
  }

  #read(descriptor: number, output: Buffer): number {
    const file = this.#getFile(descriptor);
    const { handle, position: offset } = file;
    if (handle === undefined) return hostGlobals.crypto.getRandomValues(output).length;
    const call: Call = { type: "read_handle", handle, offset, max_length: output.length };
    const byteCount = (callDisk(call) as Buffer).copy(output);
    file.position += byteCount;
    return byteCount;
  }

  #write(descriptor: number, data: Buffer): number {
    const file = this.#getFile(descriptor);
    const handle = this.#getHandle(descriptor);
    callDisk({ type: "write_handle", handle, offset: file.position, data });
    file.position += data.length;
    return data.length;
  }

  #writeStat(output: number, metadata: Metadata): void {
    const { bytes } = this.memory;
    bytes.fill(0, output, output + STAT_BYTES);
    bytes.writeUInt32LE(metadata.is_directory ? DIRECTORY_MODE : FILE_MODE, output + 4);
    bytes.writeUInt32LE(Number(metadata.is_linked), output + 8);
    bytes.writeBigInt64LE(BigInt(metadata.length), output + 24);
    bytes.writeUInt32LE(BLOCK_BYTES, output + 32);
    bytes.writeBigInt64LE(BigInt(metadata.inode), output + 88);
  }

  /** This build maps only the WAL index. Its first user in a process resets it, so it needs no content. */
  #mapWalIndex(byteCount: number, isAllocatedOutput: number, addressOutput: number): void {
    const address = this.allocate(byteCount);
    if (address === 0) throw new SystemError(WASI_ERRNO.ENOMEM);
    const { bytes } = this.memory;
    bytes.fill(0, address, address + byteCount);
    bytes.writeUInt32LE(1, isAllocatedOutput);
    bytes.writeUInt32LE(address, addressOutput);
  }

  /** Writes a `struct tm` in UTC, which is the time zone of every device. */
  #writeTime(seconds: bigint, output: number): void {
    const date = new hostGlobals.Date(Number(seconds) * 1000);
    const year = date.getUTCFullYear();
    const dayOfYear = Math.floor((date.getTime() - hostGlobals.Date.UTC(year)) / MILLIS_PER_DAY);
    const fields = [
      ...[date.getUTCSeconds(), date.getUTCMinutes(), date.getUTCHours(), date.getUTCDate()],
      ...[date.getUTCMonth(), year - 1900, date.getUTCDay(), dayOfYear, 0, 0],
    ];
    fields.forEach((field, index) => this.memory.bytes.writeInt32LE(field, output + 4 * index));
  }
}
