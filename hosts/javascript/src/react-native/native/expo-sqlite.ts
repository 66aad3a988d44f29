/** The native module of `expo-sqlite` on Android. journal/react-native.md has the sources. */

import { device } from "../device.js";
import { EventEmitter, type Subscription } from "../event-emitter.js";
import {
  Connection,
  createParentDirectories,
  SQLITE_BUSY,
  SqliteError,
  type Statement,
} from "../sqlite/connection.js";
import { WASM_TYPES } from "../sqlite/library.js";
import { addTraps } from "../traps.js";
import { copyBytes, createCodedError, defineFunctions, detectLockWait } from "./expo-functions.js";

const MEMORY_PATH = ":memory:";
const CHANGE_EVENT = "onDatabaseChange";
const CHANGE_TYPES: Partial<Record<number, string>> = { 9: "delete", 18: "insert", 23: "update" };
const DESERIALIZE_FREE_AND_RESIZE = 3;
const CHANGESET_REPLACE = 1;
const DEFAULT_OPTIONS = {
  enableChangeListener: false,
  useNewConnection: false,
  finalizeUnusedStatementsBeforeClosing: true,
};
const { i32, i64 } = WASM_TYPES;

type Options = typeof DEFAULT_OPTIONS & { libSQLUrl?: string };
type Bytes = Uint8Array | ArrayBuffer;

const events = new EventEmitter();
const openDatabases = new Set<NativeDatabase>();
/** The C function pointers, which all connections share. */
let updateHook: number | undefined;
let conflictHandler: number | undefined;

const createClosedError = (): Error =>
  createCodedError("ERR_ACCESS_CLOSED_RESOURCE", "Access to closed resource");

/** Returns the path of the file that `location` names, which may be a `file:` URL. */
function preparePath(location: string): string {
  if (location === MEMORY_PATH) return location;
  const path = decodeURIComponent(location.replace(/^file:(\/\/)?/, ""));
  createParentDirectories(path);
  return path;
}

class NativeDatabase {
  readonly options: Options;
  referenceCount = 1;
  #connection: Connection | undefined;

  /** Without `useNewConnection`, it returns an open database of the same path and options. */
  constructor(
    readonly path: string,
    options?: Partial<Options>,
    serializedData?: Bytes,
  ) {
    this.options = { ...DEFAULT_OPTIONS };
    for (const key of Object.keys(DEFAULT_OPTIONS) as (keyof typeof DEFAULT_OPTIONS)[])
      this.options[key] = options?.[key] ?? DEFAULT_OPTIONS[key];
    if (options?.libSQLUrl) device.rejectUnsupported("`libSQLOptions`", "use a local database");
    const key = JSON.stringify(this.options);
    for (const other of serializedData || this.options.useNewConnection ? [] : openDatabases) {
      if (other.path !== path || JSON.stringify(other.options) !== key) continue;
      other.referenceCount++;
      return other;
    }
    try {
      this.#connection = new Connection(preparePath(path));
    } catch (error) {
      if (!(error instanceof SqliteError)) throw error;
      throw createCodedError("ERR_OPEN_DATABASE", `Could not open database ${path}.`);
    }
    if (serializedData) this.#deserialize(copyBytes(serializedData));
    openDatabases.add(this);
  }

  getConnection(): Connection {
    if (!this.#connection) throw createClosedError();
    return this.#connection;
  }

  releaseReference(): void {
    const connection = this.getConnection();
    if (--this.referenceCount > 0) return;
    openDatabases.delete(this);
    if (!this.options.finalizeUnusedStatementsBeforeClosing && connection.statements.size > 0) {
      const message = "unable to close due to unfinalized statements or unfinished backups";
      throw new SqliteError(SQLITE_BUSY, message);
    }
    connection.close();
    this.#connection = undefined;
  }

  #deserialize(bytes: Uint8Array): void {
    const connection = this.getConnection();
    const { library, address } = connection;
    const size = BigInt(bytes.length);
    const parameters = [library.allocateCopy(bytes), size, size, DESERIALIZE_FREE_AND_RESIZE];
    connection.checkResult(library.call("sqlite3_deserialize", address, "main", ...parameters));
  }
}

