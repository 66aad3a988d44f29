"""A client that waits 100 s in several ways, and reports each wait's duration on three clocks."""

import ctypes
import json
import os
import threading
import time

DRIVER_DESCRIPTOR = 3
WAIT_SECONDS = 100
TIMER_ABSTIME = 1
CLOCKS = (time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME)
WAITS = {
    "relative": (time.CLOCK_REALTIME, 0),
    "realtime": (time.CLOCK_REALTIME, TIMER_ABSTIME),
    "monotonic": (time.CLOCK_MONOTONIC, TIMER_ABSTIME),
    "boot": (time.CLOCK_BOOTTIME, TIMER_ABSTIME),
}
durations: dict[str, list[int]] = {}


def send_line(message: object) -> None:
    os.write(DRIVER_DESCRIPTOR, json.dumps(message).encode() + b"\n")


def measure_wait(name: str, clock: int, flags: int) -> None:
    starts = {other: time.clock_gettime(other) for other in CLOCKS}
    nanos = WAIT_SECONDS * 10**9 + (time.clock_gettime_ns(clock) if flags else 0)
    timespec = (ctypes.c_long * 2)(*divmod(nanos, 10**9))
    ctypes.CDLL(None).clock_nanosleep(clock, flags, timespec, None)
    durations[name] = [round(time.clock_gettime(other) - starts[other]) for other in CLOCKS]
    if len(durations) == len(WAITS):
        send_line({"error": {"kind": json.dumps(durations), "message": "all waits have ended"}})


for wait_name, arguments in WAITS.items():
    threading.Thread(target=measure_wait, args=(wait_name, *arguments)).start()
rows = {}
with open(DRIVER_DESCRIPTOR, "rb") as requests:
    for request in map(json.loads, requests):
        if request["type"] == "apply_edit":
            rows[request["arguments"]["row"]] = {"columns": request["arguments"]["columns"]}
        results = {
            "apply_edit": None,
            "read_item": rows.get(request.get("item")),
            "list_items": list(rows),
            "read_notebook": rows,
        }
        if request["type"] in results:
            send_line({"result": results[request["type"]]})
