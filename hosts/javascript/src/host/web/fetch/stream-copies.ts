/** A cloned body has its own chunks, so that a reader may change or transfer those that it gets. */

function mapStream<Input, Output>(
  source: ReadableStream<Input>,
  convertChunk: (chunk: Input) => Output,
): ReadableStream<Output> {
  const reader = source.getReader();
  async function pull(controller: ReadableStreamDefaultController<Output>): Promise<void> {
    const { done, value } = await reader.read();
    if (done) controller.close();
    else controller.enqueue(convertChunk(value));
  }
  return new ReadableStream(
    { pull, cancel: (reason) => reader.cancel(reason) },
    { highWaterMark: 0 },
  );
}

function isByteStream(stream: ReadableStream): boolean {
  try {
    stream.getReader({ mode: "byob" }).releaseLock();
    return true;
  } catch {
    return false;
  }
}

/** Like `tee`, but the second branch gets a structured clone of each chunk. */
export function teeWithCopies<Chunk>(
  stream: ReadableStream<Chunk>,
): [ReadableStream<Chunk>, ReadableStream<Chunk>] {
  // Its branches are byte streams too, and have their own chunks already.
  if (isByteStream(stream)) return stream.tee();
  const [first, second] = mapStream(
    stream,
    (chunk) => [chunk, structuredClone(chunk)] as const,
  ).tee();
  return [mapStream(first, (chunks) => chunks[0]), mapStream(second, (chunks) => chunks[1])];
}
