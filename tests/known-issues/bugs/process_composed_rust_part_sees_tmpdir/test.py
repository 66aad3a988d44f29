"""A Rust engine beside another host gets the random path of the extracted build as `argv[0]`."""

from pathlib import Path

from support.commands import run_syncsim
from support.engines import CONFORMANCE
from support.files import append_text, copy_directory, insert_after, write_file
from support.outcome import check_symptom
from support.rust import build_rust_engine, create_rust_template

MANIFEST = f"""version = 1
client = "../engine.build"
services = [
    {{ name = "api", project = "../engine.build" }},
    {{ name = "unused", project = "{CONFORMANCE}/python" }},
]
"""


def test_behavior(is_control: bool) -> None:
    create_rust_template()
    copy_directory(Path(__file__).parent, "engine/src")
    append_text("engine/src/main.rs", "mod addition;\n")
    insert_after(
        "engine/src/client.rs",
        "Journal::open(context)?;",
        "crate::addition::store_program_name(context);",
    )
    build_rust_engine()
    write_file("composite/syncsim.toml", MANIFEST)
    run_syncsim("build composite --output composite.build")
    command = (
        f"replay --scenario quick --seed 0 --engine {'engine' if is_control else 'composite'}.build"
    )
    outputs = {run_syncsim(command).stdout for _ in range(2)}
    check_symptom(f"two replays of one seed print {outputs}", len(outputs) > 1)
