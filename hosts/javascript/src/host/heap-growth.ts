/**
 * V8 lets its heap grow to four times the live size before it collects again, so the garbage of a
 * large execution would exceed the memory limit. journal/web-stack-campaigns.md has the measurements.
 */

import { getHeapStatistics, setFlagsFromString } from "node:v8";

/** A smaller heap keeps V8's own factor. */
const LARGE_HEAP_BYTES = 2 ** 29;
/** Between two full collections, a large heap grows by half of its distance to this size. */
const TARGET_HEAP_BYTES = 2 ** 31;
const MIN_GROWTH_BYTES = 2 ** 26;

/** 0 selects V8's own factor. */
let growthPercent = 0;

/** Sets the growth that V8 allows after its next full collection. Call it regularly. */
export function limitHeapGrowth(): void {
  const usedBytes = getHeapStatistics().used_heap_size;
  const growthBytes = Math.max(MIN_GROWTH_BYTES, (TARGET_HEAP_BYTES - usedBytes) / 2);
  const percent = usedBytes > LARGE_HEAP_BYTES ? Math.ceil((100 * growthBytes) / usedBytes) : 0;
  if (percent !== growthPercent) setFlagsFromString(`--heap-growing-percent=${percent}`);
  growthPercent = percent;
}
