"""A client that ignores a change of its query while it is revoked, and uses the old query after the
next grant, fails a small campaign of `quick`."""

from support.engines import TYPESCRIPT_SOURCE, run_engine
from support.files import replace_text
from support.subscriptions import create_subscribing_engine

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


def test_behavior() -> None:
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
    run_engine(40, scenario="quick").expect_failure()
