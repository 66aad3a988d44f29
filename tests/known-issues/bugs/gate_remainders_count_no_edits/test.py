"""An unchanged build with its own files exits with 3 if its known bug fails every seed."""

from support.commands import run_campaign


def test_behavior(is_control: bool) -> None:
    # Two of the control's seeds pass.
    seed_count = 20 if is_control else 3
    options = f"--scenario quick --seed-count {seed_count} --engine-option bug=retry_after_close"
    run_campaign(options, output_directory="old", shrinks_failures=True, expected=[1])
    options += " --baseline old --known-failures"
    run_campaign(options, "old", output_directory="masked", shrinks_failures=True)
    run_campaign(options, "masked", shrinks_failures=True).expect_pass(symptom="checked nothing")
