"""A backend for the process host that panics in the crate at the root of a checkout."""

import shutil
from pathlib import Path

from support.commands import CHECKOUT, Result, run_campaign, run_program
from support.engines import CONFORMANCE, SMALL_SCENARIO
from support.files import replace_text, write_file


def run_checkout(directory: str, *arguments: object) -> Result:
    """Builds the checkout `directory`, and runs one seed into `directory`/output."""
    shutil.copytree(CONFORMANCE / "process/python", f"{directory}/engine")
    # Cargo passes an absolute path too, for a dependency outside the workspace.
    source_path = write_file(f"{directory}/src/main.rs", 'fn main() { panic!("defect") }\n')
    program_path = Path(directory, "engine/server").absolute()
    run_program("rustc -C strip=symbols", source_path, "-o", program_path, cwd=CHECKOUT)
    manifest_path = f"{directory}/engine/syncsim.toml"
    replace_text(manifest_path, '["python3", "server.py", "${defect}"]', '["./server"]')
    return run_campaign(
        f"--engine {directory}/engine --seed-count 1 --scenario",
        SMALL_SCENARIO,
        *arguments,
        output_directory=f"{directory}/output",
        shrinks_failures=True,
    )
