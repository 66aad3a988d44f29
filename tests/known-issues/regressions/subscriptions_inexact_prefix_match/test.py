"""A query filter that searches the whole value for a prefix fails."""

from support.engines import TYPESCRIPT_SOURCE, run_engine
from support.files import replace_text, write_file
from support.subscriptions import create_subscribing_engine

SCENARIO = """client_count = 4
edit_count = 150
duration = "3m"
workload.custom_edit_weights = { write_edge_case = 150 }
subscriptions = { subscriber_count = 2, query_change_count = 1 }
"""


def test_behavior() -> None:
    create_subscribing_engine()
    replace_text(TYPESCRIPT_SOURCE, "name.startsWith(prefix)", "name.includes(prefix)")
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(20).expect_failure()
