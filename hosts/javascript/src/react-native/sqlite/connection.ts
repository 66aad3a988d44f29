/** A connection of SQLite and its statements. */

import { device, hostGlobals } from "../device.js";
import { getLibrary } from "./library.js";

export const SQLITE_BUSY = 5;
const SQLITE_ROW = 100;
const SQLITE_DONE = 101;
const COLUMN_TYPES = { integer: 1, float: 2, text: 3, blob: 4 };
const OPEN_READ_WRITE_CREATE = 6;
/** As the destructor of a parameter, it makes SQLite copy the value. */
const TRANSIENT = -1;
/** The options for double-quoted strings in queries and in schemas, which a phone's build accepts. */
const DOUBLE_QUOTED_STRING_OPTIONS = [1013, 1014];
/** This build has these modules, and a phone's does not. */
const ADDITIONAL_MODULES = ["rtree", "rtree_i32", "dbstat", "sqlite_dbpage", "sqlite_stmt"];
const MISSING_MODULE_ERROR = /^no such module: (fts[34]\w*)/i;
const INT64_LIMIT = 2 ** 63;

export type Value = number | string | ArrayBuffer | null;

export class SqliteError extends Error {
  constructor(
    readonly resultCode: number,
    message: string,
  ) {
    super(message);
  }
}

/** Creates the directories above the file `path`, without a sync. */
export function createParentDirectories(path: string): void {
  for (let end = path.indexOf("/", 1); end > 0; end = path.indexOf("/", end + 1)) {
    const directory = path.slice(0, end);
    // An error reappears when the file is opened.
    if (device.makeCall({ type: "get_path_metadata", path: directory }).errno)
      device.makeCall({ type: "create_directory", path: directory });
  }
}

export class Connection {
  readonly library = getLibrary();
  readonly address: number;
  readonly statements = new Set<Statement>();

  constructor(path: string) {
    const { library } = this;
    const vfs = device.hasDisk ? "unix" : "memdb";
    const code = library.call("sqlite3_open_v2", path, library.output, OPEN_READ_WRITE_CREATE, vfs);
    this.address = library.readOutput();
    if (code !== 0) {
      const error = this.createError(code);
      this.close();
      throw error;
    }
    for (const option of DOUBLE_QUOTED_STRING_OPTIONS)
      library.call("sqlite3__wasm_db_config_ip", this.address, option, 1, 0);
    for (const name of ADDITIONAL_MODULES)
      library.call("sqlite3_create_module", this.address, name, 0, 0);
    // SQLite's usual defaults. An error in reading the file reappears at the first statement.
    const pragmas = "PRAGMA page_size = 4096; PRAGMA cache_size = -2000";
    library.call("sqlite3_exec", this.address, pragmas, 0, 0, 0);
  }

  createError(resultCode: number): SqliteError {
    const message = this.library.callForText("sqlite3_errmsg", this.address);
    const moduleName = MISSING_MODULE_ERROR.exec(message)?.[1];
    if (moduleName) device.rejectUnsupported(`SQLite's module \`${moduleName}\``, "use `fts5`");
    return new SqliteError(resultCode, message);
  }

  checkResult(resultCode: number): void {
    if (resultCode !== 0) throw this.createError(resultCode);
  }

  /** Prepares the first statement of `sql`, and returns it with the rest of the text. */
  prepare(sql: string): [statement: Statement, rest: string] {
    const { library, address } = this;
    const { output } = library;
    const text = library.allocateCopy(sql);
    try {
      this.checkResult(library.call("sqlite3_prepare_v2", address, text, -1, output, output + 4));
      const statement = new Statement(this, library.readOutput());
      return [statement, library.memory.readText(library.readOutput(4))];
    } finally {
      library.call("sqlite3_free", text);
    }
  }

  /** Runs the first statement of `sql`, and returns its rows with the rest of the text. */
  runFirstStatement(sql: string, parameters: unknown[] = []): [rows: Value[][], rest: string] {
    const [statement, rest] = this.prepare(sql);
    try {
      parameters.forEach((value, index) => statement.bind(index + 1, value));
      // A text with only a comment has no statement.
      return [statement.address === 0 ? [] : statement.readRemainingRows(), rest];
    } finally {
      statement.finalize();
    }
  }

  query(sql: string, ...parameters: unknown[]): Value[][] {
    return this.runFirstStatement(sql, parameters)[0];
  }

  isInTransaction(): boolean {
    return this.library.call("sqlite3_get_autocommit", this.address) === 0;
  }

  close(): void {
    for (const statement of this.statements) statement.finalize();
    this.library.call("sqlite3_close_v2", this.address);
  }
}

export class Statement {
  constructor(
    readonly connection: Connection,
    readonly address: number,
  ) {
    connection.statements.add(this);
  }

  get isFinalized(): boolean {
    return !this.connection.statements.has(this);
  }

  /** Calls the function `sqlite3_${name}` on this statement. */
  call(name: string, ...parameters: (number | bigint | string | Uint8Array)[]): number {
    return this.connection.library.call(`sqlite3_${name}`, this.address, ...parameters);
  }

  /** As on Android, a number without a fraction is an integer, which saturates at 64 bits. */
  bind(index: number, value: unknown): void {
    if (value === null) {
      this.call("bind_null", index);
    } else if (typeof value === "number" && Number.isInteger(value)) {
      const integer = BigInt(Math.min(Math.max(value, -INT64_LIMIT), INT64_LIMIT));
      this.call("bind_int64", index, value >= INT64_LIMIT ? integer - 1n : integer);
    } else if (typeof value === "number") {
      this.call("bind_double", index, value);
    } else if (typeof value === "string") {
      const bytes = hostGlobals.Buffer.from(value);
      this.call("bind_text", index, bytes, bytes.length, TRANSIENT);
    } else if (value instanceof Uint8Array || value instanceof ArrayBuffer) {
      const bytes = new Uint8Array(value);
      this.call("bind_blob", index, bytes, bytes.length, TRANSIENT);
    } else {
      const advice = "pass a number, a string, bytes or `null`";
      device.rejectUnsupported(`an SQL parameter of the type ${typeof value}`, advice);
    }
  }

  /** Returns the next row, or `undefined` at the end. */
  step(): Value[] | undefined {
    const resultCode = this.call("step");
    if (resultCode === SQLITE_DONE) return undefined;
    if (resultCode !== SQLITE_ROW) throw this.connection.createError(resultCode);
    return this.#mapColumns((index) => this.#readColumn(index));
  }

  readRemainingRows(): Value[][] {
    const rows = [];
    for (let row = this.step(); row; row = this.step()) rows.push(row);
    return rows;
  }

  listColumnNames(): string[] {
    const { memory } = this.connection.library;
    return this.#mapColumns((index) => memory.readText(this.call("column_name", index)));
  }

  /** Returns the result code of the last step. */
  finalize(): number {
    return this.connection.statements.delete(this) ? this.call("finalize") : 0;
  }

  #mapColumns<Column>(readColumn: (index: number) => Column): Column[] {
    return Array.from({ length: this.call("column_count") }, (_, index) => readColumn(index));
  }

  #readColumn(index: number): Value {
    const { memory } = this.connection.library;
    switch (this.call("column_type", index)) {
      case COLUMN_TYPES.integer:
      case COLUMN_TYPES.float:
        return this.call("column_double", index);
      case COLUMN_TYPES.text:
        return memory.readText(this.call("column_text", index), this.call("column_bytes", index));
      case COLUMN_TYPES.blob:
        return memory.copyBytes(this.call("column_blob", index), this.call("column_bytes", index))
          .buffer;
      default:
        return null;
    }
  }
}
