"""A client whose timer for storing an edit stops in the background, as in React Native, fails with
the default `background_time_limit`."""

from support.engines import TYPESCRIPT_SOURCE, create_typescript_template, run_engine
from support.files import replace_text, write_file

SCENARIO = """client_count = 3
edit_count = 40
duration = "30m"
devices.background_count = 10
"""
DEFECT = """do await new Promise((resolve) => setTimeout(resolve, 1000));
      while (node.getAppState().isBackground);
      if (node.options.bug !=="""


def test_behavior() -> None:
    create_typescript_template()
    for old_text, new_text in [
        ("[...ALL_FAULTS,", '[...ALL_FAULTS, "background",'),
        ("if (!navigator.onLine)", "if (!navigator.onLine || node.getAppState().isBackground)"),
        ("if (node.options.bug !==", DEFECT),
    ]:
        replace_text(TYPESCRIPT_SOURCE, old_text, new_text)
    write_file("engine/scenario.toml", SCENARIO)
    run_engine(30).expect_failure()
