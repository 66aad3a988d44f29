/** The source map of a bundle, in the blocks of bundler/source-map-blocks.js. */

import { SourceMap, type SourceMapPayload, type SourceMapping } from "node:module";

export interface SourceMapBlocks {
  sources: string[];
  names: string[];
  blockLineCount: number;
  /** The `mappings` of each block, as if its first line were that of a file. */
  blocks: string[];
}

export class BlockSourceMap {
  readonly #content: SourceMapBlocks;
  readonly #decodedBlocks = new Map<number, SourceMap>();

  constructor(content: SourceMapBlocks) {
    this.#content = content;
  }

  /** Returns the last entry that is not after the position, as `SourceMap` does. Both numbers count from 0. */
  findEntry(line: number, column: number): SourceMapping | undefined {
    const { blockLineCount, blocks } = this.#content;
    const lastIndex = Math.min(Math.floor(line / blockLineCount), blocks.length - 1);
    for (let index = lastIndex; index >= 0; index--) {
      const entry = this.#getBlock(index).findEntry(line - index * blockLineCount, column);
      if ("originalSource" in entry) return entry;
    }
    return undefined;
  }

  #getBlock(index: number): SourceMap {
    let block = this.#decodedBlocks.get(index);
    if (!block) {
      const { sources, names, blocks } = this.#content;
      block = new SourceMap({
        version: 3,
        sources,
        names,
        mappings: blocks[index],
      } as SourceMapPayload);
      this.#decodedBlocks.set(index, block);
    }
    return block;
  }
}
