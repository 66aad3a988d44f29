"""With source-map-support, `error.stack` has the host's temporary directory, and no saved failure
replays."""

from support.commands import run_program
from support.engines import check_saved_failures, create_javascript_project, run_engine
from support.files import write_file


def test_behavior(is_control: bool) -> None:
    create_javascript_project(__file__, "card_client", backend="backend.js")
    run_program("npm install --silent --no-audit source-map-support@0.5.21", cwd="engine")
    write_file(
        "engine/preload.js", "" if is_control else 'import "source-map-support/register.js";'
    )
    run_engine(6)
    check_saved_failures()
