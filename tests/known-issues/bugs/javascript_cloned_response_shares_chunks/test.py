"""A cloned `Response` shares its chunks with the original. It is one of the differing web tests."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after

# Chromium gives the clone a copy of each chunk.
CLIENT_SOURCE = """void (async () => {
  const original = new Response(new ReadableStream({ start: (c) => c.enqueue(Uint8Array.of(1)) }));
  const clone = original.clone();
  const { value: chunk } = await original.body!.getReader().read();
  const { value: clonedChunk } = await clone.body!.getReader().read();
  chunk![0] = NEW_VALUE;
  if (clonedChunk![0] !== 1) setTimeout(() => { throw new Error("the chunk is shared"); });
})();
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    source = CLIENT_SOURCE.replace("NEW_VALUE", "1" if is_control else "2")
    insert_line_after(TYPESCRIPT_SOURCE, "function startClient(", source)
    run_engine(1).expect_pass(symptom="the chunk is shared")
