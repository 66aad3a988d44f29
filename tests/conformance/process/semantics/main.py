"""Records the results of the probes on Linux, or compares those in the process host with them."""

import json
import os
import signal
import sys
import tempfile

import probes
import scheduling_probes
import socket_probes
import waiting_probes

DRIVER_DESCRIPTOR = 3


def run_probes() -> dict[str, str]:
    results = {}
    original_directory = os.getcwd()
    for name, probe in (
        vars(probes) | vars(socket_probes) | vars(scheduling_probes) | vars(waiting_probes)
    ).items():
        if name.startswith("probe_"):
            with tempfile.TemporaryDirectory() as directory:
                os.chdir(directory)
                results[name] = probes.run_in_child(probe)
                os.chdir(original_directory)
    return results


if sys.argv[1] == "record":
    with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as output:
        json.dump(run_probes(), output, indent=1)
    os.replace(output.name, "expected.json")
    sys.exit()
if sys.argv[1] == "compare":
    with open("expected.json") as source:
        expected_results = json.load(source)
    differences = [
        f"{name}: Linux {expected_results[name]}, host {result}"
        for name, result in run_probes().items()
        if result != expected_results[name] or result.startswith(probes.NO_RESULT)
    ]
    verdict = {"kind": "different" if differences else "equal", "message": "\n".join(differences)}
    os.write(DRIVER_DESCRIPTOR, json.dumps({"error": verdict}).encode() + b"\n")
signal.pause()
