"""Usage: compare_results.py PROJECT [MODULE]... Prints the tests that pass only on Linux."""

import json
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

JOB_COUNT = 4
MODULE_TIMEOUT_SECONDS = 600
# As root, some tests would set the machine's clock and host name.
UNPRIVILEGED_ID = 65534 if os.geteuid() == 0 else None
SYNCSIM = os.environ["SYNCSIM"]
project = Path(sys.argv[1])
build = project.with_name("tests.build")


def parse_results(output: str) -> list[tuple[str, str | None]]:
    return [tuple(json.loads(text)) for text in re.findall(r"RESULT (\[.*\])$", output, re.M)]


def run_on_linux(module: str) -> dict[str, str | None]:
    output = subprocess.check_output(
        ["/usr/bin/python3", "-B", project / "run_tests.py", module, "0"],
        stdin=subprocess.DEVNULL,
        env={"LANG": "C.UTF-8", "PATH": "/usr/bin:/bin"},
        cwd=project,
        user=UNPRIVILEGED_ID,
        group=UNPRIVILEGED_ID,
        text=True,
        timeout=MODULE_TIMEOUT_SECONDS,
    )
    return dict(parse_results(output))


def run_in_simulation(module: str) -> dict[str, str | None]:
    """A test that ends the execution gets the cause as its outcome, and a new execution follows."""
    outcomes: dict[str, str | None] = {}
    first_index = 0
    while True:
        command = [SYNCSIM, "trace", "--log-only", "--seed=0", f"--engine={build}"]
        command += [f"--scenario={project}/scenario.toml", f"--engine-option=module={module}"]
        command += [f"--engine-option=first_index={first_index}"]
        trace = subprocess.run(command, capture_output=True, timeout=MODULE_TIMEOUT_SECONDS)
        output = (trace.stdout + trace.stderr).decode(errors="replace")
        refusal = re.search(r"does not simulate (.*?)( \(in the |$)", output, re.M)
        # After a refused call the program goes on, but its results no longer count.
        output = output[: refusal.start()] if refusal else output
        results = parse_results(output)
        outcomes.update(results)
        if "log: FINISHED" in output:
            return outcomes
        if not results:
            raise RuntimeError(f"{module} does not start at index {first_index}:\n{output}")
        outcomes[results[-1][0]] = (
            f"unsupported: {refusal[1]}" if refusal else "fail: the execution hung or crashed"
        )
        first_index += sum(outcome is None for _, outcome in results)


modules = sys.argv[2:] or Path(__file__).with_name("modules.txt").read_text().split()
subprocess.run([SYNCSIM, "build", project, "--output", build], check=True, stdout=sys.stderr)
counts: Counter[str] = Counter()
# On Linux the tests mostly sleep.
with ThreadPoolExecutor(2 * JOB_COUNT) as linux_pool, ThreadPoolExecutor(JOB_COUNT) as pool:
    runs = linux_pool.map(run_on_linux, modules), pool.map(run_in_simulation, modules)
    for expected_outcomes, simulated_outcomes in zip(*runs, strict=True):
        for name, expected in expected_outcomes.items():
            outcome = simulated_outcomes.get(name) or "skip: not defined"
            if expected == "pass":
                counts[outcome.partition(":")[0]] += 1
                if outcome != "pass":
                    print(name.removeprefix("test."), outcome, flush=True)
print(f"Of {counts.total()} tests that pass on Linux: {dict(counts.most_common())}")
