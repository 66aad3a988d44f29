"""A client that ignores a change of its query while it is revoked, and uses the old query after the
next grant, can pass hundreds of `quick` seeds, because no query change is aimed at a revocation."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, run_engine
from support.files import replace_text, write_file
from support.subscriptions import create_subscribing_engine

CATEGORY = Category.WRONG_PASS
CONTROL_SCENARIO = """client_count = 3
edit_count = 40
duration = "10m"
access = { revoke_count = 2, regrant_probability = 1.0, revocation_duration = "3m" }
subscriptions = { subscriber_count = 2, query_change_count = 2 }
"""
QUERY_SOURCE = """const memberships = new Set(node.notebooks);
  const queries = new Map(node.notebooks.map((notebook) => [notebook, node.findQuery(notebook)]));
  node.onQueryChange = (notebook) => {
    if (memberships.has(notebook)) queries.set(notebook, node.findQuery(notebook));
  };
  const findQuery = (notebook: number) => queries.get(notebook);"""
ACCESS_SOURCE = """changeAccess({ notebook, isMember }) {
      if (!isMember) return void memberships.delete(notebook);
      memberships.add(notebook);
      if (!queries.has(notebook)) queries.set(notebook, node.findQuery(notebook));
      startSync();
    },
    listItems:"""
MEMBER_CHECK = """({ notebook, cursor, edits, client }) => {
      if (!node.members.get(notebook)?.includes(client)) return { notebook, edits: [] };"""


def test_behavior(is_control: bool) -> None:
    create_subscribing_engine()
    for old_text, new_text in [
        ("[...ALL_FAULTS,", '[...ALL_FAULTS, "grant", "revoke",'),
        ("const findQuery = (notebook: number) => node.findQuery(notebook);", QUERY_SOURCE),
        ("requests = node.notebooks.map", "requests = [...memberships].map"),
        ("return { notebook, cursor,", "return { client: node.id, notebook, cursor,"),
        ("({ notebook, cursor, edits }) => {", MEMBER_CHECK),
        ("listItems:", ACCESS_SOURCE),
    ]:
        replace_text(TYPESCRIPT_SOURCE, old_text, new_text)
    write_file("engine/scenario.toml", CONTROL_SCENARIO)
    run_engine(40, scenario="engine/scenario.toml" if is_control else "quick").expect_failure()
