"""An older input of a build script without `rerun-if-changed` gives an outdated build."""

import os
from pathlib import Path

from support.commands import run_syncsim
from support.files import write_file
from support.outcome import check_symptom

FILES = {
    "schema.sql": "first",
    "Cargo.toml": '[package]\nname = "server"\nedition = "2021"\n[workspace]\n',
    "syncsim.toml": 'version = 1\nhost = "process"\nbackend.command = ["server"]\n',
    "src/main.rs": 'fn main() { print!("{}", env!("SCHEMA")) }',
}
SCRIPT_SOURCE = """fn main() {
    DIRECTIVE
    println!("cargo:rustc-env=SCHEMA={}", std::fs::read_to_string("schema.sql").unwrap());
}
"""


def build_project() -> bytes:
    run_syncsim("build engine --output engine.build")
    return Path("engine.build").read_bytes()


def test_behavior(is_control: bool) -> None:
    directive = 'println!("cargo:rerun-if-changed=schema.sql");' if is_control else ""
    for name, content in FILES.items():
        write_file(f"engine/{name}", content)
    write_file("engine/build.rs", SCRIPT_SOURCE.replace("DIRECTIVE", directive))
    first_build = build_project()
    os.utime(write_file("engine/schema.sql", "second"), (10**9, 10**9))
    is_unchanged = build_project() == first_build
    check_symptom(
        f"the build is unchanged after a change of its input: {is_unchanged}", is_unchanged
    )
