/** A small fast generator (sfc32). Its output is part of every trace hash and must not change. */

export class Random {
  readonly #state = new Int32Array(4);
  #pendingKey: number | undefined = 0;

  /** Restarts from the 53-bit `key`, so that one handler's draws do not depend on earlier ones. */
  setKey(key: number): void {
    this.#pendingKey = key;
  }

  generateUint32(): number {
    if (this.#pendingKey !== undefined) {
      this.#state.set([this.#pendingKey, this.#pendingKey / 2 ** 32, 0x9e3779b9, 1]);
      this.#pendingKey = undefined;
      for (let round = 0; round < 15; round++) this.#advance();
    }
    return this.#advance();
  }

  /** Returns a number in [0, 1) with 53 random bits. */
  generateFloat(): number {
    return ((this.generateUint32() >>> 5) * 2 ** 26 + (this.generateUint32() >>> 6)) / 2 ** 53;
  }

  fillBytes<View extends Uint8Array>(bytes: View): View {
    for (let index = 0; index < bytes.length; index++) bytes[index] = this.generateUint32();
    return bytes;
  }

  #advance(): number {
    const state = this.#state;
    const a = state[0] as number;
    const b = state[1] as number;
    const c = state[2] as number;
    const counter = state[3] as number;
    const output = (a + b + counter) | 0;
    state[0] = b ^ (b >>> 9);
    state[1] = c + (c << 3);
    state[2] = ((c << 21) | (c >>> 11)) + output;
    state[3] = counter + 1;
    return output >>> 0;
  }
}
