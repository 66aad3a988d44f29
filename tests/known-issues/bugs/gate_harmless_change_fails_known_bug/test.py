"""After a harmless change of the protocol, the gate exits with 1 for a known bug alone: in 43
of 60 campaigns."""

from support.category import Category
from support.commands import run_campaign

CATEGORY = Category.WRONG_FAILURE
OPTIONS = "--scenario quick --seed-count 40 --engine-option bug=retry_after_close"


def test_behavior(is_control: bool) -> None:
    run_campaign(OPTIONS, output_directory="first", shrinks_failures=True, expected=[1])
    # This gate adds the files of the masked failures.
    gate_options = "--known-failures first --baseline first"
    run_campaign(OPTIONS, gate_options, output_directory="baseline", shrinks_failures=True)
    change = "" if is_control else "--engine-option protocol_change=initial_heartbeat"
    result = run_campaign(
        OPTIONS, change, "--known-failures baseline --baseline baseline", shrinks_failures=True
    )
    result.expect_pass(symptom="fails alike only with another timing")
