"""A backend that does not sync what it has recovered can pass a small campaign if its clients
send only at the ticks of a 60 s timer, so that each resend follows the writeback: none of 100
`quick` seeds fails."""

from support.category import Category
from support.commands import read_json
from support.engines import create_stdio_project, run_engine
from support.files import replace_text
from support.outcome import check_symptom

CATEGORY = Category.WRONG_PASS
SEED_COUNT = 100
MIN_FAILURE_RATE = 0.05
FAULTS = '["offline", "backend_crash", "torn_write", "wipe"]'
APPEND_SOURCE = """        if added := {key: merged[key] for key in merged.keys() - self.records}:
            self.records = merged
            emit_effect("write_batch", entries=[[key, encode_text(added[key])] for key in added])
            SYNC_STATEMENT
        if False:
"""
LOAD_SOURCE = '{key: b64decode(data).decode() for key, data in request["values"].items()}\n'


def test_behavior(is_control: bool) -> None:
    create_stdio_project()
    path = "engine/engine.py"
    synced_load_source = (
        'parse_records(request["files"].get("records", ""), 0)\n'
        '        emit_effect("sync_blocking")\n'
    )
    replace_text(path, synced_load_source, LOAD_SOURCE)
    # The control syncs no write either.
    sync_statement = "" if is_control else 'emit_effect("sync_blocking")'
    source = APPEND_SOURCE.replace("SYNC_STATEMENT", sync_statement)
    replace_text(path, "        if merged != self.records:\n", source)
    replace_text(path, "contract = {", f'contract = {{"survived_faults": {FAULTS},')
    run_engine(SEED_COUNT, scenario="quick")
    failure_count = read_json("output/summary.json")["fail_count"]
    check_symptom(
        f"{failure_count} of {SEED_COUNT} seeds fail", failure_count < MIN_FAILURE_RATE * SEED_COUNT
    )
