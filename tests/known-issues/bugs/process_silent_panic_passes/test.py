"""In the process host, a caught panic passes if the program is stripped and prints no panic
message."""

import shutil
from pathlib import Path

from support.category import Category
from support.commands import CHECKOUT, run_program
from support.engines import CONFORMANCE, SMALL_SCENARIO, run_engine
from support.files import replace_text, write_file

CATEGORY = Category.WRONG_PASS
# The launcher catches a panic, and then runs the correct server.
LAUNCHER_SOURCE = """use std::os::unix::process::CommandExt;
fn main() {
    HOOK_STATEMENT
    let _ = std::panic::catch_unwind(|| panic!("defect"));
    panic!("{}", std::process::Command::new("python3").args(["server.py", "none"]).exec());
}
"""
HOOK_STATEMENT = 'std::panic::set_hook(Box::new(|_| eprintln!("request failed")));'


def test_behavior(is_control: bool) -> None:
    shutil.copytree(CONFORMANCE / "process/python", "engine")
    source = LAUNCHER_SOURCE.replace("HOOK_STATEMENT", "" if is_control else HOOK_STATEMENT)
    source_path = write_file("launcher.rs", source)
    # The checkout selects the toolchain.
    output_path = Path("engine/launcher").absolute()
    run_program("rustc -Cstrip=symbols", source_path, "-o", output_path, cwd=CHECKOUT)
    replace_text("engine/syncsim.toml", '["python3", "server.py", "${defect}"]', '["./launcher"]')
    replace_text("engine/syncsim.toml", "model =", 'programs = ["python3"]\nmodel =')
    run_engine(1, scenario=str(SMALL_SCENARIO)).expect_failure()
