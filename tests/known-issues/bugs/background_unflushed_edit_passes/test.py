"""A client whose timer for storing an edit stops in the background, as in React Native, passes with
the default `background_time_limit`, because it never runs there for its `persistence_delay`."""

from support.category import Category
from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import replace_text, write_file

CATEGORY = Category.WRONG_PASS
SCENARIO = """client_count = 3
edit_count = 40
duration = "30m"
devices.background_count = 10
"""
DEFECT = """do await new Promise((resolve) => setTimeout(resolve, 1000));
      while (node.getAppState().isBackground);
      if (node.options.bug !=="""


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    for old_text, new_text in [
        ("[...ALL_FAULTS,", '[...ALL_FAULTS, "background",'),
        ("if (!navigator.onLine)", "if (!navigator.onLine || node.getAppState().isBackground)"),
        ("if (node.options.bug !==", DEFECT),
    ]:
        replace_text(TYPESCRIPT_SOURCE, old_text, new_text)
    time_limit = 'devices.background_time_limit = "5m"\n' if is_control else ""
    write_file("engine/scenario.toml", SCENARIO + time_limit)
    run_engine(30).expect_failure()
