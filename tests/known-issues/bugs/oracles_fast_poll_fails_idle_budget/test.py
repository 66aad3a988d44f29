"""Three correct designs, such as a fast poll that an edit starts, fail the default thresholds
for livelocks and leaks."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import insert_line_after, write_file

CATEGORY = Category.WRONG_FAILURE
SCENARIO = 'client_count = 1\nedit_count = 2\nduration = "1m"\n'
POLL_SOURCE = """pollTimer ??= setInterval(
  () => void fetch("https://backend/sync", { method: "POST", body: "[]" }).catch(() => {}),
  INTERVAL_MILLIS,
);
"""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    write_file("engine/scenario.toml", SCENARIO)
    insert_line_after(TYPESCRIPT_SOURCE, "let isSyncing = false;", "let pollTimer: unknown;\n")
    source = POLL_SOURCE.replace("INTERVAL_MILLIS", "2000" if is_control else "500")
    insert_line_after(TYPESCRIPT_SOURCE, "async applyEdit(", source)
    run_engine(1).expect_pass(symptom="endless_activity")
