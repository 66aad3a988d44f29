"""A query filter that searches the whole value for a prefix, or that trims the value first, passes,
because no generated value has a prefix after its first byte."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, run_engine
from support.files import replace_text, write_file
from support.subscriptions import create_subscribing_engine

CATEGORY = Category.WRONG_PASS
SCENARIO = """client_count = 4
edit_count = 150
duration = "3m"
workload.custom_edit_weights = { write_edge_case = 150 }
subscriptions = { subscriber_count = 2, query_change_count = 1 }
"""


def test_behavior(is_control: bool) -> None:
    create_subscribing_engine()
    condition = "prefix.startsWith(name.slice(0, 2))" if is_control else "name.includes(prefix)"
    replace_text(TYPESCRIPT_SOURCE, "name.startsWith(prefix)", condition)
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(20).expect_failure()
