"""Runs seeded sequences of system calls: on Linux to record their results, and in the process host
to compare its results with those. The verdict is the `kind` of an error on the driver protocol."""

import errno
import json
import os
import random
import sys
import tempfile

from operations import Sequence

OPERATION_COUNT = 150
DRIVER_DESCRIPTOR = 3


def run_sequence(seed: int, parent_directory: str | None) -> list[str]:
    """Returns one line for each operation, with its arguments and its result."""
    generator = random.Random(seed)
    lines = []
    original_directory = os.getcwd()
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        os.chdir(directory)
        sequence = Sequence(generator)
        for _ in range(OPERATION_COUNT):
            operation = generator.choice(sequence.operations)
            sequence.arguments.clear()
            try:
                result = repr(operation())
            except OSError as error:
                result = errno.errorcode[error.errno or 0]
            sequence.wait_for_loopback()
            lines.append(f"{operation.__name__}{sequence.arguments} = {result}")
        sequence.close_all()
        os.chdir(original_directory)
    return lines


def compare_sequences(expected_sequences: list[list[str]], shift: int) -> dict[str, str]:
    differences: list[str] = []
    for seed, expected_lines in enumerate(expected_sequences):
        lines = run_sequence(seed + shift, "/tmp")
        for index, (line, expected) in enumerate(zip(lines, expected_lines, strict=True)):
            if line != expected:
                history = "\n".join(lines[max(0, index - 12) : index]) if not differences else ""
                differences.append(f"{history}\nseed {seed}: Linux {expected}, host {line}")
                break
    if differences:
        return {
            "kind": "different",
            "message": f"{len(differences)} differ; {''.join(differences[:30])}",
        }
    return {"kind": "equal", "message": f"{len(expected_sequences) * OPERATION_COUNT} results"}


if sys.argv[1] == "record":
    # Loopback packets of one processor are handled in order.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    sequences = [run_sequence(seed, None) for seed in range(int(sys.argv[2]))]
    with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as output:
        json.dump(sequences, output)
    os.replace(output.name, "expected.json")
else:
    with open("expected.json") as source:
        verdict = compare_sequences(json.load(source), int(sys.argv[1] == "shifted"))
    os.write(DRIVER_DESCRIPTOR, json.dumps({"error": verdict}).encode() + b"\n")
