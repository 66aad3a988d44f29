"""After a command is killed while it builds with `--fix-patch`, the next plain `run` tests the
defect, although the project's `build_command` keeps its artifacts at an absolute path."""

import os
import signal
from pathlib import Path

from support.commands import run_campaign, run_syncsim
from support.engines import SMALL_SCENARIO, create_stdio_project
from support.files import accept_problems, replace_text, write_file

DEFECT = 'if self.defect == "ack_before_sync":'
# As `make` does, it rebuilds only an outdated artifact. Its parent is the command under test.
BUILD_SCRIPT = """[ "$ARTIFACT" -nt source.py ] || cp source.py "$ARTIFACT"
cp "$ARTIFACT" engine.py
if grep -q '# fixed' source.py; then kill -KILL "$PPID"; fi
"""


def test_behavior() -> None:
    os.environ["ARTIFACT"] = str(Path("artifact.py").absolute())
    os.environ["XDG_CACHE_HOME"] = str(Path("cache").absolute())
    create_stdio_project()
    Path("engine/.git").mkdir()
    source = Path("engine/engine.py").rename("engine/source.py")
    old_line = next(line for line in source.read_text().splitlines() if DEFECT in line)
    old_line = old_line.replace(DEFECT, "if True:  # defect")
    new_line = old_line.replace("if True:  # defect", "if False:  # fixed")
    replace_text(source, DEFECT, "if True:  # defect")
    write_file(
        "fix.patch", f"--- source.py\n+++ source.py\n@@ -1 +1 @@\n-{old_line}\n+{new_line}\n"
    )
    write_file("engine/build.sh", BUILD_SCRIPT)
    replace_text("engine/syncsim.toml", "files =", 'build_command = ["sh", "build.sh"]\nfiles =')

    arguments = ("--engine engine --seed-count 12 --scenario", SMALL_SCENARIO)
    run_campaign(*arguments, output_directory="before", shrinks_failures=True, expected=[1])
    accept_problems("before")
    gate_options = "--jobs 2 --known-failures known-failures --fix-patch fix.patch"
    run_syncsim("run", *arguments, gate_options, expected=[-signal.SIGKILL])
    run_campaign(*arguments, output_directory="after").expect_failure()
