/** The lifetime of a realm within its process. Only a worker ends before the process does. */

export class Lifetime {
  hasEnded = false;
  /** Runs before each guarded callback. */
  onActivity: (() => void) | undefined;
  readonly #cleanups = new Set<() => void>();

  /** Returns a function that cancels the call of `cleanUp`. */
  addCleanup(cleanUp: () => void): () => void {
    this.#cleanups.add(cleanUp);
    return () => void this.#cleanups.delete(cleanUp);
  }

  /** Returns a function that calls `callback` unless the realm has ended. */
  guardCallback<Values extends unknown[]>(callback: (...values: Values) => void) {
    return (...values: Values): void => {
      if (this.hasEnded) return;
      this.onActivity?.();
      callback(...values);
    };
  }

  end(): void {
    this.hasEnded = true;
    for (const cleanUp of this.#cleanups) cleanUp();
    this.#cleanups.clear();
  }
}
