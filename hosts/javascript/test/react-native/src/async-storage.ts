import AsyncStorage from "@react-native-async-storage/async-storage";
import defaultStorage, { createAsyncStorage } from "async-storage-3";

import { expectEqual, expectError, type Probes } from "./probe";

const INDEXES = Array.from({ length: 20 }, (_, index) => index);

/** Starts all writes at once, and returns their indexes in the order of their completion. */
async function listCompletions(write: (value: string) => Promise<unknown>): Promise<number[]> {
  const order: number[] = [];
  await Promise.all(INDEXES.map((index) => write(`${index}`).then(() => order.push(index))));
  return order;
}

export const ASYNC_STORAGE_PROBES: Probes = {
  async async_storage_2() {
    await AsyncStorage.multiSet([
      ["a", '{"x":{"y":1}}'],
      ["b", "\0😀"],
    ]);
    await AsyncStorage.mergeItem("a", '{"x":{"z":2}}');
    expectEqual(await AsyncStorage.multiGet(["a", "b", "c"]), [
      ["a", '{"x":{"y":1,"z":2}}'],
      ["b", "\0😀"],
      ["c", null],
    ]);
    await AsyncStorage.removeItem("a");
    // The batch exceeds 6 MiB, and none of it is stored.
    const entries = INDEXES.map((index): [string, string] => [`${index}`, "x".repeat(400_000)]);
    await expectError(
      () =>
        AsyncStorage.multiSet(entries).catch((errors: unknown) =>
          Promise.reject((errors as Error[])[0]),
        ),
      /disk is full/,
    );
    expectEqual(await AsyncStorage.getAllKeys(), ["b"]);
    expectEqual(await listCompletions((value) => AsyncStorage.setItem("a", value)), INDEXES);
    expectEqual(await AsyncStorage.getItem("a"), "19");
  },

  async async_storage_3() {
    const storage = createAsyncStorage("named");
    await storage.setMany({ a: "1", b: "2" });
    await defaultStorage.setItem("a", "3");
    await storage.removeItem("b");
    expectEqual(await storage.getMany(["a", "b"]), { a: "1", b: null });
    expectEqual(await defaultStorage.getAllKeys(), ["a"]);
    const order = await listCompletions((value) => storage.setItem("a", value));
    expectEqual(order.join() === INDEXES.join(), false);
  },

  /** Logs the number of earlier starts that the storage has kept. */
  async start_count() {
    const count = Number(await AsyncStorage.getItem("count"));
    await AsyncStorage.setItem("count", `${count + 1}`);
    console.log(`count ${count}`);
  },
};
