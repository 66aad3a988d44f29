"""Adds the fault `subscription` to the TypeScript template."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template
from support.files import replace_text

FILTER_SOURCE = """const findQuery = (notebook: number) => node.findQuery(notebook);

  function getVisibleRows(notebook: number): Map<number, Row> {
    const query = findQuery(notebook);
    const matchesQuery = (name: string) =>
      !query || query.prefixes.some((prefix) => name.startsWith(prefix));
    return new Map([...getRows(notebook)].filter(([, row]) => matchesQuery(row.columns.name)));
  }

  function receiveEdits("""


def create_subscribing_engine() -> None:
    """Creates a correct engine that downloads every row, and filters its reads."""
    create_typescript_template()
    replace_text(TYPESCRIPT_SOURCE, "[...ALL_FAULTS,", '[...ALL_FAULTS, "subscription",')
    replace_text(TYPESCRIPT_SOURCE, "function receiveEdits(", FILTER_SOURCE)
    for method in ["keys", "get"]:
        replace_text(
            TYPESCRIPT_SOURCE, f"getRows(notebook).{method}", f"getVisibleRows(notebook).{method}"
        )