/** The event is sent for each row during its statement, also if the transaction is rolled back later. */
function enableChangeEvents({ library, address }: Connection): void {
  function sendChange(database: number, type: number, name: number, table: number, row: bigint) {
    if (events.listenerCount(CHANGE_EVENT) === 0) return;
    const change = {
      databaseName: library.memory.readText(name),
      databaseFilePath: library.callForText("sqlite3_db_filename", database, name),
      tableName: library.memory.readText(table),
      rowId: Number(row),
      typeId: CHANGE_TYPES[type],
    };
    device.queueTask(() => events.emit(CHANGE_EVENT, change));
  }
  updateHook ??= library.addCallback([i32, i32, i32, i32, i64], [], sendChange);
  library.call("sqlite3_update_hook", address, updateHook, address);
}

class NativeStatement {
  statement: Statement | undefined;

  /** Runs `work`, unless this statement or its database is closed. */
  use<Value>(work: (statement: Statement) => Value): Value {
    const { statement } = this;
    if (!statement || statement.isFinalized) throw createClosedError();
    return detectLockWait(statement.connection, () => work(statement));
  }
}

class NativeSession {
  address = 0;
}

defineFunctions("NativeDatabase", NativeDatabase.prototype, {
  init: (database) => () => {
    const connection = database.getConnection();
    if (database.options.enableChangeListener) enableChangeEvents(connection);
  },
  isInTransaction: (database) => () => database.getConnection().isInTransaction(),
  close: (database) => () => database.releaseReference(),
  exec: (database, sql: string) => () => {
    const connection = database.getConnection();
    // A repetition after a wait for a lock continues with the statement that has waited.
    while (sql) sql = detectLockWait(connection, () => connection.runFirstStatement(sql)[1]);
  },
  prepare: (database, target: NativeStatement, sql: string) => () => {
    const connection = database.getConnection();
    target.statement = detectLockWait(connection, () => connection.prepare(sql)[0]);
  },
  serialize: (database, name: string) => () => {
    const connection = database.getConnection();
    const { library, address } = connection;
    const content = library.call("sqlite3_serialize", address, name, library.output, 0);
    if (content === 0) throw connection.createError(library.call("sqlite3_errcode", address));
    return library.takeBytes(content, library.readOutput());
  },
  createSession: (database, session: NativeSession, name: string) => () => {
    const connection = database.getConnection();
    const { library, address } = connection;
    connection.checkResult(library.call("sqlite3session_create", address, name, library.output));
    session.address = library.readOutput();
  },
});

function runStatement(statement: Statement, entries: [string, unknown][], isArray: boolean) {
  const { library, address } = statement.connection;
  statement.call("reset");
  statement.call("clear_bindings");
  for (const [key, value] of entries) {
    const index = isArray ? Number(key) + 1 : statement.call("bind_parameter_index", key);
    if (index > 0) statement.bind(index, value);
  }
  try {
    return {
      firstRowValues: statement.step() ?? [],
      // Android's module converts it to 32 bits.
      lastInsertRowId: library.call("sqlite3_last_insert_rowid", address) | 0,
      changes: library.call("sqlite3_changes", address),
    };
  } catch (error) {
    // `finalize` reports any other error again.
    if (error instanceof SqliteError && error.resultCode === SQLITE_BUSY) statement.call("reset");
    throw error;
  }
}

defineFunctions("NativeStatement", NativeStatement.prototype, {
  run(target, _: NativeDatabase, values: object, blobs: Record<string, Bytes>, isArray: boolean) {
    const entries: [string, unknown][] = Object.entries(values);
    for (const [key, blob] of Object.entries(blobs)) entries.push([key, copyBytes(blob)]);
    return () => target.use((statement) => runStatement(statement, entries, isArray));
  },
  step: (target) => () => target.use((statement) => statement.step() ?? null),
  getAll: (target) => () => target.use((statement) => statement.readRemainingRows()),
  getColumnNames: (target) => () => target.use((statement) => statement.listColumnNames()),
  reset: (target) => () =>
    target.use((statement) => statement.connection.checkResult(statement.call("reset"))),
  finalize: (target) => () =>
    target.use((statement) => statement.connection.checkResult(statement.finalize())),
});

