"""`replay` rejects the downloaded artifact of a campaign without failures."""

from pathlib import Path

from support.commands import run_campaign, run_syncsim


def test_behavior(is_control: bool) -> None:
    run_campaign("--scenario quick --seed-count 20", expected=[0])
    # Artifact stores, object stores and git keep no empty directory.
    if not is_control:
        Path("output/failures").rmdir()
    run_syncsim("replay output", expected=(0, 2)).expect_pass(
        symptom="^error: invalid failure file"
    )
