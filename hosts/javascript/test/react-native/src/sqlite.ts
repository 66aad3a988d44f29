import * as SQLite from "expo-sqlite";
import keyValueStore from "expo-sqlite/kv-store";

import { expectEqual, expectError, type Probes, sleep } from "./probe";

// Apps do this in module-level code, which also runs without a device.
const database = SQLite.openDatabaseSync("probes.db", { enableChangeListener: true });
database.execSync("CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, value); -- comment");
database.getFirstSync("SELECT * FROM items");

const readScalar = (sql: string, source = database): unknown =>
  Object.values(source.getFirstSync<object>(sql) ?? {})[0];

export const SQLITE_PROBES: Probes = {
  async sqlite_values() {
    const values = [1, 1.5, "\0😀", "", null, Uint8Array.of(0, 1), 2 ** 53];
    for (const value of values)
      await database.runAsync("INSERT INTO items (value) VALUES (?)", [value]);
    const rows = await database.getAllAsync<{ value: unknown; type: string }>(
      "SELECT value, typeof(value) AS type FROM items",
    );
    expectEqual(
      rows.map(({ value }) => value),
      values,
    );
    expectEqual(rows.map(({ type }) => type).join(), "integer,real,text,text,null,blob,integer");
    const result = database.runSync("UPDATE items SET value = $value", { $value: true });
    expectEqual(result, { lastInsertRowId: 7, changes: 7 });
    const pragmas = ["page_size", "cache_size", "journal_mode", "synchronous"];
    expectEqual(
      pragmas.map((name) => readScalar(`PRAGMA ${name}`)),
      [4096, -2000, "delete", 2],
    );
    expectEqual(readScalar('SELECT "text"'), "text");
    expectEqual(readScalar("SELECT unixepoch('now', 'localtime')"), Math.floor(Date.now() / 1000));
    expectEqual(readScalar("SELECT random() = random()"), 0);
    await expectError(
      () => database.runAsync("INSERT INTO items VALUES (1, 1)"),
      /UNIQUE constraint/,
    );
    await expectError(
      () => database.execAsync("CREATE VIRTUAL TABLE t USING rtree(a, b, c)"),
      /no such module/,
    );
    // It outgrows the initial memory.
    expectEqual(
      database.getFirstSync<{ b: Uint8Array }>("SELECT randomblob(2e7) AS b")?.b.length,
      2e7,
    );
    await keyValueStore.setItem("key", "value");
    expectEqual(keyValueStore.getItemSync("key"), "value");
  },

  async sqlite_files() {
    database.runSync("INSERT INTO items VALUES (1, 'a')");
    const copy = await SQLite.deserializeDatabaseAsync(await database.serializeAsync());
    const session = database.createSessionSync();
    session.attachSync(null);
    const changes: unknown[] = [];
    SQLite.addDatabaseChangeListener(({ tableName, rowId }) => changes.push([tableName, rowId]));
    await database.runAsync("UPDATE items SET value = 'b'");
    expectEqual(changes, [["items", 1]]);
    // The conflict is resolved by replacing the row.
    copy.runSync("UPDATE items SET value = 'c'");
    copy.createSessionSync().applyChangesetSync(await session.createChangesetAsync());
    expectEqual(readScalar("SELECT value FROM items", copy), "b");
    session.closeSync();
    await expectError(() => SQLite.deleteDatabaseAsync("probes.db"), /currently open/);
    await database.closeAsync();
    await expectError(() => database.execAsync("SELECT 1"), /closed resource/);
    await SQLite.deleteDatabaseAsync("probes.db");
    expectEqual(
      readScalar("SELECT count(*) FROM sqlite_schema", SQLite.openDatabaseSync("probes.db")),
      0,
    );
  },

  async sqlite_locks() {
    const other = SQLite.openDatabaseSync("probes.db", { useNewConnection: true });
    const insertRow = () => other.execAsync("SELECT 1; INSERT INTO items (value) VALUES (2)");
    for (const [index, mode] of ["delete", "wal"].entries()) {
      other.execSync("PRAGMA busy_timeout = 0");
      database.execSync(
        `PRAGMA journal_mode = ${mode}; BEGIN; INSERT INTO items (value) VALUES (1)`,
      );
      expectEqual(readScalar("SELECT count(*) FROM items", other), 2 * index);
      await expectError(insertRow, /database is locked/);
      other.execSync("PRAGMA busy_timeout = 500");
      const startMillis = performance.now();
      await expectError(insertRow, /database is locked/);
      expectEqual(Math.floor((performance.now() - startMillis) / 250), 2);
      const insertion = insertRow();
      await sleep(100);
      await database.execAsync("COMMIT");
      await insertion;
      expectEqual(readScalar("SELECT count(*) FROM items"), 2 * index + 2);
    }
  },

  /** Logs the number of earlier starts that the database has kept. */
  async commit_count() {
    await database.execAsync("PRAGMA journal_mode = wal");
    const { lastInsertRowId } = await database.runAsync("INSERT INTO items (value) VALUES (1)");
    console.log(`count ${lastInsertRowId - 1}`);
  },

  sqlite_fts4: () => database.execAsync("CREATE VIRTUAL TABLE t USING fts4(a)").catch(() => 0),
  sqlite_backup: () =>
    SQLite.backupDatabaseSync({ sourceDatabase: database, destDatabase: database }),
};
