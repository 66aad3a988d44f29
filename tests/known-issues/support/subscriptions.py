"""Adds the fault `subscription` to the TypeScript template."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import replace_text, write_file

FILTER_SOURCE = """const findQuery = (notebook: number) => node.findQuery(notebook);

  function getVisibleRows(notebook: number): Map<number, Row> {
    const query = findQuery(notebook);
    const matchesQuery = (name: string) =>
      !query || query.prefixes.some((prefix) => name.startsWith(prefix));
    return new Map([...getRows(notebook)].filter(([, row]) => matchesQuery(row.columns.name)));
  }

  function receiveEdits("""
EDGE_CASE_SCENARIO = """client_count = 4
edit_count = 150
duration = "3m"
workload.custom_edit_weights = { write_edge_case = 150 }
subscriptions = { subscriber_count = 2, query_change_count = 1 }
"""


def create_subscribing_engine() -> None:
    """Creates a correct engine that downloads every row, and filters its reads."""
    create_typescript_template()
    replace_text(TYPESCRIPT_SOURCE, "[...ALL_FAULTS,", '[...ALL_FAULTS, "subscription",')
    replace_text(TYPESCRIPT_SOURCE, "function receiveEdits(", FILTER_SOURCE)
    for method in ["keys", "get"]:
        replace_text(
            TYPESCRIPT_SOURCE, f"getRows(notebook).{method}", f"getVisibleRows(notebook).{method}"
        )


def expect_failing_filter(condition: str) -> None:
    """`condition` is an expression of `name` and `prefix` that replaces the correct one."""
    create_subscribing_engine()
    replace_text(TYPESCRIPT_SOURCE, "name.startsWith(prefix)", condition)
    write_file("engine/scenario.toml", EDGE_CASE_SCENARIO)
    run_engine(20).expect_failure()
