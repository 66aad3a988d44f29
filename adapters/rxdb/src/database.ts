import { createRxDatabase, type RxCollection, type RxStorage } from "rxdb";
import type { Row } from "syncsim";

type Collections = Record<string, RxCollection<Row & { id: string }>>;

const properties = { id: { type: "string", maxLength: 20 }, columns: { type: "object" } };
const schema = { version: 0, primaryKey: "id", type: "object", properties, required: ["id"] };

/** The free edition allows 13 open collections, so notebooks may share one. */
export const getCollectionName = (notebook: number) => `n${notebook % 12}`;

/** A row's ID is `NOTEBOOK/ROW`. Only a browser has several instances of the database. */
export async function openDatabase<T, U>(storage: RxStorage<T, U>, notebooks: readonly number[]) {
  const multiInstance = typeof window !== "undefined";
  const database = await createRxDatabase<Collections>({ name: "rows", storage, multiInstance });
  const entries = notebooks.map((notebook) => [getCollectionName(notebook), { schema }] as const);
  await database.addCollections(Object.fromEntries(entries));
  return database;
}
