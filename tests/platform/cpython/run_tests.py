"""Usage: run_tests.py MODULE FIRST_INDEX. Runs each test from FIRST_INDEX on in its own process."""

import json
import os
import select
import signal
import sys
import tempfile
import unittest
from collections.abc import Iterator

TEST_TIMEOUT_SECONDS = 60


def list_tests(suite: unittest.TestSuite | unittest.TestCase) -> Iterator[unittest.TestCase]:
    if isinstance(suite, unittest.TestCase):
        yield suite
    else:
        for member in suite:
            yield from list_tests(member)


def get_outcome(test: unittest.TestCase) -> str:
    result = unittest.TestSuite([test]).run(unittest.TestResult())
    for _, traceback in result.errors + result.failures:
        causes = [line for line in traceback.splitlines() if "Error" in line and line[0] != " "]
        return f"fail: {''.join(causes[-1:]):.120}"
    return f"skip: {result.skipped[0][1]:.120}" if result.skipped else "pass"


def run_in_child(test: unittest.TestCase) -> str:
    reader, writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            for number in (1, 2):
                os.dup2(os.open(os.devnull, os.O_WRONLY), number)
            os.write(writer, get_outcome(test).encode(errors="replace"))
        finally:
            os._exit(0)
    os.close(writer)
    has_ended = select.select([reader], [], [], TEST_TIMEOUT_SECONDS)[0]
    outcome = os.read(reader, 4096).decode() or "fail: crash" if has_ended else "fail: timeout"
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
    os.close(reader)
    return outcome


os.environ["PYTHONPATH"] = sys.path[0]
with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    tests = list(list_tests(unittest.defaultTestLoader.loadTestsFromName(f"test.{sys.argv[1]}")))
    for current_test in tests[int(sys.argv[2]) :]:
        print("RESULT", json.dumps([current_test.id(), None]), flush=True)
        print("RESULT", json.dumps([current_test.id(), run_in_child(current_test)]), flush=True)
print("FINISHED")
