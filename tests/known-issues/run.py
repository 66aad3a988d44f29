"""Runs the expected-failure tests of bugs/, and checks that docs/known-issues.md lists them.

Each bugs/NAME/test.py defines `test_behavior(is_control)`, which raises `KnownFailure` while the
bug exists. With `is_control`, it omits the trigger and returns. `IS_INTERMITTENT = True` marks a
test whose outcome depends on real time or on a race. The first paragraph of the module's docstring
is the bug's entry on that page, in the section of its `CATEGORY`.

Each regressions/NAME/test.py is the test of a fixed bug. Its `test_behavior()` must return.
"""

import argparse
import importlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from enum import IntEnum
from pathlib import Path
from types import ModuleType

from support.commands import CHECKOUT
from support.outcome import KnownFailure, TimingError
from support.page import PAGE_PATH, render_page
from support.processes import become_subreaper, kill_descendants

BUG_DIRECTORY = Path(__file__).resolve().parent / "bugs"
REGRESSION_DIRECTORY = BUG_DIRECTORY.parent / "regressions"
PROGRAM_NAMES = [
    "syncsim",
    "syncsim-reference-runner",
    "syncsim-stdio-runner",
    "correct-row-engine",
]
TEST_TIMEOUT_SECONDS = 1800


class Outcome(IntEnum):
    """The exit status of a test's process. Python exits with 1 for an uncaught exception."""

    PASSED = 10
    FAILED = 11
    INCONCLUSIVE = 12
    ERROR = 13


def is_regression(name: str) -> bool:
    return (REGRESSION_DIRECTORY / name).is_dir()


def import_test(name: str) -> ModuleType:
    package = "regressions" if is_regression(name) else "bugs"
    return importlib.import_module(f"{package}.{name}.test")


def is_intermittent(name: str) -> bool:
    return bool(getattr(import_test(name), "IS_INTERMITTENT", False))


def raise_timeout(*_: object) -> None:
    raise TimingError(f"the test exceeded its timeout of {TEST_TIMEOUT_SECONDS} s")


def execute_test(name: str, is_control: bool) -> Outcome:
    """Runs one test in this process, and then kills every process that it has started."""
    become_subreaper()
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    try:
        arguments = [] if is_regression(name) else [is_control]
        import_test(name).test_behavior(*arguments)
        print("the test passed")
        return Outcome.PASSED
    except (KnownFailure, TimingError) as error:
        print(" ".join(str(error).split()))
        return Outcome.FAILED if isinstance(error, KnownFailure) else Outcome.INCONCLUSIVE
    except Exception:
        traceback.print_exc()
        return Outcome.ERROR
    finally:
        kill_descendants()


def classify_outcome(name: str, status: int, is_control: bool) -> tuple[str, bool]:
    """Returns the label of a test's exit status, and whether the suite accepts it."""
    if status == Outcome.INCONCLUSIVE and is_intermittent(name):
        return "inconclusive", True
    if status not in (Outcome.PASSED, Outcome.FAILED):
        return "ERROR", False
    has_passed = status == Outcome.PASSED
    if is_regression(name):
        return ("passed" if has_passed else "REGRESSION"), has_passed
    if is_control:
        return ("control passed" if has_passed else "CONTROL FAILED"), has_passed
    if is_intermittent(name):
        return f"intermittent {'pass' if has_passed else 'failure'}", True
    return ("UNEXPECTED PASS" if has_passed else "expected failure"), not has_passed


def run_test(name: str, program_directory: str, options: argparse.Namespace) -> tuple[str, bool]:
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="syncsim-", ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        environment = os.environ | {
            "PATH": f"{program_directory}:{os.environ['PATH']}",
            "TMPDIR": directory,
            "XDG_CACHE_HOME": f"{directory}/cache",
            "NO_COLOR": "1",
        }
        environment.pop("SYNCSIM_FARM", None)
        command = [sys.executable, "-Bu", str(Path(__file__).resolve()), "--execute", name]
        command += ["--control"] if options.control else []
        status = subprocess.call(
            command,
            cwd=directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        log.seek(0)
        output = log.read().strip()
    label, is_accepted = classify_outcome(name, status, options.control)
    detail = f"\n{output}\n"
    if is_accepted and not options.verbose:
        detail = output.rpartition("\n")[2][:200]
    print(f"{label}: {name} ({time.monotonic() - start_time:.0f} s): {detail}", flush=True)
    return label, is_accepted


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "filters", nargs="*", help="run only tests whose names contain one of these"
    )
    parser.add_argument("--program-directory", type=Path, default=CHECKOUT / "target/release")
    parser.add_argument(
        "--control", action="store_true", help="omit the triggers, and expect passes"
    )
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--verbose", action="store_true", help="print the output of every test")
    parser.add_argument(
        "--update-page", action="store_true", help="write docs/known-issues.md, and run no test"
    )
    parser.add_argument("--execute", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.execute:
        return execute_test(options.execute, options.control)
    all_names = sorted(path.parent.name for path in BUG_DIRECTORY.glob("*/test.py"))
    page = render_page({name: import_test(name) for name in all_names})
    if options.update_page:
        PAGE_PATH.write_text(page)
        return 0
    is_page_current = PAGE_PATH.read_text() == page
    if not is_page_current:
        print(f"error: {PAGE_PATH} differs from the tests; write it again with --update-page")
    all_names += sorted(path.parent.name for path in REGRESSION_DIRECTORY.glob("*/test.py"))
    filters = [text.replace("-", "_") for text in options.filters]
    names = [name for name in all_names if not filters or any(text in name for text in filters)]
    if filters and not names:
        sys.exit(f"error: no test name contains one of {filters}")
    # The intermittent tests wait longest.
    names.sort(key=is_intermittent, reverse=True)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.jobs) as pool:
        # Another script may link the programs again while this one runs.
        for program_name in PROGRAM_NAMES:
            shutil.copy(options.program_directory / program_name, directory)
        futures = [pool.submit(run_test, name, directory, options) for name in names]
        results = [future.result() for future in futures]
    label_counts = Counter(label for label, _ in results)
    print(f"{len(names)} tests:", ", ".join(f"{n} {label}" for label, n in label_counts.items()))
    if "UNEXPECTED PASS" in label_counts:
        print("If a bug is fixed, delete its directory and pass --update-page.")
    return int(not is_page_current or not all(is_accepted for _, is_accepted in results))


if __name__ == "__main__":
    sys.exit(main())
