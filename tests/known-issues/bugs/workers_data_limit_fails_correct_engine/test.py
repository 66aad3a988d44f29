"""Under the documented `ulimit -d`, a correct TypeScript engine gets `fail`."""

import resource

from support.commands import run_campaign, run_syncsim
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template
from support.files import insert_line_after, prepend_text, write_file

# This is twice the default --memory-limit of 3,072 MiB, plus 256 MiB.
DATA_LIMIT_BYTES = 6400 << 20


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    # Each client reserves 128 MiB of wasm memory, and never touches it.
    prepend_text(TYPESCRIPT_SOURCE, "const memories: unknown[] = [];\n")
    insert_line_after(
        TYPESCRIPT_SOURCE,
        "  const { storage } = node;",
        "memories.push(new WebAssembly.Memory({ initial: 2048 }));\n",
    )
    run_syncsim("build engine --output engine.build")
    write_file("scenario.toml", 'client_count = 60\nedit_count = 20\nduration = "1m"\n')
    if not is_control:
        resource.setrlimit(resource.RLIMIT_DATA, (DATA_LIMIT_BYTES, DATA_LIMIT_BYTES))
    result = run_campaign("--engine engine.build --scenario scenario.toml --seed-count 2")
    if not (result.status == 3 and result.find_line("ulimit -d")):
        result.expect_pass(symptom="WebAssembly.Memory")
