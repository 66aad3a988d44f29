"""A change of a file in `package.exclude` runs a build script again."""

from pathlib import Path

from support.commands import run_syncsim
from support.files import write_file
from support.outcome import check_symptom

FILES = {
    "notes.txt": "first",
    "Cargo.toml": '[package]\nname = "server"\nexclude = ["notes.txt"]\n[workspace]\n',
    "syncsim.toml": 'version = 1\nhost = "process"\nbackend.command = ["server"]\n',
    "src/main.rs": 'fn main() { print!("{}", env!("TIME")) }',
    "build.rs": 'fn main() { println!("cargo:rustc-env=TIME={:?}", std::time::Instant::now()) }',
}


def build_project() -> bytes:
    run_syncsim("build engine --output engine.build")
    return Path("engine.build").read_bytes()


def test_behavior(is_control: bool) -> None:
    for name, content in FILES.items():
        write_file(f"engine/{name}", content)
    first_build = build_project()
    if not is_control:
        write_file("engine/notes.txt", "second")
    is_changed = build_project() != first_build
    check_symptom(f"the build has changed with an excluded file: {is_changed}", is_changed)