/** Calls the C function `name`, whose last parameters receive the size and the address of a changeset. */
function takeChangeset(database: NativeDatabase, name: string, ...inputs: (number | Uint8Array)[]) {
  const connection = database.getConnection();
  const { library } = connection;
  connection.checkResult(library.call(name, ...inputs, library.output, library.output + 4));
  return library.takeBytes(library.readOutput(4), library.readOutput()).buffer;
}

function invertChangeset(database: NativeDatabase, changeset: Bytes): ArrayBuffer {
  const bytes = new Uint8Array(changeset);
  return takeChangeset(database, "sqlite3changeset_invert", bytes.length, bytes);
}

const createChangeset = (session: NativeSession, database: NativeDatabase): ArrayBuffer =>
  takeChangeset(database, "sqlite3session_changeset", session.address);

defineFunctions("NativeSession", NativeSession.prototype, {
  attach: (session, database: NativeDatabase, table: string | null) => () => {
    const connection = database.getConnection();
    const resultCode = connection.library.call(
      "sqlite3session_attach",
      session.address,
      table ?? 0,
    );
    connection.checkResult(resultCode);
  },
  enable: (session, database: NativeDatabase, isEnabled: boolean) => () =>
    void database
      .getConnection()
      .library.call("sqlite3session_enable", session.address, +isEnabled),
  close: (session, database: NativeDatabase) => () =>
    void database.getConnection().library.call("sqlite3session_delete", session.address),
  createChangeset: (session, database: NativeDatabase) => () => createChangeset(session, database),
  createInvertedChangeset: (session, database: NativeDatabase) => () =>
    invertChangeset(database, createChangeset(session, database)),
  invertChangeset(_, database: NativeDatabase, changeset: Bytes) {
    const bytes = copyBytes(changeset);
    return () => invertChangeset(database, bytes);
  },
  applyChangeset(_, database: NativeDatabase, changeset: Bytes) {
    const bytes = copyBytes(changeset);
    return () => {
      const connection = database.getConnection();
      const { library, address } = connection;
      conflictHandler ??= library.addCallback([i32, i32, i32], [i32], () => CHANGESET_REPLACE);
      const parameters = [address, bytes.length, bytes, 0, conflictHandler, 0];
      detectLockWait(connection, () =>
        connection.checkResult(library.call("sqlite3changeset_apply", ...parameters)),
      );
    };
  },
});

/** Like Android's module, it leaves the journal and the WAL of the database. */
function deleteDatabase(location: string): void {
  if ([...openDatabases].some(({ path }) => path === location)) {
    const message = `Unable to delete database '${location}' that is currently open. Close it prior to deletion.`;
    throw createCodedError("ERR_DELETE_DATABASE", message);
  }
  if (location === MEMORY_PATH || !device.hasDisk) return;
  const path = preparePath(location);
  if (device.makeCall({ type: "get_path_metadata", path }).errno)
    throw createCodedError("ERR_DATABASE_NOT_FOUND", `Database '${location}' not found`);
  if (device.makeCall({ type: "remove_file", path }).errno) {
    const message = `Unable to delete the database file for '${location}' database`;
    throw createCodedError("ERR_DELETE_DATABASE_FILE", message);
  }
}

for (const nativeClass of [NativeDatabase, NativeStatement, NativeSession])
  addTraps(nativeClass.name, nativeClass.prototype, "replace it in the adapter");

export const EXPO_SQLITE_MODULE = {
  NativeDatabase,
  NativeSession,
  NativeStatement,
  bundledExtensions: {},
  defaultDatabaseDirectory: "/data/files/SQLite",
  addListener: (type: string, listener: () => void): Subscription =>
    events.addListener(type, listener),
};

defineFunctions("ExpoSQLite", EXPO_SQLITE_MODULE, {
  ensureDatabasePathExists: (_, location: string) => () => preparePath(location),
  deleteDatabase: (_, location: string) => () => deleteDatabase(location),
});
