"""A backend that does not sync what it has recovered fails a small campaign, although its clients
send only at the ticks of a 60 s timer. With that sync it passes, also beside an unsynced log."""

from support.commands import read_json
from support.engines import create_stdio_project, run_engine
from support.files import replace_text

SEED_COUNT = 100
MIN_FAILURE_RATE = 0.05
FAULTS = '["offline", "backend_crash", "torn_write", "wipe"]'
APPEND_SOURCE = """        if added := {key: merged[key] for key in merged.keys() - self.records}:
            self.records = merged
            emit_effect("write_batch", entries=[[key, encode_text(added[key])] for key in added])
            emit_effect("sync_blocking")
        if False:
"""
LOAD_SOURCE = '{key: b64decode(data).decode() for key, data in request["values"].items()}\n'
SYNC_SOURCE = '        emit_effect("sync_blocking")\n'
REPLY_SOURCE = "        visible = {\n"
LOG_SOURCE = """        if len(merged) > self.logged_count:
            self.logged_count = len(merged)
            emit_effect("write_file", name="log", offset=0, data=encode_text(str(len(merged))))
"""


def test_behavior() -> None:
    create_stdio_project()
    path = "engine/engine.py"
    synced_load_source = 'parse_records(request["files"].get("records", ""), 0)\n' + SYNC_SOURCE
    replace_text(path, synced_load_source, LOAD_SOURCE + "        # RECOVERY\n")
    replace_text(path, "        if merged != self.records:\n", APPEND_SOURCE)
    replace_text(path, "contract = {", f'contract = {{"survived_faults": {FAULTS},')
    run_engine(SEED_COUNT, scenario="quick").expect_failure()
    failure_count = read_json("output/summary.json")["fail_count"]
    assert failure_count >= MIN_FAILURE_RATE * SEED_COUNT, f"only {failure_count} seeds fail"

    # The unsynced log makes the probe go on to the author's outage or restart.
    replace_text(path, '"offline",', '"offline", "client_crash",')
    replace_text(path, "        # RECOVERY\n", SYNC_SOURCE + "        self.logged_count = 0\n")
    replace_text(path, REPLY_SOURCE, LOG_SOURCE + REPLY_SOURCE)
    run_engine(SEED_COUNT, scenario="quick").expect_pass(symptom="^FAIL")
