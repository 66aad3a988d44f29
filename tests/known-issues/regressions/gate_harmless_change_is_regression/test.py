"""After a harmless change of the protocol, a known bug needs review if its plan drops a message
whose key only the current build has."""

from support.commands import REVIEW_STATUS, run_campaign

OPTIONS = "--scenario quick --engine-option bug=duplicate_applied"


def test_behavior() -> None:
    run_campaign(
        OPTIONS, "--seed-count 20", output_directory="baseline", shrinks_failures=True, expected=[1]
    )
    run_campaign(
        OPTIONS,
        "--engine-option protocol_change=initial_heartbeat",
        "--first-seed 860649231939 --seed-count 4 --known-failures baseline --baseline baseline",
        shrinks_failures=True,
        expected=[REVIEW_STATUS],
    )
