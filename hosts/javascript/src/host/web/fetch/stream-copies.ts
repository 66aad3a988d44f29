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

/** Like `tee`, but the second branch gets a structured clone of each chunk. */
export function teeWithCopies<Chunk>(
  stream: ReadableStream<Chunk>,
): [ReadableStream<Chunk>, ReadableStream<Chunk>] {
  const [first, second] = mapStream(
    stream,
    (chunk) => [chunk, structuredClone(chunk)] as const,
  ).tee();
  return [mapStream(first, (chunks) => chunks[0]), mapStream(second, (chunks) => chunks[1])];
}
