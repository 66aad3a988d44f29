/**
 * The messages of a warm-up. The host replays them without the runner, so that V8 optimizes its code
 * with complete type feedback.
 */

import { needsReplay } from "./tiering.js";

class Transcript {
  isRecording = needsReplay;
  /** The input and the output, in their order. */
  readonly #chunks: Buffer[] = [];
  /** The chunks that the replay has not reached. The next one is last. */
  #remainingChunks: Buffer[] = [];

  /** Ends the recording. Call it after a request, which is then the last one of the replay. */
  startReplay(): void {
    this.isRecording = false;
    this.#remainingChunks = this.#chunks.splice(0).reverse();
  }

  /** Copies the next input to `bytes` at `offset` and returns its length, or 0 outside a replay. */
  replayInput(bytes: Buffer, offset: number): number {
    return this.#remainingChunks.pop()?.copy(bytes, offset) ?? 0;
  }

  recordChunk(bytes: Buffer, offset: number, length: number): void {
    if (this.isRecording) this.#chunks.push(Buffer.copyBytesFrom(bytes, offset, length));
  }

  /** Returns how many of the first `length` bytes must not be sent. */
  interceptOutput(bytes: Buffer, length: number): number {
    this.recordChunk(bytes, 0, length);
    const expected = this.#remainingChunks.pop();
    if (!expected) return 0;
    // The engine keeps state outside its nodes, so it must get no forks.
    if (expected.compare(bytes, 0, length) !== 0) process.exit(1);
    return length;
  }
}

export const transcript = new Transcript();
