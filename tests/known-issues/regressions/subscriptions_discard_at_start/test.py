"""A client that discards its downloaded items at each start fails often, also if its query has
changed."""

from support.commands import read_json
from support.engines import TYPESCRIPT_SOURCE, run_engine
from support.files import insert_after, replace_text, write_file
from support.outcome import check_symptom
from support.subscriptions import create_subscribing_engine

SEED_COUNT = 30
MIN_FAILURE_RATE = 0.12
SCENARIO = """client_count = 3
edit_count = 40
duration = "2h"
crashes.client_crash_count = 10
connectivity = { online_duration = "3m", offline_duration = "5m" }
subscriptions = { subscriber_count = 2, query_change_count = 4 }
"""
DEFECT = """
  for (const notebook of node.notebooks) {
    if (!node.findQuery(notebook)) continue;
    for (const [key] of storage.scanPrefix(`log/${notebook}/`)) storage.delete(key);
  }"""


def test_behavior() -> None:
    create_subscribing_engine()
    insert_after(TYPESCRIPT_SOURCE, "  const { storage } = node;", DEFECT)
    # A crash that discards writes would excuse the items.
    insert_after(
        TYPESCRIPT_SOURCE, "getLog(`log/${notebook}`).append(edits);", "storage.syncBlocking();"
    )
    # Another client's update of the register would excuse the item too.
    replace_text(TYPESCRIPT_SOURCE, "editKinds: [", 'editKinds: ["insert_row"], /*')
    replace_text(TYPESCRIPT_SOURCE, '"write_nul",\n    ],', "*/")
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(SEED_COUNT)
    failure_count = read_json("output/summary.json")["fail_count"]
    check_symptom(
        f"{failure_count} of {SEED_COUNT} seeds fail", failure_count < MIN_FAILURE_RATE * SEED_COUNT
    )
