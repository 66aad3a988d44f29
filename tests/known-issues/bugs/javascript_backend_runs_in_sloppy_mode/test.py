"""A backend's ES modules run in sloppy mode, so a server that crashes at its first request
passes."""

from support.engines import create_javascript_project, run_engine
from support.files import write_file


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__, "card_client", backend="backend.js")
    # Node 20 throws at the first request of either variant.
    for variant in ["control"] if is_control else ["undeclared", "frozen"]:
        write_file("engine/variant.js", f'export default "{variant}";')
        run_engine(4).expect_status(0 if is_control else 1, symptom="^PASS")
