"""Creates and builds Rust engines. All tests share the compiled dependencies."""

import contextlib
import fcntl
import os
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

from support.commands import CHECKOUT, Result, run_campaign, run_syncsim
from support.files import FIXTURES, copy_directory, write_file

TARGET_DIRECTORY = CHECKOUT / "target/known-issues"
MANIFEST = f"""[package]
name = "engine"
version = "0.1.0"
edition = "2024"

[workspace]

[dependencies]
postcard = {{ version = "1", default-features = false, features = ["use-std"] }}
serde = {{ version = "1", features = ["derive", "rc"] }}
syncsim = {{ path = "{CHECKOUT}/crates/syncsim" }}
"""


def copy_toolchain_file(directory: str) -> None:
    shutil.copy(CHECKOUT / "rust-toolchain.toml", directory)


def create_rust_template(directory: str = "engine") -> None:
    """Creates the project of `syncsim init`, with the checkout's SDK instead of a copy."""
    run_syncsim("init", directory)
    manifest = Path(directory, "Cargo.toml")
    manifest.write_text(re.sub(r'"vendor/syncsim/', f'"{CHECKOUT}/', manifest.read_text()))
    shutil.rmtree(f"{directory}/vendor")
    copy_toolchain_file(directory)


def create_sqlite_example() -> None:
    copy_directory(CHECKOUT / "examples/sqlite-rows", "engine")
    manifest = Path("engine/Cargo.toml")
    manifest.write_text(manifest.read_text().replace("../..", str(CHECKOUT)))
    copy_toolchain_file("engine")


def create_cargo_project(main_source: str, dependencies: str = "") -> None:
    write_file("engine/Cargo.toml", MANIFEST + dependencies)
    write_file("engine/src/main.rs", main_source)
    shutil.copy(CHECKOUT / "Cargo.lock", "engine")
    copy_toolchain_file("engine")


def create_log_engine(test_path: str) -> None:
    """Combines the main.rs beside `test_path` with the protocol of fixtures/log_engine."""
    create_cargo_project(Path(test_path).with_name("main.rs").read_text())
    copy_directory(FIXTURES / "log_engine", "engine/src")


def create_correct_engine(model: str) -> None:
    """Creates an engine with the designs of tests/correct-engines."""
    create_cargo_project(
        f"syncsim::define_main!(syncsim_correct_engines::CorrectEngine<syncsim::model::{model}>);",
        f'syncsim-correct-engines = {{ path = "{CHECKOUT}/tests/correct-engines" }}\n',
    )


@contextlib.contextmanager
def lock_target_directory(directory: str) -> Iterator[tuple[Path, dict[str, str]]]:
    """Yields a copy of the project `directory`, and the environment in which Cargo builds it."""
    TARGET_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(TARGET_DIRECTORY / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        # syncsim keeps the artifacts of each project path apart, so all tests use the same path.
        # The copy has new modification times, which makes Cargo compile it again.
        sources = TARGET_DIRECTORY / "sources"
        shutil.rmtree(sources, ignore_errors=True)
        root_name = Path(directory).parts[0]
        shutil.copytree(root_name, sources / root_name, copy_function=shutil.copy)
        yield (
            sources / directory,
            os.environ
            | {
                "CARGO_TARGET_DIR": str(TARGET_DIRECTORY),
                # Optimizing the SDK takes longer than these small campaigns.
                "CARGO_PROFILE_RELEASE_OPT_LEVEL": "0",
                "CARGO_PROFILE_RELEASE_LTO": "off",
                "CARGO_INCREMENTAL": "0",
            },
        )


def build_rust_engine(directory: str = "engine") -> None:
    """Writes engine.build."""
    with lock_target_directory(directory) as (project, environment):
        Path("engine.build").unlink(missing_ok=True)
        run_syncsim("build", project, "--output engine.build", env=environment)


def run_rust_engine(seed_count: int, *arguments: object, scenario: object = "quick") -> Result:
    """Builds the project `engine`, and runs a campaign."""
    build_rust_engine()
    options = f"--engine engine.build --execution-count 1 --seed-count {seed_count}"
    return run_campaign(options, "--scenario", scenario, *arguments)
